package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client finds on coming back, after its own absence or its router's. */
@Tag("slow")
class ReturningClientsTest {
    private static final Terms RESTING = new Terms(Side.BUY, Outcome.YES, 100_00, 1_000, TimeInForce.GTC, 0);

    @Test
    void aStreamCutShortInItsOpeningStillTellsOfTheRestAndOfWhatEndedSince() {
        Routers routers = Routers.trading(1);
        for (String id : List.of("told", "untold")) {
            routers.ask(front -> front.submit(key(id), RESTING));
            routers.runFor(100);
        }
        routers.trade("long gone", 10);
        routers.runFor(3_000);
        Cursor afterFirst = opening(routers, Cursor.START).get(0).after;

        routers.ask(front -> front.cancel(ANN, new OrderRef.ByKey(key("told"))));
        routers.runFor(3_000);

        assertThat(opening(routers, afterFirst))
                .extracting(told -> told.order.key().clientOrderId() + " " + told.order.status())
                .containsExactly("untold WORKING", "told CANCELLED");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRestartedRouterIsNotReadyUntilItHasTheWholeDesk(long seed) {
        Routers routers = Routers.trading(seed);
        for (int n = 1; n <= 200; n++) {
            DeskChange change = new DeskChange.PutContracts(List.of(new Contract("C" + n, "", List.of())));
            routers.ask(front -> front.change("olga", change));
        }
        Routers.Node restarted = routers.follower();
        restarted.host.kill();
        restarted.start();

        List<Integer> readyAt = new ArrayList<>();
        routers.result(restarted.send(front -> {
            front.onDeskChange(() -> readyAt.add(front.ready() ? front.desk().revision() : 0));
            return CompletableFuture.completedFuture(front);
        }));
        routers.awaitReady();

        assertThat(readyAt).isNotEmpty().isSubsetOf(0, 201);
    }

    @Test
    void aRouterThatHasNotHeardOfATradersNewKeysListsNothingForThem() {
        Routers routers = Routers.trading(1);
        Routers.Node other = routers.follower();
        List<CompletableFuture<?>> lists = new ArrayList<>();
        var change = routers.leader().send(front -> front.change("olga", new DeskChange.PutTraders(List.of(ANN))));
        for (int i = 0; i < 500; i++) {
            lists.add(other.send(front -> front.orders(ANN.name(), true, Cursor.START, 1)));
            routers.world.runFor(Duration.ofNanos(20_000));
        }
        routers.result(change);

        assertThat(lists).anyMatch(CompletableFuture::isCompletedExceptionally);
    }

    private static List<Told> opening(Routers routers, Cursor from) {
        return routers.ask(front -> {
            List<Told> told = new ArrayList<>();
            CompletableFuture<List<Told>> opened = new CompletableFuture<>();
            front.stream(ANN.name(), from, new Front.StreamListener() {
                @Override
                public void changed(Order order, Cursor after) {
                    told.add(new Told(order, Cursor.parse(after.text())));
                }

                @Override
                public void live(Cursor at) {
                    opened.complete(List.copyOf(told));
                }
            });
            return opened;
        });
    }

    private record Told(Order order, Cursor after) {}
}
