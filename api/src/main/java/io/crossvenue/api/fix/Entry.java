package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.Story;
import io.crossvenue.api.fix.request.Request;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.router.front.Front;

/**
 * One NewOrderSingle, until its outcome is known. A trader takes "rejected" to mean that its ClOrdID is dead, so that
 * is said only once a leader has confirmed that the id names no order. Other refusals reject the message alone.
 */
final class Entry {
    private final Seat seat;
    private final Request.NewOrder request;
    private final OrderKey key;
    private final Runnable done;
    private boolean inDoubt;
    private boolean toldPending;

    Entry(Seat seat, Request.NewOrder request, OrderKey key, Runnable done) {
        this.seat = seat;
        this.request = request;
        this.key = key;
        this.done = () -> {
            seat.reporter().entering(key, false);
            done.run();
        };
        this.inDoubt = request.origin().resent();
    }

    static void reject(Seat seat, Request.NewOrder request, Refusal refusal) {
        boolean listed = seat.front().desk().contract(request.ticket().symbol()) != null;
        seat.answers().rejectOrder(request, listed, refusal);
    }

    void start() {
        Terms terms;
        try {
            terms = request.ticket().terms();
        } catch (Refusal refusal) {
            lookUp(refusal, () -> rejectMessage(Answers.NOT_ACCEPTED, refusal.detail()));
            return;
        }
        seat.reporter().entering(key, !inDoubt);
        submit(terms);
    }

    private void submit(Terms terms) {
        seat.calls().call(() -> seat.front().submit(key, terms), this::accepted, refusal -> {
            if (Calls.leavesDoubt(refusal, inDoubt)) {
                keepTrying(terms);
            } else if (Calls.passing(refusal)) {
                rejectMessage(Answers.NOT_AVAILABLE, refusal.detail());
            } else if (inDoubt) {
                lookUp(refusal, () -> keepTrying(terms));
            } else {
                lookUp(refusal, () -> rejectMessage(Answers.NOT_ACCEPTED, refusal.detail()));
            }
        });
    }

    private void accepted(Front.Accepted accepted) {
        if (accepted.changed()) {
            seat.reporter().created(accepted.order());
        } else {
            seat.answers().status(seat.reporter().answered(accepted.order()));
        }
        done.run();
    }

    private void keepTrying(Terms terms) {
        if (!toldPending) {
            seat.host().count(FixEvent.OUTCOME_UNKNOWN);
            if (!seat.stories().toldOf(key)) {
                seat.answers().pendingNew(request, terms);
            }
        }
        toldPending = true;
        inDoubt = true;
        seat.calls().retry(() -> submit(terms));
    }

    private void lookUp(Refusal refusal, Runnable unanswered) {
        seat.calls()
                .call(
                        () -> seat.front().order(seat.trader(), new OrderRef.ByKey(key)),
                        order -> found(order, refusal),
                        failure -> {
                            if (Calls.passing(failure)) {
                                unanswered.run();
                            } else {
                                reject(seat, request, refusal);
                                done.run();
                            }
                        });
    }

    private void found(Order order, Refusal refusal) {
        Story story = seat.reporter().answered(order);
        // An earlier attempt at these very terms can have been saved just after this one was refused.
        if (!request.ticket().states(order.submitted()) || !order.key().equals(key)) {
            seat.host().count(FixEvent.CLIENT_ID_REUSED);
            String text = "ClOrdID(11) already names order " + order.id() + ", which is unchanged: " + refusal.detail();
            seat.answers().rejectMessage(request.origin(), Answers.NOT_ACCEPTED, text);
        }
        seat.answers().status(story);
        done.run();
    }

    private void rejectMessage(int reason, String text) {
        seat.answers().rejectMessage(request.origin(), reason, text);
        done.run();
    }
}
