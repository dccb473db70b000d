package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.replication.peer.Redial;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts a question to the other replicas, round after round. All that a peer has said is dropped with its link. */
final class RecoveryRounds {
    /** A peer answers only once its disk has synced, and keeps its link if that disk hangs. */
    private static final long OVERDUE_NS = TimeUnit.SECONDS.toNanos(10);

    private final ReplicaGroup group;
    private final IntToLongFunction generations;
    private final Listener listener;
    private final List<Redial> redials = new ArrayList<>();
    private final Map<Integer, Peer> linked = new TreeMap<>();
    private long round;
    private long claim;
    private boolean closed;

    /** Hears the peers. */
    interface Listener {
        /** Comes before the answer is counted. */
        void heard(DurableState durableState);

        /** An answer has come or is overdue, or a link has closed. */
        void changed();

        /** See {@link RecoveryRequest#choosesNext}. */
        default boolean choosesNext() {
            return false;
        }
    }

    /** @param generations the newest that is known of each router */
    RecoveryRounds(ReplicaGroup group, IntToLongFunction generations, Listener listener) {
        this.group = group;
        this.generations = generations;
        this.listener = listener;
    }

    void open(PeerPort port, List<Integer> routers, String service) {
        for (int router : routers) {
            redials.add(port.redial(router, service, group.loop(), new Peer(router)));
        }
        group.loop().schedule(group.beatNs(), this::refresh);
    }

    void close() {
        closed = true;
        redials.forEach(Redial::stop);
    }

    void nextRound(long ownClaim) {
        round++;
        for (Peer peer : linked.values()) {
            peer.confirms = ownClaim == claim && (peer.confirms || peer.answer != null);
            peer.answer = null;
        }
        claim = ownClaim;
        List.copyOf(linked.values()).forEach(Peer::ask);
    }

    boolean isLinked(int router) {
        return linked.containsKey(router);
    }

    /** Whether the router is linked, and no answer of its is overdue. */
    boolean mayAnswer(int router) {
        Peer peer = linked.get(router);
        return peer != null && peer.silentNs < OVERDUE_NS;
    }

    NavigableMap<Integer, DurableState> answers() {
        return answersOf(peer -> true);
    }

    /** The answers of processes that had all taken the claim before this round began. */
    NavigableMap<Integer, DurableState> confirmations() {
        return answersOf(peer -> peer.confirms);
    }

    /** The latest time that a majority's clocks have reached, or that all have if fewer have answered. */
    long agreedWallMicros() {
        List<Long> leads = Stream.concat(
                        Stream.of(0L),
                        linked.values().stream()
                                .filter(peer -> peer.answer != null)
                                .map(peer -> peer.clockLeadMicros))
                .sorted()
                .toList();
        return group.loop().wallMicros() + leads.get(Math.max(0, leads.size() - group.majority()));
    }

    private NavigableMap<Integer, DurableState> answersOf(Predicate<Peer> chosen) {
        NavigableMap<Integer, DurableState> answers = new TreeMap<>();
        linked.forEach((router, peer) -> {
            if (peer.answer != null && chosen.test(peer)) {
                answers.put(router, peer.answer);
            }
        });
        return answers;
    }

    /** While a round waits, a peer that has answered may finish its own recovery, and then it counts for more. */
    private void refresh() {
        if (!closed) {
            List.copyOf(linked.values()).forEach(Peer::beat);
            group.loop().schedule(group.beatNs(), this::refresh);
        }
    }

    private final class Peer implements Link.Handler {
        private final int router;
        private @Nullable Link link;
        private @Nullable DurableState answer;
        private long clockLeadMicros;
        /** Counted in beats, so that a stall of this replica adds nothing. */
        private long silentNs;

        private boolean owes;
        private boolean confirms;

        Peer(int router) {
            this.router = router;
        }

        @Override
        public void opened(Link opened) {
            link = opened;
            silentNs = 0;
            linked.put(router, this);
            ask();
        }

        @Override
        public void received(byte[] frame) {
            RecoveryResponse received =
                    RecoveryResponse.decode(frame, group.membership().replicas());
            silentNs = 0;
            if (received.round() == round && !closed) {
                listener.heard(received.durableState());
                answer = received.durableState();
                clockLeadMicros = received.wallMicros() - group.loop().wallMicros();
                owes = false;
                listener.changed();
            }
        }

        @Override
        public void closed() {
            linked.remove(router);
            link = null;
            answer = null;
            confirms = false;
            listener.changed();
        }

        void beat() {
            silentNs += group.beatNs();
            if (!owes) {
                ask();
            } else if (silentNs >= OVERDUE_NS) {
                listener.changed();
            }
        }

        void ask() {
            if (link != null) {
                owes = true;
                link.send(new RecoveryRequest(round, claim, generations.applyAsLong(router), listener.choosesNext())
                        .encode());
            }
        }
    }
}
