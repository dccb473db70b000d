package io.crossvenue.router.loss;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChange.BreachLossLimit;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.ClusterFront;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Gets a check's breaches into the desk, as one change, which travels like a kill. Very many go in slices, one at a time. */
final class LossSaver {
    /** A revision of more than a slice would make every shard copy the whole desk, and a late one has a row of its own. */
    private static final int ROWS_MAX = DeskChanges.SLICE_ROWS - 1;

    private static final long LOOK_NS = 10 * Time.MILLIS;
    /** A change that is in force waits no longer than this for a shard that is away. */
    private static final long PATIENCE_NS = 250 * Time.MILLIS;

    private final Loop loop;
    private final Supplier<ClusterFront> front;
    private Iterator<BreachLossLimit> unsent = Collections.emptyIterator();
    private boolean sending;

    LossSaver(Loop loop, Supplier<ClusterFront> front) {
        this.loop = loop;
        this.front = front;
    }

    /** They replace those of the last check that have yet to be sent. The next check finds again what is refused. */
    void save(List<BreachLossLimit> found) {
        unsent = found.iterator();
        if (!sending) {
            sendNext();
        }
    }

    private void sendNext() {
        List<BreachLossLimit> rows = new ArrayList<>();
        while (unsent.hasNext() && rows.size() < ROWS_MAX) {
            BreachLossLimit row = unsent.next();
            if (row.isNewsTo(front.get().desk())) {
                rows.add(row);
            }
        }
        sending = !rows.isEmpty();
        if (sending) {
            await(
                    front.get().change(Revision.UPKEEP, new DeskChange.BreachLossLimits(rows)),
                    rows.get(0),
                    loop.nowNs());
        }
    }

    private void await(CompletableFuture<?> saved, BreachLossLimit first, long sentNs) {
        loop.schedule(LOOK_NS, () -> {
            if (saved.isDone()
                    || (loop.nowNs() - sentNs >= PATIENCE_NS
                            && !first.isNewsTo(front.get().desk()))) {
                sendNext();
            } else {
                await(saved, first, sentNs);
            }
        });
    }
}
