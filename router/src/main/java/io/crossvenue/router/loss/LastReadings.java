package io.crossvenue.router.loss;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.Inbox;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest reading of each shard, which stands while the shard is away. A router that was down or cut off has an older
 * one than the others, by which it could miss a breach or invent one. So it asks them.
 */
final class LastReadings {
    private static final String SERVICE = "losses";

    /** When each of the asker's readings was made, by shard. */
    public record Ask(Map<Integer, Long> atMicros) {}

    /** The readings that are newer, by shard. */
    public record Newer(Map<Integer, Reading> readings) {}

    private final Map<Integer, Reading> byShard;
    private final Map<Integer, Link> others = new TreeMap<>();
    private @Nullable Runnable dial;

    LastReadings(Map<Integer, Reading> saved) {
        byShard = new TreeMap<>(saved);
    }

    /** Nobody is dialled until there is something to ask. */
    void link(Peers peers, Loop loop, int self) {
        peers.serve(SERVICE, loop, Answering::new);
        dial = () ->
                peers.keepLinked(now -> Placement.without(now.inUse(), self), SERVICE, loop, router -> new Asking());
    }

    Map<Integer, Reading> all() {
        return new TreeMap<>(byShard);
    }

    /** The shard's own word replaces whatever is here, so a wrong clock's reading does not last. */
    void read(int shard, Reading reading) {
        byShard.put(shard, reading);
    }

    /** The dates stay, so that these replace the older readings of a router that is down. */
    void forgetLosses() {
        byShard.replaceAll((shard, reading) -> new Reading(reading.atMicros(), 0, 0, Map.of()));
    }

    void askOthers() {
        if (dial != null) {
            dial.run();
            dial = null;
        }
        new TreeMap<>(others).values().forEach(this::ask);
    }

    private void ask(Link link) {
        Map<Integer, Long> atMicros = new TreeMap<>();
        byShard.forEach((shard, reading) -> atMicros.put(shard, reading.atMicros()));
        link.send(Codec.encode(new Ask(atMicros)));
    }

    private final class Answering extends Inbox<Ask> {
        Answering() {
            super(Ask.class);
        }

        @Override
        protected void linked(Link link) {}

        @Override
        protected void received(Link link, Ask ask) {
            Map<Integer, Reading> newer = all();
            newer.entrySet()
                    .removeIf(own -> own.getValue().atMicros() <= ask.atMicros().getOrDefault(own.getKey(), 0L));
            if (!newer.isEmpty()) {
                link.send(Codec.encode(new Newer(newer)));
            }
        }

        @Override
        protected void unlinked(Link link) {}
    }

    private final class Asking extends Inbox<Newer> {
        Asking() {
            super(Newer.class);
        }

        @Override
        protected void linked(Link link) {
            others.put(link.router(), link);
            ask(link);
        }

        @Override
        protected void received(Link link, Newer newer) {
            newer.readings()
                    .forEach((shard, reading) -> byShard.merge(
                            shard, reading, (own, theirs) -> theirs.atMicros() > own.atMicros() ? theirs : own));
        }

        @Override
        protected void unlinked(Link link) {
            others.remove(link.router(), link);
        }
    }
}
