package io.crossvenue.core.ledger;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.StoredAs;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands by which a trader, an operator or the leader steers one order. */
public sealed interface OrderEdit extends Command {
    /** No more children for this order. {@code cancelId} is the trader's id for the request, if it gave one. */
    record StopOrder(
            long order, Stop why, String by, @Nullable String cancelId) implements OrderEdit {
        public StopOrder(long order, Stop why, String by) {
            this(order, why, by, null);
        }

        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            boolean named = Interventions.nameCancel(draft, cancelId);
            return (Interventions.stop(draft, why, by) || named) && ledger.save(draft);
        }
    }

    /** An amendment with this id has been refused for good, so no copy of it may be taken. */
    record SpendAmendId(long order, String amendId) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            return Trimming.spend(draft, amendId, ledger.rules()) && ledger.save(draft);
        }
    }

    /** The terms that an order is changing to take effect, if none of its unsettled children could break them. */
    record EnactAmendment(long order) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            return Interventions.enact(ledger.desk(), draft) && ledger.save(draft);
        }
    }

    /**
     * This much of a stop or a sliced order may trade from now on. The first release of a stop is its trigger.
     *
     * @param size the ledger releases less if less is due
     * @param marketPrice what triggered the stop; any later release ignores it
     */
    record Release(long order, @Hundredths long size, int marketPrice) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            return Releases.raise(draft, this) && ledger.save(draft);
        }
    }

    /** A resting child is to be made smaller where it stands. The request leaves once this has committed. */
    record ReduceChild(
            long order, String childId, @Hundredths long size) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            return Reductions.ask(draft, childId, size) && ledger.save(draft);
        }
    }

    /** The child's venue says that this is now its whole size, which frees the rest. */
    record ChildReduced(
            long order, String childId, @Hundredths long size) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            return Reductions.confirm(draft, childId, size) && ledger.save(draft);
        }
    }

    /** An open order drops all but so many of its amendments, and of its children that ended with nothing filled. */
    record Trim(long order, int childrenKept, int amendmentsKept) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            return Trimming.trim(draft, this, ledger.rules()) && ledger.save(draft);
        }
    }

    /** An open order takes back a child that it has trimmed, because its venue tells of a fill. */
    record Reinstate(long order, String venue, String childId) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            Order whole = Trimming.reinstated(ledger.draft(order, atMicros).old, venue, childId);
            return !whole.isFinal() && ledger.save(new OrderDraft(ledger, whole, atMicros));
        }
    }

    /** Shows or stops showing an order as paused. */
    record MarkUnanswered(long order, boolean unanswered) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            draft.unanswered = unanswered;
            return !draft.old.isFinal() && unanswered != draft.old.unanswered() && ledger.save(draft);
        }
    }

    /** After so many queries, the venue still does not have the child, which may yet arrive. It frees nothing. */
    record MarkAbsent(long order, String childId, int queries) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            Child child = draft.child(childId);
            if (child.state() != ChildState.PENDING || child.absent()) {
                return false;
            }
            draft.replace(child.absentAfter(queries));
            return ledger.save(draft);
        }
    }

    /** Shows why an order's remainder is at no venue, or stops showing it. */
    record MarkHeld(long order, @Nullable Hold why) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            return Interventions.hold(draft, why) && ledger.save(draft);
        }
    }

    /** One of the order's children is not its own doing, so it may have one more. The note may be empty. */
    @StoredAs("Spare")
    record RaiseChildCap(long order, String note) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            return Interventions.raiseChildCap(draft, note, ledger.rules()) && ledger.save(draft);
        }
    }

    /** A note from the router, for the order's explanation. */
    record Annotate(long order, String note) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            return Interventions.annotate(draft, note) && ledger.save(draft);
        }
    }

    /** An operator's word that a child has ended with these fills and those already known. New entries wrap it. */
    record Settle(long order, String childId, List<Execution> executions, String by, String note) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            ledger.alert(Interventions.settleByHand(draft, this, false), AlertKind.SETTLEMENT);
            return ledger.save(draft);
        }
    }

    /** An operator lets an order go on past its cap on children. */
    record Resume(long order, String by) implements OrderEdit {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            OrderDraft draft = ledger.draft(order, atMicros);
            Interventions.resume(ledger.desk(), draft, by, ledger.rules());
            return ledger.save(draft);
        }
    }
}
