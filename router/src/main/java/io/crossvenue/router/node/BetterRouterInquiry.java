package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.front.Front;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lets a router that has lost a shard ask the others whether they could take over its FIX sessions. Only a yes is sent. */
final class BetterRouterInquiry {
    private static final String SERVICE = "shard-0-inquiry";
    private static final long WAIT_NS = 1_000 * Time.MILLIS;

    private final Loop loop;
    private final Peers peers;
    private final int self;
    private final Supplier<Front> front;
    private final Set<Link> others = new LinkedHashSet<>();
    private CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(false);
    private boolean dialling;

    /** The front is one on this loop. */
    BetterRouterInquiry(Loop loop, Peers peers, int self, Supplier<Front> front) {
        this.loop = loop;
        this.peers = peers;
        this.self = self;
        this.front = front;
        peers.serve(SERVICE, loop, () -> new LinkListener(new LinkedHashSet<>(), this::answer));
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
                    router -> new LinkListener(others, (link, asked) -> heardYes(asked)));
        }
        if (answer.isDone()) {
            CompletableFuture<Boolean> next = new CompletableFuture<>();
            answer = next;
            loop.schedule(WAIT_NS, () -> next.complete(false));
            List.copyOf(others).forEach(link -> link.send(question()));
        }
        return answer;
    }

    /** The shards that are out of reach, and a last bit that ends the list. Without shard 0 it names none: any session is better. */
    private byte[] question() {
        BitSet away = new BitSet();
        if (!front.get().lacksShard0()) {
            front.get().shardsOutOfReach().forEach(away::set);
        }
        away.set(away.length());
        return away.toByteArray();
    }

    /** A yes repeats its question, which an election in shard 0 may since have put out of date. */
    private void heardYes(byte[] asked) {
        if (Arrays.equals(asked, question())) {
            answer.complete(true);
        }
    }

    /** Only a router that lacks fewer of those shards, and no other, says yes. So routers never all send their engines to each other. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void answer(Link link, byte[] question) {
        BitSet away = BitSet.valueOf(question);
        away.clear(Math.max(0, away.length() - 1));
        List<Integer> own = front.get().shardsOutOfReach();
        if (away.isEmpty() || (own.size() < away.cardinality() && own.stream().allMatch(away::get))) {
            // Saving no session needs just what opening one does.
            front.get().saveSessions(List.of()).thenRun(() -> link.send(question));
        }
    }
}
