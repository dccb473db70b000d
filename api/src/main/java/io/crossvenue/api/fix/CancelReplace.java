package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One cancel or replacement, until it is saved or refused. The order's own reports tell the rest. */
record CancelReplace(SessionContext seat, OrderRef ref, Runnable done) {
    void cancel(ApplicationRequest.Cancel request) {
        if (!seat.reporter().expectCancel(ref, request)) {
            done.run();
            return;
        }
        seat.calls()
                .change(
                        () -> seat.front().cancel(seat.trader(), ref),
                        request.origin().resent(),
                        accepted -> {
                            seat.reporter().cancelSaved(ref, accepted.order());
                            done.run();
                        },
                        refusal -> {
                            if (seat.reporter().dropCancel(ref)) {
                                seat.answers()
                                        .rejectChange(request, seat.stories().get(ref), refusal);
                            }
                            done.run();
                        });
    }

    /** A replacement restates the whole order, so the order is needed to see what would change. */
    void replace(ApplicationRequest.Replace request) {
        ReportedOrder known = seat.stories().get(ref);
        // A replay may be of a replacement that has been saved, and that this session has yet to hear of.
        if (known != null && !request.origin().replayed()) {
            amend(request, known);
            return;
        }
        seat.calls()
                .change(
                        () -> seat.front().order(seat.trader(), ref),
                        request.origin().resent(),
                        order -> amend(request, seat.reporter().answered(order)),
                        refusal -> refuse(request, null, refusal));
    }

    private void amend(ApplicationRequest.Replace request, ReportedOrder story) {
        Amendment amendment;
        try {
            amendment =
                    request.ticket().amendmentOf(story.order(), request.origin().id());
            checkStillWanted(request.origin(), story.order(), amendment);
        } catch (Refusal refusal) {
            refuse(request, story, refusal);
            return;
        }
        seat.calls()
                .change(
                        () -> seat.front().amend(seat.trader(), ref, amendment),
                        request.origin().resent(),
                        accepted -> {
                            ReportedOrder told = seat.reporter().answered(accepted.order());
                            if (!accepted.changed()) {
                                seat.answers().status(told);
                            }
                            done.run();
                        },
                        refusal -> refuse(request, story, refusal));
    }

    /** A stale replacement is taken only if it asks for less, which like a cancel is safe at any time. */
    private void checkStillWanted(Origin origin, Order order, Amendment amendment) {
        Terms now = Objects.requireNonNullElse(order.amending(), order.terms());
        boolean stale = seat.front().clockMicros() > origin.staleAtMicros()
                && ReportedOrder.widens(now, amendment.applyTo(now));
        if ((stale || seat.checkpoints().mayHaveRefused(origin.sequence()))
                && !order.amendments().contains(amendment)) {
            seat.host().count(FixEvent.STALE_REQUEST);
            throw new Refusal(
                    Refusal.Kind.NOT_ALLOWED, "stale: the replacement came too late in a replay; send a new one");
        }
    }

    private void refuse(ApplicationRequest.Replace request, @Nullable ReportedOrder story, Refusal refusal) {
        seat.checkpoints()
                .refuse(
                        request.origin().sequence(),
                        () -> {
                            seat.answers().rejectChange(request, story, refusal);
                            done.run();
                        },
                        () -> seat.calls().retry(() -> replace(request)));
    }
}
