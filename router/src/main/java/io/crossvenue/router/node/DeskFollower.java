package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskRepair;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.DeskNews;
import io.crossvenue.router.call.Inbox;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps one router's copy of the desk, from whichever replica of shard 0 tells of a change first. A copy that holds
 * revisions which shard 0 has lost gives way only once a {@link DeskRepair} has saved them.
 */
final class DeskFollower {
    private static final long REPAIR_WAIT_NS = 250 * Time.MILLIS;

    private final Loop loop;
    private final BiConsumer<String, DeskChange> reviser;
    private final List<Consumer<Desk>> listeners = new ArrayList<>();
    private Desk desk = Desk.EMPTY;

    DeskFollower(Loop loop, BiConsumer<String, DeskChange> reviser) {
        this.loop = loop;
        this.reviser = reviser;
    }

    void listen(Consumer<Desk> listener) {
        listeners.add(listener);
        listener.accept(desk);
    }

    Link.Handler source() {
        return new Source();
    }

    private void adopt(Desk newer) {
        desk = newer;
        listeners.forEach(listener -> listener.accept(newer));
    }

    private final class Source extends Inbox<DeskNews> {
        private final List<DeskChange> slices = new ArrayList<>();

        Source() {
            super(DeskNews.class);
        }

        @Override
        protected void linked(Link link) {
            ask(link);
        }

        @Override
        protected void received(Link link, DeskNews news) {
            if (news instanceof DeskNews.Next next && next.parent().equals(desk.version())) {
                adopt(desk.after(next.revision()));
                ask(link);
            } else if (news instanceof DeskNews.Slice slice && slice.had().equals(desk.version())) {
                slices.add(slice.rows());
                if (slice.last()) {
                    compare(link, Desk.of(DeskChanges.join(slices)));
                } else {
                    link.send(Codec.encode(new DeskNews.More()));
                }
            } else {
                ask(link); // Another replica was quicker.
            }
        }

        @Override
        protected void unlinked(Link link) {
            slices.clear();
        }

        private void compare(Link link, Desk theirs) {
            slices.clear();
            if (theirs.past().supersedes(desk.version())) {
                adopt(theirs);
                ask(link);
            } else {
                reviser.accept(DeskRepair.AUTHOR, DeskRepair.of(theirs, desk));
                // Not through ask: by then this may be an old link, and the slices those of a new one.
                loop.schedule(REPAIR_WAIT_NS, () -> link.send(Codec.encode(new DeskNews.Has(desk.version()))));
            }
        }

        private void ask(Link link) {
            slices.clear();
            link.send(Codec.encode(new DeskNews.Has(desk.version())));
        }
    }
}
