package io.crossvenue.lab.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Status;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One order, against three routers that say only what each test makes them say. */
class TradingFloorTest implements Dialer {
    private final World world = new World(1);
    private final Loop loop = world.machine("lab").start().newLoop("floor");
    private final List<String> record = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();
    private final List<Dial> dials = new ArrayList<>();
    private int traders = 1;
    private int pausedRouter = -1;
    private CompletableFuture<Void> finished;
    private boolean onlyRouterZeroAnswers;

    @Test
    void anUnknownOutcomeIsRepeatedOnAnotherRouterUntilAcknowledged() {
        start("iocShare=1");

        step(() -> last().answer.unknown("504"));
        step(() -> last().answer.unavailable("503"));
        step(() -> last().answer.order(heard(Status.FILLED)));

        assertThat(requests)
                .extracting(Request::router)
                .hasSize(3)
                .startsWith(0)
                .containsOnlyOnce(0);
        assertThat(events()).containsExactly("submit", "retry", "unavailable", "retry", "ack", "report");
    }

    @Test
    void aRefusalIsRecordedOnlyIfNoAttemptCanHaveBeenSaved() {
        start("iocShare=1");

        step(() -> last().answer.unknown("504"));
        step(() -> last().answer.refused("422"));
        assertThat(events()).doesNotContain("refused");

        step(() -> dials.get(0).listener.streamed(heard(Status.FILLED)));
        assertThat(events()).endsWith("ack", "report");
    }

    @Test
    void anOrderThatNoRouterCanServeIsRefused() {
        start("iocShare=1");

        for (int i = 0; i < 3; i++) {
            step(() -> last().answer.unavailable("503"));
        }

        assertThat(events())
                .containsExactly("submit", "unavailable", "retry", "unavailable", "retry", "unavailable", "refused");
    }

    @Test
    void anOrderOverItsShareIsRefusedAtOnce() {
        start("iocShare=1");

        step(() -> last().answer.tooFast("429"));

        assertThat(events()).containsExactly("submit", "unavailable", "refused");
    }

    @ParameterizedTest
    @CsvSource({"iocShare=1,retry", "repeatInFlood=false,refused", "dropAfterMs=9000,refused"})
    void aFloodsRefusalIsTriedElsewhereByTradersWhoNeverDrop(String setting, String next) {
        start("iocShare=1", setting);

        step(() -> last().answer.flooded("429"));

        assertThat(events()).containsExactly("submit", "unavailable", next);
    }

    @Test
    void anOrderOverItsShareIsRepeatedWhileInDoubt() {
        start("iocShare=1");

        step(() -> last().answer.unknown("504"));
        step(() -> last().answer.tooFast("429"));

        assertThat(events()).containsExactly("submit", "retry", "unavailable", "retry");
    }

    @Test
    void anAttemptThatNeverLeftNeitherRaisesDoubtNorCountsAsARefusal() {
        start("iocShare=1");

        step(() -> last().answer.unsent("connection refused"));
        step(() -> last().answer.unavailable("503"));
        step(() -> last().answer.unavailable("503"));
        assertThat(events()).doesNotContain("refused");

        step(() -> last().answer.unavailable("503"));
        assertThat(events()).endsWith("refused");
    }

    @Test
    void aTraderWhoseLinesAreTurnedAwayAsksTheLastRouterApartFromThemAndOnlyOnce() {
        start("iocShare=1");
        step(() -> onlyRouterZeroAnswers = true);

        step(() -> dials.get(0).listener.down("reset"));
        world.runFor(Duration.ofSeconds(2));

        assertThat(dials).hasSizeGreaterThan(3);
        assertThat(requests).extracting(Request::router).containsExactly(0, 0);
    }

    @Test
    void neverEnteredEndsTheDoubtOfEarlierAttempts() {
        start("iocShare=1");

        step(() -> last().answer.unknown("504"));
        step(() -> last().answer.neverEntered("410"));

        assertThat(events()).containsExactly("submit", "retry", "refused");
    }

    @Test
    void aSilentRouterIsLeftWithinAFifthOfASecondAndTheStreamResumesFromItsCursor() {
        start("iocShare=1");
        step(() -> dials.get(0).listener.reached("c7"));

        pausedRouter = 0;
        world.runFor(Duration.ofMillis(200));

        assertThat(dials).extracting(Dial::router).containsExactly(0, 1);
        assertThat(dials.get(1).resume.cursor()).isEqualTo("c7");
        assertThat(requests).extracting(Request::router).containsExactly(0, 1);
    }

    @Test
    void aRouterThatStreamsIsKeptWhileItsProbesAreLateAndLeftOnceItStops() {
        start("iocShare=1");

        pausedRouter = 0;
        for (int i = 0; i < 10; i++) {
            step(() -> dials.get(0).listener.streamed(heard(Status.WORKING)));
        }
        assertThat(dials).hasSize(1);

        world.runFor(Duration.ofMillis(100));
        assertThat(dials).extracting(Dial::router).containsExactly(0, 1);
    }

    @Test
    void oneFailedLineMovesOnlyItsOwnTrader() {
        traders = 30;
        start("iocShare=1");
        assertThat(dials).hasSize(traders);

        step(() -> dials.get(0).listener.down("reset"));
        world.runFor(Duration.ofSeconds(1));

        assertThat(dials.subList(traders, dials.size()))
                .extracting(Dial::listener)
                .containsOnly(dials.get(0).listener);
    }

    @Test
    void aCancelWaitsForTheAcknowledgementAndIsRepeatedUntilItIsKnownToBeSaved() {
        start("iocShare=0", "cancelShare=1", "gtdLifeMs=[1000, 1000]");
        world.runFor(Duration.ofSeconds(1));
        assertThat(requests).extracting(Request::kind).containsExactly("submit");

        step(() -> last().answer.order(heard(Status.WORKING)));
        step(() -> last().answer.unknown("504"));
        step(() -> dials.get(0).listener.down("reset"));
        step(() -> last().answer.order(heard(Status.CANCELLING)));
        step(() -> dials.get(1).listener.down("reset"));

        assertThat(requests).extracting(Request::kind).containsExactly("submit", "cancel", "cancel", "cancel");
    }

    @Test
    void theRunWaitsThirtySecondsForAnOrderThatNeverEnds() {
        start("iocShare=1");
        step(() -> last().answer.order(heard(Status.WORKING)));

        world.runFor(Duration.ofSeconds(30));
        assertThat(finished).isNotDone();
        world.runFor(Duration.ofSeconds(2));
        assertThat(finished).isDone();
    }

    @Test
    void aSubmitThatWaitsTooLongInTheClientIsDroppedAndNeverLeaves() {
        start("iocShare=1", "dropAfterMs=250");

        step(() -> last().answer.waits());
        assertThat(events()).containsExactly("submit");
        world.runFor(Duration.ofMillis(100));

        assertThat(events()).containsExactly("submit", "refused");
        assertThat(last().answer.leaves()).isFalse();
    }

    @Test
    void aSubmitThatMayHaveBeenSavedIsNeverDropped() {
        start("iocShare=1", "dropAfterMs=350");

        step(() -> last().answer.unknown("504"));
        step(() -> last().answer.waits());
        world.runFor(Duration.ofSeconds(1));

        assertThat(events()).containsExactly("submit", "retry");
        assertThat(last().answer.leaves()).isTrue();
    }

    @Test
    void aSubmitWaitsInTheClientAtMostOnceForEachRouter() {
        start("iocShare=1");

        for (int held = 0; held < requests.size(); held++) {
            step(requests.get(held).answer::waits);
            world.runFor(Duration.ofSeconds(6));
        }

        assertThat(requests).extracting(Request::router).doesNotHaveDuplicates();
    }

    @Test
    void theSharesOfAPlanHoldEachOfItsTradersOnceAndOneRoutersEach() {
        assertThat(new TradingFloor.Plan(1, 2, "").split(3))
                .containsExactly(
                        new TradingFloor.Plan(1, 6, ""),
                        new TradingFloor.Plan(3, 6, ""),
                        new TradingFloor.Plan(5, 6, ""));
    }

    private void start(String... orderKeys) {
        String text = """
                {warmupSec: 0, durationSec: 1, traders: %d, orders: {perSec: 0, repeatShare: 0},
                 events: [{atSec: 0, do: burst, contract: C0, orders: 1, withinMs: 0, side: buy}]}
                """.formatted(traders);
        List<String> sets =
                List.of(orderKeys).stream().map(key -> "orders." + key).toList();
        TradingFloor floor = new TradingFloor(
                ScenarioFile.parse(text, "test", sets),
                TradingFloor.Plan.WHOLE,
                loop,
                this,
                new ClientRecord(record::add));
        step(() -> assertThat(floor.connect()).isNotDone());
        step(() -> finished = floor.trade(loop.wallMicros()));
    }

    private void step(Runnable action) {
        loop.execute(action);
        world.runFor(Duration.ofMillis(100));
    }

    private Request last() {
        return requests.get(requests.size() - 1);
    }

    private static OrderUpdate heard(Status status) {
        return new OrderUpdate(
                "1",
                "K1",
                status,
                0,
                OrderUpdate.Corrected.NOTHING,
                OrderUpdate.Money.UNKNOWN,
                OrderUpdate.Money.UNKNOWN,
                false);
    }

    private List<String> events() {
        return record.stream()
                .skip(1)
                .map(line -> line.replaceFirst(".*\"event\":\"(\\w+)\".*", "$1"))
                .toList();
    }

    @Override
    public TraderLine open(int trader, int router, TraderLine.Resume resume, TraderLine.Listener listener) {
        dials.add(new Dial(router, resume, listener));
        boolean turnedAway = onlyRouterZeroAnswers;
        loop.execute(turnedAway ? () -> listener.down("no leader") : listener::up);
        return new TraderLine() {
            @Override
            public void submit(PlannedOrder order, ReplyListener answer) {
                if (!turnedAway) {
                    submitAside(router, order, answer);
                }
            }

            @Override
            public void cancel(PlannedOrder order, String orderId, ReplyListener answer) {
                requests.add(new Request("cancel", router, answer));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public String interfaceOf(int trader) {
        return "test";
    }

    @Override
    public void submitAside(int router, PlannedOrder order, ReplyListener answer) {
        requests.add(new Request("submit", router, answer));
    }

    @Override
    public void readAside(int router, PlannedOrder order, String orderId, ReplyListener answer) {}

    @Override
    public void listOpenOrders(int router, int trader, Consumer<Boolean> answer) {}

    @Override
    public void readBook(int router, int trader, String contract, Consumer<Boolean> answer) {}

    @Override
    public void probe(int router, Consumer<Probed> answer) {
        if (router != pausedRouter) {
            loop.execute(() ->
                    answer.accept(!onlyRouterZeroAnswers ? Probed.READY : router == 0 ? Probed.UNREADY : Probed.DOWN));
        }
    }

    private record Request(String kind, int router, ReplyListener answer) {}

    private record Dial(int router, TraderLine.Resume resume, TraderLine.Listener listener) {}
}
