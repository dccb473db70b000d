package io.crossvenue.router.shard.replica;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.Inbox;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.leader.Caller;
import io.crossvenue.router.shard.leader.SlicedTasks;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The fronts that are linked to one replica. It tells them whether it leads, and passes on their calls. */
final class FrontLinks {
    private static final long ROLE_EVERY_NS = 1_000 * Time.MILLIS;

    private final Loop loop;
    private final Supplier<Notice.Role> role;
    private final Supplier<@Nullable LeaderService> service;
    private final SlicedTasks reads;
    private final Set<Link> links = new LinkedHashSet<>();

    FrontLinks(Loop loop, Supplier<Notice.Role> role, Supplier<@Nullable LeaderService> service) {
        this.loop = loop;
        this.role = role;
        this.service = service;
        reads = new SlicedTasks(loop);
        loop.schedule(ROLE_EVERY_NS, this::repeat);
    }

    void announce() {
        byte[] frame = Codec.encode(role.get());
        List.copyOf(links).forEach(link -> link.send(frame));
    }

    Link.Handler accept() {
        return new Inbox<>(CallEnvelope.class) {
            @Override
            protected void linked(Link link) {
                links.add(link);
                link.send(Codec.encode(role.get()));
            }

            @Override
            protected void received(Link link, CallEnvelope envelope) {
                Caller caller = new Caller(link, envelope);
                if (envelope.call().writes()) {
                    take(caller); // New orders have a queue of their own, and a cancel waits for nothing.
                } else {
                    reads.run(() -> take(caller));
                }
            }

            @Override
            protected void unlinked(Link link) {
                links.remove(link);
                reads.run(() -> forget(link));
            }
        };
    }

    private void take(Caller caller) {
        LeaderService leading = service.get();
        if (leading == null) {
            caller.tell(new Notice.NotLeading(caller.id()));
        } else {
            leading.take(caller);
        }
    }

    private void forget(Link link) {
        LeaderService leading = service.get();
        if (leading != null) {
            leading.lists.linkClosed(link);
        }
    }

    private void repeat() {
        announce();
        loop.schedule(ROLE_EVERY_NS, this::repeat);
    }
}
