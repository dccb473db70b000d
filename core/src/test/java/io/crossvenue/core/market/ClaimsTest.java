package io.crossvenue.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClaimsTest {
    @Test
    void theIndexesAgreeWithPlainLists() {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            Book book = new Market(0, 1).feed("A").add(0, "C", new Listing("A", "C", Outcome.YES));
            OwnBook fast = new OwnOrders().on("A");
            PlainClaims plain = new PlainClaims();
            for (long now = 1; now < 300; now++) {
                String owner = "o" + random.nextInt(6);
                Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
                int price = 1 + random.nextInt(5);
                long size = random.nextInt(40);
                long until = now + random.nextInt(10);
                switch (random.nextInt(8)) {
                    case 0 -> {
                        fast.release(owner);
                        plain.release("A", owner);
                    }
                    case 1 -> {
                        fast.resolve(owner, until);
                        plain.resolve("A", owner, until);
                    }
                    case 2 -> {
                        fast.markGone(side, price, until);
                        plain.markGone("A", side, price, until);
                    }
                    case 3 -> {
                        fast.markWithdrawn(side, price, size, until);
                        plain.markWithdrawn("A", side, price, size, until);
                    }
                    case 4, 5 -> book.feed().caughtUp(now);
                    default -> {
                        fast.claim(owner, side, price, size, size);
                        plain.claim("A", owner, side, price, size);
                    }
                }
                fast.expireClaims(book.feed());
                assertThat(fast.hasClaims(side)).as("seed %d", seed).isEqualTo(plain.pending(book, side));
                for (int level = 1; level <= 5; level++) {
                    assertThat(fast.unclaimed(side, level, 60))
                            .as("seed %d", seed)
                            .isEqualTo(plain.unclaimed("A", side, level, 60));
                }
            }
        }
    }

    @Test
    void aSweepDropsOnlyTheClaimsThatTheFeedHasCaughtUpWith() {
        VenueBooks feed = new Market(0, 1).feed("A");
        OwnBook book = new OwnOrders().on("A");
        book.markGone(Side.BUY, 5, 10);
        book.markGone(Side.SELL, 4, 11);
        feed.caughtUp(10);

        ClaimSweep sweep = new ClaimSweep();
        sweep.childEnded(book, feed);
        for (int i = 0; i < ClaimSweep.DELAY; i++) {
            sweep.childEnded(new OwnOrders().on("A"), feed);
        }

        assertThat(book.hasClaims(Side.BUY)).isFalse();
        assertThat(book.hasClaims(Side.SELL)).isTrue();
    }
}
