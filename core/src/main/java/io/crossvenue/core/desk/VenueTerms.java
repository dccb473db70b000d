package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeSchedule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the desk knows of a venue.
 *
 * @param tick in ten-thousandths of a dollar
 * @param queriesPerSec a tighter limit on queries alone, or 0
 * @param nextFee a schedule announced for {@code nextFeeFromMicros}
 */
public record VenueTerms(
        String name,
        Finality finality,
        int tick,
        int messagesPerSec,
        int queriesPerSec,
        FeeSchedule fee,
        @Nullable FeeSchedule nextFee,
        long nextFeeFromMicros) {

    /** The old schedule stays in the checks for this long after a change, in case our clock runs ahead. */
    private static final long CHANGEOVER_MICROS = 60_000_000;

    public VenueTerms {
        Names.check("venue", name);
        Refusal.require(tick >= 1 && tick <= Dollars.ONE / 2, "tick must be from 0.0001 to 0.5");
        Refusal.require(messagesPerSec >= 1, "messagesPerSec must be at least 1");
        Refusal.require(queriesPerSec >= 0, "queriesPerSec must not be negative");
    }

    public VenueTerms(
            String name, Finality finality, int tick, int messagesPerSec, int queriesPerSec, FeeSchedule fee) {
        this(name, finality, tick, messagesPerSec, queriesPerSec, fee, null, 0);
    }

    public FeeSchedule feeAt(long wallMicros) {
        return nextFee != null && wallMicros >= nextFeeFromMicros ? nextFee : fee;
    }

    /** Every schedule under which a child that is open now could fill. */
    public List<FeeSchedule> possibleFees(long wallMicros) {
        if (nextFee == null) {
            return List.of(fee);
        }
        return wallMicros >= nextFeeFromMicros + CHANGEOVER_MICROS ? List.of(nextFee) : List.of(fee, nextFee);
    }

    /** With a new schedule from the time given, or at once if that has passed. */
    VenueTerms withFee(FeeSchedule next, long fromMicros, long wallMicros) {
        return fromMicros <= wallMicros
                ? new VenueTerms(name, finality, tick, messagesPerSec, queriesPerSec, next)
                : new VenueTerms(
                        name, finality, tick, messagesPerSec, queriesPerSec, feeAt(wallMicros), next, fromMicros);
    }
}
