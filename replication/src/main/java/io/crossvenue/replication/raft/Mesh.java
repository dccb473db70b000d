package io.crossvenue.replication.raft;

import io.crossvenue.replication.Group;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One link to each other replica of the shard, and only to its newest generation. That is what keeps a replaced machine
 * from voting or acknowledging beside its successor.
 */
final class Mesh {
    private final Group group;
    private final DurableLog log;
    private final Listener listener;
    private final Map<Integer, Link> links = new TreeMap<>();

    /** What happens on the links. */
    interface Listener {
        void linked(int router);

        void received(int router, Message message);

        void unlinked(int router);
    }

    Mesh(Group group, DurableLog log, Listener listener) {
        this.group = group;
        this.log = log;
        this.listener = listener;
    }

    /** Of each pair, the lower number dials. */
    void open(Peers peers) {
        String service = group.service("raft");
        peers.serve(service, group.loop(), End::new);
        group.others().stream()
                .filter(router -> router > group.self())
                .forEach(router -> peers.keepLinked(router, service, group.loop(), new End()));
    }

    boolean isLinked(int router) {
        return links.containsKey(router);
    }

    boolean reachesMajority() {
        return links.size() + 1 >= group.majority();
    }

    /** Sends at once, or not at all if there is no link. */
    void send(int router, Message message) {
        Link link = links.get(router);
        if (link != null) {
            link.send(MessageCodec.encode(message));
            link.flush();
        }
    }

    /** From now on, hears nothing from an earlier generation of the router. If that means this process, it halts. */
    void fence(int router, long generation) {
        if (generation <= generationOf(router)) {
            return;
        }
        log.promise(log.promises().withGeneration(group.rankOf(router), generation));
        drop(router);
        if (router == group.self()) {
            // Once this is synced the witness no longer vouches for the disk, so a restart has to recover.
            String why = "another process has taken the place of router " + router + " in shard " + group.shard()
                    + ". If this machine was replaced, leave it stopped.";
            log.whenDurable(() -> group.host().halt(why, null));
        }
    }

    private void drop(int router) {
        Link link = links.remove(router);
        if (link != null) {
            link.close();
            listener.unlinked(router);
        }
    }

    private long generationOf(int router) {
        return log.promises().generation(group.rankOf(router));
    }

    private void greeted(Link link, Message.Greeting greeting) {
        int router = link.router();
        fence(group.self(), greeting.yours());
        if (greeting.mine() < generationOf(router)) {
            group.count(ReplicationEvent.OLD_GENERATION_REFUSED);
            link.close();
        } else {
            fence(router, greeting.mine());
            drop(router);
            links.put(router, link);
            listener.linked(router);
        }
    }

    private final class End implements Link.Handler {
        private @Nullable Link link;

        @Override
        public void opened(Link opened) {
            link = opened;
            if (group.isPeer(opened.router())) {
                opened.send(MessageCodec.encode(new Message.Greeting(log.generation(), generationOf(opened.router()))));
            } else {
                opened.close();
            }
        }

        @Override
        public void received(byte[] frame) {
            Link from = Objects.requireNonNull(link);
            Message message = MessageCodec.decode(frame);
            if (isCurrent(from)) {
                listener.received(from.router(), message);
            } else if (message instanceof Message.Greeting greeting) {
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
