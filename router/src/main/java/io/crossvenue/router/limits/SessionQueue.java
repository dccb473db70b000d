package io.crossvenue.router.limits;

import io.crossvenue.core.Time;
import io.crossvenue.router.limits.SessionStanding.Need;
import io.crossvenue.router.venues.LogonRefusal;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one leader has heard of the other shards' sessions at one venue, and so whose turn is next. */
final class SessionQueue {
    /** Longer than a shard that is only slow takes to log on. */
    static final long PATIENCE_NS = 6_000 * Time.MILLIS;

    /** A standing holds for this long, so a shard keeps its place while it changes its leader. */
    static final long HOLDS_NS = 2_000 * Time.MILLIS;

    private static final long PATIENCE_MAX_NS = 16 * PATIENCE_NS;
    private static final long AFTER_VAIN_LOAN_NS = 10 * PATIENCE_NS;
    /** After so long, a shard gets a turn whatever its need, to hear of fills and busts. */
    private static final long NEWS_PATIENCE_NS = 45_000 * Time.MILLIS;

    private final Time time;
    private final Map<Integer, Place> places = new TreeMap<>();
    private int lastBorrower = SessionStanding.NOBODY;
    private long lastLoanNs;
    private boolean logonSinceLastLoan = true;
    private boolean lastLoanWasForNews;

    private static final class Place {
        final int shard;
        final long sinceNs;
        SessionStanding standing;

        /** It was trading when this wait began, which a new leader of it does not know. */
        boolean traded;

        long heardNs;
        long dueNs;
        long patienceNs = PATIENCE_NS;

        Place(int shard, SessionStanding standing, long nowNs) {
            this.shard = shard;
            sinceNs = nowNs - (standing.loggedOn() ? 0 : standing.ageNs());
            this.standing = standing;
            dueNs = nowNs + PATIENCE_NS;
        }

        Need need() {
            return traded && standing.need() == Need.NEWS ? Need.CHILDREN : standing.need();
        }
    }

    SessionQueue(Time time) {
        this.time = time;
    }

    void heard(int shard, SessionStanding standing) {
        long nowNs = time.nowNs();
        Place place = places.get(shard);
        if (standing.lends() && (place == null || place.standing.lendsTo() != standing.lendsTo())) {
            lentTo(standing.lendsTo());
        }
        if (place == null || !holds(place) || !place.standing.waits()) {
            place = new Place(shard, standing, nowNs);
            places.put(shard, place);
        }
        place.standing = standing;
        place.traded |= standing.waits() && standing.need() == Need.CHILDREN;
        place.heardNs = nowNs;
        if (standing.loggedOn()) {
            sawSession(standing.ageNs());
        }
    }

    /** A shard that a loan does not help may be refused for another reason, so its turns come ever more rarely. */
    void lentTo(int shard) {
        boolean sameTurn = shard == lastBorrower && time.nowNs() - lastLoanNs < HOLDS_NS;
        lastBorrower = shard;
        lastLoanNs = time.nowNs();
        logonSinceLastLoan = false;
        Place place = places.get(shard);
        if (place != null && !sameTurn) {
            lastLoanWasForNews = onlyListens(place);
            place.dueNs = lastLoanNs + place.patienceNs;
            if (place.standing.refusal() != LogonRefusal.TOO_MANY_SESSIONS) {
                place.patienceNs = Math.min(2 * place.patienceNs, PATIENCE_MAX_NS);
            }
        }
    }

    void sawSession(long ageNs) {
        logonSinceLastLoan |= ageNs < time.nowNs() - lastLoanNs;
    }

    /**
     * If nobody has logged on since the last loan, the venue may have lowered its limit by more than one, and more shards must
     * leave. Or the desk's password has changed, and each lender would lose its session for good.
     */
    boolean anotherLoanMayHelp() {
        return logonSinceLastLoan
                || switch (refusal()) {
                    case TOO_MANY_SESSIONS -> true;
                    case UNEXPLAINED -> time.nowNs() - lastLoanNs >= AFTER_VAIN_LOAN_NS;
                    case CREDENTIALS -> false;
                };
    }

    /** Mere news is not worth a session that may never come back. */
    private boolean dueForNews(Place place) {
        return time.nowNs() - place.sinceNs >= NEWS_PATIENCE_NS
                && switch (refusal()) {
                    case TOO_MANY_SESSIONS -> true;
                    case UNEXPLAINED -> logonSinceLastLoan;
                    case CREDENTIALS -> false;
                };
    }

    private LogonRefusal refusal() {
        return current()
                .filter(place -> place.standing.waits())
                .map(place -> place.standing.refusal())
                .max(Comparator.naturalOrder())
                .orElse(LogonRefusal.UNEXPLAINED);
    }

    /** The shard whose turn it is, of those with at least this need or a long wait, or {@link SessionStanding#NOBODY}. */
    int next(Need least) {
        long nowNs = time.nowNs();
        return current()
                .filter(place -> place.standing.waits() && (place.need().compareTo(least) >= 0 || dueForNews(place)))
                .filter(place -> nowNs - place.dueNs >= 0)
                .max(Comparator.<Place, Need>comparing(this::rank).thenComparingLong(place -> nowNs - place.dueNs))
                .map(place -> place.shard)
                .orElse(SessionStanding.NOBODY);
    }

    /** Cancels go before news, but not twice in a row, or busy shards would keep the sessions among themselves. */
    private Need rank(Place place) {
        return onlyListens(place) && !lastLoanWasForNews && dueForNews(place) ? Need.ANSWER : place.need();
    }

    private static boolean onlyListens(Place place) {
        return place.standing.need().compareTo(Need.ANSWER) < 0;
    }

    boolean hasIdleSession() {
        return current().anyMatch(place -> place.standing.loggedOn() && place.standing.need() == Need.NONE);
    }

    Stream<Integer> lenders() {
        return current().filter(place -> place.standing.lends()).map(place -> place.shard);
    }

    boolean waits(int shard) {
        return current().anyMatch(place -> place.shard == shard && place.standing.waits());
    }

    boolean anyWaits() {
        return current().anyMatch(place -> place.standing.waits());
    }

    private Stream<Place> current() {
        return places.values().stream().filter(this::holds);
    }

    private boolean holds(Place place) {
        return time.nowNs() - place.heardNs < HOLDS_NS;
    }
}
