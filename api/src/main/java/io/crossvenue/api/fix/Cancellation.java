package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderRef;
import org.jspecify.annotations.Nullable;

/** One cancel, until it is saved or refused. The order's own reports tell the rest. */
record Cancellation(ChangeRequest request, ApplicationRequest.Cancel message, Subject subject, RequestSlot slot) {
    /** A name is looked up first unless the session knows its order, or a held-up cancel could end a later order with that name. */
    void start() {
        ReportedOrder known = request.sessionContext().reportedOrders().get(subject.named());
        boolean found = subject.named() instanceof OrderRef.ById
                || (known != null && !request.meantAnother(known.order()) && !request.namedSince(known.order()));
        boolean accountFits = known != null
                ? !message.namesAnotherCustomerThan(known.order())
                : message.account() == null
                        || !request.sessionContext()
                                .front()
                                .desk()
                                .isBroker(request.sessionContext().trader().name());
        if (message.origin().replayed() || !found || !accountFits) {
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
                    } else if (message.namesAnotherCustomerThan(order)) {
                        refuse(
                                reporter().answered(order),
                                new Refusal(Refusal.Kind.INVALID, "Account(1) is not that of the order"));
                    } else {
                        send(new OrderRef.ById(order.id()));
                    }
                },
                refusal -> refuse(null, refusal));
    }

    private void send(OrderRef target) {
        SessionContext context = request.sessionContext();
        if (!reporter().expectCancel(target, message)) {
            finish(target);
            return;
        }
        context.calls()
                .change(
                        request.shard(),
                        () -> context.front()
                                .cancel(
                                        context.trader(),
                                        target,
                                        message.origin().id()),
                        message.origin().resent(),
                        accepted -> {
                            reporter().cancelSaved(target, message, accepted.order());
                            finish(target);
                        },
                        (refusal, inDoubt) -> {
                            if (refusal.kind() != Refusal.Kind.NOT_FOUND) {
                                slot.release().run();
                            }
                            afterReports(target, () -> refused(target, refusal));
                        });
    }

    /** The order's reports answer it. */
    private void finish(OrderRef target) {
        slot.release().run();
        afterReports(target, slot.done());
    }

    private void refused(OrderRef target, Refusal refusal) {
        SessionContext context = request.sessionContext();
        if (!reporter().dropCancel(target, message)) {
            slot.done().run();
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
     * A cancel that is replayed after all can do no harm to its own order, so its refusal is told even if it cannot be saved.
     * That there is no such order is not told then, since the trader might give the name to one that the replay would end.
     */
    private void refuse(@Nullable ReportedOrder reported, Refusal refusal) {
        if (ClusterRequests.passing(refusal)) {
            tell(reported, refusal);
        } else {
            Refusal ifUnsaved = reported == null && Answers.rulesOut(refusal) ? Checkpoints.unsaved() : refusal;
            request.refuse(subject, reported, refusal, slot, () -> {
                slot.release().run();
                reporter().afterReports(reported, () -> tell(reported, ifUnsaved));
            });
        }
    }

    private void tell(@Nullable ReportedOrder reported, Refusal refusal) {
        request.sessionContext().answers().rejectChange(message, reported, refusal);
        slot.done().run();
    }

    private Reporter reporter() {
        return request.sessionContext().reporter();
    }
}
