package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Safety rule 8: traders are told only what is committed, by a leader that has shown that it still leads. */
class CommittedAnswersTest {
    private static final Terms RESTING = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTC, 0);

    private final Routers routers = Routers.trading(1);
    private final Routers.Node leader = routers.leader();

    enum Obstacle {
        EXPIRY,
        CLOSURE,
        KILL_SWITCH
    }

    @Test
    void neitherASubmitNorItsRepeatIsAnsweredBeforeAMajorityHasSyncedIt() {
        slowDisks(100);
        CompletableFuture<Front.Accepted> first = leader.send(front -> front.submit(key("a"), buy(100)));
        routers.runFor(10);
        CompletableFuture<Front.Accepted> repeat = leader.send(front -> front.submit(key("a"), buy(100)));

        routers.runFor(80);
        assertThat(first).isNotDone();
        assertThat(repeat).isNotDone();
        assertThat(routers.childrenAtVenue()).isZero();

        assertThat(routers.result(first).changed()).isTrue();
        assertThat(routers.result(repeat).changed()).isFalse();
    }

    @Test
    void neitherAnAnswerNorAStreamShowsAChangeThatIsOnlyProposed() {
        slowDisks(100);
        List<Order> streamed = new ArrayList<>();
        CompletableFuture<Front.Accepted> submitted = leader.send(front -> {
            CompletableFuture<Front.Accepted> answer = front.submit(key("a"), RESTING);
            front.stream(ANN.name(), Cursor.START, into(streamed));
            return answer;
        });
        routers.runFor(50);
        CompletableFuture<Front.Accepted> cancelled = leader.send(front -> front.cancel(ANN, ref("a")));

        routers.runFor(100);
        assertThat(cancelled).isNotDone();
        assertThat(routers.result(submitted).order().status()).isEqualTo(Status.WORKING);
        assertThat(streamed).extracting(Order::status).containsOnly(Status.WORKING);

        assertThat(routers.result(cancelled).order().stop()).isEqualTo(Stop.TRADER);
    }

    /** For all that it knows, a successor has filled the one order and taken the other. */
    @Test
    void aLeaderThatIsCutOffNeitherShowsAnOrderNorDeniesOne() {
        routers.ask(front -> front.submit(key("known"), RESTING));
        routers.runFor(100);

        routers.partition(leader);
        CompletableFuture<Order> known = leader.send(front -> front.order(ANN, ref("known")));
        CompletableFuture<Order> unknown = leader.send(front -> front.order(ANN, ref("unknown")));

        assertThat(routers.refusal(known)).isEqualTo(Kind.UNAVAILABLE);
        assertThat(routers.refusal(unknown)).isEqualTo(Kind.UNAVAILABLE);
    }

    @Test
    void aSubmitThatMayHaveBeenSavedIsNeverRefused() {
        routers.others(leader).forEach(follower -> routers.world.cut(follower.machine, leader.machine));

        assertThat(routers.refusal(leader.send(front -> front.submit(key("sent"), buy(100)))))
                .isEqualTo(Kind.OUTCOME_UNKNOWN);
        assertThat(routers.refusal(leader.send(front -> front.submit(key("unsent"), buy(100)))))
                .isEqualTo(Kind.UNAVAILABLE);

        routers.world.healAll();
        routers.awaitReady();
        assertThat(routers.order("sent").filled()).isEqualTo(100_00);
        assertThat(routers.refusal(leader.send(front -> front.order(ANN, ref("unsent")))))
                .isEqualTo(Kind.NOT_FOUND);
    }

    @ParameterizedTest
    @EnumSource
    void aRepeatIsRecognisedBeforeAnythingThatWouldRefuseANewOrder(Obstacle obstacle) {
        long lifeMicros = obstacle == Obstacle.EXPIRY ? 100_000 : 60_000_000;
        Terms terms = new Terms(
                Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, routers.world.wallMicros() + lifeMicros);
        String id = routers.ask(front -> front.submit(key("a"), terms)).order().id();

        switch (obstacle) {
            case EXPIRY -> routers.runFor(100);
            case CLOSURE -> routers.play(new VenueEvent.Close("C0"));
            case KILL_SWITCH -> routers.ask(front -> front.change("risk", new DeskChange.SetKill(Kill.DESK, true)));
        }

        for (long waitMillis : List.of(20L, 2_000L)) {
            routers.runFor(waitMillis);
            assertThat(routers.ask(front -> front.submit(key("a"), terms))
                            .order()
                            .id())
                    .isEqualTo(id);
            assertThat(routers.refusal(leader.send(front -> front.submit(key("new"), terms))))
                    .isIn(Kind.INVALID, Kind.NOT_ALLOWED);
        }
        assertThat(routers.count(RouterEvent.REPEAT_FOUND_IN_MEMORY)).isOne();
        assertThat(routers.count(RouterEvent.REPEAT_FOUND_IN_ARCHIVE)).isOne();
    }

    private void slowDisks(long syncMillis) {
        routers.nodes.forEach(node -> node.machine.disk().setSyncDelay(Routers.exactly(syncMillis)));
    }

    private static OrderRef ref(String clientOrderId) {
        return new OrderRef.ByKey(key(clientOrderId));
    }

    private static Front.StreamListener into(List<Order> orders) {
        return new Front.StreamListener() {
            @Override
            public void changed(Order order, Cursor after) {
                orders.add(order);
            }

            @Override
            public void live(Cursor at) {}
        };
    }
}
