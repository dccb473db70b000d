package io.crossvenue.core.ledger;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;

/**
 * The child's life cycle, and safety rule 6. Reports merge by cumulative size and execution id, so that any order and
 * any repetition of them give one result. What cannot be true together is kept anyway, and named as a contradiction.
 */
final class ReportMerge {
    private final Draft draft;
    private final Child child;
    private final Command.Report report;
    private long itemised;
    private String contradiction = "";

    ReportMerge(Draft draft, Child child, Command.Report report) {
        this.draft = draft;
        this.child = child;
        this.report = report;
        itemised = child.itemised();
    }

    /** Returns whether the report told us anything new. */
    boolean apply() {
        report.executions().forEach(this::add);
        long filled = Math.max(child.filled(), Math.max(report.filled(), itemised));
        ChildState state = nextState(filled);
        check(filled, state);
        if (state == child.state() && filled == child.filled() && itemised == child.itemised()) {
            return false;
        }
        boolean acknowledged = child.acknowledgedAtMicros() == 0 && provesArrival(state);
        boolean ends = state.ended() && !child.state().ended();
        draft.replace(new Child(
                child.id(),
                child.intent(),
                state,
                filled,
                itemised,
                child.createdAtMicros(),
                acknowledged ? draft.atMicros : child.acknowledgedAtMicros(),
                ends ? draft.atMicros : child.endedAtMicros(),
                Math.max(child.queries(), report.queries()),
                ends ? report.reason() : child.reason()));
        return true;
    }

    /** Empty if the venue's word hangs together. */
    String contradiction() {
        return contradiction;
    }

    private void add(Execution execution) {
        for (Fill fill : draft.fills) {
            if (fill.execId().equals(execution.execId()) && fill.childId().equals(child.id())) {
                if (execution.price() != fill.price()
                        || execution.size() != fill.size()
                        || execution.feeMicros() != fill.feeMicros()) {
                    contradiction = "reported execution " + fill.execId() + " in two ways";
                }
                return;
            }
        }
        if (draft.old.terms().surplusMicros(execution.price(), execution.size(), execution.feeMicros()) < 0) {
            contradiction = "filled " + execution.size() + " at " + Dollars.priceText(execution.price())
                    + " with a fee of " + Dollars.moneyText(execution.feeMicros()) + ", which breaks the limit";
        }
        itemised += execution.size();
        draft.fills = Draft.plus(
                draft.fills,
                new Fill(
                        child.id(),
                        execution.execId(),
                        child.venue(),
                        execution.price(),
                        execution.size(),
                        execution.feeMicros(),
                        draft.atMicros,
                        draft.version,
                        execution.venueAtMicros(),
                        execution.liquidity()));
    }

    private ChildState nextState(long filled) {
        ChildState said = report.state();
        if (filled >= child.intent().size()) {
            return ChildState.FILLED;
        }
        return switch (child.state()) {
            case PENDING -> filled > 0 && !provesArrival(said) ? ChildState.WORKING : said;
            // "Not found" never settles a child that was once acknowledged.
            case WORKING -> provesArrival(said) || said == ChildState.REJECTED ? said : ChildState.WORKING;
            // We gave it up and the venue has it after all, so it is at risk again.
            case LOST, ABANDONED -> provesArrival(said) ? said : child.state();
            case FILLED, CANCELLED, REJECTED -> child.state();
        };
    }

    private void check(long filled, ChildState state) {
        boolean saidFinal = report.state() == ChildState.FILLED
                || report.state() == ChildState.CANCELLED
                || report.state() == ChildState.REJECTED;
        if (filled > child.intent().size() && filled > child.filled()) {
            contradiction =
                    "reported " + filled + " filled of " + child.intent().size();
        } else if (child.state().ended() && (filled > child.filled() || !state.ended())) {
            contradiction = "reported it live, with " + filled + " filled, after it had ended with " + child.filled();
        } else if (saidFinal && report.filled() < filled) {
            contradiction = "ended it with " + report.filled() + " filled, having reported " + filled;
        } else if (report.state() == ChildState.FILLED
                && filled < child.intent().size()) {
            contradiction =
                    "called it filled at " + filled + " of " + child.intent().size();
        }
    }

    private static boolean provesArrival(ChildState state) {
        return switch (state) {
            case WORKING, FILLED, CANCELLED -> true;
            case PENDING, REJECTED, LOST, ABANDONED -> false;
        };
    }
}
