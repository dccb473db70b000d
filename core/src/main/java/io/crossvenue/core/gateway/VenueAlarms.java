package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueReport;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells operators of a venue that rejects every child, answers nothing, or lacks what its feed shows. Routing goes round such a venue by itself, so
 * the only other sign would be that orders pay more.
 */
public final class VenueAlarms {
    private static final int REJECTS_IN_A_ROW = 10;
    /** These are the market's doing, and not the venue's. A halt is shown as such. */
    private static final Set<String> HARMLESS_REJECTS = Set.of("would-take", "self-trade", "halted");

    /** The router chooses each deadline, so a stall of its own has many children refused until it has learned the delay. */
    private static final String MISSED_DEADLINE = "too-late";

    private static final long LEARNING_NS = 5_000 * Time.MILLIS;

    private static final long SILENCE_NS = 5_000 * Time.MILLIS;
    /** Fewer may simply have been lost. */
    private static final int UNANSWERED_LEAST = 3;
    /** Rejects stop showing this long after the last. A trouble that comes and goes raises no more alerts than that. */
    private static final long LAPSE_NS = 60_000 * Time.MILLIS;

    /** A fast market makes a crowd miss together, but not for long. */
    private static final int MISSES_IN_A_ROW = 3;

    private static final long MISSING_NS = 1_500 * Time.MILLIS;

    private final Time time;
    private final Consumer<String> alert;
    /** When each trouble was last seen. */
    private final Map<Trouble, Long> seenNs = new EnumMap<>(Trouble.class);

    private long rejects;
    private int rejectsInARow;
    private boolean anyTaken;
    private long rejectedNs;
    private @Nullable Long lateSinceNs;
    private int missesInARow;
    private long missingSinceNs;
    private @Nullable Long missesToldNs;
    private int unanswered;
    private long unansweredSinceNs;

    /** What is wrong with a venue that has not halted. */
    public enum Trouble {
        REJECTING,
        SILENT
    }

    /** The alert's text follows the venue's name. */
    VenueAlarms(Time time, Consumer<String> alert) {
        this.time = time;
        this.alert = alert;
    }

    public @Nullable Trouble trouble() {
        if (silent()) {
            return Trouble.SILENT;
        }
        return rejectsInARow >= REJECTS_IN_A_ROW && time.nowNs() - rejectedNs < LAPSE_NS ? Trouble.REJECTING : null;
    }

    /** Whether it has taken a child from this leader, and has not been rejecting every child since. */
    public boolean takesChildren() {
        return anyTaken && rejectsInARow < REJECTS_IN_A_ROW;
    }

    /** The children that the venue has rejected in this term, for any reason. */
    public long rejects() {
        return rejects;
    }

    /** The venue's first word about a child. */
    void firstWord(VenueReport.Found report) {
        if (report.state() != ChildState.REJECTED) {
            rejectsInARow = 0;
            anyTaken = true;
            lateSinceNs = null;
            return;
        }
        if (report.reason().equals(VenueConnection.NEVER_SENT)) {
            return;
        }
        rejects++;
        if (report.reason().equals(MISSED_DEADLINE)) {
            lateSinceNs = Objects.requireNonNullElse(lateSinceNs, time.nowNs());
            if (time.nowNs() - lateSinceNs < LEARNING_NS) {
                return;
            }
        }
        if (report.trouble() != VenueReport.Trouble.HALTED && !HARMLESS_REJECTS.contains(report.reason())) {
            rejectedNs = time.nowNs();
            if (++rejectsInARow >= REJECTS_IN_A_ROW && isNews(Trouble.REJECTING)) {
                String why = report.reason().isEmpty() ? "" : " (" + report.reason() + ")";
                alert.accept("has rejected " + rejectsInARow + " children in a row, the last being " + report.childId()
                        + why + ". Orders go to the other venues, perhaps at worse prices");
            }
        }
    }

    public void shownSizeWasThere() {
        missesInARow = 0;
    }

    /** The child went back for size that the feed still showed, and found none again. */
    public void shownSizeWasMissing(String childId) {
        long nowNs = time.nowNs();
        missingSinceNs = missesInARow == 0 ? nowNs : missingSinceNs;
        if (++missesInARow < MISSES_IN_A_ROW || nowNs - missingSinceNs < MISSING_NS) {
            return;
        }
        if (missesToldNs == null || nowNs - missesToldNs >= LAPSE_NS) {
            alert.accept("keeps filling nothing of the size that its feed shows, as for " + childId
                    + ". Check that its feed address and its symbols are right");
        }
        missesToldNs = nowNs;
    }

    /** A new logon does not end the count, since a venue may take logons and nothing else. */
    void sent() {
        if (unanswered++ == 0) {
            unansweredSinceNs = time.nowNs();
        }
    }

    void heard() {
        unanswered = 0;
    }

    /** A child has waited for an answer long enough to be asked about. */
    void overdue() {
        if (silent() && isNews(Trouble.SILENT)) {
            alert.accept(
                    "has answered no order, cancel or query for " + (time.nowNs() - unansweredSinceNs) / 1_000_000_000
                            + " s. Its children may still trade, so their size stays reserved");
        }
    }

    private boolean silent() {
        return unanswered >= UNANSWERED_LEAST && time.nowNs() - unansweredSinceNs >= SILENCE_NS;
    }

    private boolean isNews(Trouble trouble) {
        Long before = seenNs.put(trouble, time.nowNs());
        return before == null || time.nowNs() - before >= LAPSE_NS;
    }
}
