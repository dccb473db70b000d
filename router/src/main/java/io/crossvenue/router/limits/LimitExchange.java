package io.crossvenue.router.limits;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.Inbox;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Carries {@link LimitMessage}s between the shards' leaders. A request goes to every router, so nobody need know who
 * leads, and its answers come back the same way. Any thread may call it.
 */
public final class LimitExchange {
    private static final String SERVICE = "limits";

    private final Loop loop;
    private final Map<Integer, LimitSharing> leaders = new ConcurrentHashMap<>();
    private final Set<Link> links = new LinkedHashSet<>();

    public LimitExchange(Loop loop) {
        this.loop = loop;
    }

    /** Call it on the loop. Of each pair of routers, the lower number dials. */
    public void link(Peers peers, int self) {
        peers.serve(SERVICE, loop, End::new);
        peers.keepLinked(
                now -> now.inUse().stream().filter(router -> router > self).toList(),
                SERVICE,
                loop,
                router -> new End());
    }

    void join(int shard, LimitSharing leader) {
        leaders.put(shard, leader);
    }

    void leave(int shard, LimitSharing leader) {
        leaders.remove(shard, leader);
    }

    void ask(LimitMessage wanted) {
        deliver(wanted, answer -> deliver(answer, none -> {}));
        loop.execute(() -> {
            byte[] frame = Codec.encode(wanted);
            List.copyOf(links).forEach(link -> link.send(frame));
        });
    }

    private void deliver(LimitMessage message, Consumer<LimitMessage> reply) {
        message.to().stream().map(leaders::get).filter(Objects::nonNull).forEach(leader -> leader.hear(message, reply));
    }

    private final class End extends Inbox<LimitMessage> {
        End() {
            super(LimitMessage.class);
        }

        @Override
        protected void linked(Link link) {
            links.add(link);
        }

        @Override
        protected void received(Link link, LimitMessage message) {
            deliver(message, answer -> loop.execute(() -> link.send(Codec.encode(answer))));
        }

        @Override
        protected void unlinked(Link link) {
            links.remove(link);
        }
    }
}
