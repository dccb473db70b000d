package io.crossvenue.router.front;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader, in batches, which submits a front has refused in a flood. A repeat may come through any router, so only
 * the leader can see that clients keep repeating. While it does see that, each refusal waits for its verdict, which can
 * make the refusal final. Otherwise callers are refused at once.
 */
final class FloodRefusals {
    private static final long GATHER_NS = 5 * Time.MILLIS;
    private static final int BATCH_MAX = 256;

    /** Refusals go on waiting for this long after the leader last found many overdue repeats. */
    private static final long WAITING_LASTS_NS = 1_000 * Time.MILLIS;

    /** Past this many waiting callers the leader is far behind, and the next are refused at once. */
    private static final int WAITING_MAX = 20_000;

    private final LongSupplier nowNs;
    private final ObjLongConsumer<Runnable> later;
    private final Function<Call.TurnedAway, CompletableFuture<Notice.Dismissed>> leader;
    private @Nullable Batch gathering;
    private long waitUntilNs;
    private int waiting;

    /** Hears what becomes of one refused submit. */
    interface Verdict {
        void refused(boolean forGood);
    }

    /** @param verdicts one for each key if they wait, and otherwise none */
    private record Batch(List<OrderKey> keys, boolean waits, List<Verdict> verdicts) {}

    /** @param later runs a task after so many nanoseconds */
    FloodRefusals(
            LongSupplier nowNs,
            ObjLongConsumer<Runnable> later,
            Function<Call.TurnedAway, CompletableFuture<Notice.Dismissed>> leader) {
        this.nowNs = nowNs;
        this.later = later;
        this.leader = leader;
        waitUntilNs = nowNs.getAsLong();
    }

    void refuse(OrderKey key, Verdict verdict) {
        if (gathering == null) {
            boolean waits = nowNs.getAsLong() - waitUntilNs < 0 && waiting < WAITING_MAX;
            gathering = new Batch(new ArrayList<>(), waits, new ArrayList<>());
            later.accept(this::send, GATHER_NS);
        }
        Batch batch = gathering;
        batch.keys.add(key);
        if (batch.waits) {
            waiting++;
            batch.verdicts.add(verdict);
        }
        if (batch.keys.size() == BATCH_MAX) {
            send();
        }
        if (!batch.waits) {
            verdict.refused(false);
        }
    }

    private void send() {
        Batch batch = gathering;
        gathering = null;
        if (batch != null) {
            Futures.when(
                    leader.apply(new Call.TurnedAway(batch.keys, batch.waits)),
                    answer -> {
                        waitUntilNs = answer.manyOverdue() ? nowNs.getAsLong() + WAITING_LASTS_NS : waitUntilNs;
                        tell(batch, answer.places());
                    },
                    unanswered -> tell(batch, List.of()));
        }
    }

    private void tell(Batch batch, List<Integer> places) {
        BitSet dismissed = new BitSet();
        places.forEach(dismissed::set);
        waiting -= batch.verdicts.size();
        for (int place = 0; place < batch.verdicts.size(); place++) {
            batch.verdicts.get(place).refused(dismissed.get(place));
        }
    }
}
