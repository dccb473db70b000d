package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.RESTING;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.CancelAllBars;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.front.PartlySaved;
import io.crossvenue.router.shard.leader.CancelAllHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Cancels that name no {@code orderId}, on real routers. What rests at the venue is the judge. */
@Tag("slow")
class CancelAllTest {
    private static final OrderSelection ALL = OrderSelection.allOf(ANN.name());

    private Routers routers = Routers.trading(1);

    @Test
    void onlyTheMatchingOrdersGo() {
        Terms labelled = RESTING.with(OrderOptions.NONE.withAccount("a"));
        Terms sell = new Terms(Side.SELL, Outcome.YES, 100_00, 9_000, TimeInForce.GTC, 0, labelled.options());
        routers.rest("plain");
        routers.ask(front -> front.submit(key("buy"), labelled));
        routers.ask(front -> front.submit(key("sell"), sell));
        routers.await(() -> routers.liveAtVenue() == 3);

        routers.ask(front -> front.cancelAll(new OrderSelection("ann", "C0", Side.BUY, "a", ""), front.now()));

        routers.await(() -> routers.order("buy").isFinal());
        assertThat(routers.order("buy").stop()).isEqualTo(Stop.TRADER);
        assertThat(open()).containsExactlyInAnyOrder("plain", "sell");
        assertThat(routers.liveAtVenue()).isEqualTo(2);
        assertThat(code(front -> front.cancelAll(new OrderSelection("ann", "CO", null, "", ""), front.now())))
                .isEqualTo(RefusalCode.UNKNOWN_CONTRACT);
    }

    @Test
    void aSweepThatIsUnderWayOutlivesItsLeader() {
        restMany(600);
        Routers.Node leader = routers.leader();

        CompletableFuture<?> saved = routers.follower().send(front -> front.cancelAll(ALL, front.now()));
        routers.world.runUntil(() -> routers.liveAtVenue() < 600, Routers.PATIENCE);
        leader.host.kill();

        assertThat(routers.liveAtVenue()).as("the sweep had yet to end").isGreaterThan(100);
        routers.result(saved);
        routers.rest("later");
        routers.await(() -> open().equals(List.of("later")));
        assertThat(routers.liveAtVenue()).isOne();
    }

    @Test
    void moreCancelsAtOnceThanMaySweepAreAllCarriedOut() {
        restMany(100);

        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int n = 0; n < 100; n++) {
            OrderSelection one = new OrderSelection("ann", "", null, "a" + n, "");
            answers.add(routers.nodes.get(0).send(front -> front.cancelAll(one, front.now())));
        }

        answers.forEach(routers::result);
        routers.await(() -> routers.liveAtVenue() == 0);
    }

    @Test
    void aFullLineOfNarrowCancelsRefusesOnlyOneThatSelectsNoOrder() {
        restMany(600);
        OrderSelection bids = new OrderSelection("ann", "", Side.BUY, "", "");
        long first = nowMicros() - 100_000;
        LongFunction<CompletableFuture<?>> cancelBids =
                n -> routers.send(front -> front.cancelAll(bids, front.now().decidedAt(first + n)));
        int room = CancelAllHandler.UNDER_WAY_MAX + CancelAllHandler.WAITING_MAX;
        List<CompletableFuture<?>> answers =
                LongStream.rangeClosed(0, room).mapToObj(cancelBids).toList();
        CompletableFuture<?> repeatOfSaved = cancelBids.apply(0);
        CompletableFuture<?> repeatOfWaiting = cancelBids.apply(room - 1);
        CompletableFuture<?> merged = cancelBids.apply(room + 1);
        CompletableFuture<?> ofNone =
                routers.send(front -> front.cancelAll(new OrderSelection("ann", "", Side.SELL, "", ""), front.now()));

        routers.ask(front -> front.cancelAll(ALL, front.now()));
        routers.result(repeatOfSaved);

        assertThat(routers.refused(ofNone).code()).isEqualTo(RefusalCode.TOO_MANY);
        assertThat(answers.get(room - 1)).isNotDone();
        routers.result(repeatOfWaiting);
        routers.result(answers.get(room - 1));
        routers.result(answers.get(room));
        routers.result(merged);
        routers.await(() -> routers.liveAtVenue() == 0);
    }

    @Test
    void aSubmitThatWasDecidedEarlierStaysOutEvenUnderANewLeader() {
        long early = nowMicros();
        routers.runFor(2);
        routers.ask(front -> front.cancelAll(ALL, front.now()));
        routers.leader().host.kill();
        routers.leader();
        routers.runFor(500);

        assertThat(code(front -> front.submit(key("late"), RESTING, front.now().decidedAt(early))))
                .isEqualTo(RefusalCode.OVERTAKEN);
        assertThat(routers.childrenAtVenue()).isZero();
    }

    /** A distant client dates its cancel late and its orders early. */
    @Test
    void aClientsOwnLaterOrdersOutliveItsCancelWhateverTheirDates() {
        long early = nowMicros();
        routers.runFor(300);
        long late = nowMicros();
        routers.ask(front -> front.submit(
                key("before"), RESTING, front.now().decidedAt(early).numbered(7, 1)));
        routers.ask(front -> front.submit(
                key("passed"), RESTING, front.now().decidedAt(early + 1).numbered(7, 3)));

        routers.ask(front -> front.cancelAll(ALL, front.now().decidedAt(late).numbered(7, 2)));
        routers.ask(front -> front.submit(
                key("behind"), RESTING, front.now().decidedAt(early + 2).numbered(7, 4)));

        routers.await(() -> routers.order("before").isFinal());
        routers.runFor(1_000);
        assertThat(open()).containsExactlyInAnyOrder("passed", "behind");
        assertThat(code(front -> front.submit(
                        key("other"), RESTING, front.now().decidedAt(early + 3).numbered(8, 5))))
                .isEqualTo(RefusalCode.OVERTAKEN);
    }

    @Test
    void aSubmitThatIsDatedAMomentAfterTheCancelMayHaveBeenSentFirst() {
        long sent = nowMicros();
        routers.ask(front -> front.cancelAll(ALL, Timing.arrived(sent, sent, 1, 1)));

        assertThat(code(front -> front.submit(key("close"), RESTING, Timing.arrived(sent + 4_000, sent + 4_000, 2, 1))))
                .isEqualTo(RefusalCode.HELD_UP);
        assertThat(routers.ask(front -> front.submit(key("behind"), RESTING, Timing.arrived(sent, sent, 1, 2)))
                        .changed())
                .as("on the cancel's own connection")
                .isTrue();
    }

    @Test
    void aSubmitThatFollowsTheAnswerEntersAtAnyRouter() {
        for (Routers.Node node : routers.nodes) {
            routers.ask(front -> front.cancelAll(ALL, front.now()));

            assertThat(routers.result(node.send(front -> front.submit(key("at " + node.id), RESTING)))
                            .changed())
                    .isTrue();
        }
    }

    @Test
    void aRepeatSparesLaterOrdersUnderANewLeaderAndLongAfter() {
        routers.rest("before");
        long decided = nowMicros();
        cancelAllDecidedAt(decided);
        routers.rest("after");
        routers.leader().host.kill();
        routers.leader();

        cancelAllDecidedAt(decided);
        routers.runFor(CancelAllBars.KEPT_MICROS / 1_000 + 10_000);
        cancelAllDecidedAt(decided);
        routers.runFor(1_000);

        assertThat(open()).containsExactly("after");
        assertThat(routers.liveAtVenue()).isOne();
    }

    @Test
    void aRepeatSparesTheNextOrderAfterThousandsOfOtherCancels() {
        long decided = nowMicros();
        cancelAllDecidedAt(decided);
        routers.rest("after");
        OrderSelection none = new OrderSelection("ann", "", null, "unused", "");
        List<CompletableFuture<?>> others = new ArrayList<>();
        for (int n = 0; n < 2_000; n++) {
            others.add(routers.send(front -> front.cancelAll(none, front.now())));
        }
        others.forEach(routers::result);

        cancelAllDecidedAt(decided);
        routers.runFor(1_000);

        assertThat(open()).containsExactly("after");
    }

    @Test
    void aCancelThatWasHeldUpGoesByWhenEachOrderWasDecided() {
        long early = nowMicros();
        routers.runFor(1_000);
        routers.rest("decided later");
        routers.ask(
                front -> front.submit(key("held up too"), RESTING, front.now().decidedAt(early - 1)));

        cancelAllDecidedAt(early);
        routers.runFor(1_000);

        assertThat(open()).containsExactly("decided later");
    }

    @Test
    void aCancelWithAVagueDateEndsWhatItSurelyCoversAndSaysSoEachTime() {
        routers.rest("before");
        long stalled = nowMicros();
        routers.runFor(1_000);
        routers.rest("in doubt");
        routers.runFor(1_000);
        Timing vague = Timing.arrived(stalled, nowMicros(), 1, 1);

        assertThat(code(front -> front.cancelAll(ALL, vague))).isEqualTo(RefusalCode.HELD_UP);
        long now = nowMicros();
        assertThat(code(front -> front.cancelAll(ALL, Timing.arrived(now, now, 1, 1))))
                .isEqualTo(RefusalCode.HELD_UP);
        routers.runFor(1_000);

        assertThat(open()).containsExactly("in doubt");
    }

    @Test
    void anOrderWithAVagueDateGoesOnlyIfItSurelyCameFirst() {
        long stalled = nowMicros();
        routers.runFor(1_500);
        long woke = nowMicros();
        Map.of(
                        "earlier",
                        Timing.arrived(stalled, stalled + 400_000, 2, 1),
                        "in doubt",
                        Timing.arrived(stalled, woke, 2, 2),
                        "ahead on its connection",
                        Timing.arrived(stalled, woke, 1, 1),
                        "behind on its connection",
                        Timing.arrived(stalled, woke, 1, 3))
                .forEach((id, timing) -> routers.ask(front -> front.submit(key(id), RESTING, timing)));
        Timing held = Timing.arrived(stalled + 500_000, stalled + 500_000, 1, 2);

        assertThat(code(front -> front.cancelAll(ALL, held))).isEqualTo(RefusalCode.HELD_UP);

        routers.runFor(1_000);
        assertThat(open()).containsExactlyInAnyOrder("in doubt", "behind on its connection");
    }

    @Test
    void aShardWithNoLeaderIsNamedAndGetsTheRepeat() {
        routers = Routers.spread(1, 2, 5);
        int here = OrderIds.shardOfContract("C0", 2);
        routers.rest("first");
        List<Routers.Node> away = routers.majorityOnlyOf(1 - here);
        away.forEach(node -> node.host.kill());
        routers.runFor(3_000);
        long decided = nowMicros();

        Refusal partly = routers.refused(
                routers.send(front -> front.cancelAll(ALL, front.now().decidedAt(decided))));

        assertThat(((PartlySaved) partly).shardsWithoutIt()).containsExactly(1 - here);
        routers.await(() -> routers.liveAtVenue() == 0);
        away.forEach(Routers.Node::start);
        routers.awaitReady();
        cancelAllDecidedAt(decided);
    }

    @Test
    void anOwnIdFindsItsOrderOpenOrArchived() {
        routers.trade("done", 5);
        routers.rest("open");
        routers.runFor(2_000);

        assertThat(routers.ask(front -> front.cancelOrBar(key("done")))
                        .order()
                        .order()
                        .status())
                .isEqualTo(Status.FILLED);
        assertThat(routers.ask(front -> front.cancelOrBar(key("open"))).order().changed())
                .isTrue();
        routers.await(() -> routers.liveAtVenue() == 0);
    }

    @Test
    void anAmendmentsIdCancelsNoOrder() {
        routers.rest("open");
        routers.ask(front ->
                front.amend(Routers.ANN, new OrderRef.ByKey(key("open")), new Amendment("7", 0, 3_900), front.now()));

        assertThat(routers.ask(front -> front.cancelOrBar(key("7"))).order()).isNull();
        assertThat(routers.order("open").stop()).isNull();
    }

    @Test
    void anIdThatHasNoOrderIsBarredUnderANewLeaderToo() {
        Front.CancelledById barred = routers.ask(front -> front.cancelOrBar(key("unsent")));
        assertThat(barred.order()).isNull();
        routers.leader().host.kill();
        routers.leader();
        routers.runFor(500);

        assertThat(code(front -> front.submit(key("unsent"), RESTING))).isEqualTo(RefusalCode.ID_CANCELLED);
        assertThat(routers.childrenAtVenue()).isZero();
    }

    private void restMany(int count) {
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int n = 0; n < count; n++) {
            OrderKey key = key("o" + n);
            Terms terms = RESTING.with(OrderOptions.NONE.withAccount("a" + n));
            answers.add(routers.nodes.get(0).send(front -> front.submit(key, terms)));
        }
        answers.forEach(routers::result);
        routers.await(() -> routers.liveAtVenue() == count);
    }

    private void cancelAllDecidedAt(long micros) {
        routers.ask(front -> front.cancelAll(ALL, front.now().decidedAt(micros)));
    }

    private long nowMicros() {
        return routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros()));
    }

    private <T> RefusalCode code(Function<Front, CompletableFuture<T>> call) {
        return routers.refused(routers.send(call)).code();
    }

    private List<String> open() {
        return routers.allPages((front, from) -> front.orders("ann", true, from, 1_000)).stream()
                .map(order -> order.key().clientOrderId())
                .toList();
    }
}
