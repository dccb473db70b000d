package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.core.plan.TakingLimits;
import io.crossvenue.core.position.Valuation;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitToTakeTest {
    @Test
    void anOrderAtALevelsLimitTakesItInOneChildAndATighterOneCannot() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            FeeSchedule fee = Fees.random(random);
            Outcome listed = Fees.any(random, Outcome.values());
            Outcome outcome = Fees.any(random, Outcome.values());
            boolean bid = random.nextBoolean();
            int price = 100 * (10 + random.nextInt(80));
            int[] sizes = {1 + random.nextInt(1 << random.nextInt(15)), 1 + random.nextInt(1 << random.nextInt(15))};
            int last = random.nextInt(2);
            for (int tighter = 0; tighter <= 1; tighter++) {
                TestShard shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, fee), listed);
                long size = 0;
                for (int rank = 0; rank <= last; rank++) {
                    shard.a.shows(bid, price + (bid ? -100 : 100) * rank, sizes[rank]);
                    size += Sizes.of(sizes[rank]);
                }
                MergedBook book = book(shard, outcome);
                Side side = book.asks().isEmpty() ? Side.SELL : Side.BUY;
                int limit =
                        (side == Side.BUY ? book.asks() : book.bids()).get(last).limitToTake();

                long order = shard.submit(
                        new Terms(side, outcome, size, limit - (int) side.cost(tighter), TimeInForce.IOC, 0));

                assertThat(shard.order(order).reserved() == size)
                        .as("round %d", round)
                        .isEqualTo(tighter == 0);
                assertThat(shard.order(order).children()).hasSizeLessThanOrEqualTo(1);
            }
        }
    }

    @Test
    void aLimitDoesNotDependOnWhichBooksWereReadBefore() {
        Random random = new Random(2);
        FeeSchedule[] fees = {
            Fees.KALSHI, Fees.quadratic(70_000, Rounding.DOWN), Fees.quadratic(20_000, Rounding.HALF_UP)
        };
        TakingLimits used = new TakingLimits();
        for (int round = 0; round < 600; round++) {
            TestShard shard = new TestShard(
                    new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.any(random, fees)),
                    Fees.any(random, Outcome.values()));
            Outcome outcome = Fees.any(random, Outcome.values());
            shard.a.shows(random.nextBoolean(), 100 * (48 + random.nextInt(5)), 1 + random.nextInt(600));

            assertThat(book(shard, outcome, used)).as("round %d", round).isEqualTo(book(shard, outcome));
        }
    }

    @Test
    void aLevelThatCostsOverADollarWithItsFeeHasNone() {
        FeeSchedule flat = new FeeSchedule(new FeeRates(0, 0, 20_000), FeeRates.FREE, 10_000, Rounding.UP);
        TestShard shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, flat), Outcome.YES);
        shard.a.asks(9_900, 10);

        assertThat(book(shard, Outcome.YES).asks().get(0).limitToTake()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLevelThatCannotBeTradedHasNoneAndOnlyAHaltTakesItFromTheMark(boolean byTheVenue) {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.asks(6_000, 10);
        shard.b.shows(true, 4_000, 10);
        assertThat(shard.leader.markMicros("C", shard.time.wallMicros())).isEqualTo(500_000);

        if (byTheVenue) {
            shard.market.feed("A").halt(true);
        } else {
            shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "A"), true));
        }

        assertThat(book(shard, Outcome.YES).asks().get(0).limitToTake()).isNull();
        assertThat(book(shard, Outcome.YES).bids().get(0).limitToTake()).isNotNull();
        assertThat(shard.leader.markMicros("C", shard.time.wallMicros()))
                .isEqualTo(byTheVenue ? Valuation.NO_MARK : 500_000);
    }

    @Test
    void anOrderAtALevelsLimitTakesAllOfItUnderALowMessageLimit() {
        TestShard shard = new TestShard(
                new VenueTerms("A", Finality.ORDERED, 100, 27, 0, Fees.quadratic(69_500, Rounding.HALF_UP)),
                Outcome.YES);
        ModelVenue a = new ModelVenue(shard.a, shard, new Random(1), 10_000);
        a.asks.put(2_000, 2_000L);
        shard.a.asks(2_000, 2_000);
        int limit = book(shard, Outcome.YES).asks().get(0).limitToTake();

        long order = shard.submit(TestOrders.terms(Side.BUY, 2_000, limit, TimeInForce.IOC));
        for (int ms = 0; ms < 5_000; ms++) {
            a.tick();
            shard.waitMillis(1);
        }

        assertThat(shard.order(order).filled())
                .as("filled at %d in %d children", limit, shard.a.orders.size())
                .isEqualTo(2_000_00);
        assertThat(shard.a.orders).hasSize(1);
    }

    private static MergedBook book(TestShard shard, Outcome outcome) {
        return book(shard, outcome, new TakingLimits());
    }

    private static MergedBook book(TestShard shard, Outcome outcome, TakingLimits limits) {
        long now = shard.time.wallMicros();
        return shard.leader.copyBooks("C", now).merged(outcome, MergedBook.WHOLE, limits);
    }
}
