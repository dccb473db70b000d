package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change gets its date at one router, and reaches the leader only after others. */
@Tag("slow")
class LastWordTest {
    private static final OrderRef QUOTE = new OrderRef.ByKey(Routers.key("quote"));
    private static final DeskChange KILL = new DeskChange.SetKill(Kill.DESK, true);
    private static final DeskChange RESUME = new DeskChange.SetKill(Kill.DESK, false);

    private final Routers routers = Routers.trading(1);
    private final Routers.Node slow = routers.follower();
    private final Routers.Node quick = routers.others(slow).stream()
            .filter(node -> !node.leads())
            .findFirst()
            .orElseThrow();

    @Test
    void anOvertakenAmendmentIsRefusedForGoodEvenByTheNextLeader() {
        routers.rest("quote");
        Timing held = arrivedNow();
        routers.runFor(200);
        routers.result(amend(quick, "later", 200, null));
        routers.leader().host.kill();
        routers.leader();

        assertThat(routers.refusal(amend(slow, "held", 900, held.forGood()))).isEqualTo(Kind.OVERTAKEN);
        assertThat(routers.refusal(amend(quick, "held", 900, null)))
                .as("a copy with a new date")
                .isEqualTo(Kind.CONFLICT);
        assertThat(size()).isEqualTo(200_00);
    }

    @Test
    void anAmendmentBelowWhatHasFilledLeavesItsIdFree() {
        routers.offerAt("0.30");
        Terms large = new Terms(Side.BUY, Outcome.YES, 5_000_000_00, 4_000, TimeInForce.GTC, 0);
        routers.ask(front -> front.submit(Routers.key("quote"), large));
        routers.runFor(2_000);
        long version = routers.order("quote").version();

        assertThat(routers.refused(amend(quick, "a", 1, null)).code()).isEqualTo(RefusalCode.BELOW_FILLED);

        assertThat(routers.order("quote").version()).isEqualTo(version);
        routers.result(amend(quick, "a", 4_000_000, null));
        routers.runFor(1_000);
        assertThat(size()).isEqualTo(4_000_000_00);
    }

    @Test
    void aRepeatedBatchsRefusedAmendmentUndoesNoLaterOneOfThatBatch() {
        routers.rest("quote");
        routers.result(amend(quick, "first", 300, arrivedNow().followedBy(List.of("second", "third"))));
        routers.result(amend(quick, "third", 200, null));
        routers.runFor(500);

        assertThat(routers.refusal(amend(slow, "second", 900, arrivedNow().followedBy(List.of("third")))))
                .isEqualTo(Kind.OVERTAKEN);
        assertThat(size()).isEqualTo(200_00);
    }

    @Test
    void noCopyOfAnAmendmentThatFoundTooManyWaitingIsTakenOnceThereIsRoom() {
        routers.rest("quote");
        routers.play(new VenueEvent.Halt(30.0));
        routers.runFor(500);
        for (int n = 0; n < 1_000; n++) {
            Amendment next = new Amendment("q" + n, 0, 3_000 + n % 2 * 100);
            routers.result(quick.send(
                    front -> front.amend(Routers.ANN, new OrderRef.ByKey(Routers.key("quote")), next, front.now())));
        }
        assertThat(routers.refusal(amend(quick, "held", 900, null))).isEqualTo(Kind.CONFLICT);
        routers.runFor(40_000);

        assertThat(routers.refusal(amend(slow, "held", 900, null))).isEqualTo(Kind.CONFLICT);
        routers.result(amend(slow, "new", 900, null));
    }

    @Test
    void anAmendmentThatMayHaveBeenTheLastWordIsRefusedButNotForGood() {
        routers.rest("quote");
        long pausedMicros = arrivedNow().date().earliestMicros();
        routers.runFor(500);
        routers.result(amend(quick, "other", 200, null));
        Timing sometime = Timing.arrived(pausedMicros, arrivedNow().date().latestMicros(), 7, 1);

        assertThat(routers.refusal(amend(slow, "held", 900, sometime))).isEqualTo(Kind.UNAVAILABLE);
        assertThat(size()).isEqualTo(200_00);
        routers.result(amend(slow, "held", 900, null));
        assertThat(size()).isEqualTo(900_00);
    }

    @Test
    void aConnectionsChangesKeepTheirOrderThoughAllWereReadAfterOnePause() {
        routers.rest("quote");
        long pausedMicros = arrivedNow().date().earliestMicros();
        routers.runFor(1_000);
        long wokeMicros = arrivedNow().date().latestMicros();

        routers.result(amend(slow, "first", 200, Timing.arrived(pausedMicros, wokeMicros, 7, 1)));
        routers.result(amend(slow, "third", 400, Timing.arrived(pausedMicros, wokeMicros, 7, 3)));

        assertThat(routers.refusal(amend(slow, "second", 300, Timing.arrived(pausedMicros, wokeMicros, 7, 2))))
                .isEqualTo(Kind.OVERTAKEN);
        assertThat(routers.refusal(amend(slow, "other", 500, Timing.arrived(pausedMicros, wokeMicros, 8, 9))))
                .isEqualTo(Kind.UNAVAILABLE);
        assertThat(size()).isEqualTo(400_00);
    }

    @Test
    void aRepeatIsRecognisedHoweverOldOrOvertaken() {
        routers.rest("quote");
        Timing first = arrivedNow();
        routers.result(amend(slow, "first", 200, first));
        routers.runFor(5_000);
        routers.result(amend(quick, "later", 300, null));

        assertThat(routers.result(amend(slow, "first", 200, first)).changed()).isFalse();
        assertThat(routers.result(slow.send(front -> front.submit(Routers.key("quote"), Routers.RESTING, first)))
                        .changed())
                .isFalse();
        assertThat(size()).isEqualTo(300_00);
    }

    @Test
    void aQuoterWhoAmendsBackToBackOverEveryRouterIsNeverRefused() {
        routers.rest("quote");
        for (int turn = 1; turn <= 90; turn++) {
            routers.result(amend(routers.nodes.get(turn % 3), "q-" + turn, 100 + turn, null));
        }
        assertThat(size()).isEqualTo(190_00);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void noLastWordIsRefusedForGoodThroughAFailoverWithClocksApart(int fastest) {
        routers.nodes.forEach(node -> node.host.skewClock(50L * Math.floorMod(node.id - fastest, 3) - 50));
        routers.runFor(2_000);
        routers.rest("quote");
        Routers.Node first = routers.leader();
        List<Routers.Node> others = routers.others(first);

        for (int turn = 1; turn <= 200; turn++) {
            Throwable failure;
            do {
                CompletableFuture<?> answer = amend(others.get(turn % 2), "q-" + turn, 100 + turn, null);
                if (turn == 50 && first.host.alive()) {
                    first.host.kill();
                }
                failure = routers.result(answer.handle((saved, thrown) -> thrown));
                if (failure != null) {
                    assertThat(routers.refusal(answer)).isIn(Kind.UNAVAILABLE, Kind.OUTCOME_UNKNOWN);
                    routers.runFor(10);
                }
            } while (failure != null);
        }
        assertThat(size()).isEqualTo(300_00);
    }

    @Test
    void datesFromClocksThatHaveBeenSetBackRefuseNothing() {
        routers.rest("quote");
        routers.nodes.forEach(node -> node.host.skewClock(3_600_000));
        routers.runFor(2_000);
        routers.result(amend(slow, "early", 200, null));
        routers.result(slow.send(front -> front.change("ops", RESUME)));
        routers.nodes.forEach(node -> node.host.skewClock(0));
        routers.runFor(3_000);

        routers.result(amend(quick, "later", 300, null));
        assertThat(size()).isEqualTo(300_00);
        assertThat(routers.result(quick.send(front -> front.change("ops", KILL)))
                        .kills())
                .containsExactly(Kill.DESK);
        assertThat(routers.result(quick.send(front -> front.change("ops", RESUME)))
                        .kills())
                .isEmpty();
    }

    @Test
    void ageRefusesAnythingButAKillOrARevocation() {
        routers.rest("quote");
        routers.ask(front -> front.change("ops", new DeskChange.AddKey("ann", "k1")));
        routers.runFor(100);
        Timing old = arrivedNow();
        routers.runFor(3_100);

        assertThat(routers.refusal(amend(slow, "old", 200, old))).isEqualTo(Kind.UNAVAILABLE);
        assertThat(routers.refusal(slow.send(front -> front.submit(Routers.key("old"), Routers.RESTING, old))))
                .isEqualTo(Kind.UNAVAILABLE);
        assertThat(routers.refusal(change(slow, RESUME, old))).isEqualTo(Kind.UNAVAILABLE);
        assertThat(routers.result(change(slow, new DeskChange.RevokeKey("ann", ""), old))
                        .traderWithKeyHash("k1"))
                .isNull();
        assertThat(routers.result(change(slow, KILL, old)).kills()).containsExactly(Kill.DESK);
    }

    @Test
    void aKillIsSavedUnlessAResumeSurelyCameLater() {
        Timing before = arrivedNow();
        routers.runFor(500);
        routers.result(quick.send(front -> front.change("ops", RESUME)));
        Timing sometime = Timing.arrived(
                before.date().earliestMicros(), arrivedNow().date().latestMicros(), 7, 1);

        assertThat(routers.refusal(change(slow, KILL, before))).isEqualTo(Kind.OVERTAKEN);
        assertThat(routers.result(change(slow, KILL, sometime)).kills()).containsExactly(Kill.DESK);
    }

    @Test
    void aKillThatLooksLikeARepeatIsNotConfirmedOnceItHasBeenLifted() {
        routers.runFor(1_000);
        long decidedMicros = arrivedNow().date().earliestMicros();
        routers.result(change(quick, KILL, arrivedNow().decidedAt(decidedMicros)));
        assertThat(routers.result(change(quick, KILL, arrivedNow().decidedAt(decidedMicros)))
                        .kills())
                .isNotEmpty();
        routers.result(change(quick, RESUME, arrivedNow().decidedAt(decidedMicros)));

        assertThat(routers.refusal(change(quick, KILL, arrivedNow().decidedAt(decidedMicros))))
                .isEqualTo(Kind.OVERTAKEN);
    }

    @Test
    void aRepeatedResumeIsSavedOnceAndLiftsNoLaterKill() {
        routers.ask(front -> front.change("ops", KILL));
        routers.runFor(100);
        long decidedMicros = arrivedNow().date().earliestMicros();
        routers.result(change(slow, RESUME, arrivedNow().decidedAt(decidedMicros)));
        routers.runFor(100);
        int killedAt = routers.ask(front -> front.change("other", KILL)).revision();
        routers.runFor(100);

        Desk desk = routers.result(change(quick, RESUME, arrivedNow().decidedAt(decidedMicros)));

        assertThat(desk.kills()).containsExactly(Kill.DESK);
        assertThat(desk.revision()).isEqualTo(killedAt);
    }

    @Test
    void aResumeLiftsOnlyTheKillThatItsOperatorSaw() {
        int seen = routers.ask(front -> front.change("ops", KILL)).revision();
        int newer = routers.ask(front -> front.change("other", KILL)).revision();
        routers.ask(front -> front.change("other", new DeskChange.AddKey("ann", "k1")));
        routers.runFor(100);

        assertThat(routers.refusal(change(slow, RESUME, arrivedNow().seeing(seen))))
                .isEqualTo(Kind.OVERTAKEN);
        assertThat(routers.result(change(slow, RESUME, arrivedNow().seeing(newer)))
                        .kills())
                .isEmpty();
    }

    private Timing arrivedNow() {
        return routers.result(slow.send(front -> CompletableFuture.completedFuture(front.now())));
    }

    private CompletableFuture<Front.Accepted> amend(Routers.Node at, String id, long size, Timing timing) {
        return at.send(front ->
                front.amend(ANN, QUOTE, new Amendment(id, Sizes.of(size), 0), timing == null ? front.now() : timing));
    }

    private CompletableFuture<Desk> change(Routers.Node at, DeskChange change, Timing timing) {
        return at.send(front -> front.change("ops", change, timing));
    }

    private long size() {
        routers.await(() -> routers.order("quote").amending() == null);
        return routers.order("quote").terms().size();
    }
}
