package io.crossvenue.router.clock;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.Inbox;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Asks the other routers what their wall clocks read, and answers them in turn. */
public final class ClusterClock {
    private static final String SERVICE = "clock";
    static final long READ_EVERY_NS = 200 * Time.MILLIS;

    private final Loop loop;
    private final Membership membership;
    private final Set<Link> sources = new LinkedHashSet<>();
    private final Map<Integer, PeerClock> others = new HashMap<>();
    private final Map<Integer, MajorityClock> shards = new ConcurrentHashMap<>();
    private final MajorityClock cluster;
    private final WrongClocks wrong = new WrongClocks();
    private final RouterContact contact;
    private Placement placement;
    /** The agreed time as other routers have given it, for a process that starts while the clocks disagree. */
    private long toldOffsetMicros = MajorityClock.UNKNOWN;

    /**
     * Nobody asks a router that is not in use, but it can pull. So a question tells of that too.
     *
     * @param askedNs by the asker's monotonic clock
     */
    record Question(long askedNs, boolean pulling) {}

    /** A router's wall clock at the moment of sending, and the agreed time if it has one, else 0. It also tells whether that router has pulled. */
    record Reading(long askedNs, long wallMicros, long agreedMicros, boolean pulling) {}

    public ClusterClock(Loop loop, Membership membership) {
        this.loop = loop;
        this.membership = membership;
        placement = membership.firstPlacement();
        contact = new RouterContact(loop::nowNs);

        cluster = new MajorityClock(loop);
        update();
    }

    /** Call it on the loop, once the cluster's identity is known. */
    public void link(Peers peers) {
        peers.serve(SERVICE, loop, Reader::new);
        peers.placement().follow(loop, newer -> placement = newer);
        peers.keepLinked(this::heardIn, SERVICE, loop, router -> new Source());
        tick();
    }

    /** The time that a majority of a shard's replicas have reached. */
    public MajorityClock ofShard(int shard) {
        return shards.computeIfAbsent(shard, added -> new MajorityClock(loop));
    }

    /** The time that a majority of all routers have reached. It is always known, if only from those in reach. */
    public MajorityClock ofCluster() {
        return cluster;
    }

    /** The routers in reach whose clocks are far from the cluster's time. */
    public WrongClocks wrong() {
        return wrong;
    }

    /** Their answers also show which routers are in touch. */
    public RouterContact contact() {
        return contact;
    }

    private List<Integer> heardIn(Placement now) {
        return Placement.without(now.inUse(), membership.self());
    }

    private void tick() {
        List.copyOf(sources).forEach(this::ask);
        update();
        contact.check(heardIn(placement));
        wrong.check(bestOffsets(), cluster.offsetMicros());
        loop.schedule(READ_EVERY_NS, this::tick);
    }

    private void ask(Link link) {
        link.send(Codec.encode(new Question(loop.nowNs(), contact.isPulling(membership.self()))));
    }

    private void answer(Link link, Question question) {
        long agreed = cluster.agreedOffsetMicros();
        long agreedMicros = agreed == MajorityClock.UNKNOWN ? 0 : loop.nowNs() / 1_000 + agreed;
        link.send(Codec.encode(new Reading(
                question.askedNs(), loop.wallMicros(), agreedMicros, contact.isPulling(membership.self()))));
    }

    private void update() {
        Map<Integer, Long> best = bestOffsets();
        List<Long> all = best.values().stream().sorted().toList();
        int routers = 1 + heardIn(placement).size();
        cluster.agree(all, routers, toldOffsetMicros);
        if (all.size() <= routers / 2) {
            cluster.makeDo(all.get((all.size() - 1) / 2));
        }
        for (int shard = 0; shard < placement.shards().size(); shard++) {
            List<Integer> replicas = placement.replicasOf(shard);
            List<Long> heard =
                    replicas.stream().filter(best::containsKey).map(best::get).toList();
            ofShard(shard).agree(heard, replicas.size(), cluster.agreedOffsetMicros());
        }
    }

    private Map<Integer, Long> bestOffsets() {
        Map<Integer, Long> best = new HashMap<>();
        long own = offsetOf(loop.wallMicros());
        long presumed = cluster.presumedOffsetMicros(own);
        others.forEach((router, clock) -> best.put(router, clock.offsetMicros(presumed)));
        best.put(membership.self(), own);
        return best;
    }

    private long offsetOf(long wallMicros) {
        return wallMicros - loop.nowNs() / 1_000;
    }

    /** This router's link to another, on which it hears that one's clock. */
    private final class Source extends Inbox<Reading> {
        Source() {
            super(Reading.class);
        }

        @Override
        protected void linked(Link link) {
            sources.add(link);
            ask(link);
        }

        @Override
        protected void received(Link link, Reading reading) {
            if (reading.agreedMicros() != 0) {
                toldOffsetMicros = Math.max(toldOffsetMicros, offsetOf(reading.agreedMicros()));
            }
            contact.pulling(link.router(), reading.pulling());
            contact.answered(link.router(), reading.askedNs());
            boolean first = !others.containsKey(link.router());
            others.computeIfAbsent(link.router(), router -> new PeerClock())
                    .heard(reading.wallMicros(), reading.askedNs(), loop.nowNs());
            if (first) {
                update(); // A new leader may be waiting for this first reading.
            }
        }

        @Override
        protected void unlinked(Link link) {
            sources.remove(link);
            others.remove(link.router());
            contact.lost(link.router());
        }
    }

    /** Another router's link to this one. */
    private final class Reader extends Inbox<Question> {
        Reader() {
            super(Question.class);
        }

        @Override
        protected void linked(Link link) {}

        @Override
        protected void received(Link link, Question question) {
            if (isSpare(link)) {
                contact.pulling(link.router(), question.pulling());
            }
            answer(link, question);
        }

        @Override
        protected void unlinked(Link link) {
            if (isSpare(link)) {
                contact.forget(link.router());
            }
        }

        private boolean isSpare(Link link) {
            return !placement.inUse().contains(link.router());
        }
    }
}
