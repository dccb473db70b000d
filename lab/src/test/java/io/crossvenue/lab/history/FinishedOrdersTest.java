package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.ArchiveEvent;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.virtual.Storage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An order that has left memory is still the same order, whoever is asked and whatever happened to the disks. */
@Tag("slow")
class FinishedOrdersTest {
    private final List<Order> traded = new ArrayList<>();
    private Routers routers;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSubmitRepeatedAsItsOrderLeavesMemoryIsTheSameOrder(long seed) {
        routers = Routers.trading(seed);
        List<CompletableFuture<Front.Accepted>> answers = new ArrayList<>();
        for (int millis = 0; millis < 1_500; millis++) {
            answers.add(routers.nodes.get(millis % 3).send(front -> front.submit(key("once"), buy(100))));
            routers.runFor(1);
        }

        List<Front.Accepted> accepted = answers.stream().map(routers::result).toList();
        assertThat(accepted.stream().map(answer -> answer.order().id()).distinct())
                .hasSize(1);
        assertThat(accepted).filteredOn(Front.Accepted::changed).hasSize(1);
        assertThat(routers.childrenAtVenue()).isOne();
        assertThat(routers.count(RouterEvent.REPEAT_FOUND_IN_MEMORY)).isPositive();
        assertThat(routers.count(RouterEvent.REPEAT_FOUND_IN_ARCHIVE)).isPositive();
    }

    @Test
    void aLeaderWhoseArchiveLagsItsSnapshotIsNotReadyAndHandsOverRatherThanTradeARepeat() {
        routers = Routers.trading(1);
        Routers.Node late = routers.nodes.get(2);
        late.host.kill();
        trade(40);
        late.faults.archiveStalled = true;
        late.start();
        routers.runFor(3_000);
        assertThat(late.status().ready()).isFalse();
        assertThat(late.status().waitingFor()).isEqualTo("the finished orders to be copied");

        Routers.Node leader = routers.leader();
        routers.nodes.get(1 - leader.id).host.kill();
        routers.runFor(1_000);
        // It hands back as soon as it can, so the link is slow enough for a repeat to arrive before it has.
        leader.machine.setQualityTo(late.machine, LinkQuality.ofMillis(20, 0));
        leader.router.handOver();
        routers.await(late::leads);
        CompletableFuture<Front.Accepted> repeat = late.send(front -> front.submit(key("o1"), buy(1)));

        assertThat(routers.result(repeat)).isEqualTo(new Front.Accepted(traded.get(0), false));
        assertThat(routers.leader()).isSameAs(leader);

        // With no fitter router to go to, it must answer the repeat itself.
        routers.world.partition(leader.machine, routers.world.machine("alder"));
        routers.await(late::leads);
        assertThat(routers.refused(late.send(front -> front.submit(key("o1"), buy(1)))))
                .hasMessageContaining("archive of finished orders is behind");
        routers.world.healAll();
        routers.await(leader::leads);
        assertThat(routers.childrenAtVenue()).isEqualTo(40);

        late.faults.releaseArchive();
        routers.awaitReady();
        assertNothingIsForgotten();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withEveryArchiveLostNoRouterIsReadyUntilAnOperatorAcceptsItAndThenTradingIsStopped(boolean rebooted) {
        routers = Routers.trading(1);
        trade(40);
        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            if (rebooted) {
                node.machine.powerOff();
            }
            node.machine.start().disk().delete(Path.of("/data/shard-0/archive"));
            node.start();
        }
        routers.runFor(5_000);

        for (Routers.Node node : routers.nodes) {
            assertThat(node.status().ready()).isFalse();
            assertThat(node.status().waitingFor()).endsWith("crossvenue admin vouch " + node.id + " --accept-loss");
        }
        assertThatThrownBy(() -> routers.ask(front -> front.submit(key("o1"), buy(1))))
                .hasMessageContaining("archive of finished orders is behind");

        var unused = routers.nodes.get(1).router.vouchWithout(1);
        routers.awaitReady();
        assertThat(routers.count(ArchiveEvent.LOSS_ACCEPTED)).isOne();
        assertThatThrownBy(() -> routers.ask(front -> front.submit(key("o1"), buy(1))))
                .hasMessageContaining("which the cluster has lost");
        assertThatThrownBy(() -> routers.ask(front ->
                        front.order(Routers.ANN, new OrderRef.ById(traded.get(0).id()))))
                .rootCause()
                .as("positions count its fills, so they must not be booked as lost")
                .hasFieldOrPropertyWithValue("code", RefusalCode.NOT_KEPT);
        assertThatThrownBy(() -> routers.ask(front -> front.submit(key("new"), buy(1))))
                .hasMessageContaining("kill switch");
        assertThat(routers.ask(front -> front.health(0)).lostHistory()).contains("in no archive");
        assertThat(routers.ask(front -> front.positions("ann", "C0", "", 1)).rows())
                .singleElement()
                .matches(held -> held.size() >= 40_00);
        assertThatThrownBy(() -> StatementTest.rows(routers, routers.world.wallMicros() - 60_000_000, Long.MAX_VALUE))
                .hasMessageContaining("the archive has lost orders");
        assertThat(routers.childrenAtVenue()).isEqualTo(40);

        routers.ask(front -> front.change("operator", new DeskChange.SetKill(Kill.DESK, false)));
        routers.leader().router.handOver();
        routers.runFor(2_000);
        assertThat(routers.trade("after", 1).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void aSubmitThatWasDueWhileEveryArchiveWasLostIsToldThatItNeverEntered() {
        routers = Routers.trading(1);
        trade(40);
        loseEveryArchive();
        Terms late = buy(1).with(OrderOptions.NONE.withEnterByMicros(routers.world.wallMicros() + 1_000_000));
        routers.runFor(5_000);
        var unused = routers.nodes.get(1).router.vouchWithout(1);
        routers.awaitReady();
        routers.ask(front -> front.change("operator", new DeskChange.SetKill(Kill.DESK, false)));

        Refusal.Kind answer = routers.refusal(routers.leader().send(front -> front.submit(key("late"), late)));

        assertThat(answer).isEqualTo(Refusal.Kind.NEVER_ENTERED);
    }

    /** The follower that takes the vouch is cut off at once, so the leader hears of the loss just as it can copy past it. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 1_060, 1_120, 1_180})
    void aRepeatOfALostOrderNeitherTradesNorIsDeniedWhileTheLossSpreads(int cutMillis) {
        routers = Routers.trading(1);
        Terms due = buy(1).with(OrderOptions.NONE.withEnterByMicros(routers.world.wallMicros() + 1_000_000));
        routers.ask(front -> front.submit(key("due"), due));
        trade(40);
        loseEveryArchive();
        routers.runFor(5_000);
        Routers.Node leader = routers.leader();
        Routers.Node vouched = routers.follower();
        var unused = vouched.router.vouchWithout(vouched.id);
        routers.partition(vouched);
        routers.runFor(cutMillis);
        routers.world.healAll();

        List<CompletableFuture<Front.Accepted>> answers = new ArrayList<>();
        for (int millis = 0; millis < 3_000; millis += 20) {
            answers.add(leader.send(front -> front.submit(key("due"), due)));
            answers.add(leader.send(front -> front.submit(key("o1"), buy(1))));
            routers.runFor(20);
        }

        assertThat(answers.stream().map(routers::refusal))
                .contains(Refusal.Kind.FORGOTTEN)
                .isSubsetOf(Refusal.Kind.FORGOTTEN, Refusal.Kind.UNAVAILABLE);
        assertThat(routers.childrenAtVenue()).isEqualTo(41);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "3, true", "3, false"})
    void everyShardHasStoppedWhenAnAcceptedLossIsAnswered(int shards, boolean atLeader) {
        routers = Routers.sharded(1, shards);
        trade(40);
        routers.rest("open");
        int shard = OrderIds.shardOfContract("C0", shards);
        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            node.machine.start().disk().delete(Path.of("/data/shard-" + shard + "/archive"));
            node.start();
        }
        routers.runFor(5_000);
        int leader = routers.ask(front -> front.health(shard)).leader();
        Routers.Node vouched = routers.nodes.get(atLeader ? leader : (leader + 1) % 3);

        routers.result(vouched.router.vouchWithout(vouched.id));
        routers.offerAt("0.01");

        for (int each = 0; each < shards; each++) {
            int asked = each;
            assertThat(routers.ask(front -> front.health(asked)).kills()).contains(Kill.DESK);
        }
        routers.awaitReady();
        routers.runFor(3_000);
        assertThat(routers.childrenAtVenue()).isEqualTo(41);
        assertThat(routers.order("open").stop()).isEqualTo(Stop.KILL_SWITCH);
    }

    /** That replica's disk is slow to store them, so the others hear that no archive has them. They copy them from it afterwards, unless one of them is down. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ordersThatOnlyTheLeaderKeptThroughALossDoNotTradeAgainWithoutIt(boolean oneIsDown) {
        routers = Routers.trading(1);
        Routers.Node keeper = routers.follower();
        keeper.faults.archiveStalled = true;
        trade(20);
        makeLeader(keeper);
        for (Routers.Node node : routers.others(keeper)) {
            node.host.kill();
            node.machine.start().disk().delete(Path.of("/data/shard-0/archive"));
            node.start();
        }
        routers.runFor(1_000);
        Routers.Node vouched = routers.others(keeper).get(0);
        var unused = vouched.router.vouchWithout(vouched.id);
        routers.runFor(100);
        Routers.Node third = routers.others(keeper).get(1);
        if (oneIsDown) {
            third.host.kill();
        }
        keeper.faults.releaseArchive();
        routers.awaitReady();
        assertThat(routers.leader()).isSameAs(keeper);
        assertThat(routers.count(ArchiveEvent.LOSS_ACCEPTED)).isOne();
        routers.runFor(2_000);
        routers.ask(front -> front.change("operator", new DeskChange.SetKill(Kill.DESK, false)));

        String id = routers.result(keeper.send(front -> front.order(Routers.ANN, new OrderRef.ByKey(key("o1")))))
                .id();

        keeper.host.kill();
        if (oneIsDown) {
            third.start();
        }
        routers.awaitReady();

        if (oneIsDown) {
            assertThatThrownBy(() -> routers.ask(front -> front.submit(key("o1"), buy(1))))
                    .hasMessageContaining("which the cluster has lost");
        } else {
            assertThat(routers.ask(front -> front.submit(key("o1"), buy(1)))
                            .order()
                            .id())
                    .isEqualTo(id);
        }
        assertThat(routers.childrenAtVenue()).isEqualTo(20);
    }

    /** The lists go back a minute less than orders are kept, and an order's deadline can be half that time ahead. */
    @Test
    void aLostOrderThatIsTooOldForTheVenuesListIsNotDeniedAndItsTraderIsToldToStop() {
        routers = Routers.keepingOrdersFor(1, 130_000);
        Terms due = buy(1).with(OrderOptions.NONE.withEnterByMicros(routers.world.wallMicros() + 60_000_000));
        routers.ask(front -> front.submit(key("due"), due));
        trade(40);
        routers.runFor(75_000);
        loseEveryArchive();
        routers.runFor(5_000);
        var unused = routers.nodes.get(1).router.vouchWithout(1);
        routers.awaitReady();

        assertThatThrownBy(() -> routers.ask(front -> front.submit(key("due"), due)))
                .hasMessageContainingAll("may no longer be kept", "Stop repeating");
    }

    @Test
    @ExpectedToFail(
            value = "a replica that replays the log stores each finished order with a new age",
            withExceptions = MultipleFailuresError.class)
    void aReplacedDiskBringsBackNoRemovedOrder() {
        routers = Routers.keepingOrdersFor(1, 90_000);
        routers.nodes.forEach(node -> node.file.takesNoSnapshots = true);
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::startAsCreated);
        routers.awaitReady();
        trade(1);
        routers.runFor(240_000);
        Routers.Node replaced = routers.follower();
        assertThat(readAt(replaced, "o1")).isCompletedExceptionally();

        replaced.machine.powerOff();
        replaced.machine.disk().erase();
        replaced.start();
        routers.awaitReady();

        assertSoftly(promise -> promise.assertThat(readAt(replaced, "o1")).isCompletedExceptionally());
    }

    @Test
    @ExpectedToFail(
            value = "a router keeps reading from a replica whose disk hangs",
            withExceptions = MultipleFailuresError.class)
    void aFollowersHungDiskStopsNoReadElsewhere() {
        List<CompletableFuture<Order>> reads = new ArrayList<>();
        for (int hung = 0; hung < 3; hung++) {
            routers = Routers.spread(1, 1, 4);
            Routers.Node follower = routers.nodes.get(hung);
            if (!follower.leads()) {
                follower.machine.disk().setSyncDelay(Routers.exactly(600_000));
                for (int n = 0; n < 10; n++) {
                    OrderKey next = key("o" + n);
                    routers.result(routers.nodes.get(3).send(front -> front.submit(next, buy(1))));
                    routers.runFor(1_000);
                }
                reads.add(readAt(routers.nodes.get(3), "o0"));
            }
        }

        assertSoftly(promise -> reads.forEach(read -> promise.assertThat(read).isCompleted()));
    }

    private CompletableFuture<Order> readAt(Routers.Node node, String clientOrderId) {
        CompletableFuture<Order> read = node.send(front -> front.order(ANN, new OrderRef.ByKey(key(clientOrderId))));
        routers.await(read::isDone);
        return read;
    }

    private void loseEveryArchive() {
        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            node.machine.start().disk().delete(Path.of("/data/shard-0/archive"));
            node.start();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRouterWithAnEmptyDiskRemembersEverythingWhenItLeads(long seed) {
        routers = Routers.trading(seed);
        trade(40);
        Routers.Node replaced = routers.leader();
        replaced.machine.powerOff();
        replaced.machine.disk().erase();
        routers.awaitReady();
        trade(10);
        replaced.start();
        routers.awaitReady();

        assertThat(routers.count(ArchiveEvent.ORDERS_COPIED)).isPositive();
        makeLeader(replaced);
        assertNothingIsForgotten();
    }

    /** The survivor is first in line, or the replacement has the longer log and must win. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacementVotesBeforeItHasTheFinishedOrdersAndLeadsOnlyAfterwards(boolean survivorIsBehind) {
        routers = Routers.trading(1);
        trade(40);
        Routers.Node leader = routers.leader();
        Routers.Node replaced = routers.others(leader).get(0);
        Routers.Node survivor = routers.others(leader).get(1);
        replaced.machine.powerOff();
        replaced.machine.disk().erase();
        replaced.faults.archiveStalled = true;
        replaced.start();
        routers.runFor(3_000);
        assertThat(replaced.status().waitingFor()).isEqualTo("the finished orders to be copied");
        if (survivorIsBehind) {
            routers.world.partition(leader.machine, survivor.machine);
        }
        Order last = routers.result(leader.send(front -> front.submit(key("last"), buy(1))))
                .order();

        leader.host.kill();
        routers.runFor(150);

        assertThat(survivor.leads()).isTrue();
        Front.Accepted repeat = routers.result(survivor.send(front -> front.submit(key("o1"), buy(1))));
        assertThat(repeat).isEqualTo(new Front.Accepted(traded.get(0), false));
        assertThat(routers.order("last").id()).isEqualTo(last.id());
        assertThat(routers.trade("after", 1).status()).isEqualTo(Status.FILLED);
        assertThat(replaced.status().ready()).isFalse();

        replaced.faults.releaseArchive();
        routers.awaitReady();
        makeLeader(replaced);
        assertThat(routers.ask(front -> front.submit(key("o1"), buy(1))).changed())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRouterWithAnOldDiskRemembersEverythingWhenItLeads(long seed) {
        routers = Routers.trading(seed);
        trade(10);
        Routers.Node restored = routers.follower();
        Storage.Image backup = restored.machine.disk().copy();
        trade(40);
        restored.host.kill();
        restored.machine.disk().restore(backup);
        restored.start();
        routers.awaitReady();

        assertThat(routers.count(ArchiveEvent.ORDERS_COPIED)).isPositive();
        makeLeader(restored);
        assertNothingIsForgotten();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPowerCutOfAllThatAlsoCostsADiskForgetsNothing(long seed) {
        routers = Routers.trading(seed);
        trade(40);
        traded.add(routers.trade("not yet stored", 41));
        Routers.Node leader = routers.leader();
        routers.nodes.forEach(node -> node.machine.powerOff());
        leader.machine.disk().erase();
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();

        makeLeader(leader);
        assertNothingIsForgotten();
    }

    @Test
    void pagesStayWholeWhileOrdersLeaveMemoryAndTheLeaderDies() {
        routers = Routers.trading(1);
        trade(20);
        IntStream.range(0, 20).forEach(n -> traded.add(routers.trade("recent" + n, 1)));
        Front.Page first = routers.ask(front -> front.allFinishedOrders(0, Cursor.START, 25));
        routers.leader().host.kill();
        routers.runFor(2_000);
        Front.Page second = routers.ask(front -> front.allFinishedOrders(0, first.next(), 25));

        assertThat(Stream.concat(first.orders().stream(), second.orders().stream()))
                .isEqualTo(traded);
    }

    @Test
    void theHistorySinceATimeHasEveryLaterFillThoughAllClocksWentBack() {
        routers = Routers.trading(1);
        for (long skewMillis : List.of(0L, 3_600_000L, -3_600_000L, 0L, -3_600_000L)) {
            routers.nodes.forEach(node -> node.host.skewClock(skewMillis));
            routers.leader().router.handOver(); // Each term's versions skip ahead.
            routers.runFor(2_000);
            IntStream.range(0, 4).forEach(n -> traded.add(routers.trade("o" + traded.size(), 1)));
        }
        routers.runFor(2_000);

        for (int first = 0; first < traded.size(); first++) {
            long since = traded.get(first).fills().get(0).tradedAtMicros();

            assertThat(routers.allPages((front, from) -> front.allFinishedOrders(since, from, 3)))
                    .endsWith(traded.subList(first, traded.size()).toArray(Order[]::new))
                    .hasSizeLessThanOrEqualTo(traded.size() - (first < 4 ? 0 : 4));
        }
    }

    @Test
    void anOrderStaysInMemoryUntilAMajorityHasStoredIt() {
        routers = Routers.trading(1);
        List<Routers.Node> followers = routers.others(routers.leader());
        followers.forEach(node -> node.faults.archiveStalled = true);
        trade(1);

        routers.ask(front -> front.submit(key("o1"), buy(1)));
        assertThat(routers.count(RouterEvent.REPEAT_FOUND_IN_ARCHIVE)).isZero();

        followers.get(0).faults.releaseArchive();
        routers.runFor(1_500);
        routers.ask(front -> front.submit(key("o1"), buy(1)));
        assertThat(routers.count(RouterEvent.REPEAT_FOUND_IN_ARCHIVE)).isOne();
    }

    @Test
    void aCrowdLeavesMemoryInSlicesThatFollowEachOtherClosely() {
        routers = Routers.trading(1);
        routers.nodes.forEach(node -> node.faults.archiveStalled = true);
        IntStream.range(0, 3_000).forEach(n -> traded.add(routers.trade("o" + n, 1)));
        routers.nodes.forEach(node -> node.faults.releaseArchive());

        for (int tries = 0; inMemory(traded.get(0)); tries++) {
            assertThat(tries).isLessThan(2_000);
            routers.runFor(1);
        }
        assertThat(inMemory(traded.get(2_999))).isTrue();
        routers.runFor(100);
        assertThat(inMemory(traded.get(2_999))).isFalse();
    }

    private boolean inMemory(Order order) {
        long before = routers.count(RouterEvent.REPEAT_FOUND_IN_MEMORY);
        routers.ask(front -> front.submit(order.key(), order.terms()));
        return routers.count(RouterEvent.REPEAT_FOUND_IN_MEMORY) > before;
    }

    @Test
    void ordersThatOnlyASnapshotHoldsReachTheArchiveAfterARestart() {
        routers = Routers.trading(1);
        routers.nodes.forEach(node -> node.faults.archiveStalled = true);
        trade(30);

        routers.nodes.forEach(node -> node.host.kill());
        for (Routers.Node node : routers.nodes) {
            node.faults.archiveStalled = false;
            node.start();
        }
        routers.awaitReady();
        trade(1);

        assertNothingIsForgotten();
    }

    @Test
    void aReadOfTheArchiveThatAnEvictionOvertakesIsMadeAgain() {
        routers = Routers.trading(1);
        Routers.Node leader = routers.leader();
        Order justFinished = routers.trade("moving", 1);

        leader.faults.nextReadMillis = 2_000;
        Front.Page page = routers.ask(front -> front.allFinishedOrders(0, Cursor.START, 10));

        assertThat(page.orders()).containsExactly(justFinished);
        assertThat(routers.count(RouterEvent.ARCHIVE_CHECK_REPEATED)).isPositive();
    }

    @Test
    void aSlowSearchHoldsUpNoTradersList() {
        routers = Routers.trading(1);
        Routers.Node leader = routers.leader();
        Order finished = routers.trade("old", 1);
        routers.runFor(5_000);
        OrderFilter byId = new OrderFilter("", "", "old", "", List.of(), 0, Long.MAX_VALUE);

        leader.faults.nextReadMillis = 2_000;
        CompletableFuture<Front.Page> search = leader.send(front -> front.findOrders("", byId, Cursor.START, 10));
        routers.runFor(100);
        Front.Page own = routers.result(leader.send(front -> front.orders("ann", false, Cursor.START, 10)));

        assertThat(own.orders()).containsExactly(finished);
        assertThat(search).isNotDone();
        assertThat(routers.result(search).orders()).containsExactly(finished);
    }

    @Test
    void aLeaderWhoseArchiveHangsWhileItsLogWorksIsNotReady() {
        routers = Routers.trading(1);
        Routers.Node leader = routers.leader();
        leader.faults.archiveStalled = true;
        trade(5);

        routers.runFor(60_000);

        ReplicaStatus status = leader.status();
        assertThat(status.ready()).isFalse();
        assertThat(status.waitingFor()).startsWith("the disk of its finished orders");
        assertThat(leader.leads()).isFalse();
        trade(1);
        leader.faults.releaseArchive();
        routers.awaitReady();
    }

    @Test
    void ifEveryArchiveHangsTheLeadStaysWhereItIs() {
        routers = Routers.trading(1);
        routers.nodes.forEach(node -> node.faults.archiveStalled = true);
        trade(5);
        long term = routers.leader().status().term();

        routers.runFor(60_000);

        assertThat(routers.leader().status().term()).isEqualTo(term);
        trade(1);
    }

    /** Trades, and waits until the orders have left memory. */
    private void trade(int orders) {
        for (int i = 0; i < orders; i++) {
            int n = traded.size() + 1;
            traded.add(routers.trade("o" + n, n));
            routers.runFor(50);
        }
        routers.runFor(1_500);
        assertThat(traded).allMatch(order -> order.status() == Status.FILLED);
    }

    /** With the third router away, a handover has only one place to go. */
    private void makeLeader(Routers.Node chosen) {
        Routers.Node leader = routers.leader();
        if (leader != chosen) {
            Routers.Node third = routers.nodes.get(3 - leader.id - chosen.id);
            third.host.kill();
            routers.runFor(1_000);
            leader.router.handOver();
            routers.await(chosen::leads);
            third.start();
            routers.awaitReady();
        }
        assertThat(routers.leader()).isSameAs(chosen);
    }

    private void assertNothingIsForgotten() {
        for (Order order : traded) {
            Front.Accepted repeat = routers.ask(front -> front.submit(order.key(), order.submitted()));
            Order byId = routers.ask(front -> front.order(ANN, new OrderRef.ById(order.id())));
            assertThat(repeat).isEqualTo(new Front.Accepted(order, false));
            assertThat(byId).isEqualTo(order);
        }
        assertThat(routers.childrenAtVenue()).isEqualTo(traded.size());
        assertThat(routers.allPages((front, from) -> front.allFinishedOrders(0, from, 7)))
                .isEqualTo(traded);
        List<Order> oldestFirst = routers.allPages((front, from) -> front.orders(ANN.name(), false, from, 7));
        Collections.reverse(oldestFirst);
        assertThat(oldestFirst).isEqualTo(traded);

        Limits full = new Limits(
                0, 0, 0, Sizes.whole(traded.stream().mapToLong(Order::filled).sum()) + 1, 0, 0);
        routers.ask(front -> front.change("risk", new DeskChange.SetLimits(ANN.name(), full)));
        assertThatThrownBy(() -> routers.trade("too much", 2)).hasMessageContaining("position");
        assertThat(routers.trade("just enough", 1).filled()).isEqualTo(1_00);
    }
}
