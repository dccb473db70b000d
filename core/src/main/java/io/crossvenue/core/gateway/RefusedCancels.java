package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.VenueReport;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a child that was cancelled on request cannot have been cancelled by the router, although the log has such a cancel.
 * A venue words a person's cancel just like ours. But if no earlier leader could send one, and each of this leader's was
 * refused or has yet to leave, somebody else was first.
 */
public final class RefusedCancels {
    private static final int ENDED_KEPT = 10_000;

    private final Time time;
    private final StatusPoller poller;
    private final Gateway.Listener listener;

    /** The latest children whose end was taken for our cancel's work. That cancel may still be refused. */
    private final Map<String, ChildWatch> ended = new LinkedHashMap<>();

    RefusedCancels(Time time, StatusPoller poller, Gateway.Listener listener) {
        this.time = time;
        this.poller = poller;
        this.listener = listener;
    }

    /** The log had no cancel of the child until now. */
    public void firstLogged(String childId) {
        ChildWatch watch = poller.watch(childId);
        if (watch != null) {
            watch.onlyOurCancels = true;
        }
    }

    /** Whether an answer or a list shows the end while our cancel's own reply is on its way, and may yet be a refusal. */
    boolean overtakesReply(ChildWatch watch, VenueReport.Found report) {
        return report.queryId() != 0
                && isInQuestion(watch, report)
                && watch.requestsUnrefused > 0
                && watch.cancelSentNs != ChildWatch.NEVER
                && time.nowNs() - watch.cancelSentNs < 2 * poller.timing.cautiousRoundTripNs();
    }

    /** Call it before the report is booked, which would free the child's size. */
    void judge(ChildWatch watch, VenueReport.Found report) {
        if (!isInQuestion(watch, report)) {
            return;
        }
        if (watch.requestsUnrefused == 0) {
            listener.cancelledByAnother(watch.order, report.childId());
        } else {
            ended.put(report.childId(), watch);
            if (ended.size() > ENDED_KEPT) {
                ended.remove(ended.keySet().iterator().next());
            }
        }
    }

    /** The venue has refused a cancel or a reduction. A reply that is no newer than the last may be a copy of it. */
    void refused(@Nullable ChildWatch watched, VenueReport.Unclear reply) {
        ChildWatch watch = watched != null ? watched : ended.get(reply.childId());
        if (watch == null || watch.requestsUnrefused == 0 || reply.atMicros() <= watch.refusedMicros) {
            return;
        }
        watch.refusedMicros = reply.atMicros();
        if (--watch.requestsUnrefused == 0 && ended.remove(reply.childId()) != null) {
            listener.cancelledByAnother(watch.order, reply.childId());
        }
    }

    private static boolean isInQuestion(ChildWatch watch, VenueReport.Found report) {
        return watch.onlyOurCancels && !watch.ended && report.cancelledOnRequest();
    }
}
