package io.crossvenue.core.position;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Basis;
import io.crossvenue.core.order.Fill;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a stake held just before a time, and what that had cost. It must hear all that has been booked with that date or a later one. */
final class SpanEdge {
    private static final Comparator<Entry> AS_BOOKED =
            Comparator.comparingLong(Entry::version).thenComparingLong(Entry::adjustment);

    final long micros;

    private final VenueStake stake;
    private final List<Entry> earlier = new ArrayList<>();
    /** The adjustments since whose places among the trades are not known. */
    private final List<Entry> unplaced = new ArrayList<>();

    private long size;
    private @Nullable Entry lastRecorded;
    private @Nullable Entry firstSince;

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

        static Entry of(Fill trade, Posting posting) {
            return new Entry(trade.atMicros(), trade.version(), 0, posting, trade.heldBefore());
        }
    }

    SpanEdge(long micros, VenueStake stake) {
        this.micros = micros;
        this.stake = stake;
        size = stake.cost().size();
    }

    void hear(Entry entry) {
        if (entry.atMicros < micros) {
            hearEarlier(entry);
            return;
        }
        size -= entry.posting.size();
        if (entry.version == Entry.UNPLACED) {
            unplaced.add(entry);
        } else if (firstSince == null || AS_BOOKED.compare(entry, firstSince) < 0) {
            firstSince = entry;
        }
    }

    /** A day can have millions of fills, and of those that recorded a cost only the last is of use. */
    private void hearEarlier(Entry entry) {
        if (entry.adjustment > 0 || entry.heldBefore == null) {
            earlier.add(entry);
        } else if (lastRecorded == null || entry.version >= lastRecorded.version) {
            lastRecorded = entry;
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

    /** False if the next booking was an earlier release's, and did not record it. */
    boolean isCostRecorded() {
        return held() == 0 || (nextRecord() != null && unplacedBeforeIt().isEmpty());
    }

    /** @param wholeAfterMicros it has heard all that was booked later than this */
    OptionalLong costMicros(long wholeAfterMicros) {
        if (held() == 0) {
            return OptionalLong.of(0);
        }
        Optional<Cost> next = Optional.ofNullable(nextRecord()).map(Cost::of);
        Optional<Cost> found = isCostRecorded()
                ? next.map(this::withLateAdjustments)
                : UnrecordedCost.after(
                                Stream.concat(earlier.stream(), Stream.ofNullable(lastRecorded))
                                        .filter(each -> each.atMicros > wholeAfterMicros)
                                        .toList(),
                                size)
                        .or(() -> next.flatMap(cost -> UnrecordedCost.before(unplacedBeforeIt(), cost)));
        return found.filter(cost -> cost.size() == size && cost.isKnown()).stream()
                .mapToLong(Cost::basisMicros)
                .findAny();
    }

    private @Nullable Basis nextRecord() {
        return firstSince == null ? stake.cost().basis(0) : firstSince.heldBefore;
    }

    private List<Entry> unplacedBeforeIt() {
        long recordMicros = firstSince == null ? Long.MAX_VALUE : firstSince.atMicros;
        return unplaced.stream().filter(each -> each.atMicros < recordMicros).toList();
    }

    /** Shard 0 dates an adjustment, so its own shard may book it after trades with later dates. */
    private Cost withLateAdjustments(Cost recorded) {
        Entry next = firstSince;
        Cost cost = recorded;
        for (Entry late : earlier.stream()
                .filter(each -> each.adjustment > 0 && next != null && AS_BOOKED.compare(each, next) > 0)
                .sorted(AS_BOOKED)
                .toList()) {
            cost = late.posting.applyTo(cost);
        }
        return cost;
    }
}
