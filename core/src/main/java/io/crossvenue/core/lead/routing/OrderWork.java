package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.VenueExpiry;
import io.crossvenue.core.market.ClaimPriority;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one leader remembers of one open order, beyond what the ledger holds. A successor starts without it. */
public final class OrderWork {
    public static final long NEVER = Long.MIN_VALUE;

    /** An immediate order stops sending after this long, unless its trader gave another time. */
    private static final long WORK_FOR_NS = 5_000 * Time.MILLIS;

    /** An immediate order stops waiting for a better price this long before its time is up, to take what there is. */
    private static final long LAST_ROUNDS_NS = 500 * Time.MILLIS;

    /** And a standing order this long before its expiry. Either keeps at least half of its time for waiting. */
    private static final long BEFORE_EXPIRY_NS = 2_000 * Time.MILLIS;

    /** However short an order's time, its first children have this long to commit and reach their venues. */
    private static final long FIRST_ROUND_NS = 100 * Time.MILLIS;

    final Backoff backoff = new Backoff();
    /** Its legs that wait for the desk's resting orders to get out of their way. */
    final List<SteppingAside.Wait> waits = new ArrayList<>(0);
    /** Those that took too long. It waits no more on their venues until their children have left after all. */
    final List<SteppingAside.Wait> waitedInVain = new ArrayList<>(0);
    /** The children for which it shows as paused. Each stays here until its venue has answered. */
    final List<String> unanswered = new ArrayList<>(0);

    /** In the round that shares the submit's entry: what the order could take when it was surveyed. */
    SteppingAside.@Nullable Choice arrival;
    /** It keeps its turn for as long as any of it waits. */
    @Nullable
    ClaimPriority turn;
    /** Null unless a share of it waits for a better price. */
    WaitingShares.@Nullable Share share;
    /** Until when it claims size that it will take once its resting child is back, if it does. */
    public long movingUntilNs = NEVER;
    /** The price at which it last rested, which the desk's other side may not cross until it is back. */
    public @Nullable Own reserved;
    /** The venue where it last rested. */
    public String reservedVenue = "";

    /** When its child left that venue. */
    public long leftNs = NEVER;

    public long reservedUntilNs = NEVER;
    /** When this leader last took an amendment of it, by the log's stamps. */
    public long amendedAtMicros;
    /** The order's cap on children when this leader last raised an alert for it, or 0. */
    int alertedCap;

    /** How many more children that amendment may cause without spending the order's cap. */
    public int amendmentChildren;

    long unplacedSinceNs = NEVER;
    long dueNs = NEVER;
    Time.Alarm alarm = Time.Alarm.NONE;

    private final long stopsSendingNs;

    /** The time now is between the two that are given. */
    OrderWork(Order order, long wallMicros, long latestMicros, long nowNs) {
        if (order.unanswered()) {
            order.unsettledChildren().forEach(child -> unanswered.add(child.id()));
        }
        // If wrong clocks dated it in the future, it may be of any age, and must not begin its time again.
        long ageMicros = Math.max(order.createdAtMicros() - wallMicros, latestMicros - order.createdAtMicros());
        stopsSendingNs = nowNs + workForNs(order.terms()) - ageMicros * 1_000;
    }

    /** How long a new immediate order may send children. A standing order always has as long before it. */
    static long workForNs(Terms terms) {
        int millis = terms.options().workForMillis();
        return millis == OrderOptions.UNSET ? WORK_FOR_NS : millis * Time.MILLIS;
    }

    /** Whether the order waits for size that no book shows yet. */
    public static boolean patient(Terms terms) {
        return !terms.immediate() || terms.options().workForMillis() > 0;
    }

    /** How long a new order may wait for a better price. */
    static long waitForNs(Terms terms, long createdAtMicros) {
        if (terms.immediate()) {
            return workForNs(terms) - lastRoundsNs(terms);
        }
        return lifeNs(terms, createdAtMicros) - beforeExpiryNs(terms, createdAtMicros);
    }

    private static long lifeNs(Terms terms, long createdAtMicros) {
        return terms.expireAtMicros() == 0
                ? Long.MAX_VALUE
                : Math.min(terms.expireAtMicros() - createdAtMicros, Long.MAX_VALUE / 1_000) * 1_000;
    }

    private static long beforeExpiryNs(Terms terms, long createdAtMicros) {
        return Math.min(lifeNs(terms, createdAtMicros) / 2, BEFORE_EXPIRY_NS);
    }

    /** How long an immediate order has left once it stops waiting. */
    public static long lastRoundsNs(Terms terms) {
        return terms.immediate() ? Math.min(workForNs(terms) / 2, LAST_ROUNDS_NS) : 0;
    }

    /** What is left of {@link #waitForNs}. */
    long waitLeftNs(Order order, Time time) {
        Terms terms = order.terms();
        long ageNs = terms.immediate()
                ? workForNs(terms) - timeLeftNs(terms, time.nowNs())
                : Math.max(0, time.wallMicros() - order.createdAtMicros()) * 1_000;
        return waitForNs(terms, order.createdAtMicros()) - ageNs;
    }

    /**
     * How long the order may wait for colleagues to step aside. Near its end that is still half of its time, since the
     * size behind them may be all that there is.
     */
    long asideLeftNs(Order order, Time time) {
        Terms terms = order.terms();
        long waitNs = waitLeftNs(order, time);
        long afterwardsNs = terms.immediate() ? lastRoundsNs(terms) : beforeExpiryNs(terms, order.createdAtMicros());
        return Math.max(waitNs, waitNs / 2 + afterwardsNs / 2);
    }

    boolean waitsAt(String venue) {
        return anyAt(waits, venue);
    }

    boolean waitedInVainAt(String venue) {
        waitedInVain.removeIf(wait -> wait.children().isEmpty());
        return anyAt(waitedInVain, venue);
    }

    private static boolean anyAt(List<SteppingAside.Wait> waits, String venue) {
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
        return unlessUntimed(terms, Math.max(timeLeftNs(terms, nowNs), arrival == null ? 0 : FIRST_ROUND_NS));
    }

    /** The same for a new order. */
    static long firstRoundNs(Terms terms) {
        return unlessUntimed(terms, Math.max(workForNs(terms), FIRST_ROUND_NS));
    }

    private static long unlessUntimed(Terms terms, long leftNs) {
        if (!terms.immediate()) {
            return VenueExpiry.UNLIMITED;
        } else if (terms.options().workForMillis() == 0) {
            return WORK_FOR_NS; // It asks for one round, and names no time.
        }
        return leftNs;
    }

    long timeLeftNs(Terms terms, long nowNs) {
        return terms.immediate() ? stopsSendingNs - nowNs : WORK_FOR_NS;
    }
}
