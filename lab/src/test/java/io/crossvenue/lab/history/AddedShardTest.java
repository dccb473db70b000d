package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.RESTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.OwnRows;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.node.Router;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.virtual.Storage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Shards that are added to real routers. The venue lists C0 to C99. */
class AddedShardTest {
    private static final OrderKey NEW = new OrderKey("ann", "C99", "new");

    private Routers routers;

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 3", "1, 5", "2, 5"})
    void aContractTradesOnAnAddedShardAndItsOrdersOutliveAPowerCut(int shards, int count) {
        start(shards, count);

        routers.addShard(true);
        list(shards);
        Order order = trade(NEW);
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();

        assertThat(OrderIds.shardOfOrder("K7Q2M9XA", order.id())).isEqualTo(shards);
        assertThat(order.status()).isEqualTo(Status.FILLED);
        assertThat(routers.ask(front -> front.submit(NEW, Routers.buy(7)))
                        .order()
                        .id())
                .isEqualTo(order.id());
        assertThat(routers.childrenAtVenue()).isOne();
    }

    @Test
    void everyRouterStaysReadyAndTakesOrdersWhileAShardIsAdded() {
        start(1, 3);
        List<CompletableFuture<?>> answers = new ArrayList<>();

        routers.askForShard(false);
        for (int tick = 0; tick < 400; tick++) {
            OrderKey key = Routers.key("o" + tick);
            answers.add(routers.nodes.get(tick % 3).send(front -> {
                assertThat(front.ready() && !front.reopening()).isTrue();
                return front.submit(key, Routers.buy(1));
            }));
            routers.runFor(10);
        }

        answers.forEach(routers::result);
        assertThat(routers.shards().count()).isEqualTo(2);
    }

    @Test
    void aShardWaitsForARouterThatIsDownAndNothingElseDoes() {
        start(1, 3);
        routers.nodes.get(2).host.kill();
        routers.runFor(1_000);

        routers.askForShard(false);
        routers.runFor(5_000);
        routers.trade("meanwhile", 7);
        assertThat(routers.shards().count()).isOne();
        assertThat(routers.result(routers.nodes.get(0).router.localReplicas()))
                .allMatch(replica -> replica.status().ready());

        routers.nodes.get(2).machine.disk().erase();
        routers.nodes.get(2).start();
        routers.await(() -> routers.shards().count() == 2);
    }

    @Test
    void aShardBeginsElsewhereOnceItsDeadRouterIsRetired() {
        start(2, 5);
        routers.askForShard(false);
        Router watched = routers.nodes.get(2).router;
        routers.await(() -> watched.placement().shards().size() == 3);
        int dead = Placement.without(watched.placement().replicasOf(2), 2).get(0);
        routers.nodes.get(dead).host.kill();
        routers.runFor(3_000);
        assertThat(watched.placement().shard(2).isFounding()).isTrue();

        routers.result(watched.placementKeeper().change(placement -> PlacementPlanner.retire(placement, dead)));

        routers.await(
                () -> routers.shards().count() == 3 && !watched.placement().isMoving());
    }

    @Test
    void streamsAndCursorsFromBeforeItMissNothingOnTheNewShard() {
        start(1, 3);
        routers.trade("old", 7);
        Cursor booked = routers.ask(Front::booked);
        Heard live = follow(Cursor.START);
        Cursor before = live.cursor;

        routers.addShard(false);
        list(1);
        Order order = trade(NEW);
        Heard resumed = follow(before);
        routers.runFor(2_000);

        for (Heard stream : List.of(live, resumed)) {
            assertThat(stream.ended).contains(order.id());
            assertThat(stream.gaps).isEmpty();
            assertThat(stream.cursor.covers(1, order.version())).isTrue();
        }
        assertThat(routers.ask(front -> front.finishedOrders("ann", booked, 10, true))
                        .orders())
                .extracting(Order::id)
                .containsExactly(order.id());
    }

    @Test
    void aRouterThatMissedAShardsOpeningCallsNoneOfItsOrdersUnknown() {
        start(2, 5);
        Routers.Node stale = routers.nodes.get(4);
        routers.partition(stale);
        routers.runFor(3_000);
        routers.addShard(false);
        list(2);
        OrderRef id = new OrderRef.ById(trade(NEW).id());

        assertThat(routers.refusal(stale.send(front -> front.order(ANN, id)))).isEqualTo(Refusal.Kind.UNAVAILABLE);

        routers.world.healAll();
        routers.runFor(3_000);
        assertThat(routers.result(stale.send(front -> front.order(ANN, id))).status())
                .isEqualTo(Status.FILLED);
    }

    @Test
    void aRouterThatWasPausedThroughoutFindsTheRepeatAndCancelsOnTheNewShard() {
        start(2, 5);
        Routers.Node stale = routers.nodes.get(4);
        stale.host.pause();
        routers.runFor(3_000);
        routers.addShard(false);
        list(2);
        Order order = routers.ask(front -> front.submit(NEW, RESTING)).order();
        routers.await(() -> routers.liveAtVenue() == 1);

        CompletableFuture<Front.Accepted> repeat = stale.send(front -> front.submit(NEW, RESTING));
        CompletableFuture<Boolean> cancelled = stale.send(front ->
                front.cancelAll(OrderSelection.allOf("ann"), front.now()).thenApply(done -> true));
        stale.host.resume();

        assertThat(routers.result(repeat).order().id()).isEqualTo(order.id());
        routers.result(cancelled);
        routers.await(() -> routers.liveAtVenue() == 0);
    }

    @Test
    void aContractCannotMoveOrNameAShardThatIsNotOpen() {
        start(1, 3);
        routers.addShard(false);

        assertThat(routers.refusal(routers.send(front -> front.change("ops", listing(2)))))
                .isEqualTo(Refusal.Kind.INVALID);
        list(1);
        assertThat(routers.refusal(routers.send(front -> front.change("ops", listing(0)))))
                .isEqualTo(Refusal.Kind.CONFLICT);
    }

    @Test
    void aConnectionThatWasTakenOverTradesOnNoNewShardHoweverLateThatWas() {
        start(1, 3);
        List<SessionEpoch> epochs = new ArrayList<>();
        routers.askForShard(false);
        while (routers.shards().count() == 1) {
            FixSession.Id engine = new FixSession.Id("ann", "engine" + epochs.size());
            epochs.add(logOn(engine));
            logOn(engine);
            routers.runFor(7);
        }
        list(1);

        assertThat(epochs).hasSizeGreaterThan(3);
        for (SessionEpoch stale : epochs) {
            assertThat(routers.refused(routers.send(front ->
                                    front.submit(NEW, RESTING, front.now().in(stale))))
                            .code())
                    .isEqualTo(RefusalCode.SUPERSEDED);
        }
    }

    private SessionEpoch logOn(FixSession.Id engine) {
        return routers.ask(front -> front.openSession(engine, 1, true, front.now()))
                .epoch();
    }

    @Test
    void aLeaseLapsesNoLaterOnTheNewShard() {
        start(1, 3);
        routers.ask(front -> front.renewLease(new Lease(new Lease.Id("ann", "bot"), 60_000), front.now()));
        long renewedMicros = routers.world.wallMicros();
        routers.runFor(20_000);
        routers.addShard(false);
        list(1);
        routers.ask(front -> front.submit(NEW, RESTING.with(OrderOptions.NONE.withLease("bot"))));

        routers.runFor(59_000 - (routers.world.wallMicros() - renewedMicros) / 1_000);
        assertThat(routers.liveAtVenue()).isOne();
        routers.runFor(2_000);
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aLeaseFromBeforeItHoldsOnTheNewShard() {
        start(1, 3);
        routers.ask(front -> front.renewLease(new Lease(new Lease.Id("ann", "bot"), 10_000), front.now()));
        routers.addShard(false);
        list(1);

        routers.ask(front -> front.submit(NEW, RESTING.with(OrderOptions.NONE.withLease("bot"))));

        routers.await(() -> routers.liveAtVenue() == 1);
        routers.await(() -> order(NEW).stop() == Stop.LEASE);
    }

    /** Only the forgotten shard has traded since the backup, so no other can tell that anything was lost. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8})
    void aRestoreThatForgetsAShardFindsItAtTheVenue(int added) {
        start(1, 3);
        List<Storage.Image> backups = backUp();
        IntStream.range(0, added).forEach(each -> routers.addShard(false));
        list(added);
        trade(NEW);
        routers.ask(front -> front.submit(new OrderKey("ann", NEW.contract(), "rests"), RESTING));
        routers.await(() -> routers.liveAtVenue() == 1);
        routers.runFor(90_000);

        restore(backups);

        routers.await(() -> routers.liveAtVenue() == 0);
        assertThat(routers.count(RouterEvent.FORGOTTEN_SHARD_FOUND)).isPositive();
        assertNoRepeatOnShard0();
    }

    @Test
    void aRestoreThatForgetsAContractsShardLetsNoRepeatTradeOnAnother() {
        start(1, 3);
        routers.addShard(false);
        List<Storage.Image> backups = backUp();
        list(1);
        trade(NEW);
        routers.runFor(40_000);

        restore(backups);

        assertNoRepeatOnShard0();
    }

    @Test
    void aRestoreOfTheFoldersThatInitMadeFindsAForgottenShard() {
        start(1, 3);
        routers.trade("on shard 0", 7);

        restoreInitsFoldersAfterATradeOnAnAddedShard();

        assertNoRepeatOnShard0();
    }

    @Test
    void andSoItDoesIfShard0NeverTraded() {
        start(1, 3);

        restoreInitsFoldersAfterATradeOnAnAddedShard();

        assertNoRepeatOnShard0();
    }

    /** As when a contract that init listed has retired, and its name has been used again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aContractThatTheRestoredFoldersPlaceByItsHashLetsNoRepeatTrade(int shards) {
        start(shards, 3);
        if (shards == 1) {
            routers.addShard(false);
        }
        list(1 - OrderIds.shardOfContract(NEW.contract(), shards));
        trade(NEW);
        routers.runFor(90_000);
        DeskChange first = new DeskChange.Together(List.of(
                new DeskChange.PutContracts(List.of(new Contract(NEW.contract(), "", List.of()))),
                new DeskChange.PutTraders(List.of(ANN))));
        routers.nodes.forEach(node -> node.file.firstDesk = first);

        restoreInitsFolders();
        awaitOpen();
        unkill();

        assertThat(routers.refusal(routers.send(front -> front.submit(NEW, Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.refusal(routers.send(front -> front.order(ANN, new OrderRef.ByKey(NEW)))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.childrenAtVenue()).isOne();
        assertThat(trade(new OrderKey("ann", NEW.contract(), "another")).status())
                .isEqualTo(Status.FILLED);
    }

    @Test
    void noReadCallsAForgottenOrderUnknownWhileItsShardIsSought() {
        start(1, 3);
        List<OrderRef> refs = List.of(new OrderRef.ById(tradeOnAnAddedShard().id()), new OrderRef.ByKey(NEW));

        restoreInitsFolders();

        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int tick = 0; tick < 1_000; tick++) {
            Routers.Node node = routers.nodes.get(tick % 3);
            refs.forEach(ref -> reads.add(node.send(front -> front.order(ANN, ref))));
            routers.runFor(10);
        }
        assertThat(reads.stream().map(routers::refusal))
                .contains(Refusal.Kind.FORGOTTEN)
                .doesNotContain(Refusal.Kind.NOT_FOUND);
    }

    @Test
    void aVenueWithOneSessionToSpareIsAskedAboutEachShardInTurn() {
        start(1, 3);
        IntStream.range(0, 3).forEach(each -> routers.addShard(false));
        tradeOnAnAddedShard();
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.file.maxShards = 5);
        allowSessions(2);

        restoreInitsFolders();

        routers.await(() -> routers.count(RouterEvent.FORGOTTEN_SHARD_FOUND) > 0);
        allowSessions(5);
        awaitOpen();
        assertNoRepeatOnShard0();
    }

    @Test
    void aVenueThatIsSlowToFreeTheSearchsOwnSessionHidesNoShard() {
        FaultyAdapter adapter = startWithFaultyAdapter();
        IntStream.range(0, 3).forEach(each -> routers.addShard(false));
        tradeOnAnAddedShard();
        routers.nodes.forEach(node -> node.machine.powerOff());
        allowSessions(2);
        routers.nodes.forEach(node -> node.file.maxShards = 5);
        adapter.grantedShards = 4; // So the first probe to get in is not the one that would find children.
        long queriesBefore = routers.venue.stats().queries();

        restoreInitsFolders();
        routers.await(() -> routers.venue.stats().queries() > queriesBefore + 1); // Shard 0 and a probe have asked.
        allowSessions(1);
        adapter.grantedShards = 5;
        routers.runFor(500);
        assertThat(routers.count(RouterEvent.FORGOTTEN_SHARD_FOUND)).isZero();
        allowSessions(5);

        awaitOpen();
        assertNoRepeatOnShard0();
    }

    @Test
    void aVenueWithNoSessionToSpareKeepsTheDeskClosedUntilItHasOne() {
        start(1, 3);
        IntStream.range(0, 3).forEach(each -> routers.addShard(false));
        tradeOnAnAddedShard();
        routers.nodes.forEach(node -> node.machine.powerOff());
        allowSessions(1);

        restoreInitsFolders();
        routers.runFor(20_000);

        assertThat(routers.refusal(routers.send(front -> front.submit(Routers.key("early"), Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.UNAVAILABLE);
        allowSessions(5);
        awaitOpen();
        assertNoRepeatOnShard0();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aDeskWithNoSessionToSpareStartsByItself(int shards) {
        start(shards, 3);
        routers.nodes.forEach(node -> node.machine.powerOff());
        allowSessions(shards);

        routers.nodes.forEach(Routers.Node::start);

        awaitOpen();
        assertThat(routers.trade("undated", 7).status()).isEqualTo(Status.FILLED);
    }

    @ParameterizedTest
    @CsvSource({"100, 1", "250, 1", "150, 3"})
    void soDoesOneWhoseVenueIsFarAway(int oneWayMillis, int shards) {
        start(shards, 3);
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node ->
                node.machine.setQualityTo(routers.world.machine("alder"), LinkQuality.ofMillis(oneWayMillis, 0)));
        allowSessions(shards);

        routers.nodes.forEach(Routers.Node::start);

        awaitOpen();
        assertThat(routers.count(RouterEvent.VENUES_OUT_OF_REACH)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void soDoesOneWithFewerSessionsThanShards(int sessions) {
        start(4, 3);
        routers.nodes.forEach(node -> node.machine.powerOff());
        changeVenue(Map.of("sessions", sessions, "latencyMs", 60));

        routers.nodes.forEach(Routers.Node::start);

        awaitOpen();
        assertThat(routers.ask(front -> front.health(0)).uncheckedVenues()).isEmpty();
    }

    @Test
    void aVenueThatRefusesTheSearchKeepsTheDeskClosedUntilItAnswers() {
        FaultyAdapter adapter = forgetAShardThatTheVenueThenRefuses();

        assertThat(routers.refusal(routers.send(front -> front.submit(Routers.key("early"), Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .anyMatch(alert -> alert.text().contains("'maxShards: 1'"));

        adapter.grantedShards = 2;
        routers.nodes.forEach(node -> node.file.maxShards = 2);
        routers.await(() -> routers.count(RouterEvent.FORGOTTEN_SHARD_FOUND) > 0);
        routers.nodes.forEach(node -> node.host.kill());
        routers.nodes.forEach(Routers.Node::start);
        awaitOpen();
        assertNoRepeatOnShard0();
    }

    @Test
    void aWaiverOfThatVenueLeavesItsOrdersInDoubt() {
        forgetAShardThatTheVenueThenRefuses();

        routers.ask(front -> front.waive("ops", "alder", Timing.NONE));
        awaitOpen();
        routers.runFor(40_000);
        list(0);

        assertThat(routers.refusal(routers.send(front -> front.submit(NEW, Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.childrenAtVenue()).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "a new shard takes its first start for a possible loss",
            withExceptions = MultipleFailuresError.class)
    void theWaiverThatANewShardNeedsRefusesNoOrderOnAnother() {
        routers = Routers.withBirch(1, 1);
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        list(0);
        trade(new OrderKey("ann", NEW.contract(), "before"));
        routers.world.machine("birch").powerOff();
        routers.askForShard(false);
        routers.runFor(10_000);
        routers.ask(front -> front.waive("ops", "birch", Timing.NONE));
        routers.await(() -> routers.shards().count() == 2);
        routers.runFor(3_000);

        var submit = routers.send(front -> front.submit(NEW, Routers.buy(7)));
        routers.await(submit::isDone);

        assertSoftly(promise -> promise.assertThat(submit).isCompleted());
    }

    @Test
    void aWaivedVenueThatRefusesTheSearchStillGetsAnEarlierOrdersCancel() {
        FaultyAdapter adapter = startWithFaultyAdapter();
        routers.rest("earlier");
        adapter.grantedShards = 1;
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.file.maxShards = 2);
        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(10_000);
        assertThat(routers.ask(front -> front.health(0)).uncheckedVenues()).containsExactly("alder");
        routers.ask(front -> front.waive("ops", "alder", IntactStarts.LAST, Timing.NONE));
        awaitOpen();
        assertThat(routers.liveAtVenue()).isOne();

        routers.ask(front -> front.change("ops", new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "alder"), true)));
        routers.runFor(2_000);

        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aVenueThatGrantsOnlyTheShardsInTheFileHoldsUpNoStart() {
        startWithFaultyAdapter().grantedShards = 1;

        restoreInitsFolders();

        awaitOpen();
        assertThat(routers.trade("undated", 7).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void aWaivedVenueIsSearchedOnceItTakesTheLogon() {
        FaultyAdapter adapter = startWithFaultyAdapter();
        restOnAnAddedShard();
        adapter.grantedShards = 1;
        restoreInitsFolders();
        routers.runFor(10_000);
        routers.ask(front -> front.waive("ops", "alder", Timing.NONE));
        routers.runFor(60_000);
        assertThat(routers.liveAtVenue()).isOne();

        adapter.grantedShards = Integer.MAX_VALUE;
        routers.runFor(40_000);

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.shards().desk().kills()).contains(Kill.DESK);
    }

    @Test
    void aForgottenShardsOrderIsNotCalledUnknownWhileItsVenueIsWaived() {
        FaultyAdapter adapter = startWithFaultyAdapter();
        OrderRef lost = new OrderRef.ById(restOnAnAddedShard().id());
        adapter.grantedShards = 1;
        restoreInitsFolders();
        routers.runFor(10_000);

        routers.ask(front -> front.waive("ops", "alder", Timing.NONE));
        awaitOpen();

        assertThat(routers.refused(routers.send(front -> front.order(ANN, lost))))
                .hasMessageContaining("may have lost it");
        assertThat(routers.refused(routers.send(front -> front.cancel(ANN, lost))))
                .hasMessageContaining("may have lost it");
    }

    @Test
    void aForgottenShardsChildIsCancelledThoughThatShardCannotBeginAgain() {
        start(1, 3);
        List<Storage.Image> backups = backUp();
        restOnAnAddedShard();

        restoreWithoutRouter2(backups);

        routers.await(() -> routers.liveAtVenue() == 0);
        assertThat(routers.nodes.get(0).router.placement().shard(1).isFounding())
                .isTrue();
        assertThat(routers.refused(
                        routers.nodes.get(0).send(front -> front.submit(Routers.key("early"), Routers.buy(7)))))
                .hasMessageContaining("admin placement");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsTheChildOfTheShardAfterIt(boolean foundLater) {
        FaultyAdapter adapter = startWithFaultyAdapter();
        List<Storage.Image> backups = backUp();
        restOnAnAddedShard();
        routers.addShard(false);
        Contract second = new Contract("C98", "", List.of()).onShard(2);
        routers.ask(front -> front.change("ops", new DeskChange.PutContracts(List.of(second))));
        routers.runFor(2_000);
        routers.ask(front -> front.submit(new OrderKey("ann", "C98", "second"), RESTING));
        routers.await(() -> routers.liveAtVenue() == 2);
        adapter.grantedShards = foundLater ? 2 : 3;

        restoreWithoutRouter2(backups);
        routers.await(() -> routers.liveAtVenue() < 2);
        adapter.grantedShards = 3;

        routers.await(() -> routers.liveAtVenue() == 0);
        assertThat(routers.nodes.get(0).router.placement().shard(2).isFounding())
                .isTrue();
    }

    private void restoreWithoutRouter2(List<Storage.Image> backups) {
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        List<Routers.Node> left = routers.nodes.subList(0, 2);
        left.forEach(Routers.Node::start);
        routers.runFor(3_000);
        left.forEach(node -> routers.result(node.router.vouchWithout(2)));
    }

    @Test
    void aShardThatNoBackupHasBeginsAgainOnAVouch() {
        start(1, 4);
        List<Storage.Image> backups = backUp();
        restOnAnAddedShard();
        List<Routers.Node> holders = routers.nodes.get(0).router.placement().replicasOf(1).stream()
                .map(routers.nodes::get)
                .toList();
        routers.nodes.forEach(node -> node.machine.powerOff());
        holders.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(10_000);
        Routers.Node holder = holders.get(0);
        assertThat(routers.result(holder.router.localReplicas()))
                .anyMatch(replica -> replica.status().waitingFor().endsWith("--accept-loss"));

        routers.result(holder.router.vouchWithout(holder.id));

        awaitOpen();
        routers.await(() -> routers.liveAtVenue() == 0);
        assertThat(routers.refusal(routers.send(front -> front.submit(NEW, RESTING))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
    }

    @Test
    void aForgottenShardWhoseWitnessesRemainAsksForAVouchOfItsOwn() {
        start(1, 3);
        List<Storage.Image> backups = backUp();
        restOnAnAddedShard();
        routers.nodes.forEach(node -> node.host.kill());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(5_000);
        Routers.Node first = routers.nodes.get(0);
        routers.result(first.router.vouchWithout(0));

        routers.await(() -> routers.result(first.router.foundingReplicas()).stream()
                .anyMatch(replica -> replica.status().waitingFor().endsWith("--accept-loss")));
        routers.result(first.router.vouchWithout(0));

        awaitOpen();
        routers.await(() -> routers.liveAtVenue() == 0);
    }

    @Test
    void aPullReachesAShardThatItsRouterHasNeverHeardOf() {
        start(1, 4);
        Routers.Node away = routers.nodes.get(3);
        away.host.kill();
        routers.runFor(1_000);
        restOnAnAddedShard();
        routers.others(away).forEach(node -> node.host.kill());
        away.start();
        routers.runFor(1_000);

        routers.result(away.router.pull("ops"));
        routers.await(() -> routers.result(away.router.pullReport()).done());

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.result(away.router.pullReport()).sessions())
                .hasSize(1 + Membership.ADDED_SHARDS_MAX)
                .allMatch(session -> session.failure().isEmpty());
    }

    @Test
    void aCursorFromAForgottenShardIsToldOfTheLoss() {
        start(1, 3);
        List<Storage.Image> backups = backUp();
        routers.addShard(true);
        Cursor cursor = follow(Cursor.START).cursor;
        routers.runFor(40_000);

        restore(backups);

        assertThat(follow(cursor).gaps).contains(1);
        assertThat(routers.refused(
                                routers.send(front -> front.finishedOrders("", new Cursor(List.of(0L, 0L)), 10, true)))
                        .code())
                .isEqualTo(RefusalCode.CURSOR_TOO_OLD);
    }

    @Test
    void noShardIsAddedUntilEveryRoutersFileHasRoomForIt() {
        start(1, 3);
        Routers.Node asked = routers.nodes.get(0);
        ThrowingCallable check =
                () -> asked.router.placementKeeper().shardBound().requireRoomFor(2);
        restartWithMaxShards(routers.nodes.get(1), 2);
        routers.nodes.get(2).host.kill();
        restartWithMaxShards(asked, 2);
        assertThatThrownBy(check).hasMessageContaining("router 2 is away");

        restartWithMaxShards(routers.nodes.get(2), 1);
        assertThatThrownBy(check).hasMessageContaining("router 2's file is 1. Next: write 'maxShards: 2'");

        restartWithMaxShards(routers.nodes.get(2), 2);
        routers.nodes.get(2).host.kill();
        assertThatCode(check).doesNotThrowAnyException();
    }

    @Test
    void aRouterWhoseFileLeavesOutAShardSaysWhatToWrite() {
        start(1, 3);
        routers.addShard(false);

        assertThatThrownBy(() -> restartWithMaxShards(routers.nodes.get(0), 1))
                .hasMessageContaining("write 'maxShards: 2'");
    }

    private void restartWithMaxShards(Routers.Node node, int maxShards) {
        if (node.host.alive()) {
            node.host.kill();
        }
        node.file.maxShards = maxShards;
        node.start();
        routers.runFor(3_000);
    }

    private Order restOnAnAddedShard() {
        routers.addShard(false);
        list(1);
        routers.ask(front -> front.submit(NEW, RESTING));
        routers.await(() -> routers.liveAtVenue() == 1);
        return order(NEW);
    }

    private FaultyAdapter forgetAShardThatTheVenueThenRefuses() {
        FaultyAdapter adapter = startWithFaultyAdapter();
        tradeOnAnAddedShard();
        adapter.grantedShards = 1;
        restoreInitsFolders();
        routers.runFor(60_000);
        return adapter;
    }

    private FaultyAdapter startWithFaultyAdapter() {
        FaultyAdapter adapter = new FaultyAdapter();
        start(Routers.trading(1, Finality.ORDERED, ArchiveOptions.DEFAULT, 1, 3, router -> adapter, "alder"));
        return adapter;
    }

    @Test
    void atKalshiShard0sOwnListFindsAForgottenShard() {
        routers = Routers.onKalshi(1);
        DeskChange first = new DeskChange.PutTraders(List.of(ANN));
        routers.nodes.forEach(node -> node.file.firstDesk = first);
        restoreInitsFolders();
        awaitOpen();
        routers.addShard(false);
        routers.ask(front -> front.change(
                "ops", new DeskChange.PutContracts(List.of(new Contract("C0", "", List.of()).onShard(1)))));
        routers.runFor(2_000);
        routers.rest("rests");
        routers.runFor(90_000);

        restoreInitsFolders();

        awaitOpen();
        routers.await(() -> routers.liveAtVenue() == 0);
        assertThat(routers.refusal(routers.send(front -> front.submit(Routers.key("rests"), RESTING))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
    }

    private void allowSessions(int sessions) {
        changeVenue(Map.of("sessions", sessions));
    }

    private void changeVenue(Map<String, Integer> settings) {
        routers.play(new VenueEvent.SetSettings(new ObjectMapper().convertValue(settings, SettingsChange.class), null));
    }

    private void restoreInitsFoldersAfterATradeOnAnAddedShard() {
        tradeOnAnAddedShard();
        restoreInitsFolders();
        awaitOpen();
    }

    private Order tradeOnAnAddedShard() {
        routers.addShard(false);
        list(routers.shards().count() - 1);
        Order order = trade(NEW);
        routers.runFor(90_000);
        return order;
    }

    private void restoreInitsFolders() {
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::startAsCreated);
    }

    private void awaitOpen() {
        routers.awaitReady();
        routers.await(() -> !routers.ask(front -> CompletableFuture.completedFuture(front.reopening())));
    }

    @Test
    void noMoreShardsCanBeAddedThanARestoreLooksFor() {
        start(2, 3);
        Placement placement = routers.nodes.get(0).router.placement();

        assertThat(PlacementPlanner.addShards(placement, 10, false, router -> true)
                        .shards())
                .hasSize(10);
        assertThatThrownBy(() -> PlacementPlanner.addShards(placement, 11, false, router -> true))
                .hasMessageContaining("at most 10 shards");
    }

    @Test
    void aRouterThatHasNeverHeardFromTheShardOfAForgottenOrderLetsNoRepeatThrough() {
        start(2, 6);
        forgetAnOrderOnShard1();
        Routers.Node restarted = routers.nodes.get(0);
        List<Routers.Node> away = restarted.router.placement().replicasOf(1).stream()
                .map(routers.nodes::get)
                .toList();
        assertThat(away).doesNotContain(restarted);
        away.forEach(node -> node.host.kill());
        restarted.host.kill();
        restarted.start();
        routers.runFor(5_000);

        Refusal refusal = routers.refused(restarted.send(front -> front.submit(NEW, Routers.buy(7))));

        assertThat(refusal.kind()).isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(refusal).hasMessageContaining("until shard 1 answers");
        assertThat(routers.childrenAtVenue()).isOne();

        away.forEach(Routers.Node::start);
        routers.awaitReady();
        assertThat(routers.refusal(routers.send(front -> front.submit(NEW, Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
    }

    @Test
    void aShardThatIsDownHoldsUpNoContractThatWasListedBefore() {
        start(2, 5);
        list(0);
        routers.majorityOnlyOf(1).forEach(node -> node.host.kill());
        routers.runFor(3_000);
        Kill other = new Kill(Kill.Scope.CONTRACT, "C0");
        routers.refused(routers.send(front -> front.change("ops", new DeskChange.SetKill(other, true))));
        routers.await(() -> routers.shards().desk().kills().contains(other));

        assertThat(trade(NEW).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void anOrderThatItsShardCannotNameIsNotRepeatedOnAnother() {
        FaultyAdapter adapter = new FaultyAdapter();
        start(Routers.trading(1, Finality.ORDERED, ArchiveOptions.DEFAULT, 2, 3, router -> adapter, "alder"));
        List<Storage.Image> backups = backUp();
        list(1);
        List<OrderKey> keys = IntStream.range(0, 600)
                .mapToObj(n -> new OrderKey("ann", NEW.contract(), "o" + n))
                .toList();
        keys.forEach(key -> {
            routers.ask(front -> front.submit(key, Routers.buy(1)));
            routers.runFor(100);
        });
        adapter.cannotList = true;
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.ask(front -> front.waive("ops", "alder", Timing.NONE));
        routers.reopen();
        awaitOpen();
        list(0);

        for (OrderKey key : keys) {
            assertThat(routers.refusal(routers.send(front -> front.submit(key, Routers.buy(1)))))
                    .isEqualTo(Refusal.Kind.FORGOTTEN);
            assertThat(routers.refusal(routers.send(front -> front.order(ANN, new OrderRef.ByKey(key)))))
                    .isNotEqualTo(Refusal.Kind.NOT_FOUND);
        }
        assertThat(routers.childrenAtVenue()).isEqualTo(keys.size());

        Order dated = routers.ask(
                        front -> front.submit(NEW, Routers.buy(7), front.now().decidedAt(front.clockMicros())))
                .order();
        assertThat(routers.ask(front -> front.submit(NEW, Routers.buy(7)))
                        .order()
                        .id())
                .isEqualTo(dated.id());
    }

    @Test
    void aPickThatMovesAContractEndsItsOrdersAndLetsNoRepeatTrade() {
        pickACopyWithTheContractOnShard0();

        routers.await(() -> routers.liveAtVenue() == 0);
        assertThat(routers.refusal(routers.send(front -> front.submit(NEW, Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.childrenAtVenue()).isEqualTo(2);
    }

    @Test
    void aPickThatMovesAContractLeavesOnePositionInIt() {
        pickACopyWithTheContractOnShard0();
        OrderKey another = new OrderKey("ann", NEW.contract(), "another");
        Kill kill = new Kill(Kill.Scope.CONTRACT, NEW.contract());

        assertThatThrownBy(() -> trade(another)).hasMessageContaining("kill switch is on for contract");
        assertThatThrownBy(() -> routers.ask(front -> front.change("ops", new DeskChange.SetKill(kill, false))))
                .hasMessageContaining("cannot count what shard 1 holds as");
        assertThatThrownBy(() -> trade(another)).hasMessageContaining("kill switch is on for contract");

        moveThePositionAndLift(kill);
        trade(another);

        assertThat(routers.ask(front -> front.positions("ann", NEW.contract(), "", 10))
                        .rows())
                .singleElement()
                .matches(row -> row.size() == Sizes.of(14));
    }

    @Test
    void aMovedContractStaysStoppedWhileItsOldShardIsAway() {
        pickACopyWithTheContractOnShard0();
        routers.nodes.subList(3, 6).forEach(node -> node.host.kill());
        Kill kill = new Kill(Kill.Scope.CONTRACT, NEW.contract());

        Refusal.Kind lift =
                routers.refusal(routers.send(front -> front.change("ops", new DeskChange.SetKill(kill, false))));

        assertThat(routers.ask(Front::confirmDesk).kills()).contains(kill);
        assertThat(lift).isEqualTo(Refusal.Kind.UNAVAILABLE);
    }

    @Test
    void aLaterBustOnTheOldShardTurnsAMovedContractsSwitchOnAgain() {
        Faults lateBusts =
                new ObjectMapper().convertValue(Map.of("bust", 1, "lateMs", List.of(200_000, 200_000)), Faults.class);
        pickACopyWithTheContractOnShard0(() -> routers.play(new VenueEvent.SetFaults(lateBusts, 2.0)));
        Kill kill = new Kill(Kill.Scope.CONTRACT, NEW.contract());
        moveThePositionAndLift(kill);
        assertThat(routers.ask(Front::confirmDesk).kills()).doesNotContain(kill);

        routers.runFor(200_000);

        assertThatThrownBy(() -> trade(new OrderKey("ann", NEW.contract(), "another")))
                .hasMessageContaining("kill switch is on for contract");
        assertThat(routers.ask(front -> front.health(1)).alerts())
                .anyMatch(alert -> alert.text().contains("cannot count what shard 1 holds as"));
    }

    private void moveThePositionAndLift(Kill kill) {
        String left = routers.ask(front -> front.positions("ann", "", "", 10))
                .rows()
                .get(0)
                .name();
        assertThat(left).startsWith(NEW.contract() + ".dropped-");
        routers.ask(front -> front.change(
                "ops", new DeskChange.PutContracts(List.of(new Contract(left, "", List.of()).onShard(1)))));
        routers.ask(front -> front.change(
                "ops",
                new DeskChange.Adjust(List.of(
                        new Adjustment("out", "ann", left, "alder", -Sizes.of(7), 5_000, 0, "", "ops", 0),
                        new Adjustment("in", "ann", NEW.contract(), "alder", Sizes.of(7), 5_000, 0, "", "ops", 0)))));
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(kill, false)));
        routers.runFor(1_000);
    }

    private void pickACopyWithTheContractOnShard0() {
        pickACopyWithTheContractOnShard0(() -> {});
    }

    /** Shard 1 is restored a second time, to the history in which it had the contract. */
    private void pickACopyWithTheContractOnShard0(Runnable beforeItsTrade) {
        start(2, 6);
        List<Storage.Image> unlisted = backUp();
        list(1);
        beforeItsTrade.run();
        trade(NEW);
        routers.ask(front -> front.submit(new OrderKey("ann", NEW.contract(), "rests"), RESTING));
        List<Storage.Image> traded = backUp();
        routers.runFor(40_000);
        restore(unlisted);
        unkill();
        list(0);
        List<Routers.Node> shard1 = routers.nodes.subList(3, 6);
        shard1.forEach(node -> node.machine.powerOff());
        shard1.forEach(node -> node.machine.disk().restore(traded.get(node.id)));
        shard1.forEach(Routers.Node::start);
        routers.runFor(10_000);
        List<OwnRows> copies = OwnRows.in(routers.ask(Front::confirmDesk));
        assertThat(copies).hasSize(2);
        routers.ask(front ->
                front.change("ops", new DeskChange.Picked(copies.get(0).copy().id())));
        routers.runFor(10_000);
        routers.ask(front -> front.reopen("ops", Timing.NONE));
        unkill();
        routers.runFor(1_000);
        assertThat(routers.shards().of(NEW.contract())).isZero();
    }

    private void forgetAnOrderOnShard1() {
        List<Storage.Image> backups = backUp();
        list(1);
        trade(NEW);
        routers.runFor(40_000);
        restore(backups);
        unkill();
        list(0);
    }

    private void unkill() {
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
    }

    private void assertNoRepeatOnShard0() {
        long children = routers.childrenAtVenue();
        assertThat(routers.refusal(routers.send(front -> front.submit(NEW, Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.shards().desk().kills()).contains(Kill.DESK);
        unkill();
        list(0);

        assertThat(routers.refusal(routers.send(front -> front.submit(NEW, Routers.buy(7)))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
        assertThat(routers.childrenAtVenue()).isEqualTo(children);
        assertThat(trade(new OrderKey("ann", NEW.contract(), "another")).status())
                .isEqualTo(Status.FILLED);
    }

    private List<Storage.Image> backUp() {
        routers.runFor(1_000);
        return routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
    }

    private void restore(List<Storage.Image> backups) {
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.reopen();
        routers.await(() -> !routers.ask(front -> CompletableFuture.completedFuture(front.reopening())));
    }

    private void start(int shards, int count) {
        start(Routers.spread(1, shards, count));
    }

    private void start(Routers started) {
        routers = started;
        routers.venueContracts = 100;
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        routers.offerAt(NEW.contract(), "0.50");
    }

    private void list(int shard) {
        routers.ask(front -> front.change("ops", listing(shard)));
        routers.runFor(500);
    }

    private static DeskChange listing(int shard) {
        return new DeskChange.PutContracts(List.of(new Contract(NEW.contract(), "", List.of()).onShard(shard)));
    }

    private Order trade(OrderKey key) {
        routers.ask(front -> front.submit(key, Routers.buy(7)));
        routers.await(() -> order(key).isFinal());
        return order(key);
    }

    private Order order(OrderKey key) {
        return routers.ask(front -> front.order(ANN, new OrderRef.ByKey(key)));
    }

    private Heard follow(Cursor from) {
        Heard heard = new Heard();
        routers.ask(front -> CompletableFuture.completedFuture(front.stream("ann", from, heard)));
        routers.await(() -> heard.live);
        return heard;
    }

    private static final class Heard implements Front.StreamListener {
        final Set<String> ended = new HashSet<>();
        final List<Integer> gaps = new ArrayList<>();
        Cursor cursor = Cursor.START;
        boolean live;

        @Override
        public void changed(Order order, Cursor after) {
            cursor = after;
            if (order.isFinal()) {
                ended.add(order.id());
            }
        }

        @Override
        public void gap(int shard) {
            gaps.add(shard);
        }

        @Override
        public void live(Cursor at) {
            cursor = at;
            live = true;
        }
    }
}
