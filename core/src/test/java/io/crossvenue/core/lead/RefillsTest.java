package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An immediate order takes all that A offers at 0.50, and wants more. */
class RefillsTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @ParameterizedTest
    @CsvSource({
        "100, 30000, 5200, 1",
        "1250, 30000, 5200, 125",
        "5000, 6000, 5200, 20",
        "5000, 6000, 5500, 80",
        "5000, 30000, 5200, 500",
        "50000, 300000, 5200, 500"
    })
    void itWaitsLongerTheMoreItCanWin(long shown, long size, int limit, long millis) {
        assertThat(lifeMillis(sweep(shown, size, limit))).isEqualTo(millis);
    }

    @Test
    void itGoesOnForLongerWhileSizeComesBack() {
        long order = sweep(1_250, 30_000, 5_200);
        shard.waitMillis(95);
        shard.a.asks(5_000, 1_250);
        shard.waitMillis(5);
        shard.a.asks(5_000, 0);
        fillsAndTheFeedShowsIt();

        assertThat(lifeMillis(order)).isEqualTo(400);
    }

    @Test
    void aLargeOrderStaysForSecondsIfItIsServed() {
        long order = sweep(5_000, 300_000, 5_200);
        for (int refill = 0; refill < 5; refill++) {
            shard.waitMillis(400);
            shard.a.asks(5_000, 5_000);
            shard.waitMillis(5);
            shard.a.asks(5_000, 0);
            fillsAndTheFeedShowsIt();
        }

        assertThat(shard.order(order).filled()).isEqualTo(30_000_00);
    }

    @Test
    void itEndsOnceNoneOfItsVenuesCanTrade() {
        shard.a.asks(5_000, 5_000);
        long order = shard.submit(on("A", terms(Side.BUY, 30_000, 5_200, TimeInForce.IOC)));
        shard.a.asks(5_000, 0);
        fillsAndTheFeedShowsIt();
        shard.waitMillis(50);
        assertThat(shard.order(order).isFinal()).isFalse();

        shard.market.feed("A").halt(true);

        assertThat(lifeMillis(order)).isLessThan(5);
    }

    @Test
    void aSmallPieceAtANewPriceIsTakenAtOnce() {
        sweep(5_000, 30_000, 5_200);
        shard.a.asks(5_100, 150);
        shard.waitMillis(3);

        assertThat(shard.a.orders).hasSize(2);
    }

    @Test
    void aDeskOfSmallOrdersWaitsForASmallerWin() {
        for (int i = 0; i < 900; i++) {
            lifeMillis(sweep(10, 10, 5_200));
        }

        assertThat(lifeMillis(sweep(125, 3_000, 5_200))).isBetween(90L, 125L);
    }

    @Test
    void oneHugeOrderDoesNotEndEveryonesWaits() {
        lifeMillis(sweep(1_000_000, 1_000_000, 9_900));

        assertThat(lifeMillis(sweep(1_250, 30_000, 5_200))).isGreaterThan(50);
    }

    @Test
    void farVenuesLengthenTheWait() {
        learnThatATripToATakes200Millis();

        assertThat(lifeMillis(sweep(1_250, 30_000, 5_200))).isBetween(370L, 380L);
    }

    @Test
    void ordersStopWaitingInAMarketWhereNothingComesBack() {
        for (int i = 0; i < 250; i++) {
            lifeMillis(sweep(500_000, 2_000_000, 5_200));
        }

        assertThat(lifeMillis(sweep(5_000, 30_000, 5_200))).isLessThan(5);
    }

    @ParameterizedTest
    @CsvSource({"100, 10, 3", "600, 10, 2", "600, 30000, 3"})
    void onceItsTimeIsUpItGoesBackOnlyForEnoughToCompleteIt(long millis, long refill, int children) {
        sweep(2_500, 30_000, 5_200);
        shard.a.asks(5_000, 10);
        shard.waitMillis(millis);
        assertThat(shard.a.orders).hasSize(2);

        shard.a.asks(5_000, refill);
        fillsAndTheFeedShowsIt();

        assertThat(shard.a.orders).hasSize(children);
    }

    @ParameterizedTest
    @CsvSource({"30, 2", "180, 1"})
    void itTakesARefillForNothingWhileAFarVenueHasYetToAnswer(long millis, int childrenOnB) {
        learnThatATripToATakes200Millis();
        shard.a.asks(5_000, 10);
        shard.b.asks(5_000, 10);
        shard.buy(TimeInForce.IOC);
        shard.b.asks(5_000, 0);
        shard.b.feedCatchesUp();
        shard.b.reports(ChildState.FILLED, 10, ScriptedVenue.fill("b", 10));
        shard.waitMillis(millis);

        shard.b.asks(5_000, 10);
        shard.waitMillis(5);

        assertThat(shard.b.orders).hasSize(childrenOnB);
    }

    @Test
    void smallPiecesAreKeptFromLaterOrdersAndTakenTogether() {
        sweep(5_000, 30_000, 5_200);
        for (int pieces = 1; pieces <= 5; pieces++) {
            shard.a.asks(5_000, 10L * pieces);
            shard.waitMillis(5);
        }
        shard.buy(TimeInForce.IOC);
        shard.waitMillis(30);

        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(5_000_00L, 50_00L);
        assertThat(shard.order(2).children()).isEmpty();
    }

    @Test
    void whatItWouldPayForSpeedComesOffThatWorth() {
        shard.change(new DeskChange.PutTraders(
                List.of(shard.ledger.desk().trader("T").withPayForSpeed(300))));

        assertThat(lifeMillis(sweep(5_000, 6_000, 5_500))).isEqualTo(20);
        assertThat(lifeMillis(sweep(50_000, 300_000, 5_200))).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void aSmallOrderThatComesJustAfterItStaysForARefill(long found) {
        lifeMillis(sweep(500, 500, 5_200));
        shard.waitMillis(100);
        shard.a.asks(5_000, found);
        long order = shard.submit(terms(Side.BUY, 100, 5_200, TimeInForce.IOC));
        if (found > 0) {
            shard.a.asks(5_000, 0);
            fillsAndTheFeedShowsIt();
        }
        shard.waitMillis(10);

        shard.a.asks(5_000, 500);
        shard.waitMillis(5);

        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
    }

    @ParameterizedTest
    @CsvSource({"100, 5200, 0, 50", "600, 5200, 0, 0", "100, 4900, 0, 0", "100, 5200, 300, 0"})
    void thatOrderStaysOneTripAndOnlyForRecentTakesThatItWouldWant(
            long afterMillis, int limit, int payForSpeed, long millis) {
        shard.change(new DeskChange.PutTraders(
                List.of(shard.ledger.desk().trader("T").withPayForSpeed(payForSpeed))));
        lifeMillis(sweep(500, 500, 5_200));
        shard.waitMillis(afterMillis);

        assertThat(lifeMillis(shard.submit(terms(Side.BUY, 100, limit, TimeInForce.IOC))))
                .isEqualTo(millis);
    }

    @Test
    void aRejectedChildIsSentAgainHoweverLate() {
        shard.a.asks(5_000, 10);
        shard.buy(TimeInForce.IOC);
        shard.waitMillis(500);

        shard.a.reports(ChildState.REJECTED, 0);

        assertThat(shard.a.orders).hasSize(2);
    }

    private void learnThatATripToATakes200Millis() {
        for (int i = 0; i < 20; i++) {
            shard.a.asks(5_000, 833);
            shard.submit(terms(Side.BUY, 833, 5_200, TimeInForce.IOC));
            shard.waitMillis(200);
            fillsAndTheFeedShowsIt();
        }
    }

    private long sweep(long shown, long size, int limit) {
        shard.a.asks(5_000, shown);
        long order = shard.submit(terms(Side.BUY, size, limit, TimeInForce.IOC));
        shard.a.asks(5_000, 0);
        fillsAndTheFeedShowsIt();
        return order;
    }

    private void fillsAndTheFeedShowsIt() {
        long size = Sizes.whole(shard.a.child().sizeHundredths());
        shard.a.feedCatchesUp();
        shard.a.reports(ChildState.FILLED, size, ScriptedVenue.fill("x" + shard.a.orders.size(), size));
    }

    private long lifeMillis(long order) {
        long millis = 0;
        for (; !shard.order(order).isFinal(); millis++) {
            shard.waitMillis(1);
        }
        return millis;
    }
}
