package io.crossvenue.lab.calls;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.lab.cluster.JsonCalls;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.scenario.Scenario;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Heavy but lawful uses of a cluster, by any trader but the first. Each blocks, and says what it achieved. */
final class Nuisances {
    private static final int QUOTES = 200;
    private static final int QUOTERS = 20;
    private static final int NEVER_FILLED = 1_000_000;
    private static final int FILLS = 60_000;
    private static final int SECONDS = 20;
    private static final int SWEEPER = QUOTERS + 1;
    private static final int HOARDER = QUOTERS + 2;
    private static final String SWEPT = Scenario.contractName(1);
    private static final String HOARDED = Scenario.contractName(2);

    private final JsonCalls calls;
    private final ClusterInfo cluster;
    private final int contracts;
    private final int leader;
    private int sent;

    Nuisances(LocalCluster cluster) {
        calls = cluster.calls();
        this.cluster = cluster.info();
        contracts = cluster.scenario().contracts();
        leader = cluster.leader();
    }

    String warmUp() {
        return paced(700, 700 * 2 * SECONDS, n -> submit(quoter(n), contract(n), "0.99", 20, "ioc"));
    }

    String idle() {
        Pace pace = new Pace(1);
        IntStream.rangeClosed(0, SECONDS / 4).forEach(second -> pace.awaitNext());
        return "";
    }

    /** Rests the quotes. What it returns moves each of them ten times a second. */
    Supplier<String> quote() {
        List<String> ids = IntStream.range(0, QUOTES)
                .mapToObj(n -> idOf(submit(quoter(n), contract(n), Door.LIMIT, NEVER_FILLED, "gtc")))
                .toList();
        return () -> paced(10 * QUOTES, 10 * QUOTES * SECONDS, n -> {
            Map<String, String> change = Map.of("limit", n / QUOTES % 2 == 0 ? "0.03" : Door.LIMIT);
            return calls.send("PATCH", url(quoter(n), "orders/" + ids.get(n % QUOTES)), key(quoter(n)), change);
        });
    }

    /** Fills one contract's books with offers of one. What it returns takes them all with one order. */
    Supplier<String> deepenBooks() {
        List<?> asks = Collections.nCopies(FILLS / cluster.venues().size(), List.of("0.50", 1));
        cluster.venues()
                .forEach(venue -> calls.call(
                        "PUT", venue.control() + "/book/" + SWEPT, null, Map.of("bids", List.of(), "asks", asks)));
        idle();
        return () -> {
            Pace pace = new Pace(1);
            String id = idOf(submit(SWEEPER, SWEPT, "0.60", FILLS, "gtc"));
            JsonNode order;
            do {
                pace.awaitNext();
                order = JsonCalls.await(call(SWEEPER, "GET", "orders/" + id, null));
            } while (pace.elapsedSec() < (order.path("filled").asInt() < FILLS ? SECONDS : SECONDS / 4));
            return "%,d fills of one, read each second"
                    .formatted(order.path("filled").asInt());
        };
    }

    /** One trader's, in one contract. */
    String rest(int orders) {
        return paced(1_500, orders, n -> submit(HOARDER, HOARDED, Door.LIMIT, 20, "gtc"));
    }

    String list() {
        long startNs = System.nanoTime();
        long listed = 0;
        String cursor = "";
        while (System.nanoTime() - startNs < SECONDS * 1_000_000_000L) {
            JsonNode page = JsonCalls.await(call(HOARDER, "GET", "orders?open=true&limit=1000" + cursor, null));
            listed += page.path("orders").size();
            cursor = page.hasNonNull("nextCursor")
                    ? "&cursor=" + page.path("nextCursor").asText()
                    : "";
        }
        return "%,d orders a second".formatted(listed / SECONDS);
    }

    /** With as many in flight at most as there are quotes, so the rate falls if the answers are slow. */
    private static String paced(int perSec, int count, IntFunction<CompletableFuture<?>> call) {
        Semaphore room = new Semaphore(QUOTES);
        AtomicInteger failed = new AtomicInteger();
        Pace pace = new Pace(perSec);
        for (int n = 0; n < count; n++) {
            pace.awaitNext();
            room.acquireUninterruptibly();
            var unused = call.apply(n).whenComplete((answer, failure) -> {
                failed.addAndGet(failure == null ? 0 : 1);
                room.release();
            });
        }
        room.acquireUninterruptibly(QUOTES);
        return "%,d calls at %,.0f a second, %,d failed".formatted(count, count / pace.elapsedSec(), failed.get());
    }

    private CompletableFuture<JsonNode> submit(
            int trader, String contract, String limit, int size, String timeInForce) {
        return call(trader, "POST", "orders", HttpDoor.order("n-" + sent++, contract, limit, size, timeInForce));
    }

    private CompletableFuture<JsonNode> call(int trader, String method, String path, @Nullable Object body) {
        return calls.start(method, url(trader, path), key(trader), body);
    }

    /** The two heaviest traders use the leader's router, where they can do the most harm. */
    private String url(int trader, String path) {
        int router = trader > QUOTERS ? leader : trader % cluster.routers().size();
        return cluster.routers().get(router).http() + "/v1/" + path;
    }

    private String key(int trader) {
        return cluster.traders().get(trader).key();
    }

    private String contract(int n) {
        return Scenario.contractName(3 + n % (contracts - 3));
    }

    private static int quoter(int n) {
        return 1 + n % QUOTERS;
    }

    private static String idOf(CompletableFuture<JsonNode> submit) {
        return JsonCalls.await(submit).path("orderId").asText();
    }
}
