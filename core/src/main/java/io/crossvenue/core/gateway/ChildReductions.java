package io.crossvenue.core.gateway;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.venue.VenueConnection;
import java.util.Objects;

/**
 * Makes resting children smaller where they stand. A request is sent once, after its entry has committed. Anything but a prompt
 * confirmation leads to a cancel, which is then pursued like any other.
 */
public final class ChildReductions {
    private static final long PATIENCE_NS = 50 * Time.MILLIS;

    private final Time time;
    private final StatusPoller poller;
    private final Gateway gateway;
    private final Gateway.Listener listener;

    ChildReductions(Time time, StatusPoller poller, Gateway gateway, Gateway.Listener listener) {
        this.time = time;
        this.poller = poller;
        this.gateway = gateway;
        this.listener = listener;
    }

    public boolean possible() {
        return poller.guarantees().reduces() && gateway.answers();
    }

    /** The size that the child will have once its venue has done what this leader has asked. */
    public long sizeOf(Child child) {
        ChildWatch watch = poller.watch(child.id());
        return watch == null || watch.reducingTo == 0 ? child.intent().size() : watch.reducingTo;
    }

    /** The child must be acknowledged, and a reduction {@link #possible}. */
    public void ask(String childId, long size) {
        ChildWatch watch = Objects.requireNonNull(poller.watch(childId));
        watch.reducingTo = size;
        listener.logReduction(watch.order, childId, size, () -> queue(watch, size));
    }

    void confirmed(ChildWatch watch, long size) {
        if (watch.reducingTo != 0 && listener.reduced(watch.order, watch.venueOrder.childId(), size)) {
            if (size < watch.confirmedSize && watch.requestsUnrefused > 0) {
                watch.requestsUnrefused--;
            }
            watch.confirmedSize = size;
            watch.reducingTo = size <= watch.reducingTo ? 0 : watch.reducingTo;
        }
        listener.sized(watch.order, watch.venueOrder.childId(), size);
    }

    /** Does nothing unless the child has yet to come down to this size. */
    void giveUp(ChildWatch watch, long size) {
        String childId = watch.venueOrder.childId();
        if (watch.reducingTo != 0
                && watch.confirmedSize > size
                && !watch.cancelWanted
                && watch.equals(poller.watch(childId))) {
            listener.count(RoutingEvent.REDUCTION_GIVEN_UP);
            gateway.cancel(childId);
            listener.waitChanged(watch.order);
        }
    }

    private void queue(ChildWatch watch, long size) {
        VenueConnection session = poller.session();
        if (session == null || !session.guarantees().reduces()) {
            giveUp(watch, size);
        } else {
            poller.scheduler.reduce(watch, () -> send(session, watch, size));
        }
    }

    private void send(VenueConnection session, ChildWatch watch, long size) {
        if (!session.equals(poller.session())) {
            giveUp(watch, size);
        } else {
            poller.health.sent();
            watch.requestsUnrefused++;
            session.reduce(watch.venueOrder, size);
            time.after(PATIENCE_NS + 2 * poller.timing.cautiousRoundTripNs(), () -> giveUp(watch, size));
        }
    }
}
