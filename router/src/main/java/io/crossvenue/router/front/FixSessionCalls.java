package io.crossvenue.router.front;

import static io.crossvenue.router.front.Futures.map;

import io.crossvenue.core.session.FixSession;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front.OpenedSession;
import io.crossvenue.router.front.Front.SavedSessions;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Opens and saves traders' FIX sessions, which shard 0 keeps. */
final class FixSessionCalls {
    private final ShardDispatch dispatch;
    private final EpochDelivery epochs;

    FixSessionCalls(ShardDispatch dispatch, EpochDelivery epochs) {
        this.dispatch = dispatch;
        this.epochs = epochs;
    }

    CompletableFuture<OpenedSession> openSession(FixSession.Id id, long connection, boolean reset, Timing timing) {
        CompletableFuture<OpenedSession> opened = new CompletableFuture<>();
        Futures.when(
                dispatch.call(
                        0,
                        dispatch.keyOf(id.trader()),
                        new Call.OpenSession(id, connection, reset),
                        timing,
                        Notice.SessionWas.class),
                was -> epochs.spread(was.epoch(), () -> opened.complete(new OpenedSession(was.session(), was.epoch()))),
                opened::completeExceptionally);
        return opened;
    }

    CompletableFuture<SavedSessions> saveSessions(List<FixSession> sessions) {
        return map(
                dispatch.call(0, KeyCheck.NONE, new Call.SaveSessions(sessions), Notice.SessionsSaved.class),
                saved -> new SavedSessions(saved.displaced(), saved.takenOver(), saved.notAlone()));
    }

    void recallEpochs(FixSession.Id id) {
        for (int shard = 1; shard < dispatch.count(); shard++) {
            CompletableFuture<?> unused = dispatch.call(
                            shard, KeyCheck.NONE, new Call.ShowEpoch(id), Notice.EpochIs.class)
                    .thenCompose(seen ->
                            dispatch.call(0, KeyCheck.NONE, new Call.RecallEpoch(seen.epoch()), Notice.Saved.class));
        }
    }
}
