package io.crossvenue.router.node;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.DeskNews;
import io.crossvenue.router.call.Inbox;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Keeps one router's copy of the desk, from whichever replica of shard 0 tells of a revision first. */
final class DeskFollower {
    private final List<Consumer<Desk>> listeners = new ArrayList<>();
    private Desk desk = Desk.EMPTY;

    void listen(Consumer<Desk> listener) {
        listeners.add(listener);
        listener.accept(desk);
    }

    Link.Handler source() {
        return new Inbox<>(DeskNews.class) {
            @Override
            protected void linked(Link link) {
                link.send(Codec.encode(new DeskNews(desk.revision(), List.of())));
            }

            @Override
            protected void received(Link link, DeskNews news) {
                for (Revision revision : news.revisions()) {
                    if (revision.number() == desk.revision() + 1) {
                        desk = desk.after(revision);
                        listeners.forEach(listener -> listener.accept(desk));
                    }
                }
            }

            @Override
            protected void unlinked(Link link) {}
        };
    }
}
