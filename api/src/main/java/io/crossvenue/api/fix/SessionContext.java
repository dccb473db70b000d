package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.OrderTarget;
import io.crossvenue.api.fix.session.MessageSink;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.session.RefusedNames;
import io.crossvenue.platform.Host;
import io.crossvenue.router.front.Front;
import java.util.function.Consumer;

/**
 * What a request needs of the session that it came in on.
 *
 * @param trader never an operator: over FIX, everyone sees only their own orders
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
        RefusedNameSaver refusedNames) {
    OrderFinder finder() {
        return new OrderFinder(front, trader, refusedNames);
    }

    OrderKey ownKey(ApplicationRequest.Change request) {
        return ownKey(request.origin().id(), request.target());
    }

    OrderKey ownKey(String clOrdId, OrderTarget target) {
        return new OrderKey(trader.name(), target.symbol(), clOrdId);
    }

    /** Saves a refused request's ClOrdID, so that no session answers "unknown order" to a request that names it. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void saveRefusedName(OrderKey name, OrderRef order, Runnable saved, Runnable unsaved) {
        if (namesItself(name, order)) {
            calls.tasks().run(saved);
            return;
        }
        refusedNames
                .save(new RefusedNames.Name(name, order))
                .thenAccept(done -> calls.tasks().run(done ? saved : unsaved));
    }

    /** The same for a refusal that has been sent already. The name is saved as soon as it can be, even after the session's end. */
    void keepRefusedName(OrderKey name, OrderRef order) {
        if (!namesItself(name, order)) {
            refusedNames.keep(new RefusedNames.Name(name, order));
        }
    }

    private static boolean namesItself(OrderKey name, OrderRef order) {
        return order.equals(new OrderRef.ByKey(name));
    }

    /** Tells all that is new in this state of an order, and then runs the answer about it. No later request waits for its reader. */
    void answer(Order order, Runnable stepAside, Consumer<ReportedOrder> answer) {
        stepAside.run();
        ReportedOrder reported = reporter.answered(order);
        reporter.afterReports(reported, () -> answer.accept(reported));
    }

    /** A tombstone keeps out all that bears its time, so "unknown order" waits until the trader's next message cannot. */
    void afterTradersTick(Runnable answer) {
        SessionTasks tasks = calls.tasks();
        tasks.later(tasks.session().traderClock().tickMicros() * 1_000, answer);
    }
}
