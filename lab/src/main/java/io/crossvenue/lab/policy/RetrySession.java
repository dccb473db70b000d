package io.crossvenue.lab.policy;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.platform.Loop;
import java.util.HashSet;
import java.util.Set;

/** Breaks "send once": a child that meets silence is sent again. */
final class RetrySession extends Interposer {
    private static final long TIMEOUT_NS = 500 * Time.MILLIS;

    private final Set<String> unanswered = new HashSet<>();

    RetrySession(Loop loop, Listener router) {
        super(loop, router);
    }

    @Override
    public void place(VenueOrder child) {
        super.place(child);
        unanswered.add(child.childId());
        loop.schedule(TIMEOUT_NS, () -> {
            if (open() && unanswered.contains(child.childId())) {
                place(child);
            }
        });
    }

    @Override
    public void report(VenueReport report) {
        unanswered.remove(report.childId());
        router.report(report);
    }
}
