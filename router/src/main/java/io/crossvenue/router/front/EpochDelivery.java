package io.crossvenue.router.front;

import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Brings the epoch that shard 0 has given a Logon to the other shards, and keeps trying those that are away. */
final class EpochDelivery {
    /** Longer than an election, and well within the time that an engine gives its Logon. */
    private static final long WAIT_NS = 2_000 * Time.MILLIS;

    private static final long REPEAT_NS = 250 * Time.MILLIS;

    /** Past it the oldest is given up. Its shard then learns of that Logon from its first order or mass cancel. */
    private static final int OWED_MAX = 10_000;

    private final Loop loop;
    private final ShardDispatch dispatch;
    private final Map<Addressee, SessionEpoch> owed = new LinkedHashMap<>();

    private record Addressee(int shard, FixSession.Id session) {}

    EpochDelivery(Loop loop, ShardDispatch dispatch) {
        this.loop = loop;
        this.dispatch = dispatch;
    }

    /** Runs the task once each shard has the epoch, or has been waited for long enough. */
    void spread(SessionEpoch epoch, Runnable then) {
        if (dispatch.count() == 1) {
            then.run();
            return;
        }
        ShardTally tally = new ShardTally(
                () -> IntStream.range(1, dispatch.count()).boxed().toList(), shard -> send(shard, epoch));
        var patience = loop.schedule(WAIT_NS, tally::stopWaiting);
        Runnable goOn = () -> {
            patience.cancel();
            then.run();
        };
        Futures.when(tally.outcome(), all -> goOn.run(), some -> goOn.run());
    }

    private CompletableFuture<?> send(int shard, SessionEpoch epoch) {
        CompletableFuture<?> answer =
                dispatch.call(shard, KeyCheck.NONE, new Call.RecallEpoch(epoch), Notice.Saved.class);
        Futures.when(answer, saved -> {}, refusal -> {
            if (refusal.code() != RefusalCode.SUPERSEDED) {
                owe(shard, epoch);
            }
        });
        return answer;
    }

    private void owe(int shard, SessionEpoch epoch) {
        if (owed.isEmpty()) {
            loop.schedule(REPEAT_NS, this::repeat);
        }
        owed.merge(
                new Addressee(shard, epoch.session()),
                epoch,
                (one, other) -> one.logon() > other.logon() ? one : other);
        if (owed.size() > OWED_MAX) {
            owed.remove(owed.keySet().iterator().next());
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void repeat() {
        Map<Addressee, SessionEpoch> due = new LinkedHashMap<>(owed);
        owed.clear();
        due.forEach((addressee, epoch) -> send(addressee.shard, epoch));
    }
}
