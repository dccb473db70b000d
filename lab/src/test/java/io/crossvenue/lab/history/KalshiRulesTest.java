package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueEvent;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules that Kalshi publishes and the simulated venue lacks. Each is added by rewriting the venue's answers. */
@Tag("slow")
class KalshiRulesTest {
    private final Routers routers = Routers.onKalshi(1);
    private UnaryOperator<String> rewrite = UnaryOperator.identity();

    /** The venue fills all 100. Its answers say that the child had been decreased to 40, and that those filled. */
    @Test
    void aChildThatIsReducedByHandAndThenFillsEndsOnlyItsOrder() {
        connect(routers, Map.of());
        routers.rest("resting");
        routers.runFor(1_000);

        rewrite = answer -> answer.replace("count_fp\":\"100.00", "count_fp\":\"40.00");
        show(List.of(), List.of(level("0.01")));
        routers.runFor(3_000);
        rewrite = UnaryOperator.identity();

        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
        assertThat(routers.order("resting").filled()).isEqualTo(40_00);
        routers.offerAt("0.40");
        routers.runFor(100);
        assertThat(routers.trade("next", 10).filled()).isEqualTo(10_00);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReductionThatOnlyTheAnswerToACancelShowsEndsItsOrder(boolean onlyAListShowsTheEnd) {
        connect(routers, Map.of());
        routers.rest("resting");
        rewrite = answer -> (onlyAListShowsTheEnd ? withOrdersOnlyInLists(answer) : answer)
                .replace("reduced_by\":\"100.00", "reduced_by\":\"40.00");

        OrderRef order = new OrderRef.ByKey(Routers.key("resting"));
        var unused = routers.send(front -> front.amend(Routers.ANN, order, new Amendment("lower", 0, 3_900)));
        routers.runFor(onlyAListShowsTheEnd ? 90_000 : 3_000);

        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
        assertThat(routers.childrenAtVenue()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBidMovesToAnotherVenuesOfferOnlyInAPauseThatTakesCancels(boolean takesCancels) {
        Routers two = Routers.onKalshi(1, Map.of("protocol", "kalshi"), "birch");
        Kill birch = new Kill(Kill.Scope.VENUE, "birch");
        two.startBirch();
        two.runFor(10_000); // Only new connections are rewritten.
        connect(two, Map.of());
        two.ask(front -> front.change("ops", new DeskChange.SetKill(birch, true)));
        two.rest("resting");
        two.ask(front -> front.change("ops", new DeskChange.SetKill(birch, false)));
        rewrite = answer -> answer.replace("trading_active\":true", "trading_active\":false")
                .replace("exchange_active\":true", "exchange_active\":" + takesCancels);
        two.runFor(3_000);
        assertThat(two.liveAtVenue()).isOne();

        PlainVenues.offer(two.birch, "C0", "0.35");
        two.runFor(3_000);

        assertThat(two.order("resting").filled()).isEqualTo(takesCancels ? 100_00 : 0);
    }

    @ParameterizedTest
    @CsvSource({"404, 4", "503, 24"})
    void groupsThatCannotBeMadeAreThenAskedForOnlyByAChild(int status, int requestsMax) {
        AtomicInteger requests = new AtomicInteger();
        rewrite = answer -> answer.contains("{\"order_group_id\"") && requests.incrementAndGet() > 0
                ? answer.replaceFirst("HTTP/1.1 201", "HTTP/1.1 " + status)
                        .replace("{\"order_group_id\"", "{\"code\":\"insufficient_shard_balance\",\"other\"")
                : answer;
        connect(routers, Map.of());
        routers.runFor(60_000);
        assertThat(requests.get()).isBetween(1, requestsMax);

        rewrite = UnaryOperator.identity();
        routers.offerAt("0.40");
        routers.runFor(100);
        assertThat(routers.trade("funded", 10).filled()).isEqualTo(10_00);
    }

    /** Reads that give whole seconds would look like this for a young child. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCancelByHandInABreakEndsItsOrderThoughAReadShowsNoTimePassing(boolean acknowledged) {
        rewrite = answer -> answer.replaceAll(
                "\"created_time\":(\"[^\"]*\"),\"last_update_time\":\"[^\"]*\"",
                "\"created_time\":$1,\"last_update_time\":$1");
        connect(routers, Map.of());
        if (!acknowledged) {
            routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ACK, 1), 0.1));
        }
        routers.ask(front -> front.submit(Routers.key("resting"), Routers.RESTING));
        routers.runFor(100);

        routers.play(new VenueEvent.Cut(1.0));
        routers.play(new VenueEvent.CancelByHand(null));
        routers.runFor(12_000);

        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aRequestIsNotRepeatedBeforeItsRetryAfterAndOthersGoOn() {
        connect(routers, Map.of());
        routers.offerAt("0.40");
        AtomicInteger reads = new AtomicInteger();
        rewrite = answer -> answer.contains("balance_dollars") && reads.incrementAndGet() == 1
                ? answer.replaceFirst("HTTP/1.1 200 OK", "HTTP/1.1 429 No\r\nRetry-After: 20")
                : answer;
        routers.await(() -> reads.get() == 1);

        assertThat(routers.trade("meanwhile", 10).filled()).isEqualTo(10_00);
        routers.runFor(19_000);
        assertThat(reads).hasValue(1);
        routers.runFor(5_000);
        assertThat(reads).hasValueGreaterThan(1);
    }

    @Test
    void aBidBelowTheCoarsestTickIsTaken() {
        connectToATaperedMarket();
        show(List.of(level("0.006")), List.of());
        routers.runFor(100);

        routers.ask(front ->
                front.submit(Routers.key("sell"), new Terms(Side.SELL, Outcome.YES, 100_00, 0, TimeInForce.IOC, 0)));
        routers.runFor(1_000);

        assertThat(routers.order("sell").filled()).isEqualTo(100_00);
    }

    /** The simulated venue would take any tenth of a cent. An offer between two of a band's prices is left from an earlier grid. */
    @ParameterizedTest
    @CsvSource({"GTC, 400, 0.99, 370", "GTC, 5500, 0.99, 5300", "IOC, 9800, 0.953, 9530", "IOC, 6000, 0.503, 5100"})
    void aChildKeepsToTheTickOfItsBand(TimeInForce timeInForce, int limit, String offer, int price) {
        connectToATaperedMarket();
        show(List.of(), List.of(level(offer)));
        routers.runFor(100);

        routers.ask(front ->
                front.submit(Routers.key("buy"), new Terms(Side.BUY, Outcome.YES, 100_00, limit, timeInForce, 0)));
        routers.runFor(1_000);

        assertThat(routers.order("buy").children())
                .extracting(child -> child.intent().price())
                .containsExactly(price);
    }

    private static String withOrdersOnlyInLists(String answer) {
        return answer.contains("{\"order\":")
                ? answer.replace("200 OK", "503 No")
                : answer.replace("user_order\"", "lost\"");
    }

    private void connectToATaperedMarket() {
        rewrite = answer -> answer.replaceAll("\"price_ranges\":\\[[^]]*]", """
                "price_ranges": [{"start": "0.0000", "end": "0.1000", "step": "0.0010"},
                 {"start": "0.1000", "end": "0.9000", "step": "0.0100"}, {"start": "0.9000", "end": "1.0000", "step": "0.0010"}]""");
        connect(routers, Map.of("tick", "0.001", "fee", Map.of("taker", Map.of("quadratic", "0.07"))));
    }

    private void connect(Routers cluster, Map<String, ?> settings) {
        KalshiFront.rewriteAnswers(cluster, answer -> rewrite.apply(answer));
        Map<String, Object> all = new HashMap<>(settings);
        all.put("protocol", "kalshi");
        cluster.restartVenueWith(all);
        cluster.runFor(10_000);
    }

    private void show(List<OtherOrders.Order> bids, List<OtherOrders.Order> asks) {
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", new OtherOrders(bids, asks)));
    }

    private static OtherOrders.Order level(String price) {
        return new OtherOrders.Order(new BigDecimal(price), 1_000);
    }
}
