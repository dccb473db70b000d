package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.venue.MessageCosts;
import java.util.function.Supplier;

/** What one shard may send to a venue now: its share of the venue's limits, less what more urgent messages will need. */
final class MessageBudget {

    /** The venue's bucket and ours see a message at different times, so we stay a little inside it. */
    private static final double RATE_SHARE = 0.97;

    /** A venue that has stopped reading counts all that has piled up against its limit when it starts again. */
    private static final double TRICKLE_PER_SEC = 20;

    /** So it may have no more queries unread than its limit allows in this time. */
    private static final double UNREAD_SEC = 0.4;

    /** Shares of the burst. Early withdrawals count on the first, for the cancels that they leave until an expiry. */
    static final double KEPT_FOR_EXPIRIES = 0.15;

    static final double KEPT_FOR_CANCELS = 0.2;
    static final double KEPT_FROM_CHILDREN = 0.25;
    static final double KEPT_FROM_SWEEPS = 0.3;

    /** Stuck children are asked about for as long as they last, so together they get only this share of the queries. */
    static final double STUCK_SHARE = 0.25;

    /** While queries are backed up, new children that need one may use only this share of the queries, after a second's worth. */
    private static final double UNANSWERED_SHARE = 0.25;

    static final long RETRY_NS = 5 * Time.MILLIS;

    /** Cancels and queries in each {@link #RETRY_NS}, so that the thread reads the replies in between. */
    private static final int PER_TURN = 1_000;

    /** Of cancels, and of queries. More could overrun our send buffer, or with their answers the venue's. */
    static final int UNANSWERED_MAX = 2_000;

    /** Of a turn, and of the unanswered queries. The rest is kept for cancels and urgent queries. */
    private static final int SWEEPS_MAX = 250;

    /** Queries get this much even where the adapter's routine reads would take the whole limit. */
    private static final int QUERIES_LEAST_PER_SEC = 2;

    private final Time time;
    private final Supplier<ReservedCancels> reserved;
    private int shards;
    private final VenueHealth health;
    private final TokenBucket trickle;
    MessageCosts costs = MessageCosts.EQUAL;
    private int routineReadsPerSec;
    LearnedLimit messages;
    LearnedLimit queries;
    TokenBucket stuckQueries;

    /** A child that leaves while queries are backed up takes a token, and returns it if its venue answers unasked. */
    TokenBucket unansweredChildren;

    /** Cancels and reductions since the last query. */
    int cancelsInARow;

    private long turnStartNs;
    private int sentInTurn;

    MessageBudget(Time time, VenueTerms venue, int shards, VenueHealth health, Supplier<ReservedCancels> reserved) {
        this.time = time;
        this.health = health;
        this.reserved = reserved;
        turnStartNs = time.nowNs();
        trickle = new TokenBucket(TRICKLE_PER_SEC, 1, 1, time.nowNs());
        limit(venue, shards);
    }

    void limit(VenueTerms venue, int shards) {
        this.shards = shards;
        messages = bucket(venue.messagesPerSec(), shards);
        queries = bucket(queriesPerSec(venue), shards);
        stuckQueries = stuckShare(queries, time);
        unansweredChildren = unansweredShare(queries, time);
    }

    void leaveRoomForReads(int perSec, VenueTerms venue) {
        if (perSec != routineReadsPerSec) {
            routineReadsPerSec = perSec;
            limit(venue, shards);
        }
    }

    void charge(MessageCosts ofSession) {
        costs = ofSession;
    }

    /** Whether a child that left now would leave the messages for its own cancel by then, and for those already reserved. */
    boolean couldCancelBy(long expireAtMicros) {
        double share = reservedShare(expireAtMicros);
        return share == 0 || messages.has(share, time.nowNs());
    }

    /** That share of the burst, or more if reserved cancels need it. Only a cancel for an expiry may spend their messages. */
    double orReserved(double keptShare) {
        return messages.shareOf(reserved.get().total()) <= keptShare
                ? keptShare
                : Math.max(keptShare, reservedShare(VenueExpiry.UNLIMITED));
    }

    /** What is spent now has come back before any later cancel starts. */
    private double reservedShare(long oneMoreMicros) {
        long withinMicros = (long) (messages.burstSec() * 1e6) + VenueExpiry.CANCEL_AHEAD_MICROS;
        return messages.shareOf(reserved.get()
                .toKeep(time.latestMicros(), withinMicros, messages.perSec(), costs.cancel(), oneMoreMicros));
    }

    /** What this shard can count on when it is the only one that is pressed. */
    double queriesPerSec() {
        return shards * queries.perSec();
    }

    double messagesPerSec() {
        return messages.configuredPerSec;
    }

    double borrowedPerSec() {
        return messages.borrowed.perSec(time.nowNs());
    }

    /** Whether queries are so plentiful that some may be spent on a hunch. */
    boolean roomToSpare() {
        return messages.has(0.6, time.nowNs()) && queries.has(0.6, time.nowNs());
    }

    void overLimit(boolean query, long ageNs, long roundTripNs) {
        (query ? queries : messages).refused(ageNs, roundTripNs, time.nowNs());
    }

    /** Spends one of the stuck children's queries, if they have one left. */
    boolean takeStuckShare() {
        boolean room = stuckQueries.has(0, time.nowNs());
        if (room) {
            stuckQueries.take();
        }
        return room;
    }

    boolean takeQuery(boolean sweep, double messagesKept, long now) {
        double unreadMax = Math.min(UNREAD_SEC * queriesPerSec(), sweep ? SWEEPS_MAX : UNANSWERED_MAX);
        boolean behind = health.silent() || health.queriesUnread() > unreadMax;
        boolean room = roomInTurn(sweep ? SWEEPS_MAX : PER_TURN, now)
                && (costs.query() == 0 || messages.has(orReserved(messagesKept), now))
                && queries.has(sweep ? KEPT_FROM_SWEEPS : 0, now)
                && health.answers().hasRoom(sweep)
                && (!behind || trickle.has(0, now));
        if (room) {
            if (behind) {
                trickle.take();
            }
            takeMessage(costs.query());
            queries.take(costs.reads());
            cancelsInARow = 0;
        }
        return room;
    }

    boolean roomForMessage(double kept, long now) {
        return roomInTurn(PER_TURN, now) && messages.has(kept, now);
    }

    private boolean roomInTurn(int perTurn, long now) {
        if (now - turnStartNs >= RETRY_NS) {
            turnStartNs = now;
            sentInTurn = 0;
        }
        return sentInTurn < perTurn;
    }

    void takeMessage(double cost) {
        sentInTurn++;
        messages.take(cost);
    }

    private LearnedLimit bucket(int perSec, int shards) {
        return new LearnedLimit(RATE_SHARE * perSec / shards, shards, time.nowNs());
    }

    /** It starts empty, since the last leader may just have spent it. */
    private static TokenBucket stuckShare(LearnedLimit queries, Time time) {
        return new TokenBucket(STUCK_SHARE * queries.perSec(), 1, 0, time.nowNs());
    }

    private static TokenBucket unansweredShare(LearnedLimit queries, Time time) {
        return new TokenBucket(UNANSWERED_SHARE * queries.perSec(), 1 / UNANSWERED_SHARE, 1, time.nowNs());
    }

    private int queriesPerSec(VenueTerms venue) {
        int whole = venue.queriesPerSec();
        return whole == 0
                ? venue.messagesPerSec()
                : Math.max(whole - routineReadsPerSec, Math.min(whole, QUERIES_LEAST_PER_SEC));
    }
}
