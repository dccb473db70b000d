package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock decides nothing, even on the leader. */
class WrongClockTest {
    private static final long YEAR_MILLIS = 365 * 86_400_000L;
    private static final long SECOND_MICROS = 1_000_000;
    private static final FeeSchedule FREE = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);

    /** Any fee rounds up to a dollar, so no order can afford it. */
    private static final FeeSchedule DEAR =
            new FeeSchedule(new FeeRates(1, 1, 1), FeeRates.FREE, 1_000_000, Rounding.UP);

    private final Routers routers = Routers.trading(1);
    private final Routers.Node leader = routers.leader();

    @Test
    void aFastClockDoesNotDropTheOldFeeEarly() {
        setFee(DEAR, 0);
        setFee(FREE, now() + 5 * SECOND_MICROS);
        skew(leader, YEAR_MILLIS);

        assertThat(routers.trade("under the old fee", 100).filled()).isZero();

        routers.runFor(65_000);
        assertThat(routers.trade("under the new fee", 100).filled()).isEqualTo(100);
    }

    @Test
    void aFastClockDoesNotStartAFeeThatIsAnnouncedForLater() {
        setFee(DEAR, 0);
        skew(leader, YEAR_MILLIS);
        setFee(FREE, now() + 600 * SECOND_MICROS);
        skew(leader, 0);

        assertThat(routers.trade("a", 100).filled()).isZero();
    }

    @Test
    void aFastClockDropsNoFeeWhileTheThirdRouterIsDown() {
        setFee(DEAR, 0);
        setFee(FREE, now() + 600 * SECOND_MICROS);
        routers.follower().host.kill();
        skew(leader, YEAR_MILLIS);

        assertThat(routers.trade("a", 100).filled()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR_MILLIS, -YEAR_MILLIS})
    void aGtdOrderIsAcceptedAndExpiresOnTime(long skewMillis) {
        skew(leader, skewMillis);
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100, 4_000, TimeInForce.GTD, now() + 10 * SECOND_MICROS);
        routers.ask(front -> front.submit(key("a"), terms));

        routers.runFor(9_900);
        assertThat(routers.order("a").status()).isEqualTo(Status.WORKING);
        routers.runFor(200);
        assertThat(routers.order("a").status()).isEqualTo(Status.EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR_MILLIS, -YEAR_MILLIS})
    void ordersRevisionsAndTheRoutersOwnAnswerHaveTheTrueTime(long skewMillis) {
        skew(leader, skewMillis);

        Order order = routers.trade("a", 100);
        Desk desk = setFee(FREE, 0);
        long told = routers.result(leader.send(front -> CompletableFuture.completedFuture(front.clockMicros())));

        assertThat(order.createdAtMicros()).isCloseTo(now(), within(SECOND_MICROS));
        assertThat(desk.history().get(desk.history().size() - 1).atMicros()).isCloseTo(now(), within(SECOND_MICROS));
        assertThat(told).isCloseTo(now(), within(SECOND_MICROS));
    }

    /** Numbers start each term from the cluster's age, at 100,000 a second. */
    @Test
    void aNewLeadersFastClockDoesNotUseUpOrderNumbers() {
        routers.others(leader).subList(0, 1).forEach(next -> skew(next, YEAR_MILLIS));
        leader.router.handOver();
        routers.awaitReady();

        assertThat(routers.leader()).isSameAs(routers.others(leader).get(0));
        assertThat(routers.trade("a", 100).number()).isLessThan(60 * 100_000);
    }

    private Desk setFee(FeeSchedule fee, long fromMicros) {
        return routers.ask(front -> front.change("", new DeskChange.AnnounceFee("alder", fee, fromMicros)));
    }

    private void skew(Routers.Node node, long millis) {
        node.host.skewClock(millis);
        routers.runFor(1_000);
    }

    private long now() {
        return routers.world.wallMicros();
    }
}
