package io.crossvenue.venuefix;

import io.crossvenue.adapter.StandInVenue;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuefix.feed.FeedSender;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuefix.orders.Quantities;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What {@link FixAdapter} rehearses with: made-up books, and an order session that matches nothing. */
public final class FixStandIn implements StandInVenue {
    private static final long BATCH_NS = 20_000_000;
    private static final int LEVELS = 5;
    private static final int CENT = 100;

    @Override
    public VenueAdapter open(VenueAccess inMemory) {
        Loop loop = inMemory.loop();
        VenueAddress address = inMemory.address();
        StandInOrders orders = new StandInOrders(loop);
        inMemory.network().listen(loop, Objects.requireNonNull(address.orders()), orders::accept);
        inMemory.network().listen(loop, Objects.requireNonNull(address.feed()), () -> new Books(loop));
        return new FixAdapter();
    }

    private static final class Books extends FeedSender {
        private final Loop loop;
        private final List<Integer> keys = new ArrayList<>();
        private int changes;

        Books(Loop loop) {
            this.loop = loop;
        }

        @Override
        protected void subscribed(int key, String symbol) {
            keys.add(key);
            reset(key, Trading.OPEN);
            requote(key);
        }

        @Override
        protected void connected() {
            if (!keys.isEmpty()) {
                requote(keys.get(changes % keys.size()));
            }
            endBatch(loop.wallMicros());
            if (isOpen()) {
                loop.schedule(BATCH_NS, this::connected);
            }
        }

        @Override
        protected void ended(String why) {}

        private void requote(int key) {
            changes++;
            for (int depth = 1; depth <= LEVELS; depth++) {
                long size = (changes + depth) % 7 * 120L * Quantities.ONE;
                level(key, true, MID_PRICE - depth * CENT, size);
                level(key, false, MID_PRICE + depth * CENT, size);
            }
        }
    }
}
