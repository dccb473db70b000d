package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.runtime.VenueBranch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Four shards at a venue that gives the account three sessions, which the desk has not been told. */
@Tag("slow")
class FewSessionsTest {
    @ParameterizedTest
    @CsvSource({"1, 4", "2, 4", "3, 4", "4, 6", "5, 6"})
    void afterAPowerCutTheShardsTakeTurnsToListAndEveryRestingChildCanBeCancelled(long seed, int shards) {
        Routers routers = withSessions(3, seed, shards);
        List<OrderKey> taken = restOnEveryContract(routers, "resting");
        long live = routers.liveAtVenue();
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.runFor(60_000);

        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(40_000);

        assertThat(routers.<Boolean>ask(front -> CompletableFuture.completedFuture(front.reopening())))
                .isFalse();
        assertThat(routers.liveAtVenue()).isPositive().isEqualTo(live);
        taken.forEach(key -> routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(key))));
        routers.await(() -> routers.liveAtVenue() == 0);
    }

    @ParameterizedTest
    @CsvSource({"DESK, '', 3", "VENUE, alder, 3", "DESK, '', 1"})
    void aKillReachesTheChildrenOfAShardWhoseSessionWentToOnesThatTrade(Kill.Scope scope, String name, int sessions) {
        Routers routers = withSessions(4, 1, 4);
        restAndLoseSessions(routers, sessions, "");

        routers.ask(front -> front.change("operator", new DeskChange.SetKill(new Kill(scope, name), true)));
        routers.runFor(15_000L * (4 - sessions));

        assertThat(routers.liveAtVenue()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 2, 1})
    void aCancelReachesTheChildrenOfAShardWhoseSessionWentToOnesThatTrade(int sessions) {
        Routers routers = withSessions(4, 1, 4);
        List<OrderKey> taken = restAndLoseSessions(routers, sessions, "");

        taken.forEach(key -> routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(key))));
        routers.runFor(60_000);

        assertThat(routers.liveAtVenue()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"none, 3", "none, 1", "exact, 3"})
    void theOrdersOfAShardThatIsLeftOutExpire(String venueExpiry, int sessions) {
        Routers routers = withVenue(Map.of("finality", "ordered", "expiry", venueExpiry), 1, 4);
        Terms expiring = new Terms(
                Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, routers.world.wallMicros() + 20_000_000);
        List<OrderKey> taken = restOnEveryContract(routers, "expiring", expiring);
        restAndLoseSessions(routers, sessions, "");

        routers.runFor(40_000);

        assertThat(taken).hasSize(routers.venueContracts).allMatch(key -> hasEnded(routers, key));
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "4, 2", "8, 1"})
    void aCancelReachesAVenueThatHasLoweredItsLimitAndDroppedNoSession(int shards, int sessions) {
        Routers routers = withSessions(shards, 1, shards);
        List<OrderKey> taken = restOnEveryContract(routers, "resting");
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofSessions(sessions), null));
        routers.leader().host.kill();
        routers.runFor(2_000);

        taken.forEach(key -> routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(key))));
        routers.runFor(8_000L * shards);

        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void everyShardHearsOfABustThoughNoneHasAChild() {
        Routers routers = withSessions(2, 1, 2);
        List<OrderKey> keys = oneOnEachOfTwoShards();
        keys.forEach(key -> routers.offerAt(key.contract(), "0.50"));
        routers.runFor(100);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.BUST, 1), 1.0));
        keys.forEach(key -> routers.ask(front -> front.submit(key, Routers.buy(100))));
        routers.await(() -> keys.stream().allMatch(key -> hasEnded(routers, key)));
        leaveOneSession(routers);

        routers.runFor(60_000);

        assertThat(keys)
                .map(key -> order(routers, key))
                .map(order -> List.of(order.filled(), order.traded().size()))
                .containsOnly(List.of(100_00L, 0L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCancelOfAChildThatCameLateGetsATurn(boolean settledByHand) {
        Routers routers = Routers.sharded(1, 2, Finality.NONE);
        listForty(routers, Map.of("finality", "none"));
        int resting = restOnEveryContract(routers, "resting").size();
        List<OrderKey> keys = oneOnEachOfTwoShards();
        routers.play(new VenueEvent.SetFaults(
                new ObjectMapper()
                        .convertValue(Map.of("lateOrder", 1, "lateMs", List.of(12_000, 12_000)), Faults.class),
                1.0));
        keys.forEach(key -> routers.ask(front -> front.submit(key, Routers.RESTING)));
        routers.runFor(4_000);
        leaveOneSession(routers);
        routers.runFor(10_000);
        assertThat(routers.liveAtVenue()).isEqualTo(resting + 2);

        for (OrderKey key : keys) {
            Child child = order(routers, key).children().get(0);
            if (settledByHand && child.absent()) {
                routers.ask(front -> front.settleByHand("ops", child.id(), List.of(), "by phone", false));
            } else {
                routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(key)));
            }
        }
        routers.runFor(10_000);

        assertThat(routers.liveAtVenue()).isEqualTo(resting);
    }

    @Test
    void shardsThatKeepCancellingLeaveAQuietOneItsTurn() {
        Routers routers = withSessions(3, 1, 3);
        Map<Integer, List<OrderKey>> byShard = Stream.of("a", "b", "c")
                .flatMap(label -> restOnEveryContract(routers, label).stream())
                .collect(Collectors.groupingBy(key -> OrderIds.shardOfContract(key.contract(), 3)));
        leaveOneSession(routers);
        routers.runFor(1_000);
        int quiet = routers.ask(front -> front.health(2)).venues().get(0).loggedOn() ? 1 : 2;
        OrderKey bid = byShard.remove(quiet).get(0);
        routers.offerAt(bid.contract(), "0.01");

        for (int turn = 0; turn < 22; turn++) {
            for (List<OrderKey> keys : byShard.values()) {
                OrderRef next = new OrderRef.ByKey(keys.get(turn));
                routers.ask(front -> front.cancel(Routers.ANN, next));
            }
            routers.runFor(3_000);
        }

        assertThat(order(routers, bid).filled()).isEqualTo(100_00);
    }

    @Test
    void aChangedPasswordCostsOnlyOneLenderItsSession() {
        Routers routers = withSessions(4, 1, 4);
        List<OrderKey> taken = restAndLoseSessions(routers, 3, "");
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofPassword("new"), null));

        for (OrderKey key : taken) {
            routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(key)));
            routers.runFor(1_000);
        }

        assertThat(shardsLoggedOn(routers)).hasSize(2);
    }

    @Test
    void shardsThatTradeKeepTheirSessionsWhileTheOthersChildrenOnlyRest() {
        Routers routers = withSessions(4, 1, 4);
        restAndLoseSessions(routers, 3, "");
        List<Integer> trading = shardsLoggedOn(routers);

        for (int second = 0; second < 30; second++) {
            routers.runFor(1_000);
            assertThat(shardsLoggedOn(routers)).hasSize(3).isEqualTo(trading);
        }
    }

    @Test
    void everyKillOfATermReachesAShardThatIsLeftOut() {
        Routers routers = withSessions(4, 1, 4);
        for (int kill = 1; kill <= 3; kill++) {
            restAndLoseSessions(routers, 1, " kill " + kill);

            routers.ask(front -> front.change("operator", new DeskChange.SetKill(Kill.DESK, true)));
            routers.runFor(60_000);

            assertThat(routers.liveAtVenue())
                    .as("children live after kill %d", kill)
                    .isZero();
            routers.play(new VenueEvent.SetSettings(SettingsChange.ofSessions(4), null));
            routers.ask(front -> front.change("operator", new DeskChange.SetKill(Kill.DESK, false)));
            routers.runFor(10_000);
        }
    }

    @Test
    void theShardThatIsLeftOutRaisesAnAlertAndRedialsRarely() {
        Routers routers = Routers.sharded(1, 4);
        routers.restartVenueWith(Map.of("finality", "ordered", "sessions", 3));
        routers.runFor(40_000);
        long refused = routers.count(VenueBranch.LOGON_REFUSED);

        routers.runFor(10_000);

        assertThat(routers.count(VenueBranch.LOGON_REFUSED) - refused).isBetween(1L, 3L);
        assertThat(IntStream.range(0, 4)
                        .boxed()
                        .flatMap(shard -> routers.ask(front -> front.health(shard)).alerts().stream()))
                .anySatisfy(alert ->
                        assertThat(alert.text()).contains("alder serves other shards", "3 of 3 order sessions"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatTradesGetsItsSessionBackAfterOneTurnThoughItsLeaderChanges(boolean crashes) {
        Routers routers = Routers.withBirch(1, 2);
        OrderKey idle = oneOnEachOfTwoShards().get(1);
        routers.ask(front -> front.submit(idle, Routers.buy(1)));
        routers.await(() -> hasEnded(routers, idle));
        routers.trade("first", 1);
        leaveOneSession(routers);
        routers.runFor(15_000);
        int shard = OrderIds.shardOfContract("C0", 2);
        StringBuilder venues = new StringBuilder();

        for (int second = 0; second < 80; second++) {
            venues.append(routers.trade("buy " + second, 1).fills().get(0).venue(), 0, 1);
            if (venues.indexOf("b") == second) {
                Routers.Node leader = routers.nodes.stream()
                        .filter(node -> routers.result(node.router.localReplicas())
                                .get(shard)
                                .status()
                                .role()
                                .equals("leader"))
                        .findFirst()
                        .orElseThrow();
                if (crashes) {
                    leader.host.kill();
                } else {
                    leader.router.handOver();
                }
            }
            routers.runFor(1_000);
        }

        assertThat(venues).contains("ab", "ba").doesNotContain("b".repeat(12));
    }

    private static List<OrderKey> oneOnEachOfTwoShards() {
        return List.of(Routers.key("o"), new OrderKey(Routers.ANN.name(), Routers.onAnotherShard(2), "p"));
    }

    private static void leaveOneSession(Routers routers) {
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofSessions(1), null));
        routers.play(new VenueEvent.Cut(0.001));
    }

    private static boolean hasEnded(Routers routers, OrderKey key) {
        return order(routers, key).isFinal();
    }

    private static Order order(Routers routers, OrderKey key) {
        return routers.ask(front -> front.order(Routers.ANN, new OrderRef.ByKey(key)));
    }

    private static List<Integer> shardsLoggedOn(Routers routers) {
        return IntStream.range(0, 4)
                .filter(shard -> routers.ask(front -> front.health(shard))
                        .venues()
                        .get(0)
                        .loggedOn())
                .boxed()
                .toList();
    }

    private static Routers withSessions(int sessions, long seed, int shards) {
        return withVenue(Map.of("finality", "ordered", "sessions", sessions), seed, shards);
    }

    private static Routers withVenue(Map<String, ?> settings, long seed, int shards) {
        return listForty(Routers.sharded(seed, shards), settings);
    }

    private static Routers listForty(Routers routers, Map<String, ?> settings) {
        routers.venueContracts = 40;
        routers.restartVenueWith(settings);
        routers.runFor(5_000);
        routers.ask(front -> front.change(
                "operator",
                new DeskChange.PutContracts(IntStream.range(0, routers.venueContracts)
                        .mapToObj(contract -> new Contract("C" + contract, "", List.of()))
                        .toList())));
        routers.runFor(1_000);
        return routers;
    }

    /** Every shard rests children, the venue cuts its sessions to this many, and the shards that get one trade on. */
    private static List<OrderKey> restAndLoseSessions(Routers routers, int sessions, String label) {
        List<OrderKey> taken = new ArrayList<>(restOnEveryContract(routers, "before" + label));
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofSessions(sessions), null));
        routers.play(new VenueEvent.Cut(0.001));
        routers.runFor(500);
        taken.addAll(restOnEveryContract(routers, "after" + label));
        return taken;
    }

    /** Returns the orders that were taken. A shard that has no session refuses its own. */
    private static List<OrderKey> restOnEveryContract(Routers routers, String label) {
        return restOnEveryContract(routers, label, Routers.RESTING);
    }

    private static List<OrderKey> restOnEveryContract(Routers routers, String label, Terms terms) {
        List<OrderKey> taken = IntStream.range(0, routers.venueContracts)
                .mapToObj(contract -> new OrderKey(Routers.ANN.name(), "C" + contract, label + " " + contract))
                .filter(key -> routers.<Boolean>ask(
                        front -> front.submit(key, terms).handle((order, refusal) -> refusal == null)))
                .toList();
        routers.runFor(1_000);
        return taken;
    }
}
