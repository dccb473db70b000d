package io.crossvenue.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import java.util.Random;
import java.util.stream.LongStream;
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
                Moment when = new Moment(until, random.nextBoolean());
                switch (random.nextInt(9)) {
                    case 0 -> {
                        fast.release(owner);
                        plain.release(owner);
                    }
                    case 1, 2 -> {
                        fast.release(owner);
                        plain.release(owner);
                        fast.claim(owner, side, price, Sizes.of(size));
                        fast.arrives(owner, new Moment(now + 2, until + 2));
                        plain.add(new PlainClaims.Claim(owner, side, price, size, now + 2, until + 2));
                    }
                    case 3 -> {
                        fast.markGone(side, price, until);
                        plain.add(PlainClaims.Claim.past(side, price, PlainClaims.ALL, new Moment(until, true)));
                    }
                    case 4 -> {
                        fast.markTaken(side, price, Sizes.of(size), when);
                        plain.add(PlainClaims.Claim.past(side, price, size, when));
                    }
                    case 5, 6 -> book.feed().caughtUp(now);
                    default -> {
                        fast.claim(owner, side, price, Sizes.of(size));
                        plain.add(new PlainClaims.Claim(owner, side, price, size, Long.MAX_VALUE, Long.MAX_VALUE));
                    }
                }
                fast.expireClaims(book.feed());
                plain.caughtUp(book.feed().caughtUpMicros());
                assertThat(fast.hasClaims(side)).as("seed %d", seed).isEqualTo(plain.any(side));
                for (int level = 1; level <= 5; level++) {
                    assertThat(fast.unclaimed(side, level, 60_00))
                            .as("seed %d", seed)
                            .isEqualTo(Sizes.of(plain.unclaimed(false, side, level, 60)));
                    assertThat(fast.freeSizeAtMost(side, level, 60_00))
                            .as("seed %d", seed)
                            .isEqualTo(Sizes.of(plain.unclaimed(true, side, level, 60)));
                }
            }
        }
    }

    @Test
    void heldSizeYieldsOnlyToEarlierOrders() {
        OwnBook book = new OwnOrders().on("A");
        for (long order = 2; order <= 5; order++) {
            book.hold("o" + order, Side.BUY, 5, 1L << order);
            book.yieldToEarlier("o" + order, order);
        }
        book.release("o4");

        assertThat(LongStream.rangeClosed(1, 6).map(order -> book.yieldedTo(order, Side.BUY, 5)))
                .containsExactly(44L, 40L, 32L, 32L, 0L, 0L);
        assertThat(book.yieldedTo(1, Side.BUY, 6)).isZero();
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
