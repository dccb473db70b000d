package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FloodTest {
    private static final String FLOODED =
            "FLOODED: shard 0 has more new orders than it can take, and you have had your share";

    private Routers routers = Routers.trading(1);

    @Test
    void aFloodIsPartlyRefusedWhileACancelOvertakesItAndTradingThenGoesOn() {
        flood(12_000, FLOODED);
        flood(7_000, FLOODED); // The leader is no longer new.
    }

    @Test
    void aNewLeadersBacklogIsRefusedOnlyForItsTradersRate() {
        flood(7_000, "TOO_FAST: message rate is over the limit of 2000 a second");
    }

    @Test
    void whatTradersSavedUpWhileAllRoutersWereDownIsTakenWholeByASlowLeader() {
        routers.nodes.forEach(node -> node.host.kill());
        routers.runFor(2_000);
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();

        assertThat(refusalsOnASlowPath()).isEmpty();
    }

    @Test
    void asManyOrdersOnASlowPathAreAFloodIfThereWasNoOutage() {
        routers.runFor(10_000);

        assertThat(refusalsOnASlowPath()).isNotEmpty().containsOnly(RefusalCode.FLOODED);
    }

    @Test
    void aFloodsRefusalsAreFinalOnlyOnceItsClientsKeepRepeating() {
        Terms dated = buy(1).with(OrderOptions.NONE.withEnterByMicros(
                routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros())) + 600_000_000));
        routers.trade("archived", 1);
        behindAFlood(Map.of());
        Map<String, Terms> repeated = Map.of("doubted", buy(1), "dated", dated, "archived", buy(1));
        routers.runFor(60_000);
        Map<String, Terms> withEarly = new HashMap<>(repeated);
        withEarly.put("early", buy(1));
        assertThat(behindAFlood(withEarly).values()).containsOnly(RefusalCode.FLOODED);
        routers.runFor(5_000);

        // The leader learns from the first of these that clients keep repeating.
        assertThat(behindAFlood(repeated).values()).containsOnly(RefusalCode.FLOODED);
        routers.runFor(200);
        Map<String, Terms> withNew = new HashMap<>(repeated);
        withNew.put("new", buy(1));
        assertThat(behindAFlood(withNew))
                .containsOnly(
                        entry("doubted", RefusalCode.DISMISSED),
                        entry("dated", RefusalCode.FLOODED),
                        entry("archived", RefusalCode.FLOODED),
                        entry("new", RefusalCode.DISMISSED));

        routers.leader().host.kill();
        routers.leader();
        routers.runFor(3_000);
        for (String id : List.of("doubted", "new")) {
            assertThat(routers.refused(routers.send(front -> front.submit(key(id), buy(1))))
                            .code())
                    .isEqualTo(RefusalCode.DISMISSED);
        }
        assertThat(routers.ask(front -> front.submit(key("early"), buy(1))).changed())
                .isTrue();
        assertThat(routers.ask(front -> front.submit(key("dated"), dated)).changed())
                .isTrue();
    }

    @Test
    void aFloodDoesNotTellAReplayOverFixThatItsRemovedOrderNeverEntered() {
        routers = Routers.keepingOrdersFor(1, 20_000);
        Terms replayed = buy(1).with(OrderOptions.NONE.withFix(
                new FixOrigin(1, routers.world.wallMicros() + 5_000_000, List.of(), null, 0, null)));
        routers.ask(front -> front.submit(key("replayed"), replayed));
        routers.await(() -> routers.order("replayed").status() == Status.FILLED);
        behindAFlood(Map.of());
        routers.runFor(60_000);
        assertThat(routers.refusal(routers.send(front -> front.submit(key("replayed"), replayed))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);

        Map<String, Terms> repeated = Map.of("doubted", buy(1), "replayed", replayed);
        behindAFlood(repeated);
        routers.runFor(5_000);
        behindAFlood(repeated);
        routers.runFor(200);

        assertThat(behindAFlood(repeated))
                .containsOnly(entry("doubted", RefusalCode.DISMISSED), entry("replayed", RefusalCode.FLOODED));
    }

    @Test
    void aDismissalOutlastsFastClocksAndEndsWithTheRetention() {
        routers = Routers.keepingOrdersFor(1, 200_000);
        dismiss("doubted");

        routers.nodes.forEach(node -> node.host.skewClock(3_600_000));
        routers.runFor(20_000);
        routers.nodes.forEach(node -> node.host.skewClock(0));
        routers.runFor(175_000);
        assertThat(routers.refused(routers.send(front -> front.submit(key("doubted"), buy(1))))
                        .code())
                .isEqualTo(RefusalCode.DISMISSED);

        routers.runFor(60_000);
        assertThat(routers.ask(front -> front.submit(key("doubted"), buy(1))).changed())
                .isTrue();
    }

    @Test
    void copiesOfADismissedOrderAreNoFloodAndUseUpNoRate() {
        dismiss("doubted");
        routers.runFor(10_000);

        List<CompletableFuture<?>> copies = new ArrayList<>();
        Front.Accepted behindThem = routers.result(routers.leader().send(front -> {
            IntStream.range(0, 12_000)
                    .forEach(copy ->
                            copies.add(front.submit(key("doubted"), buy(1)).copy()));
            return front.submit(key("new"), buy(1));
        }));

        assertThat(behindThem.changed()).isTrue();
        assertThat(copies.stream().map(copy -> routers.refused(copy).code()).distinct())
                .containsOnly(RefusalCode.DISMISSED);
    }

    private void dismiss(String id) {
        Map<String, Terms> repeated = Map.of(id, buy(1));
        behindAFlood(Map.of());
        routers.runFor(60_000);
        behindAFlood(repeated);
        routers.runFor(5_000);
        behindAFlood(repeated);
        routers.runFor(200);
        assertThat(behindAFlood(repeated)).containsOnly(entry(id, RefusalCode.DISMISSED));
    }

    /** Its front would otherwise take the slow answers for a flood that the leader cannot see. */
    @Test
    void aRushThatALeaderFallsASecondBehindIsTakenWhole() {
        routers.ask(front -> front.change("ops", new DeskChange.SetLimits("", Limits.UNSET)));
        routers.runFor(10_000);
        Routers.Node follower = routers.follower();
        routers.leader().host.starve(Routers.exactly(16));

        List<CompletableFuture<Front.Accepted>> answers = new ArrayList<>();
        for (int order = 0; order < 12_500; order++) {
            String id = "rush" + order;
            answers.add(follower.send(front -> front.submit(key(id), buy(1))));
            routers.runFor(order % 25 == 0 ? 10 : 0);
        }
        long waiting = answers.stream().filter(answer -> !answer.isDone()).count();
        routers.await(() -> answers.stream().allMatch(CompletableFuture::isDone));

        assertThat(answers.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .count())
                .isZero();
        assertThat(waiting).isGreaterThan(2_000);
    }

    @Test
    void anOrderThatQueuesTooLongIsNotSavedAndItsRepeatEntersOnce() {
        routers.ask(front -> front.change("ops", new DeskChange.SetLimits("", Limits.UNSET)));
        Routers.Node leader = routers.leader();
        leader.host.starve(Routers.exactly(16));

        Map<String, CompletableFuture<Front.Accepted>> answers = new TreeMap<>();
        for (int order = 0; order < 9_500; order++) {
            String id = "queued" + order;
            answers.put(id, leader.send(front -> front.submit(key(id), buy(1))));
        }
        routers.await(() -> answers.values().stream().allMatch(CompletableFuture::isDone));
        leader.host.starve(null);
        routers.runFor(10_000);

        assertThat(routers.count(RouterEvent.QUEUED_TOO_LONG)).isPositive();
        answers.forEach((id, answer) -> {
            boolean refused = answer.isCompletedExceptionally();
            if (refused) {
                assertThat(routers.refusal(answer)).isEqualTo(Refusal.Kind.UNAVAILABLE);
            } else {
                assertThat(answer.join().changed()).as(id).isTrue();
            }
            assertThat(routers.ask(front -> front.submit(key(id), buy(1))).changed())
                    .as(id)
                    .isEqualTo(refused);
        });
    }

    /** One front is sent 700 orders a second for 4 s, while each commit takes over 300 ms. */
    private List<RefusalCode> refusalsOnASlowPath() {
        routers.nodes.forEach(node -> node.host.machine().disk().setSyncDelay(Routers.exactly(350)));
        List<CompletableFuture<Front.Accepted>> answers = new ArrayList<>();
        for (int order = 0; order < 2_800; order++) {
            String id = "saved" + order;
            answers.add(routers.nodes.get(0).send(front -> front.submit(key(id), buy(1))));
            routers.runFor(order % 7 == 0 ? 10 : 0);
        }
        routers.await(() -> answers.stream().allMatch(CompletableFuture::isDone));
        return answers.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(answer -> routers.refused(answer).code())
                .toList();
    }

    /** Sends these orders, by their ids, after so many others that they are refused. */
    private Map<String, RefusalCode> behindAFlood(Map<String, Terms> orders) {
        String prefix = "repeated";
        Map<String, CompletableFuture<?>> answers = new TreeMap<>();
        routers.result(routers.leader().send(front -> {
            IntStream.range(0, 12_000)
                    .mapToObj(i -> front.submit(key(prefix + i), buy(1)))
                    .forEach(ignored -> {});
            new TreeMap<>(orders)
                    .forEach((id, terms) ->
                            answers.put(id, front.submit(key(id), terms).copy()));
            return CompletableFuture.completedFuture(true);
        }));
        return answers.keySet().stream()
                .collect(Collectors.toMap(
                        id -> id, id -> routers.refused(answers.get(id)).code()));
    }

    private void flood(int orders, String refusal) {
        String resting = "resting" + orders;
        String prefix = "flood" + orders + "-";
        Terms low = new Terms(Side.BUY, Outcome.YES, 1_00, 1_000, TimeInForce.GTC, 0);
        routers.ask(front -> front.submit(key(resting), low));
        routers.runFor(100);
        List<CompletableFuture<Front.Accepted>> flood = new ArrayList<>();

        Front.Accepted cancel = routers.result(routers.leader().send(front -> {
            for (int i = 0; i < orders; i++) {
                flood.add(front.submit(key(prefix + i), buy(1)));
            }
            return front.cancel(ANN, new OrderRef.ByKey(key(resting)));
        }));
        routers.await(() -> flood.stream().allMatch(CompletableFuture::isDone));

        List<Order> taken = flood.stream()
                .filter(answer -> !answer.isCompletedExceptionally())
                .map(answer -> answer.join().order())
                .toList();
        assertThat(taken).hasSizeBetween(1, orders - 1);
        assertThat(taken)
                .filteredOn(order -> order.version() > cancel.order().version())
                .hasSizeGreaterThan(taken.size() / 2);
        Map<String, List<Integer>> refused = IntStream.range(0, orders)
                .filter(i -> flood.get(i).isCompletedExceptionally())
                .boxed()
                .collect(Collectors.groupingBy(i -> flood.get(i)
                        .handle((none, thrown) -> ((Refusal) thrown).kind() + ": " + ((Refusal) thrown).detail())
                        .join()));
        assertThat(refused).containsOnlyKeys(refusal);
        refused.values()
                .forEach(some -> assertThatThrownBy(() -> routers.order(prefix + some.get(0)))
                        .cause()
                        .hasFieldOrPropertyWithValue("code", RefusalCode.NOT_FOUND));

        routers.runFor(3_000);
        assertThat(routers.order(resting).status()).isEqualTo(Status.CANCELLED);
        assertThat(routers.trade("later" + orders, 1).status()).isEqualTo(Status.FILLED);
    }
}
