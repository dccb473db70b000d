package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Hands a FIX engine's renewal to the other routers, as a bot over HTTP does for itself. A cut link takes longer to notice than a
 * short lease lasts. A copy keeps its date and its session's epoch, so it renews no more than the original would. Nothing is answered.
 */
final class RenewalRelay {
    private static final String SERVICE = "renewals";

    /** The links are dialled at the first renewal, which waits this long for them. */
    private static final long DIALLING_NS = 250 * Time.MILLIS;

    private final Loop loop;
    private final Peers peers;
    private final int self;
    private final Set<Link> others = new LinkedHashSet<>();
    private final CompletableFuture<Boolean> dialled = new CompletableFuture<>();
    private boolean dialling;

    record Renewal(Lease lease, Timing timing) {}

    /** The front is one on this loop. */
    RenewalRelay(Loop loop, Peers peers, int self, Supplier<Front> front) {
        this.loop = loop;
        this.peers = peers;
        this.self = self;
        peers.serve(
                SERVICE,
                loop,
                () -> new LinkListener(new LinkedHashSet<>(), (link, frame) -> {
                    Renewal renewal = Codec.decode(frame, Renewal.class);
                    CompletableFuture<?> unused = front.get().renewLease(renewal.lease, renewal.timing);
                }));
    }

    /** Any thread may call it. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void send(Lease lease, Timing timing) {
        byte[] frame = Codec.encode(new Renewal(lease, timing));
        loop.execute(this::dialOnce);
        dialled.thenRunAsync(() -> List.copyOf(others).forEach(link -> link.send(frame)), loop);
    }

    private void dialOnce() {
        if (!dialling) {
            dialling = true;
            peers.keepLinked(
                    now -> Placement.without(now.inUse(), self),
                    SERVICE,
                    loop,
                    router -> new LinkListener(others, (link, frame) -> {}));
            loop.schedule(DIALLING_NS, () -> dialled.complete(true));
        }
    }
}
