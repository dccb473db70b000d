package io.crossvenue.venue.gateway;

import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.engine.Engine;
import io.crossvenue.venue.engine.EngineReport;
import io.crossvenue.venue.engine.StatusStore;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Request;
import java.util.List;

/** Takes each FIX request through the message limits to the part of the venue that answers it. */
final class RequestPath {
    private final OrderGateway gateway;
    private final Engine engine;
    private final StatusStore statuses;
    private final ReplyPath replies;
    private final MessageLimits limits;

    RequestPath(Context context, OrderGateway gateway, Engine engine, StatusStore statuses, ReplyPath replies) {
        this.gateway = gateway;
        this.engine = engine;
        this.statuses = statuses;
        this.replies = replies;
        this.limits = new MessageLimits(context);
    }

    /** Takes a request off the socket, and returns what to do once it has traveled. */
    Runnable read(OrderLink link, String session, Request request, long sentMicros) {
        if (request instanceof Request.NewOrder order) {
            VenueChild child = engine.see(session, link.number, order, sentMicros);
            return () -> arrive(link, child);
        }
        if (request instanceof Request.Cancel cancel) {
            gateway.recorder.cancelRead(cancel.id());
            return () -> replies.toCancel(
                    link,
                    session,
                    limits.admit(false) ? engine.cancel(cancel) : engine.refuse(cancel, Reason.RATE_LIMIT));
        }
        if (request instanceof Request.Reduce reduce) {
            return () -> replies.toCancel(link, session, engine.reduce(reduce, limits.admit(false)));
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

    private void arrive(OrderLink link, VenueChild child) {
        gateway.door.arrive(child, limits.admit(false), new EngineDoor.Sender() {
            @Override
            public void hear(List<EngineReport> reports) {
                replies.toArrival(link, child, reports);
            }

            @Override
            public void entered() {
                gateway.cancelIfDisconnected(link);
            }
        });
    }
}
