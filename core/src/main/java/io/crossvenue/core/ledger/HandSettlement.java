package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.TradeList;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** An operator's word on a child. It must be possible, and by default nothing is routed on the strength of it. */
public final class HandSettlement {
    private HandSettlement() {}

    /** Changes the draft, or throws a {@link Refusal}. Returns what was done, for the alerts. */
    static Note apply(Ledger ledger, OrderDraft draft, CorrectionCommand.SettleByHand command) {
        OrderEdit.Settle settle = command.settle();
        Child child = draft.child(settle.childId());
        VenueTerms venue = Objects.requireNonNull(ledger.desk().venue(child.venue()));
        Refusal.require(
                settle.executions().size() <= Order.FILLS_ASSURED,
                "fills may have at most " + Order.FILLS_ASSURED + " items");
        Set<String> ids = new HashSet<>();
        for (Execution fill : settle.executions()) {
            Refusal.require(ids.add(fill.execId()), "fills has an execId twice");
            requirePossible(ledger, venue, draft, child, fill);
        }
        // A total never comes down, so one that was too high would quarantine the venue again at each true answer.
        boolean totalInDoubt =
                child.state().ended() && !ledger.quarantine(child.venue()).isEmpty() && !command.route();
        Note done = Interventions.settleByHand(draft, settle, totalInDoubt);
        if (!command.route() && draft.stop == null) {
            draft.stop = Stop.SETTLED;
        }
        return done;
    }

    /** Whether the same operator has already settled the child with just these fills and this note, and to the same effect. */
    public static boolean isRepeat(Order order, CorrectionCommand.SettleByHand command) {
        OrderEdit.Settle settle = command.settle();
        Set<String> ids = settle.executions().stream().map(Execution::execId).collect(Collectors.toSet());
        Child child = order.child(settle.childId());
        return child != null
                && child.settledByHand()
                && order.notes()
                        .contains(new Note(
                                child.endedAtMicros(),
                                settle.by(),
                                Interventions.settled(child.id(), child.filled(), settle.note())))
                && (command.route() ? !stoppedByItsOnlySettlement(order) : order.stop() != null)
                && order.fills().stream().allMatch(fill -> !child.gaveByHand(fill) || ids.contains(fill.execId()))
                && settle.executions().stream().allMatch(given -> {
                    Fill fill = TradeList.find(order.fills(), child.id(), given.execId());
                    return fill != null && fill.equals(fill.with(given.price(), given.size(), given.feeMicros()));
                });
    }

    /** Another child's settlement, or a late fill, can also stop an order that was to be routed. */
    private static boolean stoppedByItsOnlySettlement(Order order) {
        return order.stop() == Stop.SETTLED
                && order.corrections().isEmpty()
                && order.children().stream().filter(Child::settledByHand).count() == 1;
    }

    private static void requirePossible(
            Ledger ledger, VenueTerms venue, OrderDraft draft, Child child, Execution fill) {
        String of = " of fill '" + fill.execId() + "' ";
        long step = FeeCheck.termsOf(ledger, draft.old, child).sizeStepAt(venue);
        Refusal.require(
                fill.size() >= step && fill.size() <= child.intent().size(),
                "size" + of + "must be from " + Sizes.text(step) + " to the child's "
                        + Sizes.text(child.intent().size()));
        Refusal.require(fill.size() % step == 0, "size" + of + "must be a multiple of " + Sizes.text(step));
        Refusal.require(fill.price() > 0 && fill.price() < Dollars.ONE, "price" + of + "must be above 0 and below 1");
        Refusal.require(
                draft.old.terms().side().cost(fill.price() - child.intent().price()) <= 0,
                "price" + of + "is worse than the child's own "
                        + Dollars.priceText(child.intent().price()));
        long least = FeeCheck.least(ledger, venue, draft.old, child, fill, draft.atMicros);
        Refusal.require(
                fill.feeMicros() >= least,
                "fee" + of + "is below " + Dollars.moneyText(least) + ", the least that " + venue.name() + " charges");
    }
}
