package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.front.Front;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Past its {@code enterBy} a submit has a final answer: its order, or that it never entered. */
class EnterByTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Routers routers = Routers.trading(1);
    private final Routers.Node leader = routers.leader();

    @Test
    void aLateSubmitNeverEntersAndSendsNoChild() {
        assertThat(refusal("a", enterWithin(-5))).isEqualTo(Kind.NEVER_ENTERED);

        routers.runFor(100);
        assertThat(routers.childrenAtVenue()).isZero();
    }

    @Test
    void anExpiredOrderWithNoEnterByGetsItsOrderOrIsToldToStop() {
        long expireAt = enterWithin(100).options().enterByMicros();
        Terms terms = new Terms(Side.BUY, Outcome.YES, 5_00, 100, TimeInForce.GTD, expireAt);
        String id = routers.result(submit(leader, "entered", terms)).order().id();

        routers.runFor(1_000);

        assertThatThrownBy(() -> routers.result(submit(leader, "lost on its way", terms)))
                .cause()
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(RefusalCode.EXPIRED));
        assertThat(routers.result(submit(leader, "entered", terms)).order().id())
                .isEqualTo(id);
    }

    @Test
    void aRepeatAfterTheTimeGetsTheOrderThatEnteredEvenFromTheArchive() {
        Terms terms = enterWithin(100);
        String id = routers.result(submit(leader, "a", terms)).order().id();
        assertThat(refusal("a", enterWithin(200))).isEqualTo(Kind.CONFLICT);
        routers.runFor(5_000);
        assertThat(refusal("moves the log's clock", enterWithin(-5))).isEqualTo(Kind.NEVER_ENTERED);

        Front.Accepted repeat = routers.result(submit(leader, "a", terms));

        assertThat(repeat.changed()).isFalse();
        assertThat(repeat.order().id()).isEqualTo(id);
        assertThat(routers.childrenAtVenue()).isEqualTo(1);
    }

    @Test
    void theRefusalOutlastsASnapshotARestartAndEveryClockGoingBack() {
        Terms terms = enterWithin(-5);
        assertThat(refusal("a", terms)).isEqualTo(Kind.NEVER_ENTERED);
        for (int i = 0; i < 30; i++) {
            routers.trade("fills the log " + i, 1);
        }

        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            node.start();
            node.host.skewClock(-HOUR_MILLIS);
        }
        routers.awaitReady();

        assertThat(refusal("a", terms)).isEqualTo(Kind.NEVER_ENTERED);
    }

    @Test
    void aSubmitThatALostLeaderMayHaveSavedGetsAFinalAnswerFromItsSuccessor() {
        Routers.Node follower = routers.follower();
        leader.host.pause();

        CompletableFuture<Front.Accepted> answer = submit(follower, "a", enterWithin(50));

        assertThat(routers.refusal(answer)).isEqualTo(Kind.NEVER_ENTERED);
        leader.host.resume();
        routers.runFor(2_000);
        assertThat(routers.childrenAtVenue()).isZero();
    }

    @Test
    void aLeaderThatIsCutOffGivesNoFinalAnswer() {
        routers.partition(leader);

        assertThat(refusal("a", enterWithin(-5))).isEqualTo(Kind.OUTCOME_UNKNOWN);
    }

    @Test
    void lateIsFinalEvenWhileAKillSwitchIsOn() {
        routers.ask(front -> front.change("", new DeskChange.SetKill(Kill.DESK, true)));

        assertThat(refusal("a", enterWithin(-5))).isEqualTo(Kind.NEVER_ENTERED);
    }

    @Test
    void aLeadersFastClockRefusesNothingAndItsSlowClockAdmitsNothing() {
        leader.host.skewClock(HOUR_MILLIS);
        routers.runFor(1_000);
        assertThat(routers.result(submit(leader, "a", enterWithin(100))).changed())
                .isTrue();

        leader.host.skewClock(-HOUR_MILLIS);
        routers.runFor(1_000);
        assertThat(refusal("b", enterWithin(-5))).isEqualTo(Kind.NEVER_ENTERED);
    }

    @Test
    void clocksThatWereAllFastRefuseNothingNewOnceTheyAreRight() {
        routers.nodes.forEach(node -> node.host.skewClock(HOUR_MILLIS));
        routers.runFor(1_000);
        assertThat(refusal("a", enterWithin(100))).isEqualTo(Kind.NEVER_ENTERED);

        routers.nodes.forEach(node -> node.host.skewClock(0));
        routers.runFor(1_000);

        assertThat(routers.result(submit(leader, "b", enterWithin(100))).changed())
                .isTrue();
    }

    @Test
    void pastRetentionTheAnswerIsUnknownAndNothingTradesAgain() {
        Routers brief = Routers.keepingOrdersFor(1, 2_000);
        Terms terms = buy(100).with(OrderOptions.NONE.withEnterByMicros(brief.world.wallMicros() + 100_000));
        brief.ask(front -> front.submit(key("a"), terms));
        brief.runFor(10_000);

        CompletableFuture<Front.Accepted> repeat = submit(brief.leader(), "a", terms);

        assertThat(brief.refusal(repeat)).isEqualTo(Kind.FORGOTTEN);
        assertThat(brief.childrenAtVenue()).isEqualTo(1);
    }

    @Test
    void raisingTheRetentionMakesNoRemovedOrderOneThatNeverEntered() {
        Routers brief = Routers.keepingOrdersFor(1, 2_000);
        Terms terms = buy(100).with(OrderOptions.NONE.withEnterByMicros(brief.world.wallMicros() + 100_000));
        brief.ask(front -> front.submit(key("a"), terms));
        brief.runFor(10_000);
        brief.restartKeepingOrdersFor(HOUR_MILLIS);

        assertThat(brief.refusal(submit(brief.leader(), "a", terms))).isEqualTo(Kind.FORGOTTEN);
        Terms later = buy(100).with(OrderOptions.NONE.withEnterByMicros(brief.world.wallMicros() - 1_000));
        assertThat(brief.refusal(submit(brief.leader(), "b", later))).isEqualTo(Kind.NEVER_ENTERED);
    }

    @Test
    void loweringTheRetentionRemovesNoOrderWhoseRepeatCouldStillEnter() {
        Terms terms = enterWithin(20_000);
        routers.result(submit(leader, "a", terms));
        routers.restartKeepingOrdersFor(2_000);
        routers.runFor(10_000);

        assertThat(routers.result(submit(routers.leader(), "a", terms)).changed())
                .isFalse();
        routers.runFor(20_000);
        assertThat(routers.refusal(submit(routers.leader(), "a", terms))).isEqualTo(Kind.FORGOTTEN);
        assertThat(routers.childrenAtVenue()).isEqualTo(1);
    }

    @Test
    void anEnterByThatCouldOutlastItsOrderIsRefused() {
        long halfOfRetention = ArchiveOptions.DEFAULT.retentionMillis() / 2;

        assertThat(refusal("a", enterWithin(halfOfRetention + 1_000))).isEqualTo(Kind.INVALID);
        assertThat(routers.childrenAtVenue()).isZero();
        assertThat(routers.result(submit(leader, "a", enterWithin(halfOfRetention - 1_000)))
                        .changed())
                .isTrue();
    }

    private Terms enterWithin(long millis) {
        return buy(100).with(OrderOptions.NONE.withEnterByMicros(routers.world.wallMicros() + 1_000 * millis));
    }

    private Kind refusal(String id, Terms terms) {
        return routers.refusal(submit(leader, id, terms));
    }

    private static CompletableFuture<Front.Accepted> submit(Routers.Node at, String id, Terms terms) {
        return at.send(front -> front.submit(key(id), terms));
    }
}
