package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.RESTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.OwnRows;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 is restored from a backup, and so loses changes to the desk that others still hold. */
@Tag("slow")
class DeskForkTest {
    private static final Kill ANNS_SWITCH = new Kill(Kill.Scope.TRADER, ANN.name());

    private final List<FolderBackup> backups = new ArrayList<>();
    private Routers routers;
    private OrderRef.ByKey resting;

    @Test
    void theDesksKillSwitchStopsEveryShardAfterwards() {
        routers = Routers.sharded(1, 4);
        assertThat(routers.<Integer>ask(front -> CompletableFuture.completedFuture(front.shardOf("C0"))))
                .isNotZero();
        routers.ask(front -> front.submit(Routers.key("resting"), RESTING));
        backUp();
        change(new DeskChange.SetLimits("", new Limits(500, 0, 0, 0, 0, 0)));
        restore();

        change(new DeskChange.SetKill(Kill.DESK, true));

        OrderKey late = Routers.key("late");
        assertThat(routers.refusal(routers.nodes.get(1).send(front -> front.submit(late, RESTING))))
                .isEqualTo(Refusal.Kind.NOT_ALLOWED);
        assertThat(routers.ask(front -> front.order(ANN, new OrderRef.ByKey(Routers.key("resting"))))
                        .stop())
                .isEqualTo(Stop.KILL_SWITCH);
    }

    @Test
    void aTraderAddedAfterwardsReachesEveryShardAndWhatWasLostIsPutBack() {
        routers = Routers.sharded(2, 2);
        loseASwitchAndARevocation();

        change(new DeskChange.PutTraders(List.of(new Trader("bob", Role.TRADER, List.of(), Limits.UNSET))));
        change(new DeskChange.AddKey("bob", "bob's"));

        assertPutBack();
        assertThat(deskOf(routers.nodes.get(2)).traderWithKeyHash("bob's")).isNotNull();
    }

    @Test
    void whatOnlyARoutersCopyHoldsIsPutBackToo() {
        routers = Routers.spread(3, 1, 4);
        loseASwitchAndARevocation();

        assertPutBack();
    }

    @Test
    void aRestoredShardServesNoKeyUntilItsRoutersHaveHeardFromTheOthers() {
        routers = Routers.spread(4, 2, 6);
        change(new DeskChange.AddKey(ANN.name(), "stolen"));
        backUp();
        change(new DeskChange.RevokeKey(ANN.name(), "stolen"));
        // Shard 1 can elect no leader, and only its log has the revocation.
        takeShard1AwayAndRestore();
        Routers.Node node = routers.nodes.get(0);
        routers.await(
                () -> routers.result(node.send(front -> CompletableFuture.completedFuture(front.anyLeaderInReach()))));

        String onShard0 = contractOn(0);
        OrderRef order = new OrderRef.ByKey(new OrderKey(ANN.name(), onShard0, "any"));
        assertThat(routers.refusal(node.send(front -> front.order(ANN, order)))).isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(routers.refusal(node.send(front -> front.confirmDesk()))).isEqualTo(Refusal.Kind.UNAVAILABLE);

        routers.world.healAll();
        routers.await(() -> routers.result(
                node.send(front -> CompletableFuture.completedFuture(front.ready() && !front.reopening()))));
        DeskVersion onReopening =
                routers.result(node.send(front -> front.health(0))).desk();
        assertThat(deskOf(node).revoked("stolen")).isTrue();
        assertThat(deskOf(node).history())
                .last()
                .extracting(Revision::change)
                .isEqualTo(new DeskChange.RevokeKey(ANN.name(), "stolen"));
        assertThat(onReopening).isEqualTo(deskOf(node).version());
    }

    @Test
    void shard0MakesNoRevisionWhileAShardIsAwayButTakesKillsAndRevocations() {
        routers = Routers.spread(4, 2, 6);
        change(new DeskChange.AddKey(ANN.name(), "stolen"));
        backUp();
        Limits lost = new Limits(500, 0, 0, 0, 0, 0);
        change(new DeskChange.SetLimits("", lost));
        takeShard1AwayAndRestore();
        routers.runFor(10_000);
        Routers.Node node = routers.nodes.get(0);

        Refusal edit =
                routers.refused(node.send(front -> front.change("operator", new DeskChange.AddKey(ANN.name(), "new"))));
        for (DeskChange stop :
                List.of(new DeskChange.SetKill(ANNS_SWITCH, true), new DeskChange.RevokeKey(ANN.name(), "stolen"))) {
            routers.await(node.send(front -> front.change("operator", stop))::isDone);
        }
        Routers.Node leader =
                holdersOf(0).stream().filter(Routers.Node::leads).findFirst().orElseThrow();
        leader.host.kill();
        leader.start();
        routers.runFor(10_000);

        assertThat(edit.detail()).contains("until shard 0 has its newest copy", "shards [1]");
        Desk waiting = routers.result(node.send(front -> CompletableFuture.completedFuture(front.desk())));
        assertThat(waiting.revision()).isEqualTo(2);
        assertThat(waiting.revoked("stolen")).isTrue();
        assertThat(routers.result(node.send(front -> front.health(0))).kills()).containsExactly(ANNS_SWITCH);

        routers.world.healAll();
        routers.runFor(10_000);

        assertThat(routers.nodes).extracting(this::deskOf).allSatisfy(desk -> {
            assertThat(desk.revision())
                    .as("the lost revision, and then the two stops")
                    .isEqualTo(5);
            assertThat(desk.limits()).isEqualTo(lost);
            assertThat(desk.stops()).isEmpty();
            assertThat(desk.kills()).containsExactly(ANNS_SWITCH);
            assertThat(desk.revoked("stolen")).isTrue();
        });
    }

    /** All are restored and go on, and then one shard alone is restored to the copy that they had left behind. */
    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "1, true", "1, false"})
    void aSecondRestoreStopsTradingUntilAnOperatorPicksACopy(int restoredAgain, boolean pickOlder) {
        routers = Routers.spread(4, 2, 6);
        routers.venueContracts = 100;
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        change(new DeskChange.AddKey(ANN.name(), "stolen"));
        List<FolderBackup> first =
                Stream.concat(backUp(0).stream(), backUp(1).stream()).toList();
        change(new DeskChange.RevokeKey(ANN.name(), "stolen"));
        change(adjust("older-0", contractOn(0), 1));
        change(adjust("older-1", contractOn(1), 2));
        String older = deskOf(routers.nodes.get(0)).version().id();
        List<FolderBackup> second = backUp(restoredAgain);
        routers.nodes.forEach(node -> node.machine.powerOff());
        first.forEach(FolderBackup::restoreAndStart);
        routers.awaitReady();
        change(new DeskChange.SetKill(ANNS_SWITCH, true));
        change(adjust("newer-0", contractOn(0), 10));
        change(adjust("newer-1", contractOn(1), 20));
        String newer = deskOf(routers.nodes.get(0)).version().id();
        routers.runFor(1_000);
        holdersOf(restoredAgain).forEach(node -> node.machine.powerOff());
        second.forEach(FolderBackup::restoreAndStart);
        routers.awaitReady();
        routers.runFor(5_000);

        for (int shard : List.of(0, 1)) {
            OrderKey key = new OrderKey(ANN.name(), contractOn(shard), "early");
            assertThat(routers.refused(routers.send(front -> front.submit(key, RESTING)))
                            .detail())
                    .contains("admin pick");
            assertThat(routers.ask(front -> front.health(shard)).alerts())
                    .extracting(Note::text)
                    .contains(DeskCopies.FORKED);
        }
        assertThat(routers.refused(routers.send(
                                front -> front.change("operator", new DeskChange.SetKill(Kill.DESK, false))))
                        .detail())
                .contains("admin pick");
        assertThat(OwnRows.in(deskOf(routers.nodes.get(4))))
                .extracting(copy -> copy.copy().id())
                .containsExactly(newer, older);
        Kill venue = new Kill(Kill.Scope.VENUE, "alder");
        change(new DeskChange.SetKill(venue, true));

        change(new DeskChange.Picked(pickOlder ? older : newer));
        routers.runFor(1_000);

        assertThat(routers.nodes).extracting(this::deskOf).allSatisfy(desk -> {
            assertThat(desk.forked()).isFalse();
            assertThat(desk.kills()).containsExactlyInAnyOrder(Kill.DESK, ANNS_SWITCH, venue);
            assertThat(desk.revoked("stolen")).isTrue();
            assertThat(OwnRows.in(desk))
                    .extracting(copy -> copy.copy().id())
                    .containsExactly(pickOlder ? newer : older);
        });
        assertThat(booksOfAnn().rows())
                .extracting(Valuation::name, Valuation::size)
                .containsExactlyInAnyOrder(
                        tuple(contractOn(0), pickOlder ? 1_00L : 10_00L),
                        tuple(contractOn(1), pickOlder ? 2_00L : 20_00L));
        List.of(Kill.DESK, ANNS_SWITCH, venue).forEach(kill -> change(new DeskChange.SetKill(kill, false)));
        routers.ask(front -> front.submit(Routers.key("late"), RESTING));
        routers.await(() -> routers.liveAtVenue() == 1);
    }

    private List<Routers.Node> holdersOf(int shard) {
        return routers.nodes.subList(3 * shard, 3 * shard + 3);
    }

    private List<FolderBackup> backUp(int shard) {
        routers.runFor(1_000);
        return holdersOf(shard).stream()
                .map(node -> FolderBackup.of(node, Path.of("/data/shard-" + shard)))
                .toList();
    }

    @Test
    void aLostAdjustmentsIdCannotBeUsedAgainBeforeItIsBack() {
        routers = Routers.spread(4, 2, 6);
        backUp();
        change(adjust("a1", contractOn(1), 800));
        takeShard1AwayAndRestore();
        routers.runFor(10_000);
        Function<Front, CompletableFuture<Desk>> again =
                front -> front.change("operator", adjust("a1", contractOn(0), 5));

        Refusal early = routers.refused(routers.nodes.get(0).send(again));
        routers.world.healAll();
        routers.runFor(10_000);

        assertThat(booksOfAnn().rows())
                .extracting(Valuation::name, Valuation::size)
                .containsExactly(tuple(contractOn(1), 800_00L));
        assertThat(early.kind()).isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(early.detail()).contains("shards [1]");
        assertThat(routers.refused(routers.send(again)).code()).isEqualTo(RefusalCode.ID_IN_USE);
    }

    @Test
    void noNameIsFreedBeforeALostUndoIsBack() {
        routers = Routers.spread(4, 2, 6);
        DeskChange.Adjust sale = adjust("sold", contractOn(0), -800);
        change(adjust("bought", contractOn(0), 800));
        change(sale);
        change(new DeskChange.Retire(List.of(new Retired(contractOn(0), 0))));
        backUp();
        change(new DeskChange.Adjust(List.of(sale.rows().get(0).undo("operator"))));

        assertTheBooksOutliveARestoreAnd(new DeskChange.FreeNames(List.of(contractOn(0))));
    }

    @Test
    void noContractRetiresBeforeALostCorrectionOfItsResultIsBack() {
        routers = Routers.spread(4, 2, 6);
        change(adjust("bought", contractOn(0), 800));
        change(new DeskChange.Resolve(List.of(new Payout(contractOn(0), "", 10_000, false, 0))));
        backUp();
        change(new DeskChange.Resolve(List.of(new Payout(contractOn(0), "", 0, false, 0))));

        assertTheBooksOutliveARestoreAnd(new DeskChange.Retire(List.of(new Retired(contractOn(0), 0))));
    }

    private void assertTheBooksOutliveARestoreAnd(DeskChange early) {
        Front.PositionPage before = booksOfAnn();
        takeShard1AwayAndRestore();
        routers.runFor(10_000);
        routers.await(routers.nodes.get(0).send(front -> front.change(Revision.UPKEEP, early))::isDone);
        routers.world.healAll();
        routers.runFor(10_000);

        assertThat(booksOfAnn().retired()).isEqualTo(before.retired());
        assertThat(booksOfAnn().rows()).isEqualTo(before.rows());
    }

    @Test
    void anAdjustmentWaitsForNoVenue() {
        routers = Routers.spread(4, 2, 6);
        backUp();
        routers.nodes.forEach(node -> routers.world.partition(node.machine, routers.world.machine("alder")));
        restoreFiles();
        routers.runFor(10_000);

        routers.result(routers.nodes.get(0).send(front -> front.change("operator", adjust("a1", "C0", 5))));

        assertThat(routers.<Boolean>ask(front -> CompletableFuture.completedFuture(front.reopening())))
                .isTrue();
    }

    private Front.PositionPage booksOfAnn() {
        return routers.ask(front -> front.positions(ANN.name(), "", "", 10));
    }

    private static String contractOn(int shard) {
        return OrderIds.shardOfContract("C0", 2) == shard ? "C0" : Routers.onAnotherShard(2);
    }

    private static DeskChange.Adjust adjust(String id, String contract, long size) {
        return new DeskChange.Adjust(List.of(new Adjustment(
                id, ANN.name(), contract, "alder", 100 * size, size > 0 ? 2_500 : 4_000, 0, "", "operator", 0)));
    }

    @Test
    void aForgottenLogonThatFastClocksDatedCostsItsEngineOnlyOneMoreLogon() {
        routers = Routers.sharded(1, 4);
        FixSession.Id engine = new FixSession.Id(ANN.name(), "engine");
        backUp();
        routers.nodes.forEach(node -> node.host.skewClock(3_600_000));
        routers.runFor(1_000);
        routers.result(logOnAndSubmit(engine, "early"));
        routers.nodes.forEach(node -> node.host.skewClock(0));
        restore();
        routers.runFor(5_000);
        change(new DeskChange.SetKill(Kill.DESK, false));
        assertThat(routers.refused(logOnAndSubmit(engine, "late")).code()).isEqualTo(RefusalCode.SUPERSEDED);

        routers.ask(front -> CompletableFuture.runAsync(() -> front.recallEpochs(engine), Runnable::run));
        routers.runFor(100);

        assertThat(routers.result(logOnAndSubmit(engine, "late")).changed()).isTrue();
    }

    private CompletableFuture<Front.Accepted> logOnAndSubmit(FixSession.Id engine, String id) {
        SessionEpoch epoch = routers.ask(front -> front.openSession(engine, 1, true, front.now()))
                .epoch();
        return routers.send(
                front -> front.submit(Routers.key(id), RESTING, front.now().in(epoch)));
    }

    @Test
    void aReturningShardTakesACancelWhileARestoredShard0IsDown() {
        returnShard1WithoutShard0(false, 1);

        assertThat(liveAfter(front -> front.cancel(ANN, resting))).isZero();
    }

    @Test
    void soDoesOneWhoseRouterHasAnotherBranchOfTheDesk() {
        returnShard1WithoutShard0(true, 1);

        assertThat(routers.result(routers.nodes.get(4).send(front -> front.cancel(ANN, resting)))
                        .order()
                        .key())
                .isEqualTo(resting.key());
        routers.runFor(20_000);
        assertThat(routers.liveAtVenue()).isZero();
    }

    /** The lost branch is as long as shard 0's new one, or longer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void whatEitherBranchStoppedStaysStoppedUntilShard0IsBackAndAfterwards(int lostRevisions) {
        returnShard1WithoutShard0(true, lostRevisions);
        routers.nodes.subList(3, 6).forEach(this::assertHasBothBranches);

        routers.nodes.subList(0, 3).forEach(Routers.Node::start);
        routers.awaitReady();
        routers.nodes.forEach(this::assertHasBothBranches);
        change(new DeskChange.SetKill(Kill.DESK, false));
        routers.runFor(5_000);
        assertThat(routers.nodes)
                .allSatisfy(node -> assertThat(deskOf(node).kills()).isEmpty());
    }

    private void assertHasBothBranches(Routers.Node node) {
        assertThat(deskOf(node).kills()).containsExactly(Kill.DESK);
        assertThat(deskOf(node).traderWithKeyHash("stolen")).isNull();
    }

    @Test
    void thatOneTakesAKillWithTheRescueKey() {
        returnShard1WithoutShard0(true, 1);

        assertThat(liveAfter(front -> front.change(DeskStop.RESCUER, new DeskChange.SetKill(Kill.DESK, true))))
                .isZero();
    }

    private <T> long liveAfter(Function<Front, CompletableFuture<T>> call) {
        routers.await(routers.nodes.get(4).send(call)::isDone);
        routers.runFor(20_000);
        return routers.liveAtVenue();
    }

    /** Shard 1 is away while shard 0 is restored, and is back only once shard 0 is down again. */
    private void returnShard1WithoutShard0(boolean forked, int lostRevisions) {
        routers = Routers.spread(5, 2, 6);
        routers.venueContracts = 100;
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        String onShard1 = contractOn(1);
        String onShard0 = contractOn(0);
        OrderKey key = new OrderKey(ANN.name(), onShard1, "resting");
        routers.ask(front -> front.submit(key, RESTING));
        routers.await(() -> routers.liveAtVenue() == 1);
        resting = new OrderRef.ByKey(key);
        change(new DeskChange.AddKey(ANN.name(), "stolen"));
        backUp();
        change(new DeskChange.RevokeKey(ANN.name(), "stolen"));
        for (int more = 1; more < lostRevisions; more++) {
            change(new DeskChange.AddKey(ANN.name(), "lost " + more));
        }
        if (forked) {
            // The venue will show this order as forgotten, and shard 0 will then save a kill switch.
            routers.ask(front -> front.submit(new OrderKey(ANN.name(), onShard0, "forgotten"), RESTING));
            routers.await(() -> routers.liveAtVenue() == 2);
        }
        List<Routers.Node> others = takeShard1AwayAndRestore();
        routers.runFor(10_000);
        assertThat(routers.liveAtVenue()).isOne();
        assertThat(others).noneMatch(Routers.Node::leads);
        routers.nodes.subList(0, 3).forEach(node -> node.host.kill());
        routers.world.healAll();
        routers.await(() -> others.stream().anyMatch(Routers.Node::leads));
        routers.runFor(10_000);
    }

    /** Returns its routers, which run but cannot reach each other. */
    private List<Routers.Node> takeShard1AwayAndRestore() {
        List<Routers.Node> others = routers.nodes.subList(3, 6);
        others.forEach(other -> other.host.kill());
        for (int i = 0; i < others.size(); i++) {
            routers.world.partition(others.get(i).machine, others.get((i + 1) % others.size()).machine);
        }
        restoreFiles();
        others.forEach(Routers.Node::start);
        return others;
    }

    private void loseASwitchAndARevocation() {
        change(new DeskChange.AddKey(ANN.name(), "stolen"));
        backUp();
        change(new DeskChange.RevokeKey(ANN.name(), "stolen"));
        change(new DeskChange.SetKill(ANNS_SWITCH, true));
        restore();
    }

    private void assertPutBack() {
        routers.runFor(1_000);
        for (Routers.Node node : routers.nodes) {
            Desk desk = deskOf(node);
            assertThat(desk.version()).isEqualTo(deskOf(routers.nodes.get(0)).version());
            assertThat(desk.kills()).contains(ANNS_SWITCH);
            assertThat(desk.traderWithKeyHash("stolen")).isNull();
        }
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .filteredOn(alert -> alert.by().equals("desk copy"))
                .extracting(Note::text)
                .singleElement()
                .asString()
                .contains("lost the desk's changes after revision 2");
    }

    private Desk deskOf(Routers.Node node) {
        return routers.result(node.send(front -> front.confirmDesk()));
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("operator", change));
    }

    private void backUp() {
        backups.addAll(backUp(0));
    }

    private void restore() {
        restoreFiles();
        routers.awaitReady();
    }

    private void restoreFiles() {
        routers.runFor(100);
        List<Routers.Node> replicas = routers.nodes.subList(0, 3);
        replicas.forEach(node -> node.machine.powerOff());
        backups.forEach(FolderBackup::restoreAndStart);
    }
}
