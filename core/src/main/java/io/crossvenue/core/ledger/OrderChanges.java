package io.crossvenue.core.ledger;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Invariant;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.ContractState;
import io.crossvenue.core.format.RequestFormat;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildList;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.Timeline;
import io.crossvenue.core.order.Trimmed;
import java.util.List;

/** What the four commands of an order's usual life do to a ledger. Each returns whether anything changed, or throws a refusal. */
final class OrderChanges {
    private OrderChanges() {}

    /** The operator is empty unless one closes for the trader. */
    static boolean submit(Ledger ledger, Command.Submit submit, String operator, long atMicros) {
        OrderKey key = submit.key();
        Terms terms = submit.terms();
        if (ledger.orders().byKey(key) != null) {
            return false;
        }
        ledger.requireFresh(submit.checked());
        ledger.requireInTime(terms);
        long enterBy = terms.options().deadlineMicros();
        if (enterBy != 0 && enterBy < atMicros) {
            // Not yet a final refusal, since a later leader's stamps may be earlier than this one.
            throw new Refusal(Kind.UNAVAILABLE, "enterBy has passed; repeat the submit for a final answer");
        }
        if (operator.isEmpty()) {
            ledger.cancels().checkSubmit(key, terms, atMicros);
        } else {
            ledger.cancels().checkClose(key, terms);
        }
        boolean forCustomer = ledger.desk().isBroker(key.trader());
        Refusal.require(
                !forCustomer || !terms.options().account().isEmpty(),
                "a broker's order must name its customer in account (FIX tag 1)");
        RiskCheck.enterBy(ledger.desk().limitsOf(key.trader()), terms, atMicros);
        ContractState.requireOpen(ledger.desk(), key.contract(), atMicros);
        RiskCheck.order(ledger, key, terms, submit.checked().holding(), 0, !operator.isEmpty());
        if (terms.expiredAt(atMicros)) {
            throw new Refusal(RefusalCode.EXPIRED, "expireAt is in the past");
        }
        long number = ledger.nextNumber();
        ledger.put(new Order(
                submit.tagged() ? ledger.ids().of(number, key) : ledger.ids().of(number),
                number,
                SharedNames.of(ledger.desk(), key),
                terms,
                terms,
                List.of(),
                null,
                null,
                false,
                ledger.desk().limitsOf(key.trader()).childrenCap(),
                Status.WORKING,
                List.of(),
                List.of(),
                terms.immediate() ? submit.arrival() : RequestFormat.packed(submit.arrival()),
                operator.isEmpty() ? List.of() : List.of(Note.ofClose(atMicros, operator)),
                atMicros,
                atMicros,
                ledger.version() + 1,
                List.of(),
                null,
                null,
                submit.keepsTimeline() ? Timeline.from(ledger.version() + 1) : Timeline.NONE,
                List.of(),
                Trimmed.NONE,
                ChangeDate.NONE,
                submit.decidedAtMicros(),
                ledger.positions().complete(),
                submit.vagueDate(),
                forCustomer,
                null));
        return true;
    }

    static boolean route(Ledger ledger, OrderDraft draft, Intent intent) {
        RiskCheck.intent(ledger, draft.old, intent, draft.atMicros);
        String id = OrderIds.child(draft.old.id(), draft.old.childCount() + 1);
        Intent kept =
                intent.resting() ? SharedNames.of(ledger.desk(), draft.old.key().contract(), intent) : intent;
        draft.children = ChildList.plus(
                draft.children, new Child(id, kept, ChildState.PENDING, 0, 0, draft.atMicros, 0, 0, 0, ""));
        Order order = draft.build();
        Invariant.check(order.reserved() <= order.terms().size(), "a parent could overfill");
        ledger.put(order);
        ledger.accepted(order);
        return true;
    }

    static boolean report(Ledger ledger, OrderDraft draft, Command.Report report) {
        Child child = draft.child(report.childId());
        ReportMerge merge = new ReportMerge(
                draft, child, report, ledger.rules().atLeast(LedgerRules.FROM_0_4) && !child.settledByHand());
        // Only older logs have reports about final orders, and there the alert alone holds the truth.
        boolean changed = merge.apply() && !draft.old.isFinal() && ledger.save(draft);
        String how = merge.contradiction().isEmpty()
                ? ReportMerge.repricedPastLimit(ledger, draft, report)
                : merge.contradiction();
        return how.isEmpty() ? changed : ledger.quarantine(child.venue(), child.id(), how, draft.atMicros);
    }

    static boolean amend(Ledger ledger, OrderDraft draft, Command.Amend amend) {
        if (ledger.orders().byKey(draft.old.keyOf(amend.amendment())) != null
                && draft.amendments.contains(amend.amendment())) {
            return false;
        }
        ledger.requireFresh(amend.checked());
        Interventions.amend(ledger, draft, amend);
        return ledger.save(draft);
    }
}
