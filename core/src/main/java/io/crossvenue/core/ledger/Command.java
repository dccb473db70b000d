package io.crossvenue.core.ledger;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Hundredths;
import io.crossvenue.core.correction.ChildReport;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One step of a shard's history, which applies itself to a {@link Ledger}. The four that every order needs are here. The
 * others are in families, one to a file, and a new family needs only its name in the list below.
 *
 * <p>Commands are stored under their simple names, so no two may share one, and components are only ever added, at the end.
 */
public sealed interface Command
        permits Command.Submit,
                Command.Route,
                Command.Report,
                Command.Amend,
                CancelCommand,
                CorrectionCommand,
                DeskCommand,
                HistoryCommand,
                OrderEdit,
                PositionCommand,
                SessionCommand,
                TombstoneCommand,
                ShardCommand {
    /** Returns whether anything changed. A command that throws a {@code Refusal} has changed nothing. */
    boolean applyTo(Ledger ledger, long atMicros);

    /**
     * A new parent.
     *
     * @param keepsTimeline false in older logs, whose orders must come out the same from a replay as from a snapshot
     * @param tagged its id carries the tag of its key; false in older logs
     * @param decidedAtMicros see {@link io.crossvenue.core.order.Order}
     * @param vagueDate likewise
     */
    record Submit(
            OrderKey key,
            Terms terms,
            Checked checked,
            Arrival arrival,
            boolean keepsTimeline,
            boolean tagged,
            long decidedAtMicros,
            @Nullable ChangeDate vagueDate)
            implements Command {
        /** A date that spans no more than this is as good as its start. */
        private static final long EXACT_MICROS = 10_000;

        public Submit(OrderKey key, Terms terms, Checked checked, Arrival arrival) {
            this(key, terms, checked, arrival, ChangeDate.NONE);
        }

        public Submit(OrderKey key, Terms terms, Checked checked, Arrival arrival, ChangeDate date) {
            this(
                    key,
                    terms,
                    checked,
                    arrival,
                    true,
                    true,
                    date.earliestMicros(),
                    date.isNumbered() || date.latestMicros() - date.earliestMicros() > EXACT_MICROS ? date : null);
        }

        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return OrderChanges.submit(ledger, this, "", atMicros);
        }
    }

    /** A new child. The ledger gives it its id. */
    record Route(long order, Intent intent) implements Command {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return OrderChanges.route(ledger, ledger.draft(order, atMicros), intent);
        }
    }

    /** What a venue said of a child, or what the leader may conclude from that. {@code filled} is cumulative. */
    record Report(
            long order,
            String childId,
            ChildState state,
            @Hundredths long filled,
            List<Execution> executions,
            int queries,
            String reason)
            implements Command, ChildReport {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return OrderChanges.report(ledger, ledger.draft(order, atMicros), this);
        }
    }

    /** New terms, to take effect when they safely can. */
    record Amend(long order, Amendment amendment, Checked checked, String by, ChangeDate date) implements Command {
        public Amend {
            date = Objects.requireNonNullElse(date, ChangeDate.NONE);
        }

        public Amend(long order, Amendment amendment, Checked checked, String by) {
            this(order, amendment, checked, by, ChangeDate.NONE);
        }

        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return OrderChanges.amend(ledger, ledger.draft(order, atMicros), this);
        }
    }

    /**
     * What the archive said of a request.
     *
     * @param through the archive's position when it was found not to hold the request's id
     * @param holding the trader's, if a position limit applies and the ledger's positions are not yet complete
     */
    record Checked(long through, Holding holding) {}
}
