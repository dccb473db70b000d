package io.crossvenue.router.shard;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.DeskNews;
import io.crossvenue.router.call.Inbox;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Sends every router the desk's committed revisions. Any replica of shard 0 may, because they never change. */
final class DeskSource {
    private final Supplier<Desk> desk;

    /** How many revisions each router has. */
    private final Map<Link, Integer> readers = new LinkedHashMap<>();

    DeskSource(Supplier<Desk> desk) {
        this.desk = desk;
    }

    void publish() {
        List<Revision> history = desk.get().history();
        readers.replaceAll((link, known) -> {
            for (int next = known; next < history.size(); next++) {
                link.send(Codec.encode(new DeskNews(next, List.of(history.get(next)))));
            }
            return Math.max(known, history.size());
        });
    }

    Link.Handler accept() {
        return new Inbox<>(DeskNews.class) {
            @Override
            protected void linked(Link link) {}

            @Override
            protected void received(Link link, DeskNews has) {
                readers.put(link, Math.max(0, has.after()));
                publish();
            }

            @Override
            protected void unlinked(Link link) {
                readers.remove(link);
            }
        };
    }
}
