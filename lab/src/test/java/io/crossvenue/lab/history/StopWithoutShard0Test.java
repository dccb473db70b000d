package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.RESTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.front.PartlySaved;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three shards on nine routers, so that each shard can lose its routers alone. Ann has an order on each. */
@Tag("slow")
class StopWithoutShard0Test {
    private static final Kill ANNS_SWITCH = new Kill(Kill.Scope.TRADER, ANN.name());
    private static final DeskChange KILL = new DeskChange.SetKill(ANNS_SWITCH, true);
    private static final DeskChange LIFT = new DeskChange.SetKill(ANNS_SWITCH, false);
    private static final int SHARDS = 3;

    private final Routers routers = Routers.spread(1, SHARDS, 9);
    private final List<String> contracts = IntStream.range(0, SHARDS)
            .mapToObj(shard -> IntStream.range(0, 100)
                    .mapToObj(n -> "C" + n)
                    .filter(name -> OrderIds.shardOfContract(name, SHARDS) == shard)
                    .findFirst()
                    .orElseThrow())
            .toList();

    @BeforeEach
    void restAnOrderOnEachShard() {
        routers.venueContracts = 100;
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        routers.result(change(
                0,
                new DeskChange.PutContracts(contracts.stream()
                        .map(name -> new Contract(name, "", List.of()))
                        .toList())));
        routers.result(change(0, new DeskChange.AddKey(ANN.name(), "stolen")));
        routers.runFor(1_000);
        IntStream.range(0, SHARDS).forEach(shard -> routers.result(submit(shard, "resting")));
        routers.await(() -> routers.liveAtVenue() == SHARDS);
    }

    @ParameterizedTest
    @EnumSource(Kill.Scope.class)
    void aKillStopsEveryShardThatHasALeaderAndTheOthersWhenTheyAreBack(Kill.Scope scope) {
        Kill kill = new Kill(
                scope,
                switch (scope) {
                    case DESK -> "";
                    case TRADER -> ANN.name();
                    case CONTRACT -> contracts.get(1);
                    case VENUE -> "alder";
                });
        int spared = scope == Kill.Scope.CONTRACT ? 2 : 0;
        crash(0);

        assertThat(shardsWith(change(1, new DeskChange.SetKill(kill, true)))).containsExactly(1, 2);
        routers.await(() -> routers.liveAtVenue() == Math.max(1, spared));
        assertThat(routers.result(at(2).send(front -> front.health(1))).kills()).containsExactly(kill);

        restart(0);
        routers.await(() -> routers.liveAtVenue() == spared);
        assertSaved(List.of(kill));
    }

    @Test
    void aKillOutlivesRestartsAndReachesAShardThatWasAwayWhileShard0StaysDown() {
        crash(0);
        crash(2);
        assertThat(shardsWith(change(1, KILL))).containsExactly(1);

        crash(1);
        restart(1);
        restart(2);

        routers.await(() -> routers.liveAtVenue() == 1);
        assertThat(routers.refusal(submit(1, "later"))).isEqualTo(Refusal.Kind.NOT_ALLOWED);
        assertThat(routers.refusal(submit(2, "later"))).isEqualTo(Refusal.Kind.NOT_ALLOWED);
    }

    @Test
    void whatOnlyShard0SavedReachesAShardThatWasAwayThroughARouterThatLeadsNothing() {
        Routers.Node bystander = at(2);
        homes(2).stream().skip(1).forEach(node -> node.host.kill());
        crash(1);
        assertThat(shardsWith(bystander.send(front -> front.change("operator", KILL))))
                .containsExactly(0);
        crash(0);

        restart(1);

        assertThat(routers.refusal(submit(1, "later"))).isEqualTo(Refusal.Kind.NOT_ALLOWED);
        assertThat(routers.result(bystander.send(front -> front.health(1))).kills())
                .containsExactly(ANNS_SWITCH);
    }

    @Test
    void aQuarantineReachesEveryShardThatHasALeaderAndOneLiftEndsIt() {
        crash(0);
        Map<String, ?> dear = Map.of("fee", Map.of("taker", Map.of("flat", "0.20")));
        routers.play(new VenueEvent.SetSettings(new ObjectMapper().convertValue(dear, SettingsChange.class), null));
        routers.offerAt(contracts.get(1), "0.50");
        routers.runFor(500);

        routers.result(at(1).send(front -> front.submit(key(1, "overcharged"), Routers.buy(10))));
        routers.runFor(2_000);

        assertThat(routers.liveAtVenue()).as("only shard 0's child").isEqualTo(1);
        assertSavedAndThenLifted(new Kill(Kill.Scope.VENUE, "alder"));
    }

    @Test
    void soDoesTheStopForACancelThatTheLogLacks() {
        crash(0);
        routers.play(new VenueEvent.Cut(1.0));
        routers.play(new VenueEvent.CancelByHand(contracts.get(1)));

        routers.runFor(6_000);

        assertThat(routers.liveAtVenue()).as("only shard 0's child").isEqualTo(1);
        assertSavedAndThenLifted(Kill.DESK);
    }

    private void assertSavedAndThenLifted(Kill kill) {
        restart(0);
        assertSaved(List.of(kill));
        assertThat(routers.liveAtVenue()).isZero();
        routers.result(change(0, new DeskChange.SetKill(kill, false)));
        assertSaved(List.of());
    }

    private enum Teller {
        SHARD_0,
        A_STOP_ON_SHARD_2,
        A_ROUTER_THAT_LEADS_NOTHING
    }

    @ParameterizedTest
    @EnumSource(Teller.class)
    void aShardThatWasPausedTradesNothingBeforeItHearsOfAKill(Teller teller) {
        List<Routers.Node> away = homes(1);

        away.forEach(node -> node.host.pause());
        missKill(teller, () -> away.forEach(node -> node.host.resume()));
    }

    @ParameterizedTest
    @EnumSource(Teller.class)
    void norDoesOneThatWasDown(Teller teller) {
        List<Routers.Node> away = homes(1);
        away.forEach(node -> node.host.kill());
        missKill(teller, () -> away.forEach(Routers.Node::start));
    }

    /** Shard 1's links to the others come up 1.5 s after it does. */
    private void missKill(Teller teller, Runnable comeBack) {
        List<Routers.Node> away = homes(1);
        List<Routers.Node> rest =
                Stream.concat(homes(0).stream(), homes(2).stream()).toList();
        away.forEach(one -> rest.forEach(other -> routers.world.partition(one.machine, other.machine)));
        Routers.Node bystander = at(2);
        if (teller == Teller.A_STOP_ON_SHARD_2) {
            crash(0);
        } else if (teller == Teller.A_ROUTER_THAT_LEADS_NOTHING) {
            homes(2).stream().skip(1).forEach(node -> node.host.kill());
        }
        routers.runFor(3_000);
        assertThat(shardsWith(bystander.send(front -> front.change("operator", KILL))))
                .doesNotContain(1);
        if (teller == Teller.A_ROUTER_THAT_LEADS_NOTHING) {
            crash(0);
        }
        long children = routers.childrenAtVenue();

        comeBack.run();
        List<CompletableFuture<Front.Accepted>> tries = new ArrayList<>();
        for (int n = 0; n < 80; n++) {
            tries.add(submit(1, "try " + n));
            routers.runFor(50);
            if (n == 30) {
                routers.world.healAll();
            }
        }

        assertThat(tries).allSatisfy(each -> assertThat(each).isCompletedExceptionally());
        assertThat(routers.refusal(submit(1, "later"))).isEqualTo(Refusal.Kind.NOT_ALLOWED);
        assertThat(routers.childrenAtVenue()).isEqualTo(children);
    }

    @Test
    void aLaterLiftStandsAndTheKillStillCancelsWhatCameBeforeIt() {
        crash(0);
        crash(2);
        assertThat(shardsWith(change(1, KILL))).containsExactly(1);
        crash(1);
        restart(0);
        restart(2);
        assertThat(shardsWith(change(0, LIFT))).containsExactly(0, 2);
        routers.result(submit(0, "later"));
        routers.runFor(1_000);

        restart(1);

        routers.await(() -> routers.liveAtVenue() == 1);
        assertSaved(List.of());
        assertThat(routers.result(at(0).send(front -> front.order(ANN, new OrderRef.ByKey(key(0, "later")))))
                        .isFinal())
                .isFalse();
    }

    @Test
    void aShardThatIsCutOffFromShard0TakesTheKillFromARouterThatReachesBoth() {
        homes(0).forEach(one -> homes(1).forEach(other -> routers.world.partition(one.machine, other.machine)));
        homes(2).stream()
                .filter(Routers.Node::leads)
                .forEach(one -> homes(1).forEach(other -> routers.world.partition(one.machine, other.machine)));
        routers.runFor(3_000);
        Routers.Node between =
                homes(2).stream().filter(node -> !node.leads()).findFirst().orElseThrow();

        routers.result(between.send(front -> front.change("operator", KILL)));

        routers.await(() -> routers.liveAtVenue() == 0);
    }

    @Test
    void aRevocationReachesEveryRouter() {
        crash(0);
        Routers.Node late = at(2);
        CompletableFuture<Boolean> told = new CompletableFuture<>();
        routers.result(late.send(front -> {
            front.onDeskChange(() -> told.complete(front.desk().revoked("stolen")));
            return front.confirmDesk();
        }));

        assertThat(shardsWith(change(1, new DeskChange.RevokeKey(ANN.name(), ""))))
                .containsExactly(1, 2);

        assertThat(routers.result(told)).isTrue();
        restart(0);
        assertSaved(List.of());
        assertThat(routers.result(at(0).send(Front::confirmDesk)).revoked("stolen"))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aRouterThatStartsWithAShardDownConfirmsKeys(int down) {
        crash(down);
        Routers.Node node = at((down + 1) % SHARDS);
        node.host.kill();
        node.start();
        routers.runFor(5_000);

        assertThat(routers.result(node.send(Front::confirmDesk)).traderWithKeyHash("stolen"))
                .isNotNull();
    }

    @Test
    void aKillOfAnUnknownNameIsRefusedWithoutShard0Too() {
        crash(0);

        assertThat(routers.refusal(change(1, new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "nobody"), true))))
                .isEqualTo(Refusal.Kind.NOT_FOUND);
    }

    private void assertSaved(List<Kill> kills) {
        routers.awaitReady();
        routers.runFor(1_000);
        for (Routers.Node node : routers.nodes) {
            Desk desk = routers.result(node.send(Front::confirmDesk));
            assertThat(desk.stops()).isEmpty();
            assertThat(desk.kills()).isEqualTo(kills);
        }
    }

    private List<Integer> shardsWith(CompletableFuture<Desk> change) {
        assertThat(routers.refusal(change)).isEqualTo(Refusal.Kind.OUTCOME_UNKNOWN);
        Throwable cause = change.handle((desk, failure) -> failure.getCause()).join();
        assertThat(cause).isInstanceOf(PartlySaved.class);
        return ((PartlySaved) cause).shardsWithIt();
    }

    private CompletableFuture<Desk> change(int atShard, DeskChange change) {
        return at(atShard).send(front -> front.change("operator", change));
    }

    private CompletableFuture<Front.Accepted> submit(int shard, String id) {
        return at(shard).send(front -> front.submit(key(shard, id), RESTING));
    }

    private OrderKey key(int shard, String id) {
        return new OrderKey(ANN.name(), contracts.get(shard), id);
    }

    private void crash(int shard) {
        homes(shard).forEach(node -> node.host.kill());
        routers.runFor(3_000);
    }

    private void restart(int shard) {
        homes(shard).forEach(Routers.Node::start);
        routers.runFor(5_000);
    }

    private Routers.Node at(int shard) {
        return homes(shard).get(0);
    }

    private List<Routers.Node> homes(int shard) {
        return routers.nodes.get(0).router.placement().replicasOf(shard).stream()
                .map(routers.nodes::get)
                .toList();
    }
}
