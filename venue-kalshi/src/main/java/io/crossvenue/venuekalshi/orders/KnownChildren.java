package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a session has learned of its children. Kalshi has one account for all shards, so a child's client id begins with its
 * session's name. Kalshi cancels and reads an order only by its own id for it, which this remembers. To forget one costs a search.
 */
final class KnownChildren {
    /** Kalshi rests no more on one exchange shard. */
    private static final int LIVE_MAX = 200_000;

    private static final int ENDED_MAX = 10_000;

    private final String prefix;
    private final Map<String, Known> live = new LinkedHashMap<>();
    private final Map<String, Known> ended = new LinkedHashMap<>();
    private final Map<String, Known> byOrderId = new HashMap<>();
    private long count;

    static final class Known {
        final String childId;
        /** See {@link KnownChildren#count}. */
        final long serial;

        @Nullable
        String orderId;

        /** Its cancel leaves as soon as its id at the venue is known. */
        @Nullable
        Runnable cancelWhenFound;

        boolean sentHere;

        /** Kalshi has shown it resting, so a person could have cancelled it. */
        boolean rested;

        int cancelsUnanswered;

        /** Its whole size, as the router last gave it or was told it; 0 if neither has happened. */
        long size;

        /** The size that Kalshi's answer to one of this session's cancels has shown it to remove; else 0. */
        long removedHere;

        /** The stream's word that it was cancelled, if that has overtaken the answer to a cancel. */
        @Nullable
        KalshiOrder heldEnd;

        /** Until when its end waits for that answer. It is set when the end is first seen. */
        @Nullable
        Long proofDueNs;

        /** Searches have not found it among the orders from before this time on the venue's clock; 0 if nothing is known. */
        long searchFromMicros;
        /** If it was not held up on its way, Kalshi had it by this time. 0 if that is not known, or has been searched. */
        long likelyByMicros;

        private Known(String childId, long serial) {
            this.serial = serial;
            this.childId = childId;
        }
    }

    KnownChildren(String session) {
        prefix = session + ":";
    }

    /** A child with a higher serial came later, or has been forgotten since. */
    long count() {
        return count;
    }

    String clientId(String childId) {
        return prefix + childId;
    }

    boolean isOurs(JsonNode orderOrFill) {
        return orderOrFill.path("client_order_id").asText("").startsWith(prefix);
    }

    /** The child's id in another session's order, or null if the order has none. The router tells whose it is. */
    static @Nullable String childIdIn(JsonNode order) {
        String clientId = order.path("client_order_id").asText("");
        int colon = clientId.lastIndexOf(':');
        return colon < 0 ? null : clientId.substring(colon + 1);
    }

    Known of(String childId) {
        Known child = ended.get(childId);
        if (child == null) {
            child = live.computeIfAbsent(childId, id -> new Known(id, ++count));
            trim(live, LIVE_MAX);
        }
        return child;
    }

    @Nullable
    Known byOrderId(String orderId) {
        return byOrderId.get(orderId);
    }

    /** The client id must be one of this session's. */
    Known found(String clientId, String orderId, boolean hasEnded) {
        Known child = of(clientId.substring(prefix.length()));
        child.orderId = orderId;
        byOrderId.put(orderId, child);
        Runnable cancel = child.cancelWhenFound;
        child.cancelWhenFound = null;
        if (hasEnded) {
            ended(child);
        } else if (cancel != null) {
            cancel.run();
        }
        return child;
    }

    boolean hasEnded(Known child) {
        return ended.containsKey(child.childId);
    }

    void ended(Known child) {
        live.remove(child.childId);
        ended.put(child.childId, child);
        trim(ended, ENDED_MAX);
    }

    private void trim(Map<String, Known> children, int most) {
        if (children.size() > most) {
            Known oldest = children.values().iterator().next();
            children.remove(oldest.childId);
            byOrderId.remove(oldest.orderId);
        }
    }
}
