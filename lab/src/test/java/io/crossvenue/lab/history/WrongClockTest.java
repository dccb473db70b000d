package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock decides nothing, even on the leader. */
class WrongClockTest {
    private static final long YEAR_MILLIS = 365 * 86_400_000L;
    private static final long HOUR_MILLIS = 3_600_000;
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
        assertThat(routers.trade("under the new fee", 100).filled()).isEqualTo(100_00);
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
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, now() + 10 * SECOND_MICROS);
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

    /** A venue may refuse a message whose time is far off, and the audit judges by it when a child left. */
    @ParameterizedTest
    @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS})
    void aVenueIsSentTheTrueTime(long skewMillis) {
        skew(leader, skewMillis);

        routers.trade("a", 100);

        Matcher sent = Pattern.compile("\"sent\":(\\d+)").matcher(routers.venueRecord());
        assertThat(sent.find()).isTrue();
        assertThat(Long.parseLong(sent.group(1))).isCloseTo(now(), within(2 * SECOND_MICROS));
    }

    /** Numbers start each term from the time, at a million a second. */
    @Test
    void aNewLeadersFastClockDoesNotUseUpOrderNumbers() {
        long before = routers.trade("before", 100).number();
        routers.others(leader).subList(0, 1).forEach(next -> skew(next, YEAR_MILLIS));
        leader.router.handOver();
        routers.awaitReady();

        assertThat(routers.leader()).isSameAs(routers.others(leader).get(0));
        assertThat(routers.trade("a", 100).number() - before).isBetween(1L, 60 * 100_000L);
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS})
    void oneWrongClockDecidesNothingOnceAnotherRouterIsDown(long skewMillis) {
        skew(routers.others(leader).get(0), skewMillis);
        routers.others(leader).get(1).host.kill();
        routers.runFor(1_000);

        assertTheTimeIsTrue();
    }

    @Test
    void aSlightlySlowClockSendsNoChildOfAnExpiredOrderOnceAnotherRouterIsDown() {
        routers.follower().host.kill();
        skew(leader, -99);
        Terms expired = new Terms(Side.BUY, Outcome.YES, 100_00, 6_000, TimeInForce.GTD, now() - 10_000);

        CompletableFuture<?> answer = leader.send(front -> front.submit(key("a"), expired));
        routers.await(answer::isDone);
        routers.runFor(1_000);

        assertSoftly(promise -> promise.assertThat(routers.childrenAtVenue()).isZero());
    }

    @Test
    void aClockThatGoesBackAfterAnotherRouterWentDownDecidesNothing() {
        routers.others(leader).get(1).host.kill();
        routers.runFor(1_000);
        skew(leader, -HOUR_MILLIS);

        assertTheTimeIsTrue();
    }

    @Test
    void routersThatRestartWhileTheClocksDisagreeLearnTheAgreedTimeFromEachOther() {
        Routers.Node slow = routers.others(leader).get(0);
        skew(slow, -HOUR_MILLIS);
        routers.others(leader).get(1).host.kill();

        for (Routers.Node node : List.of(leader, slow)) {
            node.host.kill();
            routers.runFor(1_000);
            node.start();
            slow.host.skewClock(-HOUR_MILLIS);
            routers.awaitReady();
        }

        assertTheTimeIsTrue();
    }

    @Test
    void afterARestartOfAllASlowClockLetsNoExpiredOrderRestAndNoLateOneEnter() {
        restUntil("a", now() + 20 * SECOND_MICROS);
        long expiry = routers.order("a").terms().expireAtMicros();
        Routers.Node missing = restartAllButOne(-HOUR_MILLIS);

        Terms late = Routers.buy(1).with(OrderOptions.NONE.withEnterByMicros(now() - SECOND_MICROS));
        assertThat(routers.refusal(leader.send(front -> front.submit(key("late"), late))))
                .isEqualTo(Refusal.Kind.UNAVAILABLE);
        restUntil("expired", now() - SECOND_MICROS);
        assertThat(routers.order("expired").children()).isEmpty();

        routers.runFor((expiry - now()) / 1_000 - 200);
        assertThat(rests("a")).isTrue();
        routers.runFor(400);
        assertThat(rests("a")).isFalse();

        missing.start();
        routers.runFor(7_000);
        assertThat(routers.order("a").status()).isEqualTo(Status.EXPIRED);
        assertTheTimeIsTrue("b");
    }

    @Test
    void afterARestartOfAllAFastClockEndsNoOrder() {
        long expiry = now() + 40 * SECOND_MICROS;
        restUntil("a", expiry);
        Routers.Node missing = restartAllButOne(YEAR_MILLIS);
        routers.runFor(2_000);

        assertThat(rests("a")).isFalse();
        assertThat(routers.order("a").hold()).isEqualTo(Hold.CLOCKS_DISAGREE);
        assertThat(routers.trade("with no deadline", 100).filled()).isEqualTo(100_00);

        missing.start();
        routers.runFor((expiry - now()) / 1_000 - 200);
        assertThat(rests("a")).isTrue();
        routers.runFor(400);
        assertThat(routers.order("a").status()).isEqualTo(Status.EXPIRED);
    }

    @Test
    void anOrderThatWasWithdrawnForTheClocksComesBackUnderANewLeader() {
        restUntil("a", now() + 600 * SECOND_MICROS);
        Routers.Node missing = restartAllButOne(HOUR_MILLIS);
        routers.runFor(2_000);

        routers.leader().host.kill();
        routers.nodes.forEach(node -> {
            if (node.host.alive()) {
                node.host.skewClock(0);
            }
        });
        missing.start();
        routers.runFor(15_000);

        assertThat(rests("a")).isTrue();
    }

    @Test
    void aRouterThatIsCutOffDoesNotComeToTrustItsOwnClock() {
        Routers.Node slow = routers.follower();
        skew(slow, -HOUR_MILLIS);
        routers.partition(slow);
        routers.runFor(30_000);

        assertThat(slow.router.clockMicros()).isCloseTo(now(), within(SECOND_MICROS));
    }

    /** The pauses end at every point between two readings. */
    @Test
    void readingsThatWaitedThroughAPauseDoNotSetTheTimeBack() {
        Routers.Node paused = routers.follower();
        for (long pauseMillis = 600; pauseMillis < 800; pauseMillis += 30) {
            routers.runFor(2_000);
            paused.host.pause();
            routers.runFor(pauseMillis);
            paused.host.resume();

            for (int i = 0; i < 40; i++) {
                routers.runFor(10);
                assertThat(paused.router.clockMicros()).isCloseTo(now(), within(1_000L));
            }
        }
    }

    @Test
    void aWrongClockRaisesOneAlertAndCountsUntilItIsSetRight() {
        Routers.Node slow = routers.follower();
        skew(slow, -HOUR_MILLIS);
        routers.runFor(10_000);

        assertThat(routers.ask(front -> front.health(0)).alerts())
                .singleElement()
                .satisfies(alert ->
                        assertThat(alert.text()).startsWith("router " + slow.id + "'s clock is 3600 s behind"));
        assertThat(routers.nodes).allMatch(node -> node.router.wrongClocks() == 1);

        skew(slow, 0);
        assertThat(routers.nodes).allMatch(node -> node.router.wrongClocks() == 0);
    }

    /** By what traders are told, by {@code enterBy} and by expiry. */
    private void assertTheTimeIsTrue() {
        assertTheTimeIsTrue("a");
    }

    private void assertTheTimeIsTrue(String id) {
        assertThat(routers.nodes)
                .filteredOn(node -> node.host.alive())
                .allSatisfy(node -> assertThat(node.router.clockMicros()).isCloseTo(now(), within(SECOND_MICROS)));
        Terms late = Routers.buy(1).with(OrderOptions.NONE.withEnterByMicros(now() - SECOND_MICROS));
        assertThat(routers.refusal(leader.send(front -> front.submit(key("late"), late))))
                .isEqualTo(Refusal.Kind.NEVER_ENTERED);

        restUntil(id, now() + 10 * SECOND_MICROS);
        routers.runFor(9_800);
        assertThat(routers.order(id).status()).isEqualTo(Status.WORKING);
        routers.runFor(400);
        assertThat(routers.order(id).status()).isEqualTo(Status.EXPIRED);
    }

    private void restUntil(String id, long expireAtMicros) {
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, expireAtMicros);
        routers.ask(front -> front.submit(key(id), terms));
    }

    private boolean rests(String id) {
        return routers.order(id).children().stream()
                .anyMatch(child -> !child.state().ended());
    }

    /** Leaves no process that knows the agreed time, and one of the two with a wrong clock. Returns the missing router. */
    private Routers.Node restartAllButOne(long skewMillis) {
        List<Routers.Node> others = routers.others(leader);
        routers.runFor(1_000);
        routers.nodes.forEach(node -> node.host.kill());
        leader.start();
        others.get(0).start();
        others.get(0).host.skewClock(skewMillis);
        routers.awaitReady();
        return others.get(1);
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
