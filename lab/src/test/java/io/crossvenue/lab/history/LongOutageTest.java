package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.Timing;
import io.crossvenue.venue.config.VenueEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** After more than 30 s without a majority, a shard trades nothing until an operator reopens it. Nothing less needs one. */
class LongOutageTest {
    private static final int LONG = 30_100;
    private static final int SHORT = 27_000;
    private static final long HOUR = 3_600_000;

    private Routers routers = Routers.trading(1);

    private enum Outage {
        CRASH_OF_TWO,
        POWER_CUT,
        PARTITION,
        PAUSE_OF_ALL,
        /** The leader keeps its term, since its followers still answer. */
        HUNG_DISKS
    }

    @ParameterizedTest
    @EnumSource
    void aLongOneHoldsOldAndNewOrdersUntilAnOperatorReopens(Outage outage) {
        routers.play(new VenueEvent.Cut(5.0));
        routers.ask(front -> front.submit(Routers.key("old"), Routers.RESTING));
        strike(outage, outage == Outage.HUNG_DISKS ? LONG + 2_000 : LONG);

        assertHeld();
        assertThat(routers.order("old").hold()).isEqualTo(Hold.AWAITS_REOPEN);
        assertThat(routers.childrenAtVenue()).isZero();
        assertThat(alerts()).anyMatch(alert -> alert.text().contains("crossvenue admin reopen"));

        routers.reopen();
        routers.await(() -> routers.liveAtVenue() == 1);
        assertTrades();
    }

    @ParameterizedTest
    @EnumSource
    void aShortOneNeedsNoOperator(Outage outage) {
        strike(outage, SHORT);

        assertNeverHeld();
    }

    @Test
    void norDoTwoShortOnesInARow() {
        strike(Outage.CRASH_OF_TWO, SHORT);
        strike(Outage.PAUSE_OF_ALL, SHORT);

        assertNeverHeld();
    }

    @Test
    void norDoesAnIdleShardWithARouterDownThatThenChangesItsLeader() {
        Routers.Node away = routers.follower();
        away.host.kill();
        routers.runFor(120_000);
        away.start();
        routers.awaitReady();
        routers.leader().host.kill();
        routers.runFor(5_000);

        assertNeverHeld();
    }

    @Test
    void norDoesALeaderThatAloneWasPausedForLong() {
        Routers.Node leader = routers.leader();
        leader.host.pause();
        routers.runFor(60_000);
        leader.host.resume();
        routers.awaitReady();
        routers.leader().router.handOverTo(leader.id);
        routers.runFor(5_000);

        assertThat(routers.awaitsReopen()).isFalse();
        assertTrades();
    }

    @Test
    void norDoesAClusterOfOneRouter() {
        routers = Routers.trading(1, Finality.ORDERED, ArchiveOptions.DEFAULT, 1, 1);
        strike(Outage.POWER_CUT, 120_000);
        strike(Outage.PAUSE_OF_ALL, 120_000);

        assertNeverHeld();
    }

    @Test
    void norDoesAFirstStartLongAfterInit() {
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.runFor(120_000);
        routers.nodes.forEach(Routers.Node::startAsCreated);
        routers.awaitReady();

        assertNeverHeld();
    }

    @Test
    void aChildThatWaitedForItsCommitThroughTheOutageDoesNotLeave() {
        Routers.Node leader = routers.leader();
        routers.others(leader).forEach(node -> node.machine.disk().setSyncDelay(Routers.exactly(40_000)));
        var unused = leader.send(front -> front.submit(Routers.key("o"), Routers.RESTING));
        routers.runFor(20_000);
        routers.others(leader).forEach(node -> node.machine.disk().setSyncDelay(null));
        routers.runFor(30_000);

        assertThat(routers.order("o").children()).hasSize(1);
        assertThat(routers.childrenAtVenue()).isZero();
        routers.reopen();
        routers.await(() -> routers.liveAtVenue() == 1);
    }

    @Test
    void cancelsExpiriesKillsReadsAndRepeatsGoOn() {
        routers.rest("cancelled");
        routers.rest("killed");
        long expiry = routers.world.wallMicros() + 45_000_000;
        Terms dated = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, expiry);
        routers.ask(front -> front.submit(Routers.key("expired"), dated));
        routers.await(() -> routers.liveAtVenue() == 3);
        strike(Outage.POWER_CUT, LONG);
        assertThat(routers.liveAtVenue()).isEqualTo(3);

        assertThat(routers.ask(front -> front.submit(Routers.key("killed"), Routers.RESTING))
                        .changed())
                .isFalse();
        routers.cancel("cancelled");
        routers.await(() -> routers.order("expired").status() == Status.EXPIRED);
        assertThat(routers.liveAtVenue()).isEqualTo(1);
        assertHeld();
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, true)));
        routers.await(() -> routers.liveAtVenue() == 0);
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
        assertHeld();
    }

    @Test
    void anAmendmentWithdrawsItsChildAndSendsNoOther() {
        routers.rest("o");
        strike(Outage.CRASH_OF_TWO, LONG);

        routers.ask(
                front -> front.amend(Routers.ANN, new OrderRef.ByKey(Routers.key("o")), new Amendment("r1", 0, 3_000)));
        routers.await(() -> routers.liveAtVenue() == 0);
        routers.runFor(2_000);
        assertThat(routers.childrenAtVenue()).isEqualTo(1);
    }

    @Test
    void theHoldOutlastsFailoversAndRestartsAndSoDoesItsEnd() {
        strike(Outage.POWER_CUT, LONG);
        routers.leader().router.handOver();
        routers.runFor(60_000);
        strike(Outage.POWER_CUT, 1_000);
        assertHeld();

        routers.reopen();
        strike(Outage.POWER_CUT, 1_000);
        assertTrades();
    }

    @Test
    void aRepeatChangesNothingAndAWordFromBeforeAnOutageLiftsNoHold() {
        strike(Outage.CRASH_OF_TWO, LONG);
        long decidedMicros = routers.world.wallMicros();
        routers.result(reopenAsDecidedAt(decidedMicros));
        routers.result(reopenAsDecidedAt(decidedMicros));
        assertThat(routers.trade("between", 10).filled()).isEqualTo(10_00);
        assertThat(alerts()).filteredOn(alert -> alert.by().equals("ops")).hasSize(1);

        strike(Outage.CRASH_OF_TWO, LONG);
        long duringOutageMicros = routers.world.wallMicros() - 10_000_000;
        for (long staleMicros : List.of(decidedMicros, duringOutageMicros)) {
            assertThat(routers.refusal(reopenAsDecidedAt(staleMicros))).isEqualTo(Refusal.Kind.OVERTAKEN);
        }
        assertHeld();
    }

    @Test
    @ExpectedToFail(
            value = "a reopen is compared with the start of the hold, and not with the end of the outage",
            withExceptions = MultipleFailuresError.class)
    void norDoesAWordFromWhileTheDisksStillHang() {
        Routers.Node leader = routers.leader();
        routers.others(leader).forEach(node -> node.machine.disk().setSyncDelay(Routers.exactly(52_000)));
        routers.runFor(34_000);
        var unused = leader.send(front -> front.submit(Routers.key("during"), Routers.RESTING));
        routers.runFor(3_000);
        var unusedReopen = reopenAsDecidedAt(routers.world.wallMicros());
        routers.runFor(13_000);
        routers.others(leader).forEach(node -> node.machine.disk().setSyncDelay(null));
        routers.runFor(8_000);
        assertThat(routers.count(RouterEvent.LONG_OUTAGE)).isPositive();

        assertSoftly(promise -> promise.assertThat(routers.awaitsReopen()).isTrue());
    }

    /** To a router, a suspend is a jump of the wall clock while the monotonic one stands still. */
    @Test
    @ExpectedToFail(
            value = "within a term, only the monotonic clock measures an outage",
            withExceptions = MultipleFailuresError.class)
    void aSuspendOfEveryMachineIsAnOutage() {
        routers.nodes.forEach(node -> node.host.skewClock(40_000));
        routers.runFor(5_000);

        assertSoftly(promise ->
                promise.assertThat(routers.count(RouterEvent.LONG_OUTAGE)).isPositive());
    }

    @Test
    void onlyTheShardThatWasAwayWaits() {
        routers = Routers.spread(1, 2, 5);
        List<Routers.Node> away = routers.majorityOnlyOf(1);
        away.forEach(node -> node.host.kill());
        routers.runFor(LONG);
        away.forEach(Routers.Node::start);
        routers.awaitReady();

        assertThat(routers.ask(front -> front.health(0)).awaitsReopen()).isFalse();
        assertThat(routers.ask(front -> front.health(1)).awaitsReopen()).isTrue();
        routers.reopen();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "-1, true", "1, false", "-1, false"})
    void oneWrongClockOfThreeDecidesNothing(int hoursAhead, boolean isLong) {
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.runFor(isLong ? LONG : 1_000);
        routers.nodes.forEach(Routers.Node::start);
        routers.nodes.get(0).host.skewClock(hoursAhead * HOUR);
        routers.awaitReady();
        routers.runFor(2_000);

        assertThat(routers.awaitsReopen()).isEqualTo(isLong);
    }

    /** With two clocks, a short outage beside a fast one looks just like a long one beside a slow one. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void withTwoClocksThatDisagreeAThirdDecides(boolean isLong, boolean isAVenues) {
        routers.nodes.forEach(node -> node.host.kill());
        routers.runFor(isLong ? 61_000 : 1_000);
        routers.play(new VenueEvent.Cut(isAVenues ? 8.0 : 600.0));
        routers.nodes.get(0).start();
        routers.nodes.get(1).start();
        routers.nodes.get(0).host.skewClock(isLong ? -60_000 : 60_000);
        routers.awaitReady();
        routers.runFor(2_000);
        assertHeld();

        if (!isAVenues) {
            routers.nodes.get(2).start();
        }
        routers.runFor(15_000);
        assertThat(routers.awaitsReopen()).isEqualTo(isLong);
    }

    private CompletableFuture<?> reopenAsDecidedAt(long micros) {
        long nowMicros = routers.world.wallMicros();
        Timing timing = Timing.arrived(nowMicros, nowMicros, 1, 0).decidedAt(micros);
        return routers.send(front -> front.reopen("ops", timing));
    }

    private void strike(Outage outage, int millis) {
        Routers.Node leader = routers.leader();
        List<Routers.Node> followers = routers.others(leader);
        switch (outage) {
            case CRASH_OF_TWO -> {
                followers.forEach(node -> node.host.kill());
                routers.runFor(millis);
                followers.forEach(Routers.Node::start);
            }
            case POWER_CUT -> {
                routers.nodes.forEach(node -> node.machine.powerOff());
                routers.runFor(millis);
                routers.nodes.forEach(Routers.Node::start);
            }
            case PARTITION -> {
                routers.nodes.forEach(routers::partition);
                routers.runFor(millis);
                routers.world.healAll();
            }
            case PAUSE_OF_ALL -> routers.stallAll(millis);
            case HUNG_DISKS -> {
                followers.forEach(node -> node.machine.disk().setSyncDelay(Routers.exactly(millis)));
                routers.runFor(millis - 2_000);
                followers.forEach(node -> node.machine.disk().setSyncDelay(null));
                routers.runFor(4_000);
            }
        }
        routers.awaitReady();
        routers.runFor(1_000);
    }

    private void assertHeld() {
        Refusal refusal = routers.refused(routers.send(front -> front.submit(Routers.key("new"), Routers.buy(10))));
        assertThat(refusal.code()).isEqualTo(RefusalCode.AWAITS_REOPEN);
        assertThat(refusal.detail()).contains("crossvenue admin reopen");
        assertThat(routers.awaitsReopen()).isTrue();
    }

    private void assertNeverHeld() {
        assertTrades();
        assertThat(routers.count(RouterEvent.LONG_OUTAGE)).isZero();
    }

    private void assertTrades() {
        assertThat(routers.trade("new", 10).filled()).isEqualTo(10_00);
    }

    private List<Note> alerts() {
        return routers.ask(front -> front.health(0)).alerts();
    }
}
