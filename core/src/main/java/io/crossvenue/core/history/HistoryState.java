package io.crossvenue.core.history;

import io.crossvenue.core.order.GrowingList;
import io.crossvenue.core.order.Note;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard has logged of checking its history against the venues. It is stored, so components are only ever added,
 * at the end.
 *
 * @param beganMicros from when a venue with no checkpoint lists, on the log's clock; 0 until the first check is due
 * @param earlierReleaseThrough orders through this number are from a release that did not log its cancels
 * @param restart the last start that replication could not vouch for
 * @param lossSerial of the last loss that replication told of
 * @param lostThrough orders through this number belong to a loss that has already been declared
 * @param loss why trading is stopped, until an operator goes on
 * @param cancels children whose cancel has been logged, and whose orders go on
 * @param archiveLostThrough the version at which the last declared loss of finished orders ends
 * @param lastLossMicros when a loss was last declared, or 0
 * @param mayBePull the only sign of {@code loss} is a cancel that the log lacks
 * @param forgotten see {@link ForgottenOrders}
 * @param unnamedMicros an order that was lost before this time may be missing from {@code forgotten}
 * @param possiblePulls only in snapshots of release 0.6.0, and dropped
 * @param routers likewise
 * @param lostFills as {@code forgotten}, with each {@link LostFills#mark} for a tag
 * @param doubtedCancel the latest one, until a leader has judged it
 * @param lastPickMicros when a pick last dropped this shard's copy of the desk, or 0
 * @param unlistedMicros as {@code unnamedMicros}, by venue, for the orders that only a venue which never listed could name
 */
public record HistoryState(
        long beganMicros,
        long earlierReleaseThrough,
        List<Checkpoint> checkpoints,
        Restart restart,
        long lossSerial,
        long lostThrough,
        @Nullable Note loss,
        List<String> cancels,
        long archiveLostThrough,
        long lastLossMicros,
        boolean mayBePull,
        List<Long> forgotten,
        long unnamedMicros,
        @Nullable Object possiblePulls,
        @Nullable Object routers,
        List<Long> lostFills,
        @Nullable DoubtedCancel doubtedCancel,
        OutageState outages,
        long lastPickMicros,
        Map<String, Long> unlistedMicros) {
    public static final HistoryState NONE = new HistoryState(
            0,
            0,
            List.of(),
            Restart.NONE,
            0,
            0,
            null,
            List.of(),
            0,
            0,
            false,
            List.of(),
            0,
            null,
            null,
            List.of(),
            null,
            OutageState.NONE,
            0,
            Map.of());

    public HistoryState {
        lostFills = Objects.requireNonNullElse(lostFills, List.of());
        forgotten = Objects.requireNonNullElse(forgotten, List.of());
        possiblePulls = null;
        routers = null;
        outages = Objects.requireNonNullElse(outages, OutageState.NONE);
        unlistedMicros = new TreeMap<>(Objects.requireNonNullElse(unlistedMicros, Map.of()));
    }

    /** The log accounts for every child that reached the venue by this time on its clock, after so many lists. */
    public record Checkpoint(String venue, long throughMicros, long lists) {}

    /**
     * A start after which the log may be an old one.
     *
     * @param lastEntryMicros when that log ended, or 0 if this is not known
     * @param ordersThrough the number of its last order
     * @param unchecked the venues that have not listed their children since
     * @param waived those for which an operator has said not to wait
     * @param closed the shard has yet to reopen, so it routes nothing
     * @param copied set only by release 0.3.0, and kept so that its logs replay to the same state
     * @param nothingRestored an operator has said that every router started on its own current data
     * @param earlierDoubtMicros orders through this time may have been lost unnamed before this start, whatever is said of it
     * @param ownListRead the venues that have listed this shard's children, but stayed unchecked for a shard that may be forgotten
     * @param warning the sentence of replication's warning that says where the log ended; null in older logs
     */
    public record Restart(
            long serial,
            long atMicros,
            long lastEntryMicros,
            long ordersThrough,
            List<String> unchecked,
            List<String> waived,
            boolean closed,
            boolean copied,
            boolean nothingRestored,
            long earlierDoubtMicros,
            List<String> ownListRead,
            @Nullable String warning) {
        static final Restart NONE =
                new Restart(0, 0, 0, 0, List.of(), List.of(), false, false, false, 0, List.of(), null);

        public Restart {
            waived = Objects.requireNonNullElse(waived, List.of());
            ownListRead = Objects.requireNonNullElse(ownListRead, List.of());
        }

        /** Whether this shard's children may have a past at the venue that the log lacks. */
        public boolean lacksOwnList(String venue) {
            return unchecked.contains(venue) && !ownListRead.contains(venue);
        }

        /** The venues whose lists are still waited for. */
        public List<String> awaited() {
            return unchecked.stream().filter(venue -> !waived.contains(venue)).toList();
        }

        Restart listedBy(String venue) {
            List<String> others =
                    unchecked.stream().filter(other -> !other.equals(venue)).toList();
            return with(others, waived, ownListRead, nothingRestored);
        }

        Restart withOwnListOf(String venue) {
            return with(unchecked, waived, GrowingList.plus(ownListRead, venue), nothingRestored);
        }

        Restart awaiting(List<String> venues) {
            List<String> all =
                    Stream.concat(unchecked.stream(), venues.stream()).toList();
            return with(all, waived, ownListRead, nothingRestored);
        }

        Restart waiving(String venue) {
            return with(unchecked, GrowingList.plus(waived, venue), ownListRead, nothingRestored);
        }

        Restart withNothingRestored() {
            return with(unchecked, waived, ownListRead, true);
        }

        private Restart with(List<String> nowUnchecked, List<String> nowWaived, List<String> nowRead, boolean intact) {
            return new Restart(
                    serial,
                    atMicros,
                    lastEntryMicros,
                    ordersThrough,
                    nowUnchecked,
                    nowWaived,
                    closed,
                    copied,
                    intact,
                    earlierDoubtMicros,
                    nowRead,
                    warning);
        }

        Restart withEarlierDoubt(long micros) {
            return new Restart(
                    serial,
                    atMicros,
                    lastEntryMicros,
                    ordersThrough,
                    unchecked,
                    waived,
                    closed,
                    copied,
                    nothingRestored,
                    micros,
                    ownListRead,
                    warning);
        }

        Restart reopened() {
            return new Restart(
                    serial,
                    atMicros,
                    lastEntryMicros,
                    ordersThrough,
                    unchecked,
                    waived,
                    false,
                    false,
                    nothingRestored,
                    earlierDoubtMicros,
                    ownListRead,
                    warning);
        }
    }
}
