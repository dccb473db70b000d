package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.front.Front;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets a router that has lost shard 0 ask the others whether they could take over its FIX sessions. Only a yes is sent. */
final class Shard0Inquiry {
    private static final String SERVICE = "shard-0-inquiry";
    private static final byte[] WORD = {1};
    private static final long WAIT_NS = 1_000 * Time.MILLIS;

    private final Loop loop;
    private final Peers peers;
    private final int self;
    private final Set<Link> others = new LinkedHashSet<>();
    private CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(false);
    private boolean dialling;

    /** The front is one on this loop. */
    @SuppressWarnings("FutureReturnValueIgnored")
    Shard0Inquiry(Loop loop, Peers peers, int self, Supplier<Front> front) {
        this.loop = loop;
        this.peers = peers;
        this.self = self;
        // Saving no session needs just what opening one does.
        peers.serve(
                SERVICE,
                loop,
                () -> new Words(
                        new LinkedHashSet<>(),
                        link -> front.get().saveSessions(List.of()).thenRun(() -> link.send(WORD))));
    }

    /** Any thread may ask. The first answer is no, since the links are dialled only then. */
    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is the result.
    CompletableFuture<Boolean> ask() {
        return CompletableFuture.supplyAsync(this::askAll, loop).thenCompose(Function.identity());
    }

    private CompletableFuture<Boolean> askAll() {
        if (!dialling) {
            dialling = true;
            peers.keepLinked(
                    now -> Placement.without(now.inUse(), self),
                    SERVICE,
                    loop,
                    router -> new Words(others, link -> answer.complete(true)));
        }
        if (answer.isDone()) {
            CompletableFuture<Boolean> next = new CompletableFuture<>();
            answer = next;
            loop.schedule(WAIT_NS, () -> next.complete(false));
            List.copyOf(others).forEach(link -> link.send(WORD));
        }
        return answer;
    }

    private static final class Words implements Link.Handler {
        private final Set<Link> open;
        private final Consumer<Link> heard;
        private @Nullable Link link;

        Words(Set<Link> open, Consumer<Link> heard) {
            this.open = open;
            this.heard = heard;
        }

        @Override
        public void opened(Link opened) {
            link = opened;
            open.add(opened);
        }

        @Override
        public void received(byte[] frame) {
            heard.accept(Objects.requireNonNull(link));
        }

        @Override
        public void closed() {
            open.remove(link);
        }
    }
}
