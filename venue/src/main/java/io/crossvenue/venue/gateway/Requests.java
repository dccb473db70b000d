package io.crossvenue.venue.gateway;

import io.crossvenue.venue.child.Child;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.engine.Engine;
import io.crossvenue.venue.engine.Report;
import io.crossvenue.venue.engine.StatusStore;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.wire.orders.Reply;
import io.crossvenue.wire.orders.Reply.Reason;
import io.crossvenue.wire.orders.Request;
import java.util.List;

/** What happens to a request between the socket and the engine: message limits, and the faults of orders. */
final class Requests {
    private final Context context;
    private final Gateway gateway;
    private final Engine engine;
    private final StatusStore statuses;
    private final Replies replies;
    private final MessageLimits limits;

    Requests(Context context, Gateway gateway, Engine engine, StatusStore statuses, Replies replies) {
        this.context = context;
        this.gateway = gateway;
        this.engine = engine;
        this.statuses = statuses;
        this.replies = replies;
        this.limits = new MessageLimits(context);
    }

    /** Takes a request off the socket, and returns what to do once it has traveled. */
    Runnable read(OrderLink link, String session, Request request) {
        if (request instanceof Request.NewOrder order) {
            Child child = engine.see(session, link.number, order);
            return () -> arrive(link, child);
        }
        if (request instanceof Request.Cancel cancel) {
            return () -> replies.toCancel(
                    link,
                    session,
                    limits.admit(false) ? engine.cancel(cancel) : engine.refuse(cancel, Reason.RATE_LIMIT));
        }
        if (request instanceof Request.MassStatus list) {
            return () -> replies.toQuery(
                    link,
                    List.of(
                            limits.admit(true)
                                    ? statuses.list(session, list)
                                    : statuses.refuse(list, Reason.RATE_LIMIT)));
        }
        if (request instanceof Request.Corrections list) {
            return () -> replies.toQuery(
                    link,
                    List.of(statuses.corrections(session, list, limits.admit(true) ? Reason.NONE : Reason.RATE_LIMIT)));
        }
        Request.Query query = (Request.Query) request;
        return () -> replies.toQuery(
                link, limits.admit(true) ? statuses.answer(query) : List.of(statuses.refuse(query, Reason.RATE_LIMIT)));
    }

    private void arrive(OrderLink link, Child child) {
        if (!limits.admit(false)) {
            replies.toArrival(link, child, List.of(engine.reject(child, Reason.RATE_LIMIT)));
        } else if (context.strikes(Fault.LOST_ORDER)) {
            engine.lose(child);
        } else if (!context.ordered() && context.strikes(Fault.LATE_ORDER)) {
            context.late(() -> gateway.unlessStalled(() -> reachEngine(link, child)));
        } else {
            reachEngine(link, child);
        }
    }

    private void reachEngine(OrderLink link, Child child) {
        if (context.strikes(Fault.REJECT)) {
            replies.toArrival(link, child, List.of(engine.reject(child, Reason.REFUSED)));
        } else if (!context.strikes(Fault.VAGUE_REJECT)) {
            replies.toArrival(link, child, enter(child));
        } else if (context.uniform() < 0.5) {
            replies.toArrival(link, child, List.of(engine.reject(child, Reason.UNAVAILABLE)));
        } else {
            Report vague = engine.report(child, Reply.State.REJECTED, null, Reason.UNAVAILABLE);
            List<Report> truth = enter(child);
            replies.toArrival(link, child, List.of(vague));
            context.late(() -> replies.toArrival(link, child, truth));
        }
        gateway.cancelIfDisconnected(link);
    }

    private List<Report> enter(Child child) {
        return engine.enter(child, context.strikes(Fault.PARTIAL_FILL) ? context.uniform() : 1);
    }
}
