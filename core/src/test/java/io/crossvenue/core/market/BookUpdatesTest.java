package io.crossvenue.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BookUpdatesTest implements Book.Watcher {
    private final VenueBooks feed = new Market(0, 1).feed("A");
    private boolean offered;
    private boolean levelChanged;

    @Test
    void laddersAgreeWithPlainMapsAndAWatcherMissesNothing() {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            Outcome listed = Fees.any(random, Outcome.values());
            Book book = feed.add(seed, "C", new Listing("A", "C", listed));
            Map<Side, NavigableMap<Integer, Long>> plain =
                    Map.of(Side.BUY, new TreeMap<>(Comparator.reverseOrder()), Side.SELL, new TreeMap<>());
            Set<Integer> watchedBids = new HashSet<>();
            book.watch(this);
            book.watchOffers(7_000, 3_000);
            book.watchLevels(Side.BUY, 0);
            for (int step = 0; step < 600; step++) {
                Side venueSide = Fees.any(random, Side.values());
                int venuePrice = 100 * (1 + random.nextInt(99)) + (step > 400 ? random.nextInt(2) : 0);
                long size = random.nextInt(4);
                Side maker = listed.side(venueSide, Outcome.YES);
                int price = listed.price(venuePrice, Outcome.YES);
                if (step % 50 == 0) {
                    watchedBids.add(price);
                    book.watchLevel(Side.BUY, price);
                }
                if (step == 300) {
                    feed.reset(book.key, Book.State.OPEN);
                    feed.broke();
                    plain.values().forEach(Map::clear);
                }
                offered = false;
                levelChanged = false;

                feed.level(book.key, venueSide == Side.BUY, venuePrice, Sizes.of(size));
                plain.get(maker).compute(price, (same, old) -> size == 0 ? null : size);

                assertThat(levels(book.side(maker)))
                        .isEqualTo(List.copyOf(plain.get(maker).entrySet()));
                assertThat(offered).isEqualTo(size > 0 && (maker == Side.BUY ? price >= 7_000 : price <= 3_000));
                assertThat(levelChanged || (maker == Side.BUY && !watchedBids.contains(price)))
                        .isTrue();
            }
            feed.drop(book);
        }
    }

    @Test
    void aBookKeepsEveryLevelAndIgnoresItsKeyOnceDropped() {
        Book book = feed.add(0, "C", new Listing("A", "C", Outcome.YES));
        IntStream.rangeClosed(1, 9_999).forEach(price -> feed.level(0, true, price, 1_00));
        feed.level(0, true, 5, 1_00);
        Ladder bids = book.side(Side.BUY);
        assertThat(List.of(bids.depth(), bids.price(0), bids.price(9_998))).containsExactly(9_999, 9_999, 1);
        assertThat(levels(bids.copy(2))).isEqualTo(levels(bids).subList(0, 2));

        feed.drop(book);
        feed.level(0, true, 5, 1_00);
        assertThat(bids.depth()).isZero();
    }

    private static List<Map.Entry<Integer, Long>> levels(Ladder ladder) {
        return IntStream.range(0, ladder.depth())
                .mapToObj(rank -> Map.entry(ladder.price(rank), Sizes.whole(ladder.size(rank))))
                .toList();
    }

    @Override
    public void offered() {
        offered = true;
    }

    @Override
    public void levelChanged(Book book, Side maker, int price, long sizeBefore, long size) {
        levelChanged = true;
    }

    @Override
    public void stateChanged() {}
}
