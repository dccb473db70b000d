package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LossWarnings;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.LinkSet;
import io.crossvenue.replication.peer.PeerPort;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One link to each other replica of the shard, and only to its newest generation. That is what keeps a replaced machine
 * from voting or acknowledging beside its successor.
 */
final class ReplicaLinks {
    private static final String SERVICE = "raft";

    private final ReplicaGroup group;
    private final DurableLog log;
    private final Listener listener;
    private final Map<Integer, Link> links = new TreeMap<>();
    private final Map<Integer, Long> linkedAtNs = new TreeMap<>();
    private final PeerPort port;
    private final LinkSet redials;
    private int replicas;
    private boolean closed;

    /** What happens on the links. */
    interface Listener {
        void linked(int router);

        void received(int router, ReplicaMessage message);

        void unlinked(int router);

        /** The router, which may be this one, has a newer generation. What its earlier ones said must not count. */
        void superseded(int router);

        void lossWarningsChanged();
    }

    ReplicaLinks(ReplicaGroup group, PeerPort port, DurableLog log, Listener listener) {
        this.port = port;
        this.redials = new LinkSet(router -> port.redial(router, group.service(SERVICE), group.loop(), new End()));
        this.group = group;
        this.log = log;
        this.listener = listener;
    }

    void open() {
        port.serve(group.service(SERVICE), group.loop(), End::new);
        regroup();
    }

    /**
     * Keeps links to the group's routers as they are now, and to no others. Of each pair, the lower number dials. Two of
     * three and three of five need not meet, so only replicas that count the same number may link.
     */
    void regroup() {
        boolean grown = replicas != group.routers().size();
        replicas = group.routers().size();
        List.copyOf(links.keySet()).stream()
                .filter(router -> grown || !group.isPeer(router))
                .forEach(this::drop);
        redials.keep(
                group.others().stream().filter(router -> router > group.self()).toList());
    }

    /** The listener hears nothing more. */
    void close() {
        closed = true;
        port.withdraw(group.service(SERVICE));
        List<Link> open = List.copyOf(links.values());
        links.clear();
        open.forEach(Link::close);
        redials.keep(List.of());
    }

    boolean isLinked(int router) {
        return links.containsKey(router);
    }

    /** How long the link has been open, or 0. */
    long ageNs(int router) {
        Long openedAtNs = linkedAtNs.get(router);
        return openedAtNs != null && isLinked(router) ? group.loop().nowNs() - openedAtNs : 0;
    }

    /** How many more beats of silence to bear from a router, because it is overloaded. */
    long strainedBeats(int router) {
        return port.strain().ofNs(router) / group.beatNs();
    }

    boolean reachesMajority() {
        return links.size() + 1 >= group.majority();
    }

    /** See {@link Link#poll}. */
    void poll(int router) {
        Link link = links.get(router);
        if (link != null) {
            link.poll();
        }
    }

    /** Sends at once, or not at all if there is no link. */
    void send(int router, ReplicaMessage message) {
        Link link = links.get(router);
        if (link != null) {
            link.send(MessageCodec.encode(message));
            link.flush();
        }
    }

    /**
     * From now on, hears nothing from an earlier generation of the router, and tells the others so before it says
     * anything else to them.
     */
    void supersede(int router, long generation) {
        if (generation <= generationOf(router) || closed) {
            return;
        }
        HardState hardState = log.hardState().withGeneration(group.rankOf(router), generation);
        // A vote was given for one life's log. The next life may stand in the same term with a shorter one.
        log.promise(hardState.vote() == router ? hardState.withVote(hardState.term(), group.self()) : hardState);
        tellAll();
        drop(router);
        listener.superseded(router);
    }

    long generationOf(int router) {
        return log.hardState().generation(group.rankOf(router));
    }

    private void hear(ReplicaMessage.Known known) {
        BinaryFields.require(
                known.generations().size() >= group.membership().replicas(), "the number of replicas is wrong");
        LossWarnings before = log.hardState().lossWarnings();
        log.promise(log.hardState().withLossWarnings(known.lossWarnings()));
        if (!log.hardState().lossWarnings().equals(before)) {
            tellAll();
            listener.lossWarningsChanged();
        }
        // The sender may be an epoch ahead or behind, and so know more ranks or fewer.
        group.routers().stream()
                .limit(known.generations().size())
                .forEach(router -> supersede(router, known.generations().get(group.rankOf(router))));
    }

    private void tellAll() {
        List.copyOf(links.keySet()).forEach(this::tell);
    }

    private void tell(int router) {
        send(
                router,
                new ReplicaMessage.Known(
                        log.hardState().generations(), log.hardState().lossWarnings()));
    }

    private void drop(int router) {
        Link link = links.remove(router);
        if (link != null) {
            link.close();
            listener.unlinked(router);
        }
    }

    private void greeted(Link link, ReplicaMessage.Greeting greeting) {
        int router = link.router();
        supersede(group.self(), greeting.yours());
        if (closed || !group.isPeer(router) || greeting.replicas() != replicas) {
            link.close();
        } else if (greeting.mine() < generationOf(router)) {
            group.count(ReplicationEvent.OLD_GENERATION_REFUSED);
            link.close();
        } else {
            supersede(router, greeting.mine());
            drop(router);
            links.put(router, link);
            linkedAtNs.put(router, group.loop().nowNs());
            tell(router);
            listener.linked(router);
        }
    }

    private final class End implements Link.Handler {
        private @Nullable Link link;

        @Override
        public void opened(Link opened) {
            link = opened;
            if (!closed && group.isPeer(opened.router())) {
                opened.send(MessageCodec.encode(
                        new ReplicaMessage.Greeting(log.generation(), generationOf(opened.router()), replicas)));
            } else {
                opened.close();
            }
        }

        @Override
        public void received(byte[] frame) {
            Link from = Objects.requireNonNull(link);
            ReplicaMessage message = MessageCodec.decode(frame);
            if (isCurrent(from) && message instanceof ReplicaMessage.Known known) {
                hear(known);
            } else if (isCurrent(from)) {
                listener.received(from.router(), message);
            } else if (message instanceof ReplicaMessage.Greeting greeting) {
                greeted(from, greeting);
            } else {
                from.close();
            }
        }

        @Override
        public void closed() {
            if (link != null && isCurrent(link)) {
                drop(link.router());
            }
        }

        private boolean isCurrent(Link candidate) {
            return candidate.equals(links.get(candidate.router()));
        }
    }
}
