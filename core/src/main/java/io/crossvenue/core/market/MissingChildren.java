package io.crossvenue.core.market;

import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The resting children that may have left one book unreported: the feed has passed their expiry, or shows less at their
 * price than the desk has there. Their size is in doubt until their venue tells of them, since what the feed shows in
 * their place may be other firms'.
 */
final class MissingChildren {
    /** After a mass expiry the reports are on their way, and a query for each child would only hold them up. */
    private static final int ASKED_AT_ONCE = 8;

    private static final Comparator<Expiry> SOONEST_FIRST =
            Comparator.comparingLong(Expiry::venueMicros).thenComparing(expiry -> expiry.child.id());

    private final OwnBook ours;
    private final NavigableSet<Expiry> expiries = new TreeSet<>(SOONEST_FIRST);
    private final Set<Own> missing = new LinkedHashSet<>(0);

    private record Expiry(long venueMicros, Own child) {}

    MissingChildren(OwnBook ours) {
        this.ours = ours;
    }

    void expiresAt(Own child, long venueMicros) {
        expiries.add(new Expiry(venueMicros, child));
    }

    List<Own> inTheWay(Side taker, int price) {
        return missing.stream()
                .filter(child -> child.side() != taker && taker.cost(child.price() - price) <= 0)
                .limit(ASKED_AT_ONCE)
                .toList();
    }

    void feedReached(long venueMicros) {
        while (!expiries.isEmpty() && expiries.first().venueMicros <= venueMicros) {
            Expiry due = expiries.first();
            expiries.remove(due);
            add(due.child, ours.sizeOf(due.child));
        }
    }

    /** The doubt of so much size at the child's price lasts until the child is accounted for. */
    void add(Own child, long size) {
        missing.add(child);
        ours.doubt(owner(child), Claims.Kind.MISSING, child, size, Long.MIN_VALUE);
        ours.forgetOthers(child.side().opposite(), child.price());
    }

    /** A report from before the child's expiry does not say what became of the child then. */
    void accountedFor(Own child, long expireMicros, long asOfMicros) {
        if (missing.remove(child)) {
            ours.release(owner(child));
        }
        if (asOfMicros < expireMicros) {
            expiresAt(child, expireMicros);
        } else {
            expiries.remove(new Expiry(expireMicros, child));
        }
    }

    boolean isEmpty() {
        return expiries.isEmpty() && missing.isEmpty();
    }

    private static String owner(Own child) {
        return child.id() + "/missing";
    }
}
