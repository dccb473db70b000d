package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.DeskNews;
import io.crossvenue.router.call.Inbox;
import io.crossvenue.router.shard.desk.DeskSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one router's copy of the desk, from whichever replica tells of a change first. It gives way only to a newer one, and
 * {@link DeskCopies} decides what happens if the two have forked.
 */
final class DeskFollower {
    private static final long ASK_AGAIN_NS = 250 * Time.MILLIS;

    private final Loop loop;
    private final List<Consumer<Desk>> listeners = new ArrayList<>();
    private final Set<Source> ofShard0 = new LinkedHashSet<>();
    /** A router's first desk comes from a shard, since another router's copy can be of any age. */
    private final Set<Source> unasked = new LinkedHashSet<>();

    private Desk desk = Desk.EMPTY;
    private Runnable startOffering = () -> {};

    /** The copy may have come from a replica that has diverged. A version names the revisions, and cannot show that. */
    private boolean doubted;

    DeskFollower(Loop loop) {
        this.loop = loop;
    }

    void listen(Consumer<Desk> listener) {
        listeners.add(listener);
        listener.accept(desk);
    }

    Link.Handler source(int shard) {
        return new Source(shard);
    }

    /**
     * Exchanges newer revisions with the other routers, so that they reach a shard which was away while shard 0 is down.
     * This router offers its own copy once it has found shard 0 behind, or after {@link #offerToOthers}.
     */
    void share(Peers peers, int self) {
        String service = DeskNews.service(DeskNews.COPY);
        peers.serve(service, loop, () -> source(DeskNews.COPY));
        startOffering = () -> {
            DeskSource own = new DeskSource(loop, DeskNews.COPY, () -> desk, () -> !doubted);
            listen(newer -> own.publish());
            // The one who offers dials, since a router that has yet to be added takes calls, and nobody dials it.
            peers.keepLinked(now -> Placement.without(now.inUse(), self), service, loop, router -> own.accept());
        };
    }

    void offerToOthers() {
        Runnable start = startOffering;
        startOffering = () -> {};
        start.run();
    }

    private void adopt(Desk newer, int fromShard) {
        desk = newer;
        listeners.forEach(listener -> listener.accept(newer));
        unasked.forEach(source -> source.ask(Objects.requireNonNull(source.current)));
        unasked.clear();
        if (fromShard != 0) {
            loop.schedule(ASK_AGAIN_NS, () -> List.copyOf(ofShard0).forEach(source -> source.tellOf(newer)));
        }
    }

    private final class Source extends Inbox<DeskNews> {
        private final int shard;
        private final List<DeskChange> slices = new ArrayList<>();
        private DeskVersion told = DeskVersion.NONE;
        private @Nullable Link current;

        Source(int shard) {
            super(DeskNews.class);
            this.shard = shard;
        }

        /** Shard 0 may have lost what another shard has sent. It is not this router's turn to speak, except on a new link. */
        void tellOf(Desk newer) {
            if (told.revision() < newer.revision() && slices.isEmpty()) {
                relink();
            }
        }

        void relink() {
            if (current != null) {
                current.close();
            }
        }

        @Override
        protected void linked(Link link) {
            current = link;
            if (shard == 0) {
                ofShard0.add(this);
            }
            if (shard == DeskNews.COPY && desk.revision() == 0) {
                unasked.add(this);
            } else {
                ask(link);
            }
        }

        @Override
        protected void received(Link link, DeskNews news) {
            if (news instanceof DeskNews.Disowned) {
                doubted = true;
                link.close();
                List.copyOf(ofShard0).forEach(Source::relink);
            } else if (news instanceof DeskNews.Next next && next.parent().equals(desk.version())) {
                adopt(desk.after(next.revision()), shard);
                ask(link);
            } else if (news instanceof DeskNews.Slice slice && slice.had().equals(desk.version())) {
                slices.add(slice.rows());
                if (slice.last()) {
                    compare(link, Desk.of(DeskChanges.join(slices), desk));
                } else {
                    link.send(Codec.encode(new DeskNews.More()));
                }
            } else {
                ask(link); // Another replica was quicker.
            }
        }

        @Override
        protected void unlinked(Link link) {
            current = null;
            ofShard0.remove(this);
            unasked.remove(this);
            slices.clear();
        }

        private void compare(Link link, Desk theirs) {
            slices.clear();
            Desk newest = DeskCopies.ofRouter(desk, theirs);
            boolean agreed = newest.version().equals(theirs.version());
            if (agreed || !newest.version().equals(desk.version())) {
                doubted &= shard == DeskNews.COPY;
                adopt(newest, shard);
            }
            if (agreed) {
                ask(link);
                return;
            }
            if (shard == 0) {
                offerToOthers(); // Shard 0's leader copies the desk of its own router.
            }
            loop.schedule(ASK_AGAIN_NS, () -> askAgain(link));
        }

        /** By now this may be an old link, so the slices, which may be those of a new one, are left alone. */
        private void askAgain(Link link) {
            link.send(Codec.encode(
                    doubted && shard != DeskNews.COPY
                            ? new DeskNews.Doubts(desk.version())
                            : new DeskNews.Has(desk.version())));
        }

        private void ask(Link link) {
            slices.clear();
            told = desk.version();
            askAgain(link);
        }
    }
}
