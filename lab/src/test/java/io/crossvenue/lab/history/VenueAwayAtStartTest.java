package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every router starts with no witness while alder is away, and birch is there. */
@Tag("slow")
class VenueAwayAtStartTest {
    private static final int SHARDS = 2;
    private static final String OTHER = Routers.onAnotherShard(SHARDS);
    private static final OrderOptions AT_BIRCH = OrderOptions.NONE.withVenues(List.of("birch"));

    private final FaultyAdapter adapter = new FaultyAdapter();
    private final Routers routers = Routers.withBirch(1, SHARDS, router -> adapter);
    private List<Storage.Image> backups;

    @Test
    void afterAPowerCutNothingTradesUntilTheVenueIsWaivedButCancelsWork() {
        OrderKey birchOnly = rest(Routers.key("birch only"), Routers.RESTING.with(AT_BIRCH));
        rest(Routers.key("cancelled"), Routers.RESTING.with(AT_BIRCH));
        routers.play(new VenueEvent.Cut(600.0));
        routers.runFor(5_000);
        OrderKey anywhere = rest(Routers.key("anywhere"), Routers.RESTING);
        start((disk, image) -> {});
        routers.runFor(3_000);

        takeTheOffer(birchOnly);
        takeTheOffer(anywhere);
        routers.cancel("cancelled");
        routers.runFor(60_000);

        assertThatThrownBy(() -> routers.trade("new", 7)).hasMessageContainingAll("alder", "admin waive");
        assertThat(order(birchOnly).filled()).isZero();
        assertThat(order(anywhere).filled()).isZero();
        assertThat(health().uncheckedVenues()).containsExactly("alder");

        waive(false);
        waive(false);

        routers.await(() -> order(birchOnly).status() == Status.FILLED);
        assertThat(tradeAnew().filled()).isEqualTo(7_00);
        assertThat(order(anywhere).filled())
                .as("it may have a forgotten child at alder")
                .isZero();
        assertThat(health().uncheckedVenues()).isEmpty();
        assertThat(health().alerts()).extracting(Note::by).containsExactly("ops", "alder", "alder", "router");
        assertThat(health().alerts().subList(1, 3))
                .allMatch(alert -> alert.text().startsWith("alder takes no logon"));

        waive(true);

        routers.await(() -> order(anywhere).status() == Status.FILLED);
    }

    @Test
    void retiringAWaivedVenueHoldsOnlyTheOrdersThatAllowedIt() {
        OrderKey birchOnly = rest(Routers.key("birch only"), Routers.RESTING.with(AT_BIRCH));
        OrderKey anywhere = restAnywhereThenWaiveAndRetireAlder();

        takeTheOffer(anywhere);
        takeTheOffer(birchOnly);
        routers.runFor(5_000);

        assertThat(order(birchOnly).status()).isEqualTo(Status.FILLED);
        assertThat(order(anywhere).filled()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatWasSaidAfterTheRetirementOutlastsTheNextPowerCut(boolean nothingRestored) {
        OrderKey anywhere = restAnywhereThenWaiveAndRetireAlder();
        waive(nothingRestored);
        start((disk, image) -> {});
        routers.runFor(3_000);

        takeTheOffer(anywhere);
        routers.runFor(5_000);

        assertThat(order(anywhere).status() == Status.FILLED).isEqualTo(nothingRestored);
    }

    private OrderKey restAnywhereThenWaiveAndRetireAlder() {
        routers.play(new VenueEvent.Cut(600.0));
        routers.runFor(5_000);
        OrderKey anywhere = rest(Routers.key("anywhere"), Routers.RESTING);
        start((disk, image) -> {});
        waive(false);
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "alder"), true)));
        routers.ask(front -> front.change(
                "ops",
                new DeskChange.PutVenues(
                        List.of(routers.shards().desk().venue("alder").retiring()))));
        routers.runFor(1_000);
        return anywhere;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noKillSwitchEndsTheWait(boolean inTheBackup) {
        setKill(inTheBackup);
        backUp();
        setKill(false);
        routers.trade("forgotten", 7);
        routers.play(new VenueEvent.Cut(600.0));
        start(Storage::restore);

        setKill(true);
        routers.runFor(10_000);
        assertThat(repeat()).isEqualTo(Refusal.Kind.UNAVAILABLE);
        setKill(false);

        assertThat(repeat()).isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(routers.birch.stats().orders()).isZero();
    }

    @Test
    void aLossThatOneVenueShowsDoesNotEndTheWaitForAnother() {
        forgetATradeAtAlder();
        rest(Routers.key("at birch"), Routers.RESTING.with(AT_BIRCH));
        routers.play(new VenueEvent.Cut(600.0));
        start(Storage::restore);
        routers.await(() -> !health().lostHistory().isEmpty());
        routers.runFor(1_000);

        setKill(false);

        assertThat(repeat()).isEqualTo(Refusal.Kind.UNAVAILABLE);
    }

    @Test
    void noOrderIsDeniedWhileTheVenueIsAwaited() {
        backUp();
        Terms timed = Routers.buy(7).with(OrderOptions.NONE.withEnterByMicros(routers.world.wallMicros() + 1_000_000));
        OrderRef forgotten = new OrderRef.ById(routers.ask(front -> front.submit(Routers.key("forgotten"), timed))
                .order()
                .id());
        routers.play(new VenueEvent.Cut(600.0));
        start(Storage::restore);
        setKill(true);
        routers.runFor(10_000);

        for (Routers.Node node : routers.nodes) {
            assertThat(List.of(
                            routers.refusal(node.send(front -> front.submit(Routers.key("forgotten"), timed))),
                            routers.refusal(node.send(front -> front.order(Routers.ANN, forgotten))),
                            routers.refusal(node.send(front -> front.cancel(Routers.ANN, forgotten)))))
                    .containsOnly(Refusal.Kind.UNAVAILABLE);
        }
    }

    @Test
    void aVenueThatCannotListIsWaitedForUntilItIsWaived() {
        adapter.cannotList = true;
        forgetATradeAtAlder();
        start(Storage::restore);
        routers.runFor(10_000);
        assertThat(repeat()).isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(health().alerts()).extracting(Note::text).anyMatch(text -> text.endsWith("admin waive alder"));

        routers.ask(front -> front.waive("ops", "alder", front.now()));
        routers.runFor(500);

        assertThat(tradeAnew().children().get(0).venue()).isEqualTo("alder");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "true, false", "false, false"})
    void noOrderThatAWaivedVenueMayHoldIsDenied(boolean away, boolean lossIsSeen) {
        backUp();
        Terms timed = Routers.buy(7).with(OrderOptions.NONE.withEnterByMicros(routers.world.wallMicros() + 30_000_000));
        routers.ask(front -> front.submit(Routers.key("forgotten"), timed));
        routers.await(() -> order(Routers.key("forgotten")).isFinal());
        if (lossIsSeen) {
            rest(Routers.key("at birch"), Routers.RESTING.with(AT_BIRCH));
        }
        if (away) {
            routers.play(new VenueEvent.Cut(600.0));
        }
        adapter.cannotList = !away;
        start(Storage::restore);
        routers.ask(front -> front.waive("ops", "alder", front.now()));
        routers.runFor(40_000);
        assertThat(health().lostHistory().isEmpty()).isNotEqualTo(lossIsSeen);

        assertThat(routers.refusal(routers.nodes.get(0).send(front -> front.submit(Routers.key("forgotten"), timed))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepeatThatSaysWhenItWasDecidedDoesNotTradeAgainThoughNoVenueNamesIt(boolean overFix) {
        adapter.cannotList = true;
        long decided = routers.world.wallMicros();
        forgetATradeAtAlder();
        start(Storage::restore);
        routers.ask(front -> front.waive("ops", "alder", front.now()));
        routers.runFor(500);

        assertThat(routers.refusal(routers.leader()
                        .send(front -> front.submit(
                                Routers.key("forgotten"),
                                Routers.buy(7),
                                overFix
                                        ? front.now().dated(ChangeDate.at(decided))
                                        : front.now().decidedAt(decided)))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.childrenAtVenue()).isOne();
        assertThat(routers.ask(front -> front.submit(
                                Routers.key("new"), Routers.buy(7), front.now().decidedAt(front.clockMicros())))
                        .changed())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void onceALossHasShownAnUndatedRepeatOfAWaivedVenuesOrderDoesNotTradeAgain(boolean away, boolean powerCut) {
        forgetATradeAtAlder();
        rest(Routers.key("at birch"), Routers.RESTING.with(AT_BIRCH));
        restoreAndGoOnWithoutAlder(away);
        if (powerCut) {
            start((disk, image) -> {});
            routers.ask(front -> front.waive("ops", "alder", front.now()));
            routers.runFor(10_000);
        }

        assertThat(repeat()).isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.ask(front -> front.submit(
                                Routers.key("new"), Routers.buy(7), front.now().decidedAt(front.clockMicros())))
                        .changed())
                .isTrue();
        if (away) {
            routers.runFor(120_000);
            setKill(false);
            routers.runFor(1_000);
            assertThat(repeat()).as("alder has named it").isEqualTo(Refusal.Kind.FORGOTTEN);
            assertThat(routers.trade("undated", 7).filled()).isEqualTo(7_00);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIfTheLossShowedOnlyOnAnotherShard(boolean away) {
        Contract onlyAtBirch = new Contract(OTHER, "", List.of(new Listing("birch", OTHER, Outcome.YES)));
        routers.ask(front -> front.change("ops", new DeskChange.PutContracts(List.of(onlyAtBirch))));
        routers.runFor(1_000);
        forgetATradeAtAlder();
        rest(new OrderKey(Routers.ANN.name(), OTHER, "elsewhere"), Routers.RESTING);
        restoreAndGoOnWithoutAlder(away);

        assertThat(repeat()).isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(health().lostHistory()).as("one lift was enough").isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "true, false", "false, false"})
    void afterAPlainWaiverOnlyAnIdThatWasJustMadeEnters(boolean away, boolean lossIsSeen) {
        forgetATradeAtAlder();
        if (lossIsSeen) {
            rest(Routers.key("at birch"), Routers.RESTING.with(AT_BIRCH));
        }
        restoreAndGoOnWithoutAlder(away);

        for (Sender sender : Sender.values()) {
            assertThatThrownBy(() -> send(sender, "forgotten"))
                    .as("%s", sender)
                    .hasMessageContaining("may repeat one")
                    .matches(refusal -> refusal.getMessage().contains("waive alder --nothing-restored") != lossIsSeen);
        }
        assertThat(routers.childrenAtVenue()).isOne();
        assertThat(tradeAnew().filled()).isEqualTo(7_00);
    }

    @ParameterizedTest
    @CsvSource({
        "true, true, LAST",
        "false, true, LAST",
        "true, false, LAST",
        "false, false, LAST",
        "true, true, ALL",
        "false, true, ALL",
        "true, false, ALL",
        "false, false, ALL"
    })
    void everyOrderEntersOnceAnOperatorSaysThatNothingWasRestored(
            boolean away, boolean afterAPlainWaiver, IntactStarts intact) {
        adapter.cannotList = !away;
        if (away) {
            routers.play(new VenueEvent.Cut(600.0));
        }
        start((disk, image) -> {});
        if (intact == IntactStarts.ALL) {
            routers.runFor(3_000);
            start((disk, image) -> {});
        }
        if (afterAPlainWaiver) {
            waive(false);
            assertThat(repeat()).isEqualTo(Refusal.Kind.FORGOTTEN);
        }

        routers.ask(front -> front.waive("ops", "alder", intact, front.now()));
        routers.runFor(3_000);

        for (Sender sender : Sender.values()) {
            assertThat(send(sender, sender.name()).changed()).as("%s", sender).isTrue();
        }
        assertThat(answersAbout(new OrderRef.ByKey(Routers.key("other")))).containsOnly(Refusal.Kind.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sayingThatOfAPowerCutDoesNotCoverAnEarlierRestore(boolean away) {
        forgetATradeAtAlder();
        restoreAndGoOnWithoutAlder(away);
        start((disk, image) -> {});

        waive(true);

        assertThatThrownBy(() -> send(Sender.UNDATED, "forgotten"))
                .hasMessageContaining("may repeat one")
                .hasMessageNotContaining("--nothing-restored");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norOneWhoseWaitThePowerCutEnded(boolean away) {
        forgetATradeAtAlder();
        adapter.cannotList = !away;
        if (away) {
            routers.play(new VenueEvent.Cut(600.0));
        }
        start(Storage::restore);
        start((disk, image) -> {});

        waive(true);

        assertThat(repeat()).isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(tradeAnew().filled()).isEqualTo(7_00);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sayingItOfEveryStartDoesNotCoverALossThatHasShown(boolean away) {
        forgetATradeAtAlder();
        rest(Routers.key("at birch"), Routers.RESTING.with(AT_BIRCH));
        restoreAndGoOnWithoutAlder(away);
        start((disk, image) -> {});

        routers.ask(front -> front.waive("ops", "alder", IntactStarts.ALL, front.now()));
        routers.runFor(3_000);

        assertThat(repeat()).isEqualTo(Refusal.Kind.FORGOTTEN);
    }

    @Test
    void aNewLeaderWithdrawsNothingWhileOnlyAVenueIsAwaited() {
        rest(Routers.key("at birch"), Routers.RESTING.with(AT_BIRCH));
        routers.play(new VenueEvent.Cut(600.0));
        start((disk, image) -> {});
        routers.runFor(30_000);

        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            node.start();
            routers.runFor(5_000);
        }

        assertThat(routers.birch.stats().restingChildren()).isOne();
    }

    @Test
    void nobodyCanSayThatOnceALossHasShown() {
        forgetATradeAtAlder();
        rest(Routers.key("at birch"), Routers.RESTING.with(AT_BIRCH));
        routers.play(new VenueEvent.Cut(600.0));
        start(Storage::restore);
        routers.await(() -> !health().lostHistory().isEmpty());

        assertThatThrownBy(() -> waive(true)).hasMessageContaining("history has been found lost");
    }

    /** The ways to send an id that may have been sent before. */
    private enum Sender {
        UNDATED,
        GIVEN_ITS_ID,
        RESENDING_OVER_FIX
    }

    private Front.Accepted send(Sender sender, String id) {
        return routers.ask(front -> switch (sender) {
            case UNDATED -> front.submit(Routers.key(id), Routers.buy(7));
            case GIVEN_ITS_ID ->
                front.submit(
                        Routers.key(id),
                        Routers.buy(7),
                        front.now().decidedAt(front.clockMicros()).perhapsRepeated());
            case RESENDING_OVER_FIX ->
                front.submit(
                        Routers.key(id),
                        Routers.buy(7)
                                .with(OrderOptions.NONE.withFix(
                                        new FixOrigin(0, front.clockMicros() + 60_000_000, List.of(), null, 0, null))));
        });
    }

    private Order tradeAnew() {
        OrderKey key = Routers.key("new");
        routers.ask(front -> front.submit(key, Routers.buy(7), front.now().decidedAt(front.clockMicros())));
        routers.await(() -> order(key).isFinal());
        return order(key);
    }

    private void waive(boolean nothingRestored) {
        routers.ask(front ->
                front.waive("ops", "alder", nothingRestored ? IntactStarts.LAST : IntactStarts.NONE, front.now()));
        routers.runFor(3_000);
    }

    @Test
    void theFoldersThatInitMadeWaitTooAndUseNoIdAgain() {
        // A term that begins in an older cluster than the restored one will be.
        routers.runFor(60_000);
        routers.nodes.forEach(node -> node.host.kill());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        Order first = routers.trade("forgotten", 7);
        routers.play(new VenueEvent.Cut(600.0));
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::startAsCreated);
        routers.awaitReady();
        routers.runFor(10_000);
        assertThat(repeat()).isEqualTo(Refusal.Kind.UNAVAILABLE);

        routers.ask(front -> front.waive("ops", "alder", front.now()));
        routers.runFor(500);

        assertThat(tradeAnew().number()).isGreaterThan(first.number());
    }

    @Test
    void afterARestoreAForgottenSubmitDoesNotTradeAgainAtAnotherVenue() {
        forgetATradeAtAlder();
        routers.play(new VenueEvent.Cut(40.0));

        start(Storage::restore);
        routers.runFor(10_000);
        assertThat(repeat()).isEqualTo(Refusal.Kind.UNAVAILABLE);
        start((disk, image) -> {});
        routers.runFor(10_000);
        assertThat(repeat()).as("after a second power cut").isEqualTo(Refusal.Kind.UNAVAILABLE);
        routers.await(() -> !health().lostHistory().isEmpty());
        routers.awaitReady();

        assertThat(repeat()).isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.birch.stats().orders()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noOrderIsCalledUnknownUntilAWaivedVenueHasListed(boolean forgotten) {
        backUp();
        OrderKey key = Routers.key("forgotten");
        OrderRef byId = new OrderRef.ById(
                forgotten ? routers.rest("forgotten").id() : new OrderIds("K7Q2M9XA", shardOfC0()).of(7, key));
        routers.play(new VenueEvent.Cut(20.0));
        start(Storage::restore);
        routers.ask(front -> front.waive("ops", "alder", front.now()));
        routers.runFor(500);

        assertThat(answersAbout(byId)).containsOnly(Refusal.Kind.FORGOTTEN);
        assertThat(answersAbout(new OrderRef.ByKey(key))).containsOnly(Refusal.Kind.MAY_BE_LOST);
        assertThat(routers.refusal(routers.leader().send(front -> front.ruleOut(Routers.EPOCH, key, null, null))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);

        routers.runFor(30_000);
        assertThat(answersAbout(byId)).containsOnly(forgotten ? Refusal.Kind.FORGOTTEN : Refusal.Kind.NOT_FOUND);
        assertThat(answersAbout(new OrderRef.ByKey(Routers.key("other")))).containsOnly(Refusal.Kind.NOT_FOUND);
    }

    @Test
    void norAfterTheWaiverOfAVenueThatCannotListThoughNoLossShows() {
        adapter.cannotList = true;
        backUp();
        OrderRef byId = new OrderRef.ById(routers.rest("forgotten").id());
        start(Storage::restore);
        routers.ask(front -> front.waive("ops", "alder", front.now()));
        routers.runFor(30_000);

        assertThat(health().lostHistory()).isEmpty();
        assertThat(answersAbout(byId)).containsOnly(Refusal.Kind.FORGOTTEN);
        assertThat(answersAbout(new OrderRef.ByKey(Routers.key("forgotten")))).containsOnly(Refusal.Kind.MAY_BE_LOST);
    }

    private List<Refusal.Kind> answersAbout(OrderRef ref) {
        return routers.nodes.stream()
                .flatMap(node -> Stream.of(
                        routers.refusal(node.send(front -> front.order(Routers.ANN, ref))),
                        routers.refusal(node.send(front -> front.cancel(Routers.ANN, ref, null)))))
                .toList();
    }

    private static int shardOfC0() {
        return OrderIds.shardOfContract("C0", SHARDS);
    }

    @Test
    void aWaivedVenueStillShowsTheLossWhenItIsBack() {
        forgetATradeAtAlder();
        routers.play(new VenueEvent.Cut(20.0));
        start(Storage::restore);

        routers.ask(front -> front.waive("ops", "alder", front.now()));
        routers.runFor(500);

        assertThat(tradeAnew().filled()).isEqualTo(7_00);
        routers.await(() -> !health().lostHistory().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShardWhoseOwnListsAreCleanRoutesNothingBeforeTheSwitchReachesIt(boolean away) {
        Contract onlyAtBirch = new Contract(OTHER, "", List.of(new Listing("birch", OTHER, Outcome.YES)));
        routers.ask(front -> front.change("ops", new DeskChange.PutContracts(List.of(onlyAtBirch))));
        routers.runFor(1_000);
        OrderKey older = rest(new OrderKey(Routers.ANN.name(), OTHER, "older"), Routers.RESTING);
        forgetATradeAtAlder();
        routers.play(
                away
                        ? new VenueEvent.Cut(20.0)
                        : new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ANSWER, 1), 5.0));

        start(Storage::restore);
        takeTheOffer(older);
        routers.await(() -> order(older).isFinal());

        assertThat(order(older).status()).isEqualTo(Status.CANCELLED);
        assertThat(routers.birch.stats().orders()).isEqualTo(1);
    }

    private void restoreAndGoOnWithoutAlder(boolean away) {
        if (away) {
            routers.play(new VenueEvent.Cut(90.0));
        }
        adapter.cannotList = !away;
        start(Storage::restore);
        routers.ask(front -> front.waive("ops", "alder", front.now()));
        routers.runFor(10_000);
        setKill(false);
        routers.runFor(1_000);
    }

    private void setKill(boolean on) {
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, on)));
    }

    private void forgetATradeAtAlder() {
        backUp();
        assertThat(routers.trade("forgotten", 7).children().get(0).venue()).isEqualTo("alder");
    }

    private Refusal.Kind repeat() {
        return routers.refusal(
                routers.nodes.get(0).send(front -> front.submit(Routers.key("forgotten"), Routers.buy(7))));
    }

    private OrderKey rest(OrderKey key, Terms terms) {
        routers.ask(front -> front.submit(key, terms));
        routers.runFor(500);
        assertThat(order(key).children())
                .singleElement()
                .matches(child -> child.venue().equals("birch"));
        return key;
    }

    private void takeTheOffer(OrderKey key) {
        Amendment bolder = new Amendment(key.clientOrderId() + " bolder", 0, 6_000);
        routers.ask(front -> front.amend(Routers.ANN, new OrderRef.ByKey(key), bolder));
    }

    private Order order(OrderKey key) {
        return routers.ask(front -> front.order(Routers.ANN, new OrderRef.ByKey(key)));
    }

    private ShardHealth health() {
        return routers.ask(front -> front.health(front.shardOf("C0")));
    }

    private void backUp() {
        routers.runFor(1_000);
        backups = routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
    }

    private void start(BiConsumer<Storage, Storage.Image> putBack) {
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(
                node -> putBack.accept(node.machine.disk(), backups == null ? null : backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
    }
}
