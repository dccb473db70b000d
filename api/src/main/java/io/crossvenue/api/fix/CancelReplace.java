package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One cancel or replacement, until it is saved or refused. The order's own reports tell the rest. */
record CancelReplace(SessionContext sessionContext, OrderRef ref, Runnable done) {
    void cancel(ApplicationRequest.Cancel request) {
        if (!sessionContext.checkpoints().inDoubt(request.origin())) {
            send(request, ref);
            return;
        }
        lookUp(request, order -> {
            if (meantAnother(request, order)) {
                String why = "stale: this cancel was refused before, or is older than the order; send a new one";
                refuse(request, sessionContext.reporter().answered(order), new Refusal(Refusal.Kind.NOT_ALLOWED, why));
            } else {
                send(request, new OrderRef.ById(order.id()));
            }
        });
    }

    private void send(ApplicationRequest.Cancel request, OrderRef target) {
        Reporter reporter = sessionContext.reporter();
        if (!reporter.expectCancel(target, request)) {
            done.run();
            return;
        }
        sessionContext
                .calls()
                .change(
                        () -> sessionContext
                                .front()
                                .cancel(
                                        sessionContext.trader(),
                                        target,
                                        request.origin().id()),
                        request.origin().resent(),
                        accepted -> {
                            reporter.cancelSaved(target, accepted.order());
                            done.run();
                        },
                        refusal -> {
                            if (!reporter.dropCancel(target)) {
                                done.run();
                            } else if (refusal.kind() == Refusal.Kind.NOT_FOUND && target instanceof OrderRef.ByKey) {
                                // It may name its order by an earlier cancel's ClOrdID.
                                lookUp(request, order -> send(request, new OrderRef.ById(order.id())));
                            } else {
                                sessionContext
                                        .answers()
                                        .rejectChange(
                                                request,
                                                sessionContext.reportedOrders().get(target),
                                                refusal);
                                done.run();
                            }
                        });
    }

    private void lookUp(ApplicationRequest.Change request, Consumer<Order> found) {
        sessionContext
                .calls()
                .change(
                        () -> sessionContext.find(ref),
                        request.origin().resent(),
                        found,
                        refusal -> refuse(request, null, refusal));
    }

    /** A ClOrdID whose order was refused can be used again, and a replay must not reach the later order. */
    private boolean meantAnother(ApplicationRequest.Change request, Order order) {
        Origin origin = request.origin();
        return ref instanceof OrderRef.ByKey
                && !origin.id().equals(order.timeline().cancelId())
                && (sessionContext.checkpoints().refused(origin.sequence())
                        || (sessionContext.checkpoints().inDoubt(origin)
                                && origin.precedes(order, sessionContext.front().clockMicros())));
    }

    /** A replacement restates the whole order, so the order is needed to see what would change. */
    void replace(ApplicationRequest.Replace request) {
        ReportedOrder known = sessionContext.reportedOrders().get(ref);
        // A replay may be of a replacement that has been saved, and that this session has yet to hear of.
        if (known != null && !request.origin().replayed()) {
            amend(request, known);
            return;
        }
        lookUp(request, order -> amend(request, sessionContext.reporter().answered(order)));
    }

    private void amend(ApplicationRequest.Replace request, ReportedOrder reported) {
        Amendment amendment;
        try {
            amendment = request.orderFields()
                    .amendmentOf(reported.order(), request.origin().id());
            checkStillWanted(request, reported.order(), amendment);
        } catch (Refusal refusal) {
            refuse(request, reported, refusal);
            return;
        }
        sessionContext
                .calls()
                .change(
                        () -> sessionContext
                                .front()
                                .amend(
                                        sessionContext.trader(),
                                        new OrderRef.ById(reported.order().id()),
                                        amendment),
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
    private void checkStillWanted(ApplicationRequest.Replace request, Order order, Amendment amendment) {
        Origin origin = request.origin();
        Terms now = Objects.requireNonNullElse(order.amending(), order.terms());
        boolean stale = sessionContext.front().latestClockMicros() > origin.staleAtMicros()
                && ReportedOrder.widens(now, amendment.applyTo(now));
        if ((stale || sessionContext.checkpoints().mayHaveRefused(origin.sequence()) || meantAnother(request, order))
                && !order.amendments().contains(amendment)) {
            sessionContext.host().count(FixEvent.STALE_REQUEST);
            throw new Refusal(
                    Refusal.Kind.NOT_ALLOWED, "stale: the replacement came too late in a replay; send a new one");
        }
    }

    private void refuse(ApplicationRequest.Change request, @Nullable ReportedOrder reported, Refusal refusal) {
        Runnable tell = () -> {
            sessionContext.answers().rejectChange(request, reported, refusal);
            done.run();
        };
        // A cancel that is replayed after all can do no harm to its own order, so its refusal is told even if unsaved.
        Runnable unsaved = request instanceof ApplicationRequest.Replace replace
                ? () -> sessionContext.calls().retry(() -> replace(replace))
                : tell;
        sessionContext.checkpoints().refuse(request.origin().sequence(), tell, unsaved);
    }
}
