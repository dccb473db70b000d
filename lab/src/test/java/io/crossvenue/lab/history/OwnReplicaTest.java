package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.RESTING;
import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Time;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.front.PendingAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and streams come from followers, and are as right as a leader's. */
class OwnReplicaTest {
    @Test
    void aReadNeverGoesBackThoughItsReplicaIsCutOffFromTheLeader() {
        for (int behind = 0; behind < 2; behind++) {
            Routers routers = Routers.spread(1, 1, 4);
            Routers.Node outsider = routers.nodes.get(3);
            Routers.Node leader = routers.nodes.stream()
                    .limit(3)
                    .filter(Routers.Node::leads)
                    .findFirst()
                    .orElseThrow();
            routers.world.partition(leader.machine, routers.others(leader).get(behind).machine);

            Order saved = routers.result(outsider.send(front -> front.submit(key("a"), RESTING)))
                    .order();
            CompletableFuture<Order> read = outsider.send(front -> front.order(ANN, new OrderRef.ById(saved.id())));
            CompletableFuture<Front.Page> list =
                    outsider.send(front -> front.orders(ANN.name(), true, Cursor.START, 9));

            assertThat(routers.result(read).version()).isGreaterThanOrEqualTo(saved.version());
            assertThat(routers.result(list).orders()).extracting(Order::id).containsExactly(saved.id());
        }
    }

    @Test
    void aStreamGoesOnFromAnotherFollowerWhileItsRouterCannotReachTheLeader() {
        Routers routers = Routers.trading(1);
        Routers.Node leader = routers.leader();
        Routers.Node cutOff = routers.follower();
        Heard heard = follow(routers, cutOff);

        routers.world.partition(leader.machine, cutOff.machine);
        routers.result(leader.send(front -> front.submit(key("a"), buy(10))));
        routers.runFor(1_000);

        assertThat(heard.orders).last().extracting(Order::status).isEqualTo(Status.FILLED);
        assertThat(routers.count(RouterEvent.LAGGING_REPLICA_LEFT)).isPositive();
    }

    @Test
    void aStreamTellsWhatItsReplicaLearnedOnlyFromASnapshot() {
        Routers routers = Routers.trading(1);
        Routers.Node leader = routers.leader();
        Routers.Node away = routers.follower();
        Heard heard = follow(routers, away);

        routers.partition(away);
        routers.runFor(3_000);
        for (int i = 0; i < 60; i++) {
            OrderKey key = key("o" + i);
            routers.result(leader.send(front -> front.submit(key, RESTING)));
            routers.runFor(20);
        }
        routers.world.healAll();
        routers.awaitReady();

        assertThat(routers.count(ReplicationEvent.SNAPSHOT_FETCHED)).isPositive();
        assertThat(heard.orders.stream().map(Order::id).distinct()).hasSize(60);
    }

    @Test
    void aFollowerShowsTheSameBookAsTheLeaderAndTheLeadersWhenItHearsNoVenue() {
        Routers routers = Routers.trading(1);
        Routers.Node follower = routers.follower();
        MergedBook leaders = book(routers, routers.leader());
        assertThat(leaders.bids()).extracting(row -> row.level().price()).containsExactly(5_000);

        assertThat(book(routers, follower)).isEqualTo(leaders);

        follower.router.isolateFromVenues(true);
        routers.runFor(5_000);
        assertThat(book(routers, follower)).isEqualTo(leaders);
    }

    @Test
    void anOrderThatIsTooLargeForALeadersAnswerIsAnsweredWhole() {
        Routers routers = Routers.trading(1);
        Routers.Node follower = routers.follower();
        OrderRef order = new OrderRef.ById(routers.rest("a").id());

        for (int n = 1; n <= 40; n++) {
            Amendment smaller = new Amendment("a" + n, Sizes.of(100 - n), RESTING.limit());
            Front.Accepted answer = routers.result(follower.send(front -> front.amend(ANN, order, smaller)));
            assertThat(answer.changed()).isTrue();
            assertThat(answer.order().amendments()).hasSize(n).endsWith(smaller);
            routers.runFor(20);
        }

        assertThat(routers.count(RouterEvent.LARGE_ORDER_NAMED)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLeaderOnlyNamesALargeOrderWhoseSubmitIsRepeated(boolean finished) {
        Routers routers = Routers.trading(1);
        Routers.Node follower = routers.follower();
        OrderRef ref = new OrderRef.ById(routers.rest("a").id());
        for (int n = 1; n <= 40; n++) {
            Amendment smaller = new Amendment("a" + n, Sizes.of(100 - n), RESTING.limit());
            routers.ask(front -> front.amend(ANN, ref, smaller));
            routers.runFor(20);
        }
        if (finished) {
            routers.cancel("a");
        }
        routers.runFor(10_000);
        Order order = routers.order("a");
        FixSession.Id session = new FixSession.Id(ANN.name(), "ENGINE");
        SessionEpoch epoch = routers.ask(front -> front.openSession(session, 1, true, Timing.NONE))
                .epoch();
        long named = routers.count(RouterEvent.LARGE_ORDER_NAMED);

        Front.Accepted repeat = routers.result(follower.send(front -> front.submit(key("a"), RESTING)));
        Front.Accepted close =
                routers.result(follower.send(front -> front.closeFor("ops", key("a"), RESTING, Timing.NONE)));
        Order resent = routers.result(follower.send(front -> front.ruleOut(epoch, key("a"), RESTING, null)));

        assertThat(List.of(repeat, close)).containsOnly(new Front.Accepted(order, false));
        assertThat(resent).isEqualTo(order);
        assertThat(routers.count(RouterEvent.LARGE_ORDER_NAMED)).isEqualTo(named + 3);
    }

    @Test
    void submitsWhoseCallersHaveGoneAreDroppedFromTheLeadersQueue() {
        Routers routers = Routers.trading(1);

        routers.result(routers.follower().send(front -> {
            IntStream.range(0, 900)
                    .mapToObj(i -> front.submit(key("gone" + i), RESTING))
                    .toList()
                    .forEach(PendingAnswer::abandon);
            return front.submit(key("waiting"), RESTING);
        }));

        routers.runFor(1_000);

        assertThat(routers.count(RouterEvent.ABANDONED_CALL_DROPPED)).isPositive();
        assertThat(routers.allPages((front, from) -> front.allOpenOrders(from, 1_000)))
                .hasSizeBetween(1, 300);
    }

    @Test
    void aLoneReadWaitsForNoGapAndTenThousandASecondDoNotQueue() {
        Routers routers = Routers.trading(1);
        Routers.Node follower = routers.follower();
        long beganNs = routers.world.nowNs();
        routers.result(follower.send(front -> front.orders(ANN.name(), true, Cursor.START, 1)));
        assertThat(routers.world.nowNs() - beganNs).isLessThan(Time.MILLIS);

        List<CompletableFuture<Front.Page>> lists = new ArrayList<>();
        for (int i = 0; i < 5_000; i++) {
            lists.add(follower.send(front -> front.orders(ANN.name(), true, Cursor.START, 1)));
            routers.world.runFor(Duration.ofNanos(100_000));
        }
        routers.runFor(10);

        assertThat(lists).allMatch(list -> list.isDone() && !list.isCompletedExceptionally());
    }

    @Test
    void aBusyFrontSkipsPassingStatesAndItsCursorNeverOvertakesOneThatItHolds() {
        Routers routers = Routers.trading(1);
        Routers.Node follower = routers.follower();
        Heard heard = follow(routers, follower);
        routers.trade("quiet", 1);
        assertThat(heard.orders).first().extracting(Order::status).isEqualTo(Status.WORKING);

        List<String> ids = submitEachMillisecond(routers, follower, "filled", 400);
        routers.runFor(20);
        assertThat(heard.orders)
                .filteredOn(order -> order.id().equals(ids.get(399)))
                .singleElement()
                .matches(Order::isFinal);

        routers.nodes.forEach(node -> node.router.isolateFromVenues(true));
        List<String> stuck = submitEachMillisecond(routers, follower, "stuck", 300);
        routers.runFor(30);

        assertThat(heard.orders).extracting(Order::id).containsAll(stuck);
        for (int i = 1; i < heard.orders.size(); i++) {
            assertThat(heard.cursors.get(i - 1).covers(0, heard.orders.get(i).version()))
                    .isFalse();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static List<String> submitEachMillisecond(Routers routers, Routers.Node node, String name, int count) {
        List<String> ids = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            OrderKey key = key(name + i);
            node.send(front -> front.submit(key, buy(1)))
                    .thenAccept(accepted -> ids.add(accepted.order().id()));
            routers.runFor(1);
        }
        routers.runFor(10);
        return ids;
    }

    private static MergedBook book(Routers routers, Routers.Node node) {
        return routers.result(node.send(front -> front.book("C0", Outcome.NO)));
    }

    private static Heard follow(Routers routers, Routers.Node node) {
        Heard heard = new Heard();
        routers.result(node.send(front -> {
            front.stream(ANN.name(), Cursor.START, heard);
            return heard.live;
        }));
        return heard;
    }

    private static final class Heard implements Front.StreamListener {
        final List<Order> orders = new ArrayList<>();
        final List<Cursor> cursors = new ArrayList<>();
        final CompletableFuture<Cursor> live = new CompletableFuture<>();

        @Override
        public void changed(Order order, Cursor after) {
            orders.add(order);
            cursors.add(after);
        }

        @Override
        public void live(Cursor at) {
            live.complete(at);
        }
    }
}
