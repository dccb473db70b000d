package io.crossvenue.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LastPriceTest {
    private final VenueBooks feed = new Market(0, 1).feed("A");
    private final Book book = feed.add(0, "C", new Listing("A", "C", Outcome.YES));
    private long now;

    @BeforeEach
    void open() {
        feed.reset(0, Book.State.OPEN);
    }

    @Test
    void aSideThatEmptiesKeepsItsBestPriceInWhateverOrderItsLevelsGo() {
        for (int[] order : new int[][] {{4_000, 4_100, 4_200}, {5_200, 5_000, 5_100}, {3_200, 3_100, 3_000}}) {
            asks(10, order);
            asks(0, order);

            assertThat(book.lastPrice(Side.SELL))
                    .isEqualTo(IntStream.of(order).min().orElseThrow());
        }
        assertThat(book.lastPrice(Side.BUY)).isZero();
    }

    @Test
    void theDesksOwnChildIsNoMarket() {
        asks(10, 4_000);
        book.rests(Side.SELL, 3_000, 10_00);
        asks(10, 3_000);
        asks(0, 4_000);
        asks(0, 3_000);

        assertThat(book.lastPrice(Side.SELL)).isEqualTo(4_000);
    }

    @Test
    void aBreakKeepsThePricesAndTheHaltUntilTheNextSnapshotIsWhole() {
        asks(10, 4_000, 4_100);
        feed.halt(true);

        feed.broke();
        assertThat(book.side(Side.SELL).depth()).isZero();
        assertThat(book.lastPrice(Side.SELL)).isEqualTo(4_000);
        assertThat(feed.halted()).isTrue();
        feed.broke();
        feed.reset(0, Book.State.OPEN);
        assertThat(book.stale()).isTrue();
        assertThat(book.bestPrice(Side.SELL)).isEqualTo(4_000);

        asks(10, 4_500);
        assertThat(book.stale()).isFalse();
        assertThat(book.bestPrice(Side.SELL)).isEqualTo(4_500);
    }

    private void asks(long size, int... prices) {
        for (int price : prices) {
            feed.level(0, false, price, Sizes.of(size));
        }
        feed.caughtUp(++now);
    }
}
