package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.OrderTarget;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.api.fix.session.MessageSink;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.platform.Host;
import io.crossvenue.router.front.Front;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What a request needs of the session that it came in on.
 *
 * @param trader never an operator: over FIX, everyone sees only their own orders
 * @param lease of every order that the session enters; empty for none
 * @param keyValid whether the Logon's key is still the trader's. Cancels outlive their session, but not its key.
 */
record SessionContext(
        Trader trader,
        Host host,
        Front front,
        ClusterRequests calls,
        MessageSink sink,
        Answers answers,
        ReportedOrders reportedOrders,
        Reporter reporter,
        Checkpoints checkpoints,
        ResentReplacements resent,
        ReplayRefusals replayRefusals,
        OrderFinder finder,
        RequestDates dates,
        String lease,
        BooleanSupplier keyValid) {
    /** Whether the trader may have been told that this order or replacement is dead. */
    boolean mayHaveRefused(Origin message, OrderKey itsName) {
        return checkpoints.mayHaveRefused(message.sequence()) || replayRefusals.forbids(message, itsName);
    }

    /** Tells the trader that no order has a request's name, once no replay can make that untrue. See {@link Checkpoints#ruleOut}. */
    void ruleOut(Origin request, Subject subject, Refusal refusal, Consumer<Refusal> answer, Runnable unsaved) {
        long sequence = request.type().equals("H") ? Checkpoints.NO_MESSAGE : request.sequence();
        Runnable tell = () -> {
            replayRefusals.add(request, subject.named());
            replayRefusals.add(request, subject.root());
            answer.accept(
                    refusal.kind() == Refusal.Kind.NOT_FOUND
                                    && subject.root() instanceof OrderRef.ByKey root
                                    && mayBeAnotherEngines(subject, root.key())
                            ? OrderFinder.inDoubt(subject, root.key())
                            : refusal);
        };
        checkpoints.ruleOut(sequence, tell, unsaved);
    }

    /** Another engine may have sent a cancel or a replacement with this name, even about an order that this one sent. */
    private boolean mayBeAnotherEngines(Subject subject, OrderKey name) {
        return subject.known() == Subject.Root.UNKNOWN
                && checkpoints.traderHasOtherEngines()
                && reportedOrders.anyOpenOn(name.contract());
    }

    OrderKey ownKey(ApplicationRequest.Change request) {
        return ownKey(request.origin().id(), request.target());
    }

    OrderKey ownKey(String clOrdId, OrderTarget target) {
        return new OrderKey(trader.name(), target.symbol(), clOrdId);
    }

    /** Tells all that is new in this state of an order, and then runs the answer about it. No later request waits for its reader. */
    void answer(Order order, Runnable release, Consumer<ReportedOrder> answer) {
        release.run();
        ReportedOrder reported = reporter.answered(order);
        reporter.afterReports(reported, () -> answer.accept(reported));
    }
}
