package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The venue remembers what a restored cluster has forgotten, and so keeps it from trading again. */
@Tag("slow")
class RestoredBackupTest {
    private Routers routers = Routers.trading(1);
    private List<Storage.Image> backups;

    @ParameterizedTest
    @EnumSource(Finality.class)
    void aCancelledOrderIsNotSentAgainAndALaterOneIsPulled(Finality finality) {
        routers = Routers.trading(2, finality);
        routers.rest("cancelled");
        backUp();
        routers.cancel("cancelled");
        String forgotten = routers.rest("later").children().get(0).id();

        restore();
        routers.runFor(15_000);

        assertThat(routers.childrenAtVenue()).isEqualTo(2);
        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.order("cancelled").status()).isEqualTo(Status.CANCELLED);
        assertThat(health().alerts())
                .extracting(Note::text)
                .hasSize(4)
                .anyMatch(text -> text.contains("started with no witness"))
                .anyMatch(text -> text.contains("the log has no such cancel"))
                .anyMatch(text -> text.startsWith("history was lost") && text.contains(forgotten))
                .anyMatch(text -> text.contains(forgotten + " (buy C0, live, 0 filled)"));
        assertStoppedUntilTheDeskIsSwitchedOn();
    }

    @Test
    void anExportsCursorFromTheLostPartIsRefusedSinceItsFillIsBookedAgain() {
        routers.rest("o");
        Cursor kept = routers.ask(Front::booked);
        backUp();
        routers.offerAt("0.01");
        routers.runFor(500);
        Cursor lost = routers.ask(Front::booked);
        assertThat(lost.covers(0, routers.order("o").fills().get(0).version())).isTrue();

        restore();
        routers.runFor(15_000);

        assertThat(lost.covers(0, routers.order("o").fills().get(0).version())).isFalse();
        assertThatThrownBy(() -> routers.ask(front -> front.finishedOrders("", lost, 10, true)))
                .hasMessageContaining("before a restore");
        assertThat(routers.ask(front -> front.finishedOrders("", kept, 10, true))
                        .orders())
                .containsExactly(routers.order("o"));
    }

    @Test
    void aForgottenCancelAloneStopsTrading() {
        routers.rest("cancelled");
        backUp();
        routers.cancel("cancelled");

        restore();

        assertThat(routers.childrenAtVenue()).isEqualTo(1);
        assertStoppedUntilTheDeskIsSwitchedOn();
    }

    @Test
    void anOrderThatFilledAfterTheBackupDoesNotFillAgain() {
        routers.rest("amended");
        backUp();
        routers.ask(front ->
                front.amend(Routers.ANN, new OrderRef.ByKey(Routers.key("amended")), new Amendment("r1", 0, 6_000)));
        routers.await(() -> routers.order("amended").isFinal());

        restore();

        assertThat(routers.childrenAtVenue()).isEqualTo(2);
        assertThat(health().alerts())
                .anyMatch(alert -> alert.text().contains("100 contracts filled that no order shows"));
    }

    @Test
    void aRepeatOfAForgottenSubmitWaitsForTheVenuesListAndIsRefused() {
        routers = Routers.trading(3, Finality.DEADLINE);
        backUp();
        routers.trade("forgotten", 7);
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(1_500), null));

        powerCut(true);
        routers.leader();

        assertThat(routers.refusal(
                        routers.leader().send(front -> front.submit(Routers.key("forgotten"), Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.childrenAtVenue()).isEqualTo(1);
    }

    @Test
    void newOrdersAreRefusedWhileAVenueThatIsLoggedOnTakesLongToList() {
        backUp();
        routers.trade("forgotten", 7);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ANSWER, 1), 6.0));

        restore();
        routers.runFor(2_500);

        assertThat(routers.refusal(
                        routers.leader().send(front -> front.submit(Routers.key("forgotten"), Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.UNAVAILABLE);
        routers.await(() -> !health().lostHistory().isEmpty());
        assertThat(routers.childrenAtVenue()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aClusterThatSaysItIsReadyTakesAnOrderAtOnceHoweverSlowlyItsVenueLists(int shards) {
        routers = Routers.sharded(3, shards);
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(1_500), null));
        powerCut(false);
        routers.await(
                () -> routers.ask(front -> CompletableFuture.completedFuture(front.ready() && !front.reopening())));

        CompletableFuture<?> answer =
                routers.nodes.get(0).send(front -> front.submit(Routers.key("first"), Routers.buy(7)));
        routers.runFor(30);

        assertThat(answer).isCompleted();
    }

    @Test
    void aForgottenOrderIsNotCalledNeverEntered() {
        backUp();
        Terms terms = Routers.buy(7).with(OrderOptions.NONE.withEnterByMicros(routers.world.wallMicros() + 2_000_000));
        routers.ask(front -> front.submit(Routers.key("forgotten"), terms));
        routers.await(() -> routers.order("forgotten").isFinal());

        restore();
        routers.runFor(3_000);

        assertThat(routers.refusal(routers.leader().send(front -> front.submit(Routers.key("forgotten"), terms))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
    }

    /** Traders keep ids, versions and cursors from the lost time, and no rate of changes may have reached the new ones. */
    @Test
    void numbersAndVersionsGoOnAboveAllThatTheLostTimeCouldHaveUsed() {
        long first = routers.trade("kept", 1).version();
        long firstAtMicros = routers.world.wallMicros();
        backUp();
        IntStream.range(0, 20).forEach(i -> routers.trade("forgotten" + i, 1));
        Order forgotten = routers.trade("last", 1);
        long lostMicros = routers.world.wallMicros() - firstAtMicros;

        restore();
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
        Order next = routers.trade("next", 1);

        assertThat(next.number()).isGreaterThan(forgotten.number());
        assertThat(next.version()).isGreaterThan(forgotten.version());
        assertThat(next.version()).as("after a change every microsecond").isGreaterThan(first + lostMicros);
    }

    @Test
    void aLossOnOneShardStopsTheOtherBeforeItTakesAnOrder() {
        routers = Routers.sharded(4, 2);
        backUp();
        routers.trade("forgotten", 7);

        powerCut(true);
        awaitLeaders();
        OrderKey elsewhere = new OrderKey(Routers.ANN.name(), Routers.onAnotherShard(2), "next");

        assertThat(routers.refusal(routers.nodes.get(0).send(front -> front.submit(elsewhere, Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.NOT_ALLOWED);
        assertStoppedUntilTheDeskIsSwitchedOn();
    }

    @Test
    void manyPagesOfForgottenChildrenAreAllCancelledThroughLostAnswers() {
        backUp();
        IntStream.range(0, 450).forEach(i -> routers.ask(front -> front.submit(Routers.key("o" + i), Routers.RESTING)));
        routers.await(() -> routers.liveAtVenue() == 450);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ANSWER, 0.5), null));

        restore();
        routers.await(() -> routers.liveAtVenue() == 0);
        routers.runFor(5_000);

        assertThat(health().alerts()).anyMatch(alert -> alert.text().startsWith("alder has 450 children"));
    }

    @Test
    void anOpenOrderSendsNothingWhileItsVenueIsAway() {
        routers.rest("cancelled");
        backUp();
        routers.cancel("cancelled");
        routers.play(new VenueEvent.Cut(20.0));

        restore();
        assertThat(health().uncheckedVenues()).containsExactly("alder");
        routers.runFor(20_000);

        assertThat(routers.childrenAtVenue()).isEqualTo(1);
        assertThat(health().uncheckedVenues()).isEmpty();
        assertStoppedUntilTheDeskIsSwitchedOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aPowerCutThatLosesNothingResumesByItself(int shards) {
        routers = Routers.sharded(7, shards);
        routers.rest("resting");
        routers.rest("cancelled");
        routers.cancel("cancelled");
        IntStream.range(0, 30).forEach(i -> routers.trade("archived" + i, 1));
        routers.runFor(1_000);

        powerCut(false);
        awaitLeaders();
        long startNs = routers.world.nowNs();

        assertThat(routers.trade("next", 100).filled()).isEqualTo(100_00);
        assertThat(Duration.ofNanos(routers.world.nowNs() - startNs))
                .as("virtual time")
                .isLessThan(Duration.ofMillis(300));
        routers.runFor(30_000);
        assertThat(routers.order("resting").status()).isEqualTo(Status.WORKING);
        assertThat(routers.liveAtVenue()).isEqualTo(1);
        assertThat(health().alerts())
                .singleElement()
                .matches(alert -> alert.text().contains("started with no witness"));
    }

    @Test
    void theSlowCheckFindsAChildThatAppearsDuringTheDay() {
        routers = Routers.trading(5, Finality.DEADLINE);
        String neverSent = routers.trade("known", 1).id() + "-2";
        Stranger.rest(routers, neverSent);
        routers.await(() -> routers.liveAtVenue() == 1);

        routers.await(() -> routers.liveAtVenue() == 0);

        assertThat(health().lostHistory()).contains(neverSent);
        assertStoppedUntilTheDeskIsSwitchedOn();
    }

    @Test
    void aDeposedLeaderTakesNoActionOnItsSuccessorsChildren() {
        routers = Routers.trading(6, Finality.DEADLINE);
        Routers.Node old = routers.leader();
        routers.partition(old);
        old.host.pause();
        routers.runFor(12_000);
        routers.result(
                routers.others(old).get(0).send(front -> front.submit(Routers.key("successor's"), Routers.RESTING)));
        routers.await(() -> routers.liveAtVenue() == 1);

        old.host.resume();
        routers.runFor(15_000);

        assertThat(routers.venue.stats().cancels()).isZero();
        assertThat(routers.count(RouterEvent.HISTORY_LOST)).isZero();
    }

    private void assertStoppedUntilTheDeskIsSwitchedOn() {
        routers.runFor(500);
        assertThat(health().lostHistory())
                .contains("Orders, cancels and fills", "revoked keys, kill switches", "admin unkill desk");
        assertThat(routers.refusal(
                        routers.nodes.get(0).send(front -> front.submit(Routers.key("refused"), Routers.buy(1)))))
                .isEqualTo(Refusal.Kind.NOT_ALLOWED);

        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
        powerCut(false);
        routers.awaitReady();
        routers.runFor(25_000);

        assertThat(health().lostHistory()).isEmpty();
        assertThat(routers.trade("after", 100).filled()).isEqualTo(100_00);
    }

    private void awaitLeaders() {
        routers.await(() -> routers.ask(front -> CompletableFuture.completedFuture(front.ready())));
    }

    private ShardHealth health() {
        return routers.ask(front -> front.health(front.shardOf("C0")));
    }

    private void backUp() {
        routers.runFor(1_000);
        backups = routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
    }

    private void restore() {
        powerCut(true);
        routers.awaitReady();
    }

    private void powerCut(boolean restore) {
        routers.nodes.forEach(node -> node.machine.powerOff());
        if (restore) {
            routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        }
        routers.nodes.forEach(Routers.Node::start);
    }
}
