package io.crossvenue.lab.policy;

import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.platform.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Can tell the router that a child has ended without the venue's word, and then keeps the truth from it. */
abstract class Presumer extends Interposer {
    private final Map<String, Known> children = new HashMap<>();
    private final Set<String> presumed = new HashSet<>();
    private long venueMicros;

    private static final class Known {
        final Map<String, Long> trades = new HashMap<>();
        long filled;
    }

    Presumer(Loop loop, Listener router) {
        super(loop, router);
    }

    /** The venue has said that it has this child. */
    void found(String id) {}

    @Override
    public final void report(VenueReport report) {
        venueMicros = Math.max(venueMicros, report.atMicros());
        if (presumed.contains(report.childId())) {
            return;
        }
        if (report instanceof VenueReport.Found found) {
            Known known = children.computeIfAbsent(found.childId(), unused -> new Known());
            known.filled = Math.max(known.filled, found.filled());
            found.executions().forEach(trade -> known.trades.put(trade.execId(), trade.size()));
            found(found.childId());
        }
        router.report(report);
    }

    /** Ends the child with what is known to have filled, unless some of those fills have yet to be itemised. */
    final void presumeEnded(String id) {
        loop.execute(() -> {
            Known known = children.computeIfAbsent(id, unused -> new Known());
            long itemised =
                    known.trades.values().stream().mapToLong(Long::longValue).sum();
            if (open() && itemised == known.filled && presumed.add(id)) {
                router.report(new VenueReport.Found(
                        id,
                        venueMicros,
                        0,
                        venueMicros,
                        ChildState.CANCELLED,
                        known.filled,
                        List.of(),
                        VenueReport.Trouble.NONE,
                        ""));
            }
        });
    }
}
