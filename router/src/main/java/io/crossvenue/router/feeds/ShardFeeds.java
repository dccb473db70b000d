package io.crossvenue.router.feeds;

import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.VenueBooks;
import io.crossvenue.platform.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One shard's end of the router's {@link Feeds}, on the shard's loop. */
public final class ShardFeeds {
    private final Feeds feeds;
    private final List<Subscription> subscriptions;
    private final FeedQueue queue;

    ShardFeeds(Feeds feeds, Loop loop, List<VenueBooks> books) {
        this.feeds = feeds;
        subscriptions = books.stream().map(Subscription::new).toList();
        queue = new FeedQueue(feeds, loop, subscriptions.toArray(Subscription[]::new));
        feeds.loop.execute(() -> feeds.add(queue));
    }

    /** Asks for the books that the market has gained. */
    public void subscribe() {
        subscriptions.forEach(Subscription::askForNew);
    }

    /** What has waited for a follower's turn is passed on at once, which is before any venue has answered a logon. */
    public void leading(boolean now) {
        feeds.loop.execute(() -> feeds.leading(queue, now));
    }

    /** One venue's books, and which of them have been asked for on its present connection. */
    final class Subscription {
        final VenueBooks books;

        /** 0 while there is none. */
        private long connection;

        /** The keys below this one. */
        private int asked;

        private int droppedTold;

        Subscription(VenueBooks books) {
            this.books = books;
        }

        void opened(long number) {
            connection = number;
            askForNew();
        }

        void closed() {
            connection = 0;
            asked = 0;
            droppedTold = 0;
            books.broke();
        }

        private void askForNew() {
            List<@Nullable Book> all = books.books();
            if (connection == 0 || (asked == all.size() && droppedTold == books.dropped())) {
                return;
            }
            Map<Integer, String> symbols = new LinkedHashMap<>();
            for (; asked < all.size(); asked++) {
                Book book = all.get(asked);
                if (book != null) {
                    symbols.put(asked, book.listing().symbol());
                }
            }
            int venue = subscriptions.indexOf(this);
            long on = connection;
            int newlyDropped = books.dropped() - droppedTold;
            droppedTold = books.dropped();
            feeds.loop.execute(() -> feeds.subscribe(queue, venue, on, symbols, newlyDropped));
        }
    }
}
