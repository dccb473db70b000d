package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.router.QueueLimits;
import io.crossvenue.router.RecentShares;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The queue in which new orders wait for a leader's thread, with traders and brokers' customers taking turns. Only a slice of them is let in
 * before the thread must see to its sockets again, so Raft, cancels, venues' reports and feeds always come first, and new
 * orders get the time left.
 *
 * <p>A flood is told from a stall by how fast orders come: a cold or paused leader is slow, but its queue grows only
 * at the desk's usual pace. In a flood the queue is cut and kept short. When it is full, each arrival costs whoever has
 * lately sent most an order.
 *
 * <p>A backlog that is mostly for one contract is a rush on news, which passes within seconds. It may grow longer,
 * and waits apart, so that other contracts' orders get every second turn.
 */
public final class OrderQueue<T> {
    static final int SLICE = 32;
    static final int SLICE_MAX = 256;

    /** While reports are behind, outside a flood. A price's fall brings thousands, and must not stop the desk. */
    static final int SLICE_BEHIND = 8;

    /** Outside a flood, reports that wait for less than this are no sign of too many orders. */
    static final long BEHIND_NS = 20 * Time.MILLIS;

    /**
     * Once reports have been behind for this long, no slice is over {@link #SLICE}. A turn reads only so many reports, so large
     * slices would make turns long, and leave the reports further behind with each.
     */
    static final long LATE_NS = 500 * Time.MILLIS;

    /** After this long every slice is the least, in case orders have many children. A price's fall is over sooner. */
    static final long VERY_LATE_NS = 5_000 * Time.MILLIS;

    /** While messages wait this long for the wire thread, slices are the least, and a pause follows each. */
    static final long WIRE_LATE_NS = 100 * Time.MILLIS;

    /** The pause is this part of that wait. Short slices alone would not do, since this thread may have time to spare. */
    private static final int LAG_PER_PAUSE = 10;

    private static final long PAUSE_MAX_NS = 50 * Time.MILLIS;

    /** A flood has passed once no order has been shed for this long. */
    static final long CALM_NS = 1_000 * Time.MILLIS;

    /** As many may wait as were let in during the last period of this length. */
    static final long PERIOD_NS = 500 * Time.MILLIS;

    /** A long queue that has not cleared in this time is a flood, however slowly it grew, unless it is draining. */
    static final long BACKLOG_MAX_NS = 10_000 * Time.MILLIS;

    /** A queue that is draining gets this much longer, again and again, while it loses a tenth of its length each time. */
    private static final long DRAINING_NS = 2_000 * Time.MILLIS;

    /** A flood's queue is short at first, since most of it waits for clients' connections. A longer wait makes them open more. */
    private static final int SEEN_OF_BURST = 3;

    /** At first a rush may queue this many bursts. */
    static final int BURSTS_IN_A_RUSH = 4;

    /** Cold code makes turns long. The next slice has an order for each such time of the turn. */
    private static final long PACE_NS = 500_000;

    /** Slower, for the cancels' sake, but above a desk's peak, or short slices would keep the queue full by themselves. */
    private static final long FLOOD_PACE_NS = 1_000_000;

    /** A new leader's backlog has one line. It is everyone's, and taking turns would only time out the busiest traders' orders. */
    private static final String EVERYONE = "";

    private final Time time;
    private final QueueLimits limits;
    private final LongSupplier reportsBehindNs;
    private final LongSupplier wireLagNs;
    private final Outcomes<T> outcomes;
    private final RecentShares shares;
    private final RoundRobin<Waiting<T>> waiting = new RoundRobin<>();

    /** The orders for {@link #rushContract}, if there is one. A flood has none. */
    private final RoundRobin<Waiting<T>> rushing = new RoundRobin<>();

    private String rushContract = "";
    private boolean rushGoesNext;
    private int sliceLeft = SLICE;
    private long firstOfferNs;
    private long floodUntilNs;
    private long backlogBeganNs;
    private long backlogMayLastNs = BACKLOG_MAX_NS;
    private int drainingFrom;
    private long countBeganNs;
    private long offeredBeforeCount;
    private long periodBeganNs;
    private long offered;
    private int admitted;
    private int admittedLastPeriod;

    /** The contract that leads the backlog's orders, and by how many, as Boyer and Moore's majority vote finds them. */
    private String leadingContract = "";

    private long lead;

    /** Each order that is offered ends in one of these. */
    public interface Outcomes<T> {
        void admit(T order);

        /** There is a flood, and no room for this order. */
        void shed(T order);

        /** It has waited for as long as any may. */
        void timeOut(T order);
    }

    private record Waiting<T>(String trader, String contract, T order, long sinceNs) {}

    /**
     * @param reportsBehindNs for how long venues' reports have been waiting to be heard; negative if none is
     * @param wireLagNs how long a message to a venue waits for the wire thread
     */
    public OrderQueue(
            Time time, QueueLimits limits, LongSupplier reportsBehindNs, LongSupplier wireLagNs, Outcomes<T> outcomes) {
        this.wireLagNs = wireLagNs;
        this.time = time;
        this.limits = limits;
        this.reportsBehindNs = reportsBehindNs;
        this.outcomes = outcomes;
        floodUntilNs = time.nowNs();
        periodBeganNs = floodUntilNs;
        shares = new RecentShares(floodUntilNs);
    }

    public void offer(String trader, String contract, T order) {
        long nowNs = time.nowNs();
        firstOfferNs = offered == 0 ? nowNs : firstOfferNs;
        shares.count(trader, nowNs);
        if (nowNs - periodBeganNs >= PERIOD_NS) {
            periodBeganNs = nowNs;
            admittedLastPeriod = admitted;
            admitted = 0;
            if (offered < limits.backlog()) {
                // What a new leader inherits came over a whole outage, and says nothing of the pace.
                countBeganNs = nowNs;
                offeredBeforeCount = offered;
            }
        }
        if (++offered == limits.backlog() + 1) {
            takeAll().forEach(this::add);
        }
        leadingContract = lead == 0 ? contract : leadingContract;
        lead += contract.equals(leadingContract) ? 1 : -1;
        if (size() <= limits.inFlood()) {
            lead = 0;
            rushContract = rushing.size() == 0 ? "" : rushContract;
            backlogBeganNs = nowNs;
            backlogMayLastNs = BACKLOG_MAX_NS;
            drainingFrom = 0;
            countBeganNs = nowNs;
            offeredBeforeCount = offered - waiting.size();
        } else if (backlogIsFlood(nowNs)) {
            floodUntilNs = nowNs + CALM_NS;
            rushContract = "";
            takeAll().forEach(each -> addInFlood(each, nowNs));
        }
        Waiting<T> arrival = new Waiting<>(trader, contract, order, nowNs);
        if (flooded(nowNs)) {
            addInFlood(arrival, nowNs);
        } else {
            add(arrival);
            if (lead > limits.inFlood() && isRush() && !leadingContract.equals(rushContract)) {
                rushContract = leadingContract;
                takeAll().forEach(this::add);
            }
        }
        drain();
    }

    /** Whether a rush waits here, and is young enough to pass. */
    public boolean bearsRush() {
        return rushing.size() > limits.inFlood() && time.nowNs() - backlogBeganNs <= BACKLOG_MAX_NS;
    }

    /** For how long the next order has waited. A flood's queue is kept short, so it counts as the longest wait. */
    public long waitNs() {
        long nowNs = time.nowNs();
        return flooded(nowNs)
                ? waitMaxNs()
                : size() == 0 ? 0 : nowNs - nextQueue().first().sinceNs;
    }

    private void add(Waiting<T> order) {
        RoundRobin<Waiting<T>> queue = order.contract.equals(rushContract) ? rushing : waiting;
        queue.add(offered <= limits.backlog() ? EVERYONE : order.trader, order);
    }

    private List<Waiting<T>> takeAll() {
        List<Waiting<T>> all = new ArrayList<>(size());
        while (size() > 0) {
            all.add(removeNext());
        }
        return all;
    }

    private int size() {
        return waiting.size() + rushing.size();
    }

    private RoundRobin<Waiting<T>> nextQueue() {
        return rushing.size() > 0 && (rushGoesNext || waiting.size() == 0) ? rushing : waiting;
    }

    private Waiting<T> removeNext() {
        Waiting<T> next = nextQueue().remove();
        rushGoesNext = !rushGoesNext;
        return next;
    }

    private boolean isRush() {
        return lead > (offered - offeredBeforeCount) / 4;
    }

    /** Once a rush has lasted for as long as an order may wait, as many may queue as will be let in before then. */
    private long borneInRush(long nowNs) {
        return nowNs - backlogBeganNs <= waitMaxNs() ? (long) BURSTS_IN_A_RUSH * limits.burst() : admittedInTime();
    }

    /** The longest queue whose last order would not time out, at the present pace. */
    private long admittedInTime() {
        return admittedLastPeriod * (waitMaxNs() / PERIOD_NS - 1);
    }

    private long waitMaxNs() {
        return limits.waitMaxMillis() * Time.MILLIS;
    }

    /**
     * Most of an outage's backlog waits in the clients, which send an order for each that is answered. Its pace is then the
     * leader's own, and shows no flood.
     */
    private boolean keepsUpWithInherited() {
        return backlogBeganNs - firstOfferNs <= waitMaxNs() && size() < Math.min(limits.backlog(), admittedInTime());
    }

    private boolean backlogIsFlood(long nowNs) {
        long borne = offered <= limits.backlog()
                ? limits.backlog()
                : Math.max(admittedLastPeriod, isRush() ? borneInRush(nowNs) : 0);
        long atOnce = Math.max(limits.burst(), borne);
        long atUsualPace = limits.usualPerSec() * ((nowNs - countBeganNs) / Time.MILLIS) / 1_000;
        boolean tooFast = offered - offeredBeforeCount >= atOnce + atUsualPace && !keepsUpWithInherited();
        return (tooFast && size() >= Math.max(limits.burst() / SEEN_OF_BURST, borne))
                || (backlogIsStuck(nowNs) && size() >= atOnce);
    }

    /** The first look compares the queue with its greatest length, and each later one with its length at the last. */
    private boolean backlogIsStuck(long nowNs) {
        long lastedNs = nowNs - backlogBeganNs;
        if (lastedNs <= BACKLOG_MAX_NS) {
            drainingFrom = Math.max(drainingFrom, size());
        } else if (lastedNs > backlogMayLastNs && size() < drainingFrom - drainingFrom / 10) {
            drainingFrom = size();
            backlogMayLastNs = lastedNs + DRAINING_NS;
        }
        return lastedNs > backlogMayLastNs;
    }

    private void addInFlood(Waiting<T> arrival, long nowNs) {
        if (waiting.size() < limits.inFlood()) {
            waiting.add(arrival.trader, arrival);
            return;
        }
        floodUntilNs = nowNs + CALM_NS;
        String busiest = waiting.greatest(shares::sent);
        if (shares.sent(busiest) > shares.sent(arrival.trader)) {
            Waiting<T> displaced = waiting.removeNewest(busiest);
            waiting.add(arrival.trader, arrival);
            outcomes.shed(displaced.order);
        } else {
            outcomes.shed(arrival.order);
        }
    }

    private boolean flooded(long nowNs) {
        return nowNs - floodUntilNs < 0;
    }

    private void drain() {
        while (size() > 0) {
            long nowNs = time.nowNs();
            if (nowNs - nextQueue().first().sinceNs > waitMaxNs()) {
                outcomes.timeOut(removeNext().order);
            } else if (sliceLeft == 0) {
                return;
            } else {
                if (--sliceLeft == 0) {
                    // A timer, since a loop runs queued tasks until none is left before it reads a socket.
                    time.after(0, () -> nextSlice(nowNs));
                }
                admitted++;
                outcomes.admit(removeNext().order);
            }
        }
    }

    private void nextSlice(long lastEndedNs) {
        long lagNs = wireLagNs.getAsLong();
        if (lagNs >= WIRE_LATE_NS) {
            time.after(Math.min(lagNs / LAG_PER_PAUSE, PAUSE_MAX_NS), () -> {
                sliceLeft = SLICE_BEHIND;
                drain();
            });
            return;
        }
        long nowNs = time.nowNs();
        long turnNs = nowNs - lastEndedNs;
        long behindNs = reportsBehindNs.getAsLong();
        int most = behindNs >= VERY_LATE_NS ? 0 : behindNs >= LATE_NS ? SLICE : SLICE_MAX;
        if (flooded(nowNs)) {
            sliceLeft = slice(behindNs >= 0 ? 1 : SLICE, turnNs / FLOOD_PACE_NS, most);
        } else {
            sliceLeft = slice(behindNs >= BEHIND_NS ? SLICE_BEHIND : SLICE, turnNs / PACE_NS, most);
        }
        drain();
    }

    private static int slice(int least, long paced, int most) {
        return (int) Math.max(least, Math.min(most, paced));
    }
}
