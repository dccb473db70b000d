package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.IdBars;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TokenRange;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.shard.leader.CancelAllHandler;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The routers' heaps have room for some dozens of orders. */
@Tag("slow")
class OrderBudgetTest {
    private final Routers routers = Routers.trading(1);

    @BeforeEach
    void shrinkTheHeaps() {
        routers.nodes.forEach(node -> node.machine.setHeapBytes(1 << 20));
        routers.leader().host.kill();
        routers.awaitReady();
    }

    @Test
    void quotingStopsFirstAndNewOrdersNextWhileCancelsMakeRoom() {
        routers.rest("quote");

        assertThat(countUntilRefused(n -> amend("quote", n), "much amended orders"))
                .isBetween(100, 999);
        assertThat(countUntilRefused(n -> submit("o" + n), "open orders")).isBetween(10, 999);
        assertThat(refusalOf(amend("o0", 9_000))).contains("memory");
        assertThat(refusalOf(submit("o0"))).as("a repeat").isEmpty();

        routers.cancel("quote");
        assertThat(refusalOf(submit("after"))).isEmpty();
        assertThat(refusalOf(amend("o0", 9_000))).isEmpty();
    }

    @Test
    void finishedOrdersGiveTheirRoomBack() {
        for (int n = 0; n < 1_500; n++) {
            assertThat(refusalOf(submit("o" + n))).isEmpty();
            routers.cancel("o" + n);
        }
    }

    @Test
    void positionsHaveABoundAndThoseWhoHoldOneGoOn() {
        String refusal = "";
        for (Iterator<Trader> traders = addTraders(5_000).iterator(); refusal.isEmpty(); ) {
            routers.offerAt("0.50");
            OrderKey key = new OrderKey(traders.next().name(), "C0", "first");
            refusal = refusalOf(front -> front.submit(key, Routers.buy(1)));
            routers.runFor(10);
        }

        assertThat(refusal).contains("positions have taken");
        assertThat(refusalOf(front -> front.submit(new OrderKey("t0", "C0", "second"), Routers.buy(1))))
                .isEmpty();
    }

    @Test
    @ExpectedToFail(value = "all holders share one bound on positions", withExceptions = MultipleFailuresError.class)
    void oneBrokersCustomersLeaveRoomForAnotherTradersPosition() {
        Trader broker = new Trader("acme", Role.BROKER, List.of(), Limits.UNSET);
        routers.ask(front -> front.change("ops", new DeskChange.PutTraders(List.of(broker))));
        String refusal = "";
        for (int n = 0; n < 5_000 && refusal.isEmpty(); n++) {
            routers.offerAt("0.50");
            OrderKey key = new OrderKey("acme", "C0", "o" + n);
            Terms terms = Routers.buy(1).with(OrderOptions.NONE.withAccount("c" + n));
            refusal = refusalOf(front -> front.submit(key, terms));
            routers.runFor(10);
        }
        assertThat(refusal).contains("positions have taken");

        assertSoftly(promise -> promise.assertThat(refusalOf(submit("first"))).isEmpty());
    }

    @Test
    @ExpectedToFail(
            value = "a new shard takes its share of the heap from the others, whatever they hold",
            withExceptions = MultipleFailuresError.class)
    void addingAShardClosesNoOther() {
        routers.nodes.stream().filter(node -> !node.host.alive()).forEach(Routers.Node::start);
        routers.awaitReady();
        int full = countUntilRefused(n -> submit("o" + n), "open orders");
        IntStream.range(0, full / 4).forEach(n -> routers.cancel("o" + n));
        routers.runFor(2_000);
        assertThat(refusalOf(submit("before"))).isEmpty();

        routers.askForShard(false);
        routers.runFor(20_000);

        assertSoftly(promise -> promise.assertThat(refusalOf(submit("after"))).isEmpty());
    }

    @Test
    void barredIdsHaveABoundForTheShardAndEachTraderKeepsAShare() {
        List<Trader> traders = addTraders(10);

        List<Long> barred = traders.stream()
                .map(trader -> IntStream.range(0, 1_000)
                        .takeWhile(n -> bars(trader.name(), "n" + n))
                        .count())
                .toList();

        assertThat(barred).allMatch(count -> count > 1);
        assertThat(400 * barred.stream().mapToLong(count -> count).sum())
                .as("bytes")
                .isLessThan((1 << 20) / 16);
        assertThat(bars("t0", "n0")).as("a repeat").isTrue();
        routers.runFor(IdBars.LASTS_MICROS / 1_000 + 1_000);
        assertThat(bars("t0", "later")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelAllsHaveABoundForTheShardAndEachThatSelectsAnOrderIsCarriedOut(boolean namedAsByFix) {
        List<Trader> traders = addTraders(20);
        traders.forEach(trader ->
                routers.ask(front -> front.submit(new OrderKey(trader.name(), "C0", "o"), Routers.RESTING)));
        routers.rest("quiet");
        routers.await(() -> routers.liveAtVenue() == traders.size() + 1);
        List<CompletableFuture<?>> idle = new ArrayList<>();
        List<CompletableFuture<?>> meant = new ArrayList<>();

        routers.result(routers.leader().send(front -> {
            for (Trader trader : traders) {
                for (int n = 1; n <= 500; n++) {
                    OrderSelection none = new OrderSelection(trader.name(), "", null, "a" + n, "");
                    RequestName name =
                            namedAsByFix ? new RequestName(n, false, RequestName.NONE.sent()) : RequestName.NONE;
                    idle.add(front.cancelAll(none, name, TokenRange.NONE, front.now()));
                }
                meant.add(front.cancelAll(new OrderSelection(trader.name(), "C0", null, "", ""), front.now()));
            }
            return front.cancelAll(OrderSelection.allOf("ann"), front.now());
        }));

        meant.forEach(routers::result);
        routers.await(() -> routers.liveAtVenue() == 0 && idle.stream().allMatch(CompletableFuture::isDone));
        assertThat(idle.stream()
                        .filter(answer -> !answer.isCompletedExceptionally())
                        .count())
                .as("under way, or waiting")
                .isBetween((long) traders.size(), (long) traders.size() * CancelAllHandler.UNDER_WAY_MAX - 1);
        assertThat(idle.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .map(answer -> routers.refused(answer.copy()).code())
                        .distinct())
                .containsOnly(RefusalCode.TOO_MANY);
    }

    private List<Trader> addTraders(int count) {
        List<Trader> traders = IntStream.range(0, count)
                .mapToObj(n -> new Trader("t" + n, Role.TRADER, List.of(), Limits.UNSET))
                .toList();
        routers.ask(front -> front.change("ops", new DeskChange.PutTraders(traders)));
        return traders;
    }

    private boolean bars(String trader, String id) {
        return routers.ask(
                front -> front.cancelOrBar(new OrderKey(trader, "C0", id)).handle((saved, failure) -> failure == null));
    }

    private int countUntilRefused(IntFunction<Function<Front, CompletableFuture<Front.Accepted>>> call, String advice) {
        for (int n = 0; n < 1_000; n++) {
            String refusal = refusalOf(call.apply(n));
            if (!refusal.isEmpty()) {
                assertThat(refusal).contains("memory", "cancel some " + advice);
                return n;
            }
        }
        return 1_000;
    }

    private String refusalOf(Function<Front, CompletableFuture<Front.Accepted>> call) {
        return routers.ask(
                front -> call.apply(front).handle((saved, failure) -> failure == null ? "" : failure.getMessage()));
    }

    private static Function<Front, CompletableFuture<Front.Accepted>> submit(String id) {
        return front -> front.submit(Routers.key(id), Routers.RESTING);
    }

    private static Function<Front, CompletableFuture<Front.Accepted>> amend(String order, int n) {
        return front -> front.amend(
                ANN, new OrderRef.ByKey(Routers.key(order)), new Amendment("a" + n, Sizes.of(101 + n % 2), 0));
    }
}
