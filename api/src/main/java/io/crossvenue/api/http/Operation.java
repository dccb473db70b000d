package io.crossvenue.api.http;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One call of the API.
 *
 * @param id its {@code operationId} in the OpenAPI document, and its label in the metrics
 * @param pool what it counts against until it has been answered; null if it is never turned away
 */
record Operation(String id, Access access, Capacity.@Nullable Pool pool, int bodyBytesMax, Work work) {
    /** These carry their caller's name to a leader, which checks the key itself. */
    private static final Set<String> CHECKED_BY_LEADER = Set.of(
            "submitOrder",
            "cancelOrder",
            "cancelOrders",
            "renewLease",
            "amendOrder",
            "getOrder",
            "listOrders",
            "explainOrder",
            "setKill");

    /** With no leader, health tells only what needs no key. The fault hooks are for drills, and must undo their own faults. */
    private static final Set<String> FOR_OUTAGES =
            Set.of("getHealth", "isolate", "cutLink", "isolateFromVenues", "skewClock", "slowDown");

    /** Whether the router must first make sure that it has not missed the key's revocation. */
    boolean confirmsKey() {
        return access != Access.ANYONE && !CHECKED_BY_LEADER.contains(id) && !FOR_OUTAGES.contains(id);
    }

    /** Whether it changes nothing although it is a POST. */
    boolean onlyAsks() {
        return id.equals("quoteOrder");
    }

    boolean isSubmit() {
        return id.equals("submitOrder");
    }

    boolean takesSheet() {
        return id.startsWith("upload");
    }

    /** Whether a full router closes a spare connection for it. A trader with no stream hears nothing of their orders. */
    boolean displacesSpare() {
        return id.equals("streamOrders");
    }

    /** Any other change is refused if its URL has a query. */
    boolean changeTakesQuery() {
        return id.equals("cancelOrders");
    }

    /** Who may make a call. */
    enum Access {
        ANYONE,
        TRADER,
        OPERATOR,
        /**
         * An operator whose key a leader confirms; or, while a shard has no leader in reach, whoever can read this router's
         * data folder. Otherwise nobody could help a cluster that cannot elect a leader without help.
         */
        RESCUER,
        /** An operator; or whoever can read this router's data folder, since every operator's key may be lost. */
        KEY_ISSUER,
        /** An operator; or whoever can read this router's data folder, since a shard that is down can keep every key from being confirmed. */
        STOPPER
    }

    /** Runs on the loop. It may throw a {@link Refusal} or a {@link Problem}, or fail with one. */
    @FunctionalInterface
    interface Work {
        CompletableFuture<HttpAnswer> answer(HttpCall call);
    }
}
