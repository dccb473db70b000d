package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.GrowingList;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.Timeline;
import org.jspecify.annotations.Nullable;

/** What traders and operators may do to an order that exists. Each changes a draft, or throws a {@link Refusal}. */
final class Interventions {
    /** An order keeps each amendment until it has taken effect, so only this many may wait. */
    private static final int WAITING_MAX = 1_000;

    /** Of amendments and of children. A child's id has room for nine digits, and then 32 characters at most. */
    private static final int EVER_MAX = 900_000_000;

    private static final String AMENDED = "amended to ";
    private static final String ROUTER = "router";

    /** With so many waiting, an order can still be made smaller or more timid this many times. */
    private static final int RETREATS_MAX = 100;

    private static final int ROUTER_NOTES_MAX = 100;

    private Interventions() {}

    /** Returns whether the order was still going. */
    static boolean stop(OrderDraft draft, Stop why, String by) {
        if (draft.old.isFinal() || draft.stop != null) {
            return false;
        }
        draft.stop = why;
        if (!by.isEmpty() && !by.equals(draft.old.key().trader())) {
            draft.note(by, why == Stop.KILL_SWITCH ? "cancelled by the kill switch" : "cancelled");
        }
        return true;
    }

    /** An open order keeps the id of the first cancel that has one. Returns whether this is it. */
    static boolean nameCancel(OrderDraft draft, @Nullable String cancelId) {
        if (cancelId == null
                || draft.old.isFinal()
                || !draft.timeline.cancelId().isEmpty()) {
            return false;
        }
        draft.timeline = draft.timeline.withCancelId(cancelId);
        return true;
    }

    static void amend(Ledger ledger, OrderDraft draft, Command.Amend amend) {
        Order order = draft.old;
        Amendment amendment = amend.amendment();
        Terms latest = draft.amending == null ? order.terms() : draft.amending;
        Terms wanted = amendment.applyTo(latest);
        conflictIf(
                ledger.orders().byKey(order.keyOf(amendment)) != null,
                RefusalCode.ID_IN_USE,
                "amendId is already in use");
        conflictIf(
                order.trimmed().hasSpent(amendment.id()),
                RefusalCode.ID_IN_USE,
                "amendId is that of an old amendment, which later ones have replaced");
        conflictIf(
                order.trimmed().idHashes().size() >= Trimming.ID_HASHES_MAX,
                RefusalCode.TOO_MANY_AMENDMENTS,
                "the order has had " + Trimming.ID_HASHES_MAX
                        + " amendments whose ids do not count upwards, and can remember no more; cancel it and send a new one");
        conflictIf(order.terms().immediate(), RefusalCode.NOT_AMENDABLE, "an ioc order cannot be amended");
        conflictIf(
                order.isFinal() || order.stop() != null || ledger.kills().by(order) != null,
                RefusalCode.ORDER_ENDED,
                "the order has ended or is being cancelled");
        conflictIf(
                wanted.size() < order.filled(),
                RefusalCode.BELOW_FILLED,
                "size is below the " + Sizes.text(order.filled()) + " already filled");
        boolean retreats = wanted.size() <= latest.size() && !bolder(wanted, latest);
        if (!order.timeline().kept()
                && order.amendmentCount() >= WAITING_MAX
                && ledger.rules().atLeast(LedgerRules.FROM_0_4)) {
            // Without one, all of its amendments would count as waiting, and none would be trimmed.
            draft.timeline = Timeline.begunFor(order);
        }
        conflictIf(
                order.amendmentCount() - draft.timeline.replaced() >= WAITING_MAX + (retreats ? RETREATS_MAX : 0),
                RefusalCode.TOO_MANY_AMENDMENTS,
                WAITING_MAX + " amendments have yet to take effect, and only " + RETREATS_MAX
                        + " more may follow, to a smaller size or a more timid limit; wait, or cancel it and send a new one");
        conflictIf(
                Math.max(order.amendmentCount(), order.childCount()) >= EVER_MAX,
                RefusalCode.TOO_MANY_AMENDMENTS,
                "the order has had " + EVER_MAX + " amendments or children; cancel it and send a new one");
        if (RiskCheck.mayAddRisk(order, wanted)) {
            RiskCheck.order(ledger, order.key(), wanted, amend.checked().holding(), order.number());
        }
        draft.amendments = GrowingList.plus(draft.amendments, amendment);
        draft.amending = wanted;
        draft.amendedAt = amend.date();
        draft.note(amend.by(), AMENDED + Sizes.text(wanted.size()) + " at " + Dollars.priceText(wanted.limit()));
    }

    /** Returns whether the terms that the order was changing to are now in force. */
    static boolean enact(Desk desk, OrderDraft draft) {
        Order order = draft.old;
        Terms wanted = order.amending();
        if (wanted == null || order.reserved() > wanted.size()) {
            return false;
        }
        if (bolder(order.terms(), wanted)
                && !order.unsettledChildren().stream()
                        .allMatch(child -> RiskCheck.keepsLimit(
                                desk, order.key().contract(), wanted, child.intent(), draft.atMicros, false))) {
            return false;
        }
        draft.terms = wanted;
        draft.amending = null;
        return true;
    }

    private static boolean bolder(Terms terms, Terms than) {
        return terms.side().cost(terms.limit() - than.limit()) > 0;
    }

    /** Returns what was done, for the alerts. Only if {@code totalInDoubt} may the fills come to less than the venue's total. */
    static Note settleByHand(OrderDraft draft, OrderEdit.Settle settle, boolean totalInDoubt) {
        Child child = draft.child(settle.childId());
        conflictIf(child.settled(), child.id() + " is already settled");
        ReportMerge fills = new ReportMerge(
                draft, child, new Command.Report(0, child.id(), ChildState.PENDING, 0, settle.executions(), 0, ""));
        fills.apply();
        long filled = draft.fills().stream()
                .filter(fill -> fill.childId().equals(child.id()))
                .mapToLong(Fill::size)
                .sum();
        conflictIf(
                filled < child.filled() && !totalInDoubt,
                child.venue() + " reported " + Sizes.text(child.filled()) + " filled; give all of those fills");
        conflictIf(!fills.contradiction().isEmpty(), "these fills would mean that the venue " + fills.contradiction());
        ChildState state = filled >= child.intent().size()
                ? ChildState.FILLED
                : filled > 0 || child.acknowledgedAtMicros() != 0 ? ChildState.CANCELLED : ChildState.LOST;
        draft.replace(new Child(
                child.id(),
                child.intent(),
                state,
                filled,
                filled,
                child.createdAtMicros(),
                child.acknowledgedAtMicros(),
                draft.atMicros,
                child.queries(),
                Child.BY_HAND));
        String text = settled(child.id(), filled, settle.note());
        draft.note(settle.by(), text);
        return new Note(draft.atMicros, settle.by(), text);
    }

    static String settled(String childId, long filled, String note) {
        return "settled " + childId + " by hand with " + Sizes.text(filled) + " filled: " + note;
    }

    static void resume(Desk desk, OrderDraft draft, String by, LedgerRules rules) {
        conflictIf(draft.old.isFinal() || !draft.old.atChildCap(), "the order is not held by its cap on children");
        conflictIf(draft.childrenMax >= childrenMax(rules), "no order may have more children; cancel it");
        int more = desk.limitsOf(draft.old.key().trader()).childrenCap();
        draft.childrenMax = Math.min(draft.childrenMax + more, childrenMax(rules));
        draft.note(by, "resumed, up to " + (draft.trimmed.children() + draft.childrenMax) + " children");
    }

    /** Returns whether the order shows anything new. */
    static boolean hold(OrderDraft draft, @Nullable Hold why) {
        draft.hold = why;
        return !draft.old.isFinal() && why != draft.old.hold();
    }

    static boolean raiseChildCap(OrderDraft draft, String note, LedgerRules rules) {
        draft.childrenMax = Math.min(draft.childrenMax + 1, childrenMax(rules));
        return annotate(draft, note);
    }

    /** Since 0.4.0 the leader bounds an order by its weight. */
    private static int childrenMax(LedgerRules rules) {
        return rules.atLeast(LedgerRules.FROM_0_4) ? Integer.MAX_VALUE / 2 : Limits.CHILDREN_MAX;
    }

    /** Returns whether the order is still open. An order keeps only its first so many notes from the router. */
    static boolean annotate(OrderDraft draft, String note) {
        if (!note.isEmpty() && draft.notes.size() < ROUTER_NOTES_MAX) {
            draft.note(ROUTER, note);
        }
        return !draft.old.isFinal();
    }

    /** Whether the note is the router's or an amendment's, and so may go with the children that it is about. */
    static boolean isRoutine(Note note) {
        return note.by().equals(ROUTER) || note.text().startsWith(AMENDED);
    }

    private static void conflictIf(boolean clash, String detail) {
        conflictIf(clash, RefusalCode.CONFLICT, detail);
    }

    private static void conflictIf(boolean clash, RefusalCode code, String detail) {
        if (clash) {
            throw new Refusal(code, detail);
        }
    }
}
