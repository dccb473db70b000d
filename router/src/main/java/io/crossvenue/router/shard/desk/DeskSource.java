package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.DeskNews;
import io.crossvenue.router.call.Inbox;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends every router the committed desk, one revision or slice at a time. Any replica of shard 0 may bring a router up to
 * date. Only a leader answers one whose desk it does not know, since a follower may just be behind. The leaders of
 * other shards stand in after a moment, so that a router can check keys with no replica of shard 0 in reach. So does each
 * router's own copy, which may hold a kill that only shard 0 had saved.
 */
public final class DeskSource {
    private static final long STAND_IN_AFTER_NS = 250 * Time.MILLIS;

    private final Loop loop;
    private final int shard;
    private final Supplier<Desk> desk;
    private final BooleanSupplier leads;

    private final Set<Reader> readers = new LinkedHashSet<>();
    private final Set<Link> links = new LinkedHashSet<>();
    /** The version that each router last said it has. */
    private final Map<Integer, DeskVersion> copies = new HashMap<>();

    private boolean due;

    public DeskSource(Loop loop, int shard, Supplier<Desk> desk, BooleanSupplier leads) {
        this.loop = loop;
        this.shard = shard;
        this.desk = desk;
        this.leads = leads;
    }

    /** Call it when the desk has changed, and when this replica starts to lead. */
    public void publish() {
        if (shard == 0) {
            offerToAll();
        } else if (!due && leads.getAsBoolean()) {
            due = true;
            loop.schedule(STAND_IN_AFTER_NS, this::offerToAll);
        }
    }

    private void offerToAll() {
        due = false;
        List.copyOf(readers).forEach(Reader::offer);
    }

    /** Has every router replace its copy. This replica's desk must be empty from now until it has recovered. */
    public void disown() {
        List.copyOf(links).forEach(link -> link.send(Codec.encode(new DeskNews.Disowned())));
    }

    /** Whether each of these routers has told this replica of its copy, and none has a revision that is missing here. */
    public boolean hasCopiesOf(List<Integer> routers) {
        return routers.stream()
                .map(copies::get)
                .allMatch(copy -> copy != null && desk.get().past().supersedes(copy));
    }

    /** The routers in reach whose copies have revisions that this desk lacks. */
    public List<Integer> routersAheadOf(Desk own) {
        return links.stream()
                .map(Link::router)
                .filter(router -> !own.past().supersedes(copies.getOrDefault(router, DeskVersion.NONE)))
                .distinct()
                .sorted()
                .toList();
    }

    public Link.Handler accept() {
        return new Reader();
    }

    private final class Reader extends Inbox<DeskNews> {
        private final Deque<DeskChange> slices = new ArrayDeque<>();
        private DeskVersion has = DeskVersion.NONE;
        private boolean doubts;

        /** Null unless the router waits for news. */
        private @Nullable Link waiting;

        Reader() {
            super(DeskNews.class);
        }

        @Override
        protected void linked(Link link) {
            readers.add(this);
            links.add(link);
        }

        @Override
        protected void received(Link link, DeskNews news) {
            if (news instanceof DeskNews.Has told) {
                await(link, told.version(), false);
            } else if (news instanceof DeskNews.Doubts told) {
                await(link, told.version(), true);
            } else if (!slices.isEmpty()) {
                sendSlice(link);
            }
        }

        @Override
        protected void unlinked(Link link) {
            readers.remove(this);
            links.remove(link);
            waiting = null;
            slices.clear();
        }

        private void await(Link link, DeskVersion version, boolean doubted) {
            has = version;
            copies.put(link.router(), version);
            doubts = doubted;
            slices.clear();
            waiting = link;
            offer();
        }

        void offer() {
            Desk own = desk.get();
            Link link = waiting;
            if (link == null
                    || own.revision() == 0
                    || (own.version().equals(has) && !doubts)
                    || !mayAnswer(own.past().supersedes(has))) {
                return;
            }
            waiting = null;
            Revision next = doubts ? null : own.past().nextFor(has);
            if (next != null) {
                link.send(Codec.encode(new DeskNews.Next(has, next)));
            } else {
                slices.addAll(DeskChanges.slices(own.whole()));
                sendSlice(link);
            }
        }

        /** A reader whose desk is unknown here, and no longer than this one, is on another branch. */
        private boolean mayAnswer(boolean newer) {

            return shard == 0
                    ? newer || leads.getAsBoolean()
                    : (newer || has.revision() <= desk.get().revision()) && leads.getAsBoolean();
        }

        private void sendSlice(Link link) {
            DeskChange rows = slices.removeFirst();
            link.send(Codec.encode(new DeskNews.Slice(has, rows, slices.isEmpty())));
        }
    }
}
