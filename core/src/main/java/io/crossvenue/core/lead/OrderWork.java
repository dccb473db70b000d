package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.VenueExpiry;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one leader remembers of one open order, beyond what the ledger holds. A successor starts without it. */
final class OrderWork {
    static final long NEVER = Long.MIN_VALUE;

    /** An immediate order stops sending after this long, unless its trader gave another time. */
    private static final long WORK_FOR_NS = 5_000 * Time.MILLIS;

    /** With this much still to place, an order has more at stake in its price than in its time. */
    private static final long BLOCK_SIZE = 10_000;

    /** However short an order's time, its first children have this long to commit and reach their venues. */
    private static final long FIRST_ROUND_NS = 100 * Time.MILLIS;

    final Backoff backoff = new Backoff();
    /** Its legs that wait for the desk's resting orders to get out of their way. */
    final List<SteppingAside.Wait> waits = new ArrayList<>(0);
    /** The venues where that took too long. */
    final List<String> waitedInVain = new ArrayList<>(0);
    /** The sick venues that its notes say it has done without. */
    final List<String> passedOverAsSick = new ArrayList<>(0);
    /** The children for which it shows as paused. Each stays here until its venue has answered. */
    final List<String> unanswered = new ArrayList<>(0);

    /** In the round that shares the submit's entry: what the order could take when it was surveyed. */
    SteppingAside.@Nullable Choice arrival;
    /** Whether it has sent children to take, or waited to. */
    boolean hadARound;
    /** Whether any of its legs has waited for colleagues to step aside. */
    boolean hasWaited;
    /** Whether it has claimed size that it will take once its resting child is back. */
    boolean moving;
    /** The price at which it last rested, which the desk's other side may not cross until it is back. */
    @Nullable
    Own reserved;
    /** The venue where it last rested. */
    String reservedVenue = "";

    /** When its child left that venue. */
    long leftNs = NEVER;

    long reservedUntilNs = NEVER;
    /** When this leader last took an amendment of it, by the log's stamps. */
    long amendedAtMicros;
    /** The order's cap on children when this leader last raised an alert for it, or 0. */
    int alertedCap;

    /** How many more children that amendment may cause without spending the order's cap. */
    int amendmentChildren;

    long waitingForVenueSinceNs = NEVER;
    long unplacedSinceNs = NEVER;
    long dueNs = NEVER;
    Time.Alarm alarm = Time.Alarm.NONE;

    private final long stopsSendingNs;

    OrderWork(Order order, long wallMicros, long nowNs) {
        if (order.unanswered()) {
            order.unsettledChildren().forEach(child -> unanswered.add(child.id()));
        }
        hadARound = !order.children().isEmpty();
        stopsSendingNs = nowNs + workForNs(order.terms()) - Math.max(0, wallMicros - order.createdAtMicros()) * 1_000;
    }

    /** How long a new immediate order may send children. A standing order always has as long before it. */
    static long workForNs(Terms terms) {
        int millis = terms.options().workForMillis();
        return millis == OrderOptions.UNSET ? WORK_FOR_NS : millis * Time.MILLIS;
    }

    /** Whether the order waits for size that no book shows yet. */
    static boolean patient(Terms terms) {
        return !terms.immediate() || terms.options().workForMillis() > 0;
    }

    /** Whether time matters enough to the order that it may give up a little price for it. */
    static boolean hurried(Terms terms, long sizeToPlace) {
        return !patient(terms) && sizeToPlace < BLOCK_SIZE;
    }

    boolean waitsAt(String venue) {
        for (int i = 0; i < waits.size(); i++) {
            if (waits.get(i).way().venue().equals(venue)) {
                return true;
            }
        }
        return false;
    }

    /** The size of its legs that wait. */
    long waitingSize() {
        long size = 0;
        for (int i = 0; i < waits.size(); i++) {
            size += waits.get(i).size();
        }
        return size;
    }

    /** How long a child that is proposed now may wait to be written. */
    long sendForNs(Terms terms, long nowNs) {
        if (!terms.immediate()) {
            return VenueExpiry.UNLIMITED;
        } else if (terms.options().workForMillis() == 0) {
            return WORK_FOR_NS; // It asks for one round, and names no time.
        }
        return Math.max(timeLeftNs(terms, nowNs), arrival == null ? 0 : FIRST_ROUND_NS);
    }

    long timeLeftNs(Terms terms, long nowNs) {
        return terms.immediate() ? stopsSendingNs - nowNs : WORK_FOR_NS;
    }
}
