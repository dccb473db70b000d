package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How much a prefunded venue can still pay for. It is only a hint, kept outside the log: the venue rejects a child that its
 * cash cannot cover, which is safe. Other shards spend the same cash, and that shows here with the venue's next report.
 *
 * <p>Nothing orders balances and children's reports, so what children have done since the last balance is a guess. Each guess
 * lapses, and errs towards sending. The balance itself never lapses, since some venues report only changes.
 */
public final class VenueFunds {
    /** After a reject for no funds, children on that side of that listing must be cheaper for this long, unless the balance rises. */
    private static final long CEILING_NS = 1_000 * Time.MILLIS;

    /** With two round trips, this is how long an unanswered child holds cash. */
    private static final long COMMIT_NS = 50 * Time.MILLIS;

    /** An adapter that polls has had a new balance by then. */
    private static final long UNREPORTED_NS = 3_000 * Time.MILLIS;

    /** A shortage that comes and goes raises no more alerts than this allows. */
    private static final long ALERT_EVERY_NS = 600_000 * Time.MILLIS;

    private final Time time;
    private final VenueTiming timing;
    private final Consumer<String> alert;

    /** The costs of the children that the venue has yet to answer, less what its balance has fallen by since they left. */
    private final DatedCosts unanswered = new DatedCosts();

    /** What the venue's answers since its last balance have cost or given back. */
    private final DatedCosts unreported = new DatedCosts();

    /** The costs of the unanswered children that left after the last balance came, which therefore does not count them. */
    private final DatedCosts sentSinceBalance = new DatedCosts();

    private final Map<BookSide, Reject> rejects = new HashMap<>();

    private @Nullable Balance reported;
    private boolean alerted;

    private record BookSide(Listing listing, Side side) {}

    private record Reject(String childId, long stakeMicros) {}

    /**
     * What a venue has said of the desk's account.
     *
     * @param freeMicros the cash, less what resting orders hold
     */
    public record Balance(long cashMicros, long freeMicros, long asOfMicros) {}

    /** The alert's text follows the venue's name. */
    VenueFunds(Time time, VenueTiming timing, Consumer<String> alert) {
        this.time = time;
        this.timing = timing;
        this.alert = alert;
    }

    /** Null if the venue has reported none to this leader. */
    public @Nullable Balance reported() {
        return reported;
    }

    public void report(long cashMicros, long freeMicros) {
        dropLapsed();
        if (reported != null) {
            unanswered.takeOffOldest(reported.freeMicros - unreported.totalMicros() - freeMicros);
            if (freeMicros > reported.freeMicros) {
                rejects.clear();
            }
        }
        reported = new Balance(cashMicros, freeMicros, time.wallMicros());
        unreported.clear();
        sentSinceBalance.clear();
    }

    /** Whether anything is known that could rule a child out. */
    public boolean limited() {
        return reported != null || !rejects.isEmpty();
    }

    /** What the next child may cost. */
    public long freeMicros() {
        dropLapsed();
        return reported == null
                ? Long.MAX_VALUE
                : Math.max(0, reported.freeMicros - unanswered.totalMicros() - unreported.totalMicros());
    }

    /**
     * The most that the next child there may have at stake, which is its cost if it closes nothing. A rejected child that had
     * more at stake than the balance may only have been wrong about what it closes, so it casts no doubt on the balance.
     */
    public long stakeMaxMicros(Listing listing, Side yesSide) {
        Reject last = rejects.isEmpty() ? null : rejects.get(new BookSide(listing, yesSide));
        if (last == null) {
            return Long.MAX_VALUE;
        }
        long trustedMicros = reported != null && reported.freeMicros < last.stakeMicros ? reported.freeMicros : 0;
        return Math.max(last.stakeMicros / 2, trustedMicros);
    }

    /** A negative cost is cash that the child returns, which counts once the venue has answered it. */
    public void sending(String childId, long costMicros) {
        dropLapsed();
        unanswered.add(childId, Math.max(0, costMicros), time.nowNs());
        sentSinceBalance.add(childId, costMicros, time.nowNs());
    }

    /** The venue has seen the child, so its next balance counts it. Returns whether the child's cost stands until then. */
    public boolean answered(String childId) {
        dropLapsed();
        unanswered.remove(childId);
        long costMicros = sentSinceBalance.remove(childId);
        if (costMicros != 0) {
            unreported.add(childId, costMicros, time.nowNs());
        }
        return costMicros != 0;
    }

    /** Gives back the cost of what the child did not fill. */
    public void ended(Child child, long unfilledCostMicros) {
        if (answered(child.id())) {
            double filledShare = (double) child.filled() / child.intent().size();
            unreported.add(child.id(), Math.round(unreported.remove(child.id()) * filledShare), time.nowNs());
        } else if (child.intent().resting() && child.state() == ChildState.CANCELLED) {
            unreported.add(child.id(), -unfilledCostMicros, time.nowNs());
        }
    }

    /** The venue has rejected the child for want of cash. */
    public void rejected(Child child, Side yesSide, long stakeMicros) {
        BookSide where = new BookSide(child.intent().listing(), yesSide);
        Reject reject = new Reject(child.id(), stakeMicros);
        rejects.merge(where, reject, (old, next) -> old.stakeMicros < next.stakeMicros ? old : next);
        time.after(
                CEILING_NS,
                () -> rejects.computeIfPresent(where, (same, last) -> last.childId.equals(child.id()) ? null : last));
        ranShort();
    }

    /** Cash may have come in since a reject, so the next child may be half as large again as one that has filled. */
    public void filled(Child child, Side yesSide, long stakeMicros) {
        rejects.computeIfPresent(
                new BookSide(child.intent().listing(), yesSide),
                (where, last) -> new Reject(last.childId, Math.max(last.stakeMicros, 3 * stakeMicros)));
    }

    private void dropLapsed() {
        long nowNs = time.nowNs();
        unanswered.dropThrough(nowNs - Math.min(Gateway.STUCK_NS, COMMIT_NS + 2 * timing.usualRoundTripNs()));
        sentSinceBalance.dropThrough(nowNs - UNREPORTED_NS);
        unreported.dropThrough(nowNs - UNREPORTED_NS);
    }

    /** An order has got less there than it wanted. The alert comes in a turn of its own. */
    public void ranShort() {
        if (!alerted) {
            alerted = true;
            time.after(ALERT_EVERY_NS, () -> alerted = false);
            time.after(
                    0,
                    () -> alert.accept(
                            "has too little cash for the desk's orders (no-funds), so they go to the other venues, perhaps at worse prices. See 'admin balances'"));
        }
    }
}
