package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Reads from Kalshi's store of the account, which trails its engine. A read does not say for what time it holds. */
final class AccountReads {
    static final String ORDERS = "/portfolio/orders";
    static final String FILLS = "/portfolio/fills";
    static final int PAGE = 1_000;

    /** So a session asks for the store's time at most twice a second on behalf of its queries. */
    private static final long FRESH_MICROS = 500_000;

    final RestPool pool;
    private final LongSupplier venueMicros;
    private long statedMicros;
    private long statedAtMicros;
    private List<Waiter> waiting = List.of();
    private long waitingSinceMicros;

    private record Waiter(Consumer<RestAnswer> failed, Runnable then) {}

    AccountReads(RestPool pool, LongSupplier venueMicros) {
        this.pool = pool;
        this.venueMicros = venueMicros;
    }

    /** Kalshi's filters take whole seconds. */
    static long seconds(long micros) {
        return Math.max(0, micros / 1_000_000);
    }

    static String cursor(JsonNode page) {
        return page.path("cursor").asText("");
    }

    long nowMicros() {
        return venueMicros.getAsLong();
    }

    /** A read that leaves now holds for this time or a later one. The store can stall, so nothing is added for the time since it said so. */
    long asOfMicros() {
        return statedMicros;
    }

    /** Asks how far the store has come, which any later read has then reached too. */
    void askAsOf(Consumer<RestAnswer> failed, LongConsumer then) {
        get("/exchange/user_data_timestamp", "as_of_time", failed, body -> {
            statedMicros = KalshiJson.time(body, "as_of_time");
            statedAtMicros = nowMicros();
            then.accept(statedMicros);
        });
    }

    /** Runs the task once {@link #asOfMicros} is known. */
    void onceDated(Consumer<RestAnswer> failed, Runnable then) {
        if (statedAtMicros != 0) {
            then.run();
        } else {
            onceFreshlyDated(failed, then);
        }
    }

    /** The same, with a time that the store has just stated, if it will. Callers share a request, but not one whose answer may be lost. */
    void onceFreshlyDated(Consumer<RestAnswer> failed, Runnable then) {
        if (nowMicros() - statedAtMicros < FRESH_MICROS) {
            then.run();
            return;
        }
        if (waiting.isEmpty() || nowMicros() - waitingSinceMicros >= FRESH_MICROS) {
            List<Waiter> sharers = new ArrayList<>();
            waiting = sharers;
            waitingSinceMicros = nowMicros();
            askAsOf(
                    answer -> drain(sharers).forEach(waiter -> notRenewed(waiter, answer)),
                    asOfMicros -> drain(sharers).forEach(waiter -> waiter.then.run()));
        }
        waiting.add(new Waiter(failed, then));
    }

    /** The time that the store stated earlier is still true. But a read that would pass the rate limit has to wait. */
    private void notRenewed(Waiter waiter, RestAnswer answer) {
        if (statedAtMicros == 0 || answer.rateLimited()) {
            waiter.failed.accept(answer);
        } else {
            waiter.then.run();
        }
    }

    private static List<Waiter> drain(List<Waiter> waiters) {
        List<Waiter> all = List.copyOf(waiters);
        waiters.clear();
        return all;
    }

    /** An answer without that field is a failure, so that it cannot pass for an empty list. */
    void get(String uri, String field, Consumer<RestAnswer> failed, Consumer<JsonNode> then) {
        getAbout("", uri, field, failed, then);
    }

    void getAbout(String childId, String uri, String field, Consumer<RestAnswer> failed, Consumer<JsonNode> then) {
        pool.getAbout(childId, uri, answer -> {
            if (answer.ok() && answer.body().has(field)) {
                then.accept(answer.body());
            } else {
                failed.accept(answer);
            }
        });
    }
}
