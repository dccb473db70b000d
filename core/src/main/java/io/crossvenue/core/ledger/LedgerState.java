package io.crossvenue.core.ledger;

import io.crossvenue.core.cancel.StandingCancels;
import io.crossvenue.core.correction.FollowUps;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskStaging;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.history.HistoryState;
import io.crossvenue.core.legacy.TombstoneReplay;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.position.PositionState;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All of a ledger, as a snapshot stores it.
 *
 * @param desk every revision, in snapshots of the first release; later ones have {@code wholeDesk} instead
 * @param quarantines why routing has stopped, with the venue as each note's author
 * @param clockMicros see {@link Ledger#clockMicros}
 * @param refusedNames only in snapshots of release 0.4.0, and ignored
 */
public record LedgerState(
        long lastNumber,
        long version,
        long evictedThrough,
        List<Order> orders,
        List<Revision> desk,
        List<Note> quarantines,
        List<Note> alerts,
        long clockMicros,
        @Nullable DeskChange wholeDesk,
        @Nullable DeskStaging staging,
        List<FixSession> sessions,
        @Nullable HistoryState history,
        @Nullable FollowUps followUps,
        List<TombstoneReplay.Tombstone> tombstones,
        @Nullable KillSweeps kills,
        LedgerRules rules,
        List<DeskStop> stops,
        List<LastMarket> markets,
        List<TombstoneReplay.RefusedName> refusedNames,
        StandingCancels.@Nullable State cancels,
        List<SessionEpoch> epochs,
        List<ListingCheck> listingChecks,
        List<VersionGap> versionGaps,
        PositionState positions,
        List<AlertKind> alertKinds) {
    public LedgerState {
        alertKinds = Objects.requireNonNullElse(alertKinds, List.of());
        positions = Objects.requireNonNullElse(positions, PositionState.NONE);
        versionGaps = Objects.requireNonNullElse(versionGaps, List.of());
        listingChecks = Objects.requireNonNullElse(listingChecks, List.of());
        epochs = Objects.requireNonNullElse(epochs, List.of());
        refusedNames = Objects.requireNonNullElse(refusedNames, List.of());
        rules = Objects.requireNonNullElse(rules, LedgerRules.UP_TO_0_3);
        stops = Objects.requireNonNullElse(stops, List.of());
        markets = Objects.requireNonNullElse(markets, List.of());
        tombstones = Objects.requireNonNullElse(tombstones, List.of());
        sessions = Objects.requireNonNullElse(sessions, List.of());
    }

    static LedgerState empty() {
        return new LedgerState(
                0,
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                0,
                null,
                null,
                List.of(),
                null,
                null,
                List.of(),
                null,
                LedgerRules.UP_TO_0_3,
                List.of(),
                List.of(),
                List.of(),
                null,
                List.of(),
                List.of(),
                List.of(),
                PositionState.NONE,
                List.of());
    }

    public LedgerState with(List<Order> others) {
        return with(others, positions);
    }

    public LedgerState with(List<Order> others, PositionState held) {
        return with(others, held, true);
    }

    /** The parts with a row for each FIX session or contract. */
    public List<List<?>> tables() {
        return List.of(sessions, markets, epochs, listingChecks);
    }

    public LedgerState withoutTables() {
        return with(orders, positions, false);
    }

    private LedgerState with(List<Order> others, PositionState held, boolean tables) {
        return new LedgerState(
                lastNumber,
                version,
                evictedThrough,
                others,
                desk,
                quarantines,
                alerts,
                clockMicros,
                wholeDesk,
                staging,
                tables ? sessions : List.of(),
                history,
                followUps,
                tombstones,
                kills,
                rules,
                stops,
                tables ? markets : List.of(),
                refusedNames,
                cancels,
                tables ? epochs : List.of(),
                tables ? listingChecks : List.of(),
                versionGaps,
                held,
                alertKinds);
    }
}
