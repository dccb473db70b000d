package io.crossvenue.core.ledger;

import io.crossvenue.core.correction.CorrectionMerge;
import io.crossvenue.core.correction.EarlyPrices;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import java.util.List;

/**
 * The child's life cycle, and safety rule 6. Reports merge by cumulative size and execution id, so that any order and
 * any repetition of them give one result. What cannot be true together is kept anyway, and named as a contradiction.
 */
final class ReportMerge {
    private final OrderDraft draft;
    private final Child child;
    private final Command.Report report;
    private final boolean holdsPrices;
    private long itemised;
    private String contradiction = "";

    /** Books a fill that is first heard of through a new price at that price. */
    ReportMerge(OrderDraft draft, Child child, Command.Report report) {
        this(draft, child, report, false);
    }

    ReportMerge(OrderDraft draft, Child child, Command.Report report, boolean holdsPrices) {
        this.holdsPrices = holdsPrices;
        this.draft = draft;
        this.child = Reductions.inLightOf(child, report);
        this.report = report;
        itemised = child.itemised();
    }

    /** How the report goes against what is known of its child. Empty if it does not. */
    static String contradiction(Order order, Command.Report report) {
        OrderDraft draft = new OrderDraft(order);
        ReportMerge merge = new ReportMerge(draft, draft.child(report.childId()), report);
        merge.apply();
        return merge.contradiction();
    }

    /** How a new price in the report breaks the order's limit. Empty if none does, or under rules that did not look. */
    static String repricedPastLimit(Ledger ledger, OrderDraft draft, Command.Report report) {
        if (!draft.learned() || !ledger.rules().atLeast(LedgerRules.FROM_0_4)) {
            return "";
        }
        return report.executions().stream()
                .filter(Execution::reprices)
                .filter(each -> pastLimit(draft.old, draft.child(report.childId()), each))
                .map(each -> "corrected " + each.execId() + " to " + Dollars.priceText(each.price()) + " with a fee of "
                        + Dollars.moneyText(each.feeMicros()) + ", which breaks the limit")
                .findFirst()
                .orElse("");
    }

    /** An amended order may have had a bolder limit when it traded, so only its child's own price is sure to bind. */
    private static boolean pastLimit(Order order, Child child, Execution trade) {
        return order.amendmentCount() == 0
                ? order.terms().surplusMicros(trade.price(), trade.size(), trade.feeMicros()) < 0
                : order.terms().side().cost(trade.price() - child.intent().price()) > 0;
    }

    /** Returns whether the report told us anything new. */
    boolean apply() {
        List<Execution> executions =
                holdsPrices ? EarlyPrices.inOrder(draft, child, report.executions()) : report.executions();
        boolean restates = false;
        for (int i = 0; i < executions.size(); i++) {
            add(executions.get(i));
            restates |= executions.get(i).restatement() != null;
        }
        if (restates) {
            executions.forEach(new CorrectionMerge(draft, child)::restate);
        }
        long told = itemised + (holdsPrices ? EarlyPrices.sizeHeld(draft, child) : 0);
        long filled = Math.max(child.filled(), Math.max(report.filled(), told));
        ChildState state = nextState(filled);
        check(filled, state);
        if (state == child.state() && filled == child.filled() && itemised == child.itemised()) {
            return draft.learned();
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

    /** A correction also tells of its fill, whose own report may be lost or still on its way. */
    private void add(Execution execution) {
        Fill known = draft.fill(child.id(), execution.execId());
        if (known != null) {
            boolean repriced = execution.price() != known.price() || execution.feeMicros() != known.feeMicros();
            if (execution.size() != known.size() || (repriced && !corrected(execution))) {
                contradiction = "reported execution " + known.execId() + " in two ways";
            }
            return;
        }
        if (execution.restatement() == null
                && draft.old.terms().surplusMicros(execution.price(), execution.size(), execution.feeMicros()) < 0) {
            contradiction = "filled " + Sizes.text(execution.size()) + " at " + Dollars.priceText(execution.price())
                    + " with a fee of " + Dollars.moneyText(execution.feeMicros()) + ", which breaks the limit";
        }
        itemised += execution.size();
        draft.add(draft.fillOf(child, execution));
    }

    private boolean corrected(Execution execution) {
        return execution.restatement() != null
                || draft.corrections().stream()
                        .anyMatch(correction -> correction.childId().equals(child.id())
                                && correction.trade().execId().equals(execution.execId()));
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
        if (filled > child.intent().size() && filled > child.filled()) {
            contradiction = "reported " + Sizes.text(filled) + " filled of "
                    + Sizes.text(child.intent().size());
        } else if (child.state().ended() && (filled > child.filled() || !state.ended())) {
            contradiction = "reported it live, with " + Sizes.text(filled) + " filled, after it had ended with "
                    + Sizes.text(child.filled());
        } else if (report.state().endedByVenue() && report.filled() < filled) {
            contradiction =
                    "ended it with " + Sizes.text(report.filled()) + " filled, having reported " + Sizes.text(filled);
        } else if (report.state() == ChildState.FILLED
                && filled < child.intent().size()) {
            contradiction = "called it filled at " + Sizes.text(filled) + " of "
                    + Sizes.text(child.intent().size());
        }
    }

    private static boolean provesArrival(ChildState state) {
        return switch (state) {
            case WORKING, FILLED, CANCELLED -> true;
            case PENDING, REJECTED, LOST, ABANDONED -> false;
        };
    }
}
