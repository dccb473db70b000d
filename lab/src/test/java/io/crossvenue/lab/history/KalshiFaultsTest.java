package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.adapter.OrderSession;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.ListingState;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The real adapter on a venue that speaks Kalshi's protocol, while routers fail. */
@Tag("slow")
class KalshiFaultsTest {
    private static final String ACTIVATED = """
            {"type": "market_lifecycle_v2", "msg": {"market_ticker": "C0", "event_type": "activated"}}""";

    private final Routers routers = Routers.onKalshi(1);

    @Test
    void noChildLeavesBeforeItsMarketsFeeHasBeenRead() {
        routers.nodes.forEach(node -> node.host.kill());
        // At 0.50 this is 12.5 cents a contract, so a limit of 0.60 allows nothing.
        routers.restartVenueWith(Map.of("protocol", "kalshi", "fee", Map.of("taker", Map.of("quadratic", "0.5"))));
        routers.offerAt("0.50");
        routers.play(new VenueEvent.Cut(3.0));
        routers.nodes.forEach(Routers.Node::start);

        for (int i = 0; i < 200; i++) {
            OrderKey key = Routers.key("o" + i);
            var unused = routers.send(front -> front.submit(key, Routers.buy(10)));
            routers.runFor(30);
        }
        assertThat(routers.childrenAtVenue()).isZero();

        routers.offerAt("0.40");
        routers.runFor(100);
        assertThat(routers.trade("cheaper", 10).filled()).isEqualTo(10_00);
    }

    @Test
    void aLeaderBeyondAPartitionStopsWhenItHearsOfAPullsCancels() {
        routers.rest("resting");
        Routers.Node leader = routers.leader();
        Routers.Node cutOff = routers.follower();
        routers.partition(cutOff);

        routers.result(cutOff.router.pull("ops"));

        routers.await(() -> kills(leader).contains(Kill.DESK));
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void theGroupsOfDeadLeadersAreDeletedOnceNothingRestsInThem() {
        long ofOneSession = groups();
        IntStream.range(0, 50).forEach(i -> routers.rest("o" + i));
        for (int i = 0; i < 3; i++) {
            Routers.Node leader = routers.leader();
            leader.host.kill();
            leader.start();
            routers.awaitReady();
        }

        routers.runFor(90_000);
        assertThat(groups()).isEqualTo(ofOneSession + 3);
        assertThat(routers.liveAtVenue()).isEqualTo(50);
        assertThat(routers.childrenAtVenue()).isEqualTo(50);

        IntStream.range(0, 50).forEach(i -> routers.cancel("o" + i));
        routers.runFor(70_000);
        assertThat(groups()).isEqualTo(ofOneSession);
    }

    /** This name has the same hash as the routers', and so the same limit on its groups. */
    @Test
    void anotherClusterDeletesNoGroupThatOurChildrenRestIn() {
        routers.rest("resting");
        Consumer<Consumer<OrderSession>> other = KalshiSessions.open(routers, "D3OSSVENUE", 0);
        routers.runFor(2_000);
        other.accept(session -> session.list("first", 0, ""));

        routers.runFor(90_000);

        assertThat(routers.order("resting").children())
                .extracting(Child::reason)
                .containsExactly("");
    }

    @Test
    void aCancelByHandStopsOnlyItsOrderWhileAllRoutersAreInTouch() {
        routers.runFor(2_000);
        routers.rest("resting");

        routers.play(new VenueEvent.CancelByHand(null));
        routers.runFor(3_000);

        assertThat(routers.order("resting").isFinal()).isTrue();
        assertThat(kills(routers.leader())).isEmpty();
    }

    @Test
    void aCloseThatNoLeaderHeardOfIsNotTakenForAPull() {
        routers.rest("resting");

        routers.leader().host.kill();
        routers.play(new VenueEvent.Close("C0"));
        routers.runFor(5_000);

        assertThat(routers.order("resting").isFinal()).isTrue();
        assertThat(routers.order("resting").stop()).isNotEqualTo(Stop.OPERATOR);
        assertThat(kills(routers.leader())).isEmpty();
    }

    @Test
    void norIsOneThatOnlyTheFeedShows() {
        reconnectThrough(KalshiFaultsTest::stillOpen);
        routers.rest("resting");

        routers.leader().host.kill();
        routers.play(new VenueEvent.Close("C0"));
        routers.runFor(5_000);

        assertThat(routers.order("resting").isFinal()).isTrue();
        assertThat(kills(routers.leader())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCloseThatBothStreamsMissedStopsOnlyItsOrder(boolean frozen) {
        AtomicBoolean cached = new AtomicBoolean(true);
        restartVenueBehind(answer -> cached.get() ? stillOpen(answer).replace("close_date_updated", "lost") : answer);
        routers.rest("resting");

        routers.play(new VenueEvent.Cut(1.0));
        if (frozen) {
            routers.play(new VenueEvent.FeedFreeze(3.0));
        }
        routers.runFor(200);
        routers.play(new VenueEvent.Close("C0"));
        routers.runFor(5_000);
        cached.set(false);
        routers.runFor(30_000);

        assertThat(routers.order("resting").isFinal()).isTrue();
        assertThat(kills(routers.leader())).isEmpty();
    }

    /** A long silence of the feed gives the router a reason of its own to cancel. */
    @ParameterizedTest
    @ValueSource(doubles = {3, 20})
    void aCancelByHandThatBothStreamsMissedStillEndsItsOrder(double feedSilentSec) {
        routers.runFor(10_000);
        routers.rest("resting");

        routers.play(new VenueEvent.Cut(1.0));
        routers.play(new VenueEvent.FeedFreeze(feedSilentSec));
        routers.play(new VenueEvent.CancelByHand(null));
        routers.runFor(8_000);

        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
        assertThat(routers.childrenAtVenue()).isOne();
        assertThat(kills(routers.leader())).isEmpty();
    }

    /** The cancel makes the next session ask about the child at once, when reads do not show it yet. */
    @Test
    void aNewSessionTakesNoChildForLostBeforeItKnowsHowFarReadsTrail() {
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(5_000), null));
        routers.runFor(10_000);
        routers.rest("cancelled");
        routers.rest("resting");
        routers.runFor(1_000);

        routers.play(new VenueEvent.Cut(1.0));
        routers.runFor(100);
        routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(Routers.key("cancelled"))));
        routers.runFor(20_000);

        assertThat(routers.order("cancelled").isFinal()).isTrue();
        assertThat(routers.venueRecord()).doesNotContain("groupTriggered");
    }

    @Test
    void aGroupThatIsTriggeredLaterDoesNotExplainACancelByHand() {
        cancelByHandBeforeATriggering();
        routers.runFor(12_000);

        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void norDoesItForTheNextLeader() {
        cancelByHandBeforeATriggering();
        routers.leader().host.kill();
        routers.runFor(12_000);

        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
    }

    /** The last child of an old group leaves it empty, so it can be deleted just as that cancel is heard of. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800})
    void norDoesTheDeletionOfItsEmptyGroup(int afterMillis) {
        routers.restartVenueWith(Map.of("protocol", "kalshi", "latencyMs", Map.of("median", 60, "p99", 60)));
        routers.runFor(10_000);
        routers.rest("resting");
        routers.play(new VenueEvent.Cut(1.0));
        routers.runFor(80_000 + afterMillis);

        routers.play(new VenueEvent.CancelByHand(null));
        routers.runFor(5_000);

        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
    }

    private void cancelByHandBeforeATriggering() {
        routers.runFor(10_000);
        routers.rest("resting");
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ORDER, 1), 0.1));
        routers.ask(front -> front.submit(Routers.key("lost"), Routers.RESTING));
        routers.runFor(200);

        routers.play(new VenueEvent.Cut(1.0));
        routers.play(new VenueEvent.FeedFreeze(3.0));
        routers.play(new VenueEvent.CancelByHand(null));
        routers.runFor(4_000);
        assertThat(routers.venueRecord()).contains("groupTriggered");
    }

    /** Kalshi cancels a paused market's orders when it reactivates it. Such a cancel looks like one by hand, or a pull's. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReactivationEndsItsOrdersAndNoOthersThoughARouterIsDown(boolean onlyAReadShowsTheCancel) {
        AtomicBoolean paused = new AtomicBoolean();
        restartVenueBehind(answer -> paused.get() ? inactive(answer) : answer);
        routers.rest("resting");
        routers.follower().host.kill();
        paused.set(true);
        routers.runFor(20_000);

        if (onlyAReadShowsTheCancel) {
            routers.play(new VenueEvent.Cut(10.0));
        }
        paused.set(false);
        routers.runFor(3_000);
        routers.play(new VenueEvent.CancelByHand(null));
        routers.runFor(20_000);

        expectOnlyTheOrderToEnd();
    }

    @Test
    void soDoesOneThatLeftNoTraceWhileAllRoutersAreInTouch() {
        routers.runFor(10_000);
        routers.rest("resting");

        routers.play(new VenueEvent.Cut(10.0));
        routers.play(new VenueEvent.FeedFreeze(10.0));
        routers.play(new VenueEvent.CancelByHand(null)); // A reactivation leaves the same order and the same market.
        routers.runFor(20_000);

        expectOnlyTheOrderToEnd();
    }

    /** Each of the two signs of a pause can be missed, and a cached read can show it again after its end. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void aReactivationEndsOnlyItsOrdersWhateverReadsShow(boolean readsShowThePause, boolean streamed) {
        AtomicBoolean paused = new AtomicBoolean();
        AtomicBoolean activated = new AtomicBoolean();
        restartVenueBehind(answer -> answer.contains("\"type\":\"ok\"") && activated.get()
                ? ACTIVATED
                : paused.get() ? inactive(answer) : answer);
        routers.rest("resting");
        paused.set(readsShowThePause);
        routers.runFor(10_000);

        routers.play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(5_000), null));
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_REPORT, 1), 0.5));
        routers.play(new VenueEvent.CancelByHand(null));
        paused.set(false);
        activated.set(streamed);
        routers.runFor(300);
        activated.set(false);
        routers.runFor(1_200);
        paused.set(readsShowThePause);
        routers.runFor(2_000);
        paused.set(false);
        routers.runFor(20_000);

        expectOnlyTheOrderToEnd();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStopGoesByKalshisPricesWhileItsFeesAreUnknown(boolean restart) {
        Routers two = Routers.onKalshi(1, Map.of("protocol", "kalshi"), "birch");
        AtomicBoolean failing = new AtomicBoolean();
        UnaryOperator<String> rule = answer ->
                failing.get() && answer.contains("event_fee_changes") ? answer.replace("200 OK", "503 No") : answer;
        two.nodes.forEach(node -> node.faults.dialsWith = handler -> KalshiFront.ifHttp(handler, rule));
        two.restartVenueWith(Map.of("protocol", "kalshi"));
        two.startBirch();
        two.offerAt("0.40");
        PlainVenues.offer(two.birch, "C0", "0.55");
        two.runFor(10_000);
        Terms stop = new Terms(Side.BUY, Outcome.YES, 10_00, 6_000, TimeInForce.GTC, 0)
                .with(OrderOptions.NONE.with(ExtraTerms.NONE.withStopPrice(5_200)));
        two.ask(front -> front.submit(Routers.key("stop"), stop));

        failing.set(true);
        if (restart) {
            two.nodes.forEach(node -> node.host.kill());
            two.nodes.forEach(Routers.Node::start);
        }
        two.runFor(30_000);
        assertThat(two.order("stop").children()).isEmpty();

        two.offerAt("0.53");
        two.runFor(5_000);
        assertThat(two.order("stop").children()).extracting(Child::venue).containsOnly("birch");
    }

    /** A close is the commonest cancel, and Kalshi's stream names it as the cause. */
    @Test
    void anOrderGoesOnElsewhereAfterACloseThatKalshiStates() {
        Routers two = Routers.onKalshi(1, Map.of("protocol", "kalshi"), "birch");
        Kill birch = new Kill(Kill.Scope.VENUE, "birch");
        two.startBirch();
        two.runFor(10_000);
        two.ask(front -> front.change("ops", new DeskChange.SetKill(birch, true)));
        two.rest("resting");
        two.ask(front -> front.change("ops", new DeskChange.SetKill(birch, false)));
        two.runFor(10_000);
        assertThat(two.liveAtVenue()).isOne();

        two.play(new VenueEvent.Close("C0"));
        two.runFor(3_000);
        PlainVenues.offer(two.birch, "C0", "0.39");
        two.runFor(3_000);

        assertThat(two.order("resting").filled()).isEqualTo(100_00);
    }

    @Test
    void anAmendmentKeepsItsOrderThoughTheStreamOvertakesTheAnswerToItsCancel() {
        KalshiFront.answerCancelsAfterTheStream(routers);
        routers.restartVenueWith(Map.of("protocol", "kalshi"));
        routers.runFor(10_000);
        routers.rest("resting");

        amendThePrice();

        assertThat(routers.order("resting").children())
                .extracting(Child::reason)
                .containsExactly("requested", "");
        assertThat(routers.liveAtVenue()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"200 OK, 503 No", "order_id\":\", order_id\":\"another", "100.00, 0.00"})
    void anAnswerThatProvesNothingEndsTheOrderAndNoOthersThoughARouterIsDown(String usual, String given) {
        restartVenueBehind(answer -> answer.contains("reduced_by") ? answer.replace(usual, given) : answer);
        routers.rest("resting");
        routers.follower().host.kill();
        routers.runFor(3_000);

        amendThePrice();

        expectOnlyTheOrderToEnd();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostAnswerHoldsUpATradersCancelOnlyBriefly(boolean streamIsLostToo) {
        restartVenueBehind(answer -> answer.contains("reduced_by") ? "" : answer);
        routers.rest("resting");
        if (streamIsLostToo) {
            routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_REPORT, 1), 0.5));
        }

        routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(Routers.key("resting"))));
        routers.runFor(2_000);

        assertThat(routers.order("resting").isFinal()).isTrue();
        assertThat(routers.order("resting").stop()).isEqualTo(Stop.TRADER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theChildrenThatShareALostOnesGroupRestAgain(boolean underTheNextLeader) {
        routers.runFor(10_000);
        IntStream.range(0, 10).forEach(i -> routers.rest("o" + i));
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ORDER, 1), 0.1));
        routers.ask(front -> front.submit(Routers.key("lost"), Routers.RESTING));
        routers.runFor(200);

        if (underTheNextLeader) {
            routers.leader().host.kill();
        }
        routers.runFor(10_000);

        assertThat(routers.venueRecord()).contains("groupTriggered");
        assertThat(IntStream.range(0, 10))
                .map(i -> routers.order("o" + i).children().stream()
                        .map(Child::reason)
                        .toList())
                .containsOnly(List.of("requested", ""));
        assertThat(routers.liveAtVenue()).isEqualTo(10);
        assertThat(kills(routers.leader())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"halt, 0, 3", "halt, 700, 30", "stall, 0, 4", "stall, 0, 7", "stall, 0, 20"})
    void aHaltOrAStallEndsNoOrderThatSharesAGroupWithAnUnansweredChild(String trouble, int afterMillis, double forSec) {
        routers.runFor(10_000);
        IntStream.range(0, 10).forEach(i -> routers.rest("o" + i));
        if (trouble.equals("halt")) {
            routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ORDER, 1), 0.1));
        } else {
            routers.play(new VenueEvent.Stall(forSec));
        }
        routers.ask(front -> front.submit(Routers.key("last"), Routers.RESTING));
        if (trouble.equals("halt")) {
            routers.runFor(200 + afterMillis);
            routers.play(new VenueEvent.Halt(forSec));
        }
        routers.runFor(45_000);

        assertThat(IntStream.range(0, 10)).allMatch(i -> routers.order("o" + i).stop() == null);
        assertThat(routers.order("last").stop()).isNull();
        assertThat(routers.liveAtVenue()).isEqualTo(trouble.equals("halt") ? 10 : 11);
        if (trouble.equals("halt")) {
            assertThat(routers.venueRecord()).contains("groupTriggered");
        }
    }

    private void amendThePrice() {
        OrderRef order = new OrderRef.ByKey(Routers.key("resting"));
        var unused = routers.send(front -> front.amend(Routers.ANN, order, new Amendment("lower", 0, 3_900)));
        routers.runFor(10_000);
    }

    private void expectOnlyTheOrderToEnd() {
        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
        assertThat(routers.order("resting").isFinal()).isTrue();
        assertThat(routers.childrenAtVenue()).isOne();
        assertThat(kills(routers.leader())).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "the first read that shows a cancel is final", withExceptions = AssertionError.class)
    void aChildThatReadsShowAsCancelledAndThenAsRestingIsCancelled() {
        AtomicReference<String> endedAt = new AtomicReference<>("");
        restartVenueBehind(answer -> endedAt.get().isEmpty()
                ? answer
                : answer.replace("\"status\":\"resting\"", "\"status\":\"canceled\"")
                        .replaceAll("(\"last_update_time\":\")[^\"]+", "$1" + endedAt.get()));
        routers.rest("resting");
        routers.runFor(1_000);

        endedAt.set(KalshiJson.timeText(routers.world.wallMicros()));
        routers.play(new VenueEvent.Cut(0.5));
        routers.play(new VenueEvent.FeedFreeze(0.5));
        routers.runFor(3_000);
        routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(Routers.key("resting"))));
        endedAt.set("");
        routers.runFor(30_000);

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.order("resting").isFinal()).isTrue();
    }

    /** A lost child has its group triggered. A child that is made just then is refused, and its order sends another. */
    @Test
    void anOrderThatMeetsATriggeringSendsAnotherChild() {
        routers.restartVenueWith(Map.of("protocol", "kalshi", "latencyMs", Map.of("median", 50, "p99", 50)));
        routers.offerAt("0.40");
        routers.runFor(10_000);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ORDER, 1), 10.0));
        List<OrderKey> keys =
                IntStream.range(0, 40).mapToObj(i -> Routers.key("o" + i)).toList();
        for (OrderKey key : keys) {
            routers.ask(front -> front.submit(key, Routers.buy(10)));
            routers.runFor(50);
        }
        routers.runFor(3_000);

        assertThat(keys)
                .map(key -> routers.order(key.clientOrderId()).children().stream()
                        .map(Child::reason)
                        .toList())
                .containsOnly(List.of(""), List.of("no order group", ""));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aPauseOfOneExchangeShardStopsOnlyItsMarkets(int paused) {
        routers.offerAt("0.40");
        routers.play(new VenueEvent.Halt(null, paused));
        routers.runFor(3_000);

        MergedBook book = routers.ask(front -> front.book("C0", Outcome.YES));

        assertThat(book.listings())
                .singleElement()
                .returns(Book.State.OPEN, ListingState::state)
                .returns(paused == 0, ListingState::halted);
        assertThat(book.asks().isEmpty()).isEqualTo(paused == 0);
        assertThat(routers.trade("meanwhile", 10).filled()).isEqualTo(paused == 0 ? 0 : 10_00);

        routers.play(new VenueEvent.Undo());
        routers.runFor(2_000);
        assertThat(routers.trade("afterwards", 10).filled()).isEqualTo(10_00);
    }

    @Test
    void aRejectThatComesBeforeTheFeedsWordOfSuchAPauseIsNoHaltOfTheVenue() {
        routers.offerAt("0.40");
        routers.runFor(3_000);
        routers.play(new VenueEvent.Halt(null, 0));
        routers.ask(front -> front.submit(Routers.key("refused"), Routers.buy(10)));
        routers.runFor(100);

        assertThat(routers.order("refused").children())
                .extracting(Child::reason)
                .contains("halted");
        assertThat(routers.ask(front -> front.health(0)).venues()).noneMatch(venue -> venue.halted());
    }

    @Test
    void noChildLeavesWithoutAGroupAndTheGroupIsAskedForUntilItIsMade() {
        AtomicBoolean failing = new AtomicBoolean(true);
        reconnectThrough(answer -> failing.get() ? withoutNewGroups(answer) : answer);

        assertThat(routers.trade("early", 10).children()).isNotEmpty().allMatch(child -> child.filled() == 0);
        assertThat(routers.childrenAtVenue()).isZero();

        failing.set(false);
        routers.runFor(3_000);
        assertThat(routers.trade("later", 10).children()).singleElement().matches(child -> child.filled() == 10_00);
    }

    @Test
    void anOrderWaitsForAGroupThatIsBeingMade() {
        AtomicBoolean failing = new AtomicBoolean(true);
        reconnectThrough(answer -> failing.get() ? withoutNewGroups(answer) : answer);
        routers.ask(front -> front.submit(Routers.key("early"), Routers.buy(10)));

        failing.set(false);
        routers.runFor(3_000);

        assertThat(routers.order("early").children()).extracting(Child::filled).containsExactly(0L, 10_00L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostChildIsShutOutEvenIfReadsFailAndThenHoldsUpNoExport(boolean readsFail) {
        AtomicBoolean failing = new AtomicBoolean();
        reconnectThrough(answer ->
                failing.get() && answer.contains("\"orders\":") ? answer.replace("200 OK", "503 No") : answer);
        failing.set(readsFail);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ORDER, 1), 1.0));
        routers.ask(front -> front.submit(Routers.key("lost"), Routers.RESTING));
        routers.runFor(12_000);
        assertThat(routers.venueRecord()).contains("groupTriggered");

        failing.set(false);
        String child = routers.order("lost").children().get(0).id();
        routers.ask(front -> front.settleByHand("", child, List.of(), "lost", false));
        routers.runFor(10_000);

        long until = routers.world.wallMicros() - 5_000_000;
        routers.ask(front -> front.checkHeard("", until));
    }

    @Test
    void anAnswerThatIsOlderThanAChildNeitherShowsItLostNorLetsItBeSettled() {
        routers.offerAt("0.40");
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(20_000), null));
        routers.runFor(25_000);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ACK, 1), 0.5));
        routers.ask(front -> front.submit(Routers.key("filled"), Routers.buy(10)));
        routers.runFor(8_000);
        String child = routers.order("filled").children().get(0).id();

        assertThat(lastAnswers()).containsExactly("none");
        var settlement = routers.send(front -> front.settleByHand("", child, List.of(), "lost", false));
        routers.runFor(30_000);

        assertThat(settlement).isCompletedExceptionally();
        assertThat(routers.order("filled").filled()).isEqualTo(10_00);
    }

    @Test
    void aChildIsShutOutOnlyByAReadFromAfterItsGroupsTriggering() {
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(20_000), null));
        routers.runFor(25_000);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ORDER, 1), 0.5));
        routers.ask(front -> front.submit(Routers.key("lost"), Routers.RESTING));

        routers.runFor(22_500);
        assertThat(routers.venueRecord()).contains("groupTriggered");
        assertThat(lastAnswers()).doesNotContain("SHUT_OUT");

        routers.runFor(15_000);
        assertThat(lastAnswers()).containsExactly("SHUT_OUT");
    }

    private List<String> lastAnswers() {
        return routers.ask(front -> front.health(0)).oldestUnknown().stream()
                .map(child -> Objects.toString(child.lastAnswer(), "none"))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1_000, 1_500})
    void aStallOfItsReadsDoesNotQuarantineKalshi(int afterMillis) {
        routers.runFor(10_000 + afterMillis);
        routers.rest("resting");
        routers.runFor(1_000);

        for (int stalledMillis = 0; stalledMillis < 4_000; stalledMillis += 20) {
            routers.play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(stalledMillis), null));
            if (stalledMillis == 100) {
                routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_REPORT, 1), 0.03));
                PlainVenues.offer(routers.venue, "C0", "0.39", 20);
            } else if (stalledMillis == 160) {
                var unused =
                        routers.send(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(Routers.key("resting"))));
            }
            routers.runFor(20);
        }
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(0), null));
        routers.runFor(5_000);

        assertThat(routers.order("resting").filled()).isEqualTo(20_00);
        routers.offerAt("0.40");
        routers.runFor(100);
        assertThat(routers.trade("afterwards", 10).filled()).isEqualTo(10_00);
    }

    @Test
    void aChildIsStillAskedAboutWhileTheStoresTimeCannotBeRead() {
        AtomicBoolean failing = new AtomicBoolean();
        reconnectThrough(
                answer -> failing.get() && answer.contains("as_of_time") ? answer.replace("200 OK", "503 No") : answer);
        routers.rest("resting");
        failing.set(true);
        routers.runFor(2_000);

        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_REPORT, 1), 0.3));
        var unused = routers.send(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(Routers.key("resting"))));
        routers.runFor(10_000);

        assertThat(routers.order("resting").isFinal()).isTrue();
    }

    private static String withoutNewGroups(String answer) {
        return answer.contains("{\"order_group_id\"") ? answer.replaceFirst("HTTP/1.1 20.", "HTTP/1.1 503") : answer;
    }

    private static String inactive(String answer) {
        return answer.replace("\"status\":\"active\"", "\"status\":\"inactive\"");
    }

    private static String stillOpen(String answer) {
        return answer.replace("\"status\":\"closed\"", "\"status\":\"active\"");
    }

    private void restartVenueBehind(UnaryOperator<String> rule) {
        KalshiFront.rewriteAnswers(routers, rule);
        routers.restartVenueWith(Map.of("protocol", "kalshi"));
        routers.runFor(10_000);
    }

    private void reconnectThrough(UnaryOperator<String> rule) {
        KalshiFront.rewriteAnswers(routers, rule);
        routers.play(new VenueEvent.Cut(1.0));
        routers.runFor(10_000);
    }

    private long groups() {
        List<String> record = routers.venueRecord().lines().toList();
        return record.stream().filter(line -> line.contains("groupMade")).count()
                - record.stream().filter(line -> line.contains("groupDeleted")).count();
    }

    private List<Kill> kills(Routers.Node node) {
        return routers.result(node.send(
                front -> CompletableFuture.completedFuture(front.desk().kills())));
    }
}
