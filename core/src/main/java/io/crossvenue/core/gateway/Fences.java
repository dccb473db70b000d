package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.VenueConnection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Closes the fences of lost children. Closing one also cancels the children that rest behind it, and the venue does not say that it
 * was the cause. So each is first cancelled like any other child: the log then accounts for its end, and its order can go on.
 */
final class Fences {
    private static final long LOOK_NS = 20 * Time.MILLIS;

    /** A child whose cancel gets no answer must not keep the fence open. */
    private static final long PATIENCE_NS = 500 * Time.MILLIS;

    private final Time time;
    private final StatusPoller poller;
    private final Consumer<String> cancel;
    private final Set<String> closing = new HashSet<>();

    Fences(Time time, StatusPoller poller, Consumer<String> cancel) {
        this.time = time;
        this.poller = poller;
        this.cancel = cancel;
    }

    void close(String fence) {
        VenueConnection session = poller.session();
        if (session != null && closing.add(fence)) {
            List<ChildWatch> behind = poller.watches()
                    .filter(watch -> !watch.venueOrder.immediate()
                            && watch.venueOrder.fence().equals(fence))
                    .toList();
            behind.forEach(watch -> cancel.accept(watch.venueOrder.childId()));
            closeOnceClear(session, fence, behind, time.nowNs());
        }
    }

    /** @param sentNs since when none of the cancels has been waiting to leave */
    private void closeOnceClear(VenueConnection session, String fence, List<ChildWatch> behind, long sentNs) {
        List<ChildWatch> left = behind.stream().filter(this::mayRest).toList();
        long allSentNs = left.stream().allMatch(Fences::cancelHasLeft) ? sentNs : time.nowNs();
        if (!session.equals(poller.session())) {
            closing.remove(fence); // The next session asks again.
        } else if (left.isEmpty() || time.nowNs() - allSentNs >= PATIENCE_NS) {
            closing.remove(fence);
            session.closeFence(fence);
        } else {
            time.after(LOOK_NS, () -> closeOnceClear(session, fence, left, allSentNs));
        }
    }

    private boolean mayRest(ChildWatch watch) {
        boolean lost = !watch.acknowledged && watch.cancelCommitted && watch.waitedNs(time.nowNs()) >= PATIENCE_NS;
        return !lost && !watch.ended && watch.equals(poller.watch(watch.venueOrder.childId()));
    }

    private static boolean cancelHasLeft(ChildWatch watch) {
        return watch.cancelSentNs != ChildWatch.NEVER;
    }
}
