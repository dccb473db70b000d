package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.lead.routing.ChildPlanner;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Splits over venues that take nothing under some size, against trying every split. */
class LeastSizeTest {
    /** Of each contract. It is so large that more size beats any price. */
    private static final long WORTH = 1_000_000;

    private final TestShard shard = new TestShard(Finality.ORDERED);
    private final Random random = new Random(1);

    @Test
    void theSplitIsTheBestThatMeetsEveryLeastSize() {
        for (int trial = 0; trial < 500; trial++) {
            List<Offer> offers =
                    shard.market.books("C").stream().map(this::anyOffer).toList();
            int wanted = 1 + random.nextInt(20);
            Terms terms = new Terms(Side.BUY, Outcome.YES, Sizes.of(wanted), 9_000, TimeInForce.IOC, 0);
            long best = 0;
            for (int onA : allowedSizes(offers.get(0))) {
                for (int onB : allowedSizes(offers.get(1))) {
                    best = Math.max(
                            best,
                            onA + onB > wanted
                                    ? 0
                                    : worth(offers.get(0), Sizes.of(onA)) + worth(offers.get(1), Sizes.of(onB)));
                }
            }

            List<Offer> legs = new ChildPlanner(Tactics.STANDARD).split(offers, terms, Sizes.of(wanted));

            assertThat(legs).allMatch(leg -> leg.size() >= leg.rules().minTakingSize());
            assertThat(legs.stream().mapToLong(leg -> worth(leg, leg.size())).sum())
                    .as("trial %d", trial)
                    .isEqualTo(best);
        }
    }

    private Offer anyOffer(Book book) {
        ListingRules rules =
                book.rulesUnder(shard.ledger.desk(), 0).withSizesAtLeast(0, Sizes.of(1 + random.nextInt(8)));
        List<Level> levels = new ArrayList<>();
        for (int price = 4_000; price < 5_000; price += 100 * (1 + random.nextInt(6))) {
            levels.add(Offer.level(book, rules, Outcome.YES, Side.BUY, price, Sizes.of(1 + random.nextInt(6))));
        }
        return new Offer(book, rules, levels);
    }

    private static int[] allowedSizes(Offer offer) {
        return IntStream.rangeClosed(0, (int) Sizes.whole(offer.size()))
                .filter(size -> size == 0 || Sizes.of(size) >= offer.rules().minTakingSize())
                .toArray();
    }

    private static long worth(Offer offer, long size) {
        return offer.levels().stream()
                .flatMapToLong(
                        level -> LongStream.range(0, Sizes.whole(level.size())).map(each -> WORTH - level.price()))
                .limit(Sizes.whole(size))
                .sum();
    }
}
