package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Reads from Kalshi's store of the account, which trails its engine by a time that the venue states only roughly. */
final class AccountReads {
    static final String ORDERS = "/portfolio/orders";
    static final String FILLS = "/portfolio/fills";
    static final int PAGE = 1_000;

    final RestPool pool;
    private final LongSupplier venueMicros;
    private long lagMicros;
    private boolean lagKnown;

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

    /** When a read that leaves now will have held, if the store trails as it last did. */
    long asOfMicros() {
        return nowMicros() - lagMicros;
    }

    /** Asks how far the store has come, which any later read has then reached too. */
    void askAsOf(Consumer<RestAnswer> failed, LongConsumer then) {
        long askedMicros = nowMicros();
        get("/exchange/user_data_timestamp", "as_of_time", failed, body -> {
            long asOfMicros = KalshiJson.time(body, "as_of_time");
            lagMicros = Math.max(0, askedMicros - asOfMicros);
            lagKnown = true;
            then.accept(asOfMicros);
        });
    }

    /** Until the store has said how far it trails, an old answer would pass for a fresh one, and a young child for a lost one. */
    void onceLagIsKnown(Consumer<RestAnswer> failed, Runnable then) {
        if (lagKnown) {
            then.run();
        } else {
            askAsOf(failed, asOfMicros -> then.run());
        }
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
