package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;

/** Applies the commands by which a trader, an operator or the leader steers one order. */
final class OrderEdits {
    private OrderEdits() {}

    /** Returns whether the order changed. */
    static boolean apply(Ledger ledger, Command command, long atMicros) {
        if (command instanceof Command.StopOrder stop) {
            OrderDraft draft = ledger.draft(stop.order(), atMicros);
            boolean named = Interventions.nameCancel(draft, stop.cancelId());
            return (Interventions.stop(draft, stop.why(), stop.by()) || named) && ledger.save(draft);
        } else if (command instanceof Command.MarkUnanswered mark) {
            OrderDraft draft = ledger.draft(mark.order(), atMicros);
            draft.unanswered = mark.unanswered();
            return !draft.old.isFinal() && draft.unanswered != draft.old.unanswered() && ledger.save(draft);
        } else if (command instanceof Command.MarkAbsent mark) {
            OrderDraft draft = ledger.draft(mark.order(), atMicros);
            Child child = draft.child(mark.childId());
            if (child.state() != ChildState.PENDING || child.absent()) {
                return false;
            }
            draft.replace(child.absentAfter(mark.queries()));
            return ledger.save(draft);
        } else if (command instanceof Command.MarkHeld mark) {
            OrderDraft draft = ledger.draft(mark.order(), atMicros);
            return Interventions.hold(draft, mark.why()) && ledger.save(draft);
        } else if (command instanceof Command.Spare spare) {
            OrderDraft draft = ledger.draft(spare.order(), atMicros);
            return Interventions.spare(draft, spare.note(), ledger.rules()) && ledger.save(draft);
        } else if (command instanceof Command.Annotate annotate) {
            OrderDraft draft = ledger.draft(annotate.order(), atMicros);
            return Interventions.annotate(draft, annotate.note()) && ledger.save(draft);
        } else if (command instanceof Command.ReduceChild reduce) {
            OrderDraft draft = ledger.draft(reduce.order(), atMicros);
            return Reductions.ask(draft, reduce.childId(), reduce.size()) && ledger.save(draft);
        } else if (command instanceof Command.ChildReduced reduced) {
            OrderDraft draft = ledger.draft(reduced.order(), atMicros);
            return Reductions.confirm(draft, reduced.childId(), reduced.size()) && ledger.save(draft);
        } else if (command instanceof Command.Trim trim) {
            OrderDraft draft = ledger.draft(trim.order(), atMicros);
            return Trimming.trim(draft, trim, ledger.rules()) && ledger.save(draft);
        } else if (command instanceof Command.SpendAmendId spend) {
            OrderDraft draft = ledger.draft(spend.order(), atMicros);
            return Trimming.spend(draft, spend.amendId()) && ledger.save(draft);
        } else if (command instanceof Command.Reinstate back) {
            Order order = Trimming.reinstated(ledger.draft(back.order(), atMicros).old, back.venue(), back.childId());
            return !order.isFinal() && ledger.save(new OrderDraft(order, atMicros, ledger.version() + 1));
        } else if (command instanceof Command.EnactAmendment enact) {
            OrderDraft draft = ledger.draft(enact.order(), atMicros);
            return Interventions.enact(ledger.desk(), draft) && ledger.save(draft);
        } else if (command instanceof Command.Settle settle) {
            OrderDraft draft = ledger.draft(settle.order(), atMicros);
            ledger.alert(Interventions.settleByHand(draft, settle, false));
            return ledger.save(draft);
        } else if (command instanceof Command.Resume resume) {
            OrderDraft draft = ledger.draft(resume.order(), atMicros);
            Interventions.resume(ledger.desk(), draft, resume.by(), ledger.rules());
            return ledger.save(draft);
        }
        throw new IllegalArgumentException("no part of the ledger applies " + command);
    }
}
