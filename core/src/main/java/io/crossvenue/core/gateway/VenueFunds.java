package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.venue.VenueReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How much a prefunded venue can still pay for. It is only a hint, kept outside the log: the venue rejects a child that its
 * cash cannot cover, which is safe. Other shards spend the same cash, and that shows here with the venue's next report.
 */
public final class VenueFunds {
    /** After a reject for no funds, children must be cheaper for this long, unless the balance rises. */
    private static final long CEILING_NS = 1_000 * Time.MILLIS;

    /** A shortage that comes and goes raises no more alerts than this allows. */
    private static final long ALERT_EVERY_NS = 600_000 * Time.MILLIS;

    private final Time time;
    private final Consumer<String> alert;

    /** The costs of the children that the venue has yet to answer, which no report of its balance is sure to count. */
    private final Map<String, Long> unanswered = new HashMap<>();

    private @Nullable Balance reported;
    private long unansweredMicros;
    private long spentSinceReportMicros;
    private long ceilingMicros = Long.MAX_VALUE;
    private Time.Alarm ceilingLapses = Time.Alarm.NONE;
    private boolean alerted;

    /**
     * What a venue has said of the desk's account.
     *
     * @param freeMicros the cash, less what resting orders hold
     */
    public record Balance(long cashMicros, long freeMicros, long asOfMicros) {}

    /** The alert's text follows the venue's name. */
    VenueFunds(Time time, Consumer<String> alert) {
        this.time = time;
        this.alert = alert;
    }

    /** Null if the venue has reported none to this leader. */
    public @Nullable Balance reported() {
        return reported;
    }

    public void report(long cashMicros, long freeMicros) {
        if (reported != null && freeMicros > reported.freeMicros) {
            ceilingMicros = Long.MAX_VALUE;
        }
        reported = new Balance(cashMicros, freeMicros, time.wallMicros());
        spentSinceReportMicros = 0;
    }

    /** Whether anything is known that could rule a child out. */
    public boolean limited() {
        return reported != null || ceilingMicros != Long.MAX_VALUE;
    }

    /** What the next child may cost. */
    public long freeMicros() {
        return reported == null
                ? ceilingMicros
                : Math.max(0, Math.min(ceilingMicros, reported.freeMicros - unansweredMicros - spentSinceReportMicros));
    }

    public void sending(String childId, long costMicros) {
        unanswered.put(childId, costMicros);
        unansweredMicros += costMicros;
    }

    /** The venue has seen the child, so its next report counts it. */
    public void answered(String childId) {
        long costMicros = Objects.requireNonNullElse(unanswered.remove(childId), 0L);
        unansweredMicros -= costMicros;
        spentSinceReportMicros += costMicros;
    }

    /** Gives back the cost of what the child did not fill. */
    public void ended(Child child, long costMicros) {
        answered(child.id());
        spentSinceReportMicros -= Math.round(
                costMicros * (1 - (double) child.filled() / child.intent().size()));
        if (child.reason().equals(VenueReport.Found.NO_FUNDS)) {
            ceilingMicros = Math.min(ceilingMicros, costMicros / 2);
            ceilingLapses.cancel();
            ceilingLapses = time.after(CEILING_NS, () -> ceilingMicros = Long.MAX_VALUE);
            ranShort();
        }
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
