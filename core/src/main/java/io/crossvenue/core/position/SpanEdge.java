package io.crossvenue.core.position;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Basis;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a stake held just before a time, and what that had cost. It must hear all that has been booked with that date or a later one. */
final class SpanEdge {
    private static final Comparator<Entry> AS_BOOKED =
            Comparator.comparingLong(Entry::version).thenComparingLong(Entry::adjustment);

    final long micros;

    private final VenueStake stake;
    /** Shard 0 dates an adjustment, so its own shard may book it after trades with later dates. */
    private final List<Entry> earlierAdjustments = new ArrayList<>();

    private long size;
    private @Nullable Entry firstSince;
    /** The first date since of an adjustment whose place among the trades is not known. */
    private long unplacedMicros = Long.MAX_VALUE;

    /**
     * A posting, and its place among its shard's.
     *
     * @param version {@link #UNPLACED} for an adjustment that a release up to 0.5.0 booked
     * @param adjustment its number, or 0 for an order's trade
     * @param heldBefore null if nothing recorded it
     */
    record Entry(
            long atMicros,
            long version,
            long adjustment,
            Posting posting,
            @Nullable Basis heldBefore) {
        static final long UNPLACED = -1;
    }

    SpanEdge(long micros, VenueStake stake) {
        this.micros = micros;
        this.stake = stake;
        size = stake.cost().size();
    }

    void hear(Entry entry) {
        if (entry.atMicros < micros) {
            if (entry.adjustment > 0) {
                earlierAdjustments.add(entry);
            }
            return;
        }
        size -= entry.posting.size();
        if (entry.version == Entry.UNPLACED) {
            unplacedMicros = Math.min(unplacedMicros, entry.atMicros);
        } else if (firstSince == null || AS_BOOKED.compare(entry, firstSince) < 0) {
            firstSince = entry;
        }
    }

    /** Whether or not it had been paid out. */
    long size() {
        return size;
    }

    long held() {
        return stake.payoutBefore(micros).isEmpty() ? size : 0;
    }

    long paidMicros() {
        return Sizes.valueMicros(stake.payoutBefore(micros).orElse(0), size);
    }

    /** Empty if the next booking was an earlier release's, and did not record it. */
    OptionalLong costMicros() {
        Entry next = firstSince;
        Basis recorded = next == null ? stake.cost().basis(0) : next.heldBefore;
        if (held() == 0) {
            return OptionalLong.of(0);
        } else if (recorded == null || unplacedMicros < (next == null ? Long.MAX_VALUE : next.atMicros)) {
            return OptionalLong.empty();
        }
        Cost cost = Cost.of(recorded);
        for (Entry late : earlierAdjustments.stream()
                .filter(each -> next != null && AS_BOOKED.compare(each, next) > 0)
                .sorted(AS_BOOKED)
                .toList()) {
            cost = late.posting.applyTo(cost);
        }
        return cost.size() == size && cost.isKnown() ? OptionalLong.of(cost.basisMicros()) : OptionalLong.empty();
    }
}
