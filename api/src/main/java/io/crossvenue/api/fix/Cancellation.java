package io.crossvenue.api.fix;

import io.crossvenue.api.fix.RequestTurns.Turn;
import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One cancel, until it is saved or refused. The order's own reports tell the rest. */
record Cancellation(ChangeRequest request, ApplicationRequest.Cancel message, Subject subject, Turn turn) {
    void start() {
        if (message.origin().replayed()) {
            lookUp();
        } else {
            send(subject.named());
        }
    }

    private void lookUp() {
        request.lookUp(
                subject,
                order -> {
                    if (request.meantAnother(order)) {
                        String why =
                                "stale: this cancel was refused before, or is older than the order; send a new one";
                        refuse(reporter().answered(order), new Refusal(Refusal.Kind.NOT_ALLOWED, why));
                    } else {
                        send(new OrderRef.ById(order.id()));
                    }
                },
                refusal -> refuse(null, refusal));
    }

    private void send(OrderRef target) {
        SessionContext context = request.sessionContext();
        if (!reporter().expectCancel(target, message)) {
            finish(
                    target,
                    Objects.requireNonNull(context.reportedOrders().get(target)).order());
            return;
        }
        context.calls()
                .change(
                        () -> context.front()
                                .cancel(
                                        context.trader(),
                                        target,
                                        message.origin().id()),
                        message.origin().resent(),
                        accepted -> {
                            reporter().cancelSaved(target, message, accepted.order());
                            finish(target, accepted.order());
                        },
                        (refusal, inDoubt) -> {
                            if (refusal.kind() != Refusal.Kind.NOT_FOUND) {
                                turn.stepAside().run();
                            }
                            afterReports(target, () -> refused(target, refusal));
                        });
    }

    /** The order's reports answer it. If it came too late or behind another, the order does not keep its ClOrdID. */
    private void finish(OrderRef target, Order order) {
        turn.stepAside().run();
        afterReports(target, () -> {
            if (!message.origin().id().equals(order.timeline().cancelId())) {
                keepName(new OrderRef.ById(order.id()));
            }
            turn.done().run();
        });
    }

    private void keepName(@Nullable ReportedOrder reported, Refusal refusal) {
        if (reported != null) {
            keepName(new OrderRef.ById(reported.order().id()));
        } else if (!Answers.meansUnknown(refusal)) {
            keepName(subject.root());
        }
    }

    private void keepName(OrderRef order) {
        SessionContext context = request.sessionContext();
        context.keepRefusedName(context.ownKey(message), order);
    }

    private void refused(OrderRef target, Refusal refusal) {
        SessionContext context = request.sessionContext();
        if (!reporter().dropCancel(target, message)) {
            keepName(subject.root());
            turn.done().run();
        } else if (refusal.kind() == Refusal.Kind.NOT_FOUND && target instanceof OrderRef.ByKey) {
            lookUp();
        } else {
            tell(context.reportedOrders().get(target), refusal);
        }
    }

    private void afterReports(OrderRef target, Runnable task) {
        reporter().afterReports(request.sessionContext().reportedOrders().get(target), task);
    }

    /**
     * A cancel that is replayed after all can do no harm to its own order, so its refusal is told even if unsaved. A passing
     * one is not noted at all, since it says nothing of what the name meant.
     */
    private void refuse(@Nullable ReportedOrder reported, Refusal refusal) {
        if (ClusterRequests.passing(refusal)) {
            tell(reported, refusal);
        } else {
            request.refuse(reported, refusal, turn.andOnceDone(() -> keepName(reported, refusal)), null);
        }
    }

    /** A passing refusal sends the engine to another router, so it does not wait for its name to be saved. */
    private void tell(@Nullable ReportedOrder reported, Refusal refusal) {
        request.sessionContext().answers().rejectChange(message, reported, refusal);
        keepName(reported, refusal);
        turn.done().run();
    }

    private Reporter reporter() {
        return request.sessionContext().reporter();
    }
}
