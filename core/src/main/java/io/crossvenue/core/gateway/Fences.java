package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Closes the fences of lost children. Closing one also cancels the children that rest behind it, and the venue does not say that it
 * was the cause. So each is first cancelled like any other child: the log then accounts for its end, and its order can go on.
 * The fence stays open until they have all ended, however long that takes. That risks nothing, since a lost child keeps its size.
 */
final class Fences {
    private static final long LOOK_NS = 20 * Time.MILLIS;

    private final Time time;
    private final StatusPoller poller;
    private final Consumer<String> cancel;
    private final Set<String> closing = new HashSet<>();

    Fences(Time time, StatusPoller poller, Consumer<String> cancel) {
        this.time = time;
        this.poller = poller;
        this.cancel = cancel;
    }

    void close(VenueReport.Overdue overdue) {
        ChildWatch lost = poller.watch(overdue.childId());
        if (lost != null) {
            lost.overdue = true;
        }
        String fence = overdue.fence();
        VenueConnection session = poller.session();
        if (session != null && (lost == null || !lost.acknowledged) && closing.add(fence)) {
            List<ChildWatch> behind = poller.watches()
                    .filter(watch -> !watch.venueOrder.immediate()
                            && watch.venueOrder.fence().equals(fence))
                    .toList();
            behind.forEach(watch -> cancel.accept(watch.venueOrder.childId()));
            closeOnceClear(session, fence, behind);
        }
    }

    private void closeOnceClear(VenueConnection session, String fence, List<ChildWatch> behind) {
        if (!session.equals(poller.session())) {
            closing.remove(fence); // The next session asks again.
        } else if (behind.stream().noneMatch(this::mayRest)) {
            closing.remove(fence);
            session.closeFence(fence);
        } else {
            time.after(LOOK_NS, () -> closeOnceClear(session, fence, behind));
        }
    }

    private boolean mayRest(ChildWatch watch) {
        boolean lost = !watch.acknowledged && (watch.overdue || watch.absent) && watch.cancelCommitted;
        return !lost && !watch.ended && watch.equals(poller.watch(watch.venueOrder.childId()));
    }
}
