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
record CancelReplace(SessionContext sessionContext, OrderRef ref, Runnable done) {
    void cancel(ApplicationRequest.Cancel request) {
        if (!sessionContext.reporter().expectCancel(ref, request)) {
            done.run();
            return;
        }
        sessionContext
                .calls()
                .change(
                        () -> sessionContext.front().cancel(sessionContext.trader(), ref),
                        request.origin().resent(),
                        accepted -> {
                            sessionContext.reporter().cancelSaved(ref, accepted.order());
                            done.run();
                        },
                        refusal -> {
                            if (sessionContext.reporter().dropCancel(ref)) {
                                sessionContext
                                        .answers()
                                        .rejectChange(
                                                request,
                                                sessionContext.reportedOrders().get(ref),
                                                refusal);
                            }
                            done.run();
                        });
    }

    /** A replacement restates the whole order, so the order is needed to see what would change. */
    void replace(ApplicationRequest.Replace request) {
        ReportedOrder known = sessionContext.reportedOrders().get(ref);
        // A replay may be of a replacement that has been saved, and that this session has yet to hear of.
        if (known != null && !request.origin().replayed()) {
            amend(request, known);
            return;
        }
        sessionContext
                .calls()
                .change(
                        () -> sessionContext.front().order(sessionContext.trader(), ref),
                        request.origin().resent(),
                        order -> amend(request, sessionContext.reporter().answered(order)),
                        refusal -> refuse(request, null, refusal));
    }

    private void amend(ApplicationRequest.Replace request, ReportedOrder reported) {
        Amendment amendment;
        try {
            amendment = request.orderFields()
                    .amendmentOf(reported.order(), request.origin().id());
            checkStillWanted(request.origin(), reported.order(), amendment);
        } catch (Refusal refusal) {
            refuse(request, reported, refusal);
            return;
        }
        sessionContext
                .calls()
                .change(
                        () -> sessionContext.front().amend(sessionContext.trader(), ref, amendment),
                        request.origin().resent(),
                        accepted -> {
                            ReportedOrder told = sessionContext.reporter().answered(accepted.order());
                            if (!accepted.changed()) {
                                sessionContext.answers().status(told);
                            }
                            done.run();
                        },
                        refusal -> refuse(request, reported, refusal));
    }

    /** A stale replacement is taken only if it asks for less, which like a cancel is safe at any time. */
    private void checkStillWanted(Origin origin, Order order, Amendment amendment) {
        Terms now = Objects.requireNonNullElse(order.amending(), order.terms());
        boolean stale = sessionContext.front().clockMicros() > origin.staleAtMicros()
                && ReportedOrder.widens(now, amendment.applyTo(now));
        if ((stale || sessionContext.checkpoints().mayHaveRefused(origin.sequence()))
                && !order.amendments().contains(amendment)) {
            sessionContext.host().count(FixEvent.STALE_REQUEST);
            throw new Refusal(
                    Refusal.Kind.NOT_ALLOWED, "stale: the replacement came too late in a replay; send a new one");
        }
    }

    private void refuse(ApplicationRequest.Replace request, @Nullable ReportedOrder reported, Refusal refusal) {
        sessionContext
                .checkpoints()
                .refuse(
                        request.origin().sequence(),
                        () -> {
                            sessionContext.answers().rejectChange(request, reported, refusal);
                            done.run();
                        },
                        () -> sessionContext.calls().retry(() -> replace(request)));
    }
}
