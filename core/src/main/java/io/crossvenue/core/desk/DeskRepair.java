package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Mends a fork: shard 0 has lost revisions, as when it is restored from a backup, and a shard or a router still holds
 * them. The repair is one more revision of shard 0's desk, which puts back what the lost branch has. Whatever shard 0 has
 * changed since the fork is the later word, and stands, except that a key or a role that the lost branch took away stays
 * taken.
 */
public final class DeskRepair {
    /** The author of a repair. No trader can have this name. */
    public static final String AUTHOR = "desk repair";

    private final Desk kept;
    private final Desk lost;
    private final int shared;

    /** What shard 0 has done since the fork, earlier repairs included. */
    private final DeskChange since;

    /** The part of that which operators asked for. */
    private final DeskChange ordered;

    private final List<DeskChange> changes = new ArrayList<>();
    private final List<String> restored = new ArrayList<>();
    private final List<String> leftOut = new ArrayList<>();
    private Desk repaired;

    private DeskRepair(Desk kept, Desk lost) {
        this.kept = kept;
        this.lost = lost;
        repaired = kept;
        shared = kept.past().lastSharedWith(lost.past());
        // A first revision comes from the configuration, and is older than anything that an operator did.
        List<Revision> later = kept.past().after(Math.max(1, shared));
        since = together(later.stream());
        ordered = together(later.stream().filter(revision -> !revision.by().equals(AUTHOR)));
    }

    /**
     * Shard 0 refuses the change unless its desk is exactly {@code kept}. So it is harmless to ask on a mere suspicion,
     * with a copy of shard 0's desk that may only be behind.
     */
    public static DeskChange of(Desk kept, Desk lost) {
        return new DeskRepair(kept, lost).change();
    }

    private DeskChange change() {
        restoreVenues();
        restoreContracts();
        boolean keysRestored = restoreTraders();
        if (!lost.limits().equals(kept.limits()) && !limitsSet().contains("")) {
            restore("the desk's limits", new DeskChange.SetLimits("", lost.limits()));
        }
        restoreKills();
        if (!keysRestored) {
            restore("a stop of the desk, since revoked keys may work", new DeskChange.SetKill(Kill.DESK, true));
        }
        String note = "shard 0 had lost revisions " + (shared + 1) + " to " + lost.revision()
                + " of the desk, as after a restore. Put back: "
                + (restored.isEmpty() ? "nothing" : String.join(", ", restored)) + "."
                + (leftOut.isEmpty() ? "" : " Not put back: " + String.join("; ", leftOut) + ".")
                + " What was changed since then stands. Check contracts, traders, keys, limits and kill switches";
        changes.add(0, new DeskChange.IfStillAt(kept.version()));
        changes.add(1, new DeskChange.Repaired(lost.version(), note));
        return new DeskChange.Together(List.copyOf(changes));
    }

    private void restoreVenues() {
        Set<String> changed = DeskChanges.each(since, DeskChange.class)
                .flatMap(DeskRepair::venuesNamedIn)
                .collect(Collectors.toSet());
        List<VenueTerms> venues = lost.venues().stream()
                .filter(venue -> !changed.contains(venue.name()) && !venue.equals(kept.venue(venue.name())))
                .toList();
        if (!venues.isEmpty()) {
            restore(count(venues, "venue"), new DeskChange.PutVenues(venues));
        }
    }

    private static Stream<String> venuesNamedIn(DeskChange part) {
        if (part instanceof DeskChange.PutVenues put) {
            return put.venues().stream().map(VenueTerms::name);
        } else if (part instanceof DeskChange.SetFee set) {
            return Stream.of(set.venue());
        } else if (part instanceof DeskChange.AnnounceFee set) {
            return Stream.of(set.venue());
        }
        return part instanceof DeskChange.WithdrawFee set ? Stream.of(set.venue()) : Stream.empty();
    }

    private void restoreContracts() {
        Set<String> changed = DeskChanges.each(since, DeskChange.PutContracts.class)
                .flatMap(put -> put.contracts().stream())
                .map(Contract::name)
                .collect(Collectors.toSet());
        boolean anyMayHaveChanged = hasAbridged(DeskChange.Abridged.CONTRACTS);
        List<Contract> contracts = lost.contracts().stream()
                .filter(contract -> {
                    Contract own = kept.contract(contract.name());
                    return own == null || !(own.equals(contract) || anyMayHaveChanged || changed.contains(own.name()));
                })
                .toList();
        if (!contracts.isEmpty()) {
            restore(count(contracts, "contract"), new DeskChange.PutContracts(contracts));
        }
    }

    /** Returns whether every revocation is in force again. */
    private boolean restoreTraders() {
        Set<String> changed = tradersPutBy(since);
        changed.addAll(limitsSet());
        DeskChanges.each(since, DeskChange.AddKey.class).forEach(add -> changed.add(add.trader()));
        DeskChanges.each(since, DeskChange.RevokeKey.class).forEach(revoke -> changed.add(revoke.trader()));
        boolean anyMayHaveChanged = hasAbridged(DeskChange.Abridged.TRADERS);
        Set<String> givenRoles = tradersPutBy(ordered);
        Set<String> issued = DeskChanges.each(ordered, DeskChange.AddKey.class)
                .map(DeskChange.AddKey::keyHash)
                .collect(Collectors.toSet());

        List<Trader> traders = new ArrayList<>();
        List<DeskChange> parts = new ArrayList<>();
        for (Trader other : lost.traders()) {
            Trader own = kept.trader(other.name());
            Trader wanted = own == null || !(anyMayHaveChanged || changed.contains(own.name()))
                    ? other
                    : new Trader(
                            own.name(),
                            own.operator() && (other.operator() || givenRoles.contains(own.name())),
                            own.keyHashes().stream()
                                    .filter(key -> other.keyHashes().contains(key) || issued.contains(key))
                                    .toList(),
                            own.limits());
            if (!wanted.equals(own)) {
                traders.add(wanted);
                if (own != null
                        && wanted.keyHashes().isEmpty()
                        && !own.keyHashes().isEmpty()) {
                    parts.add(new DeskChange.RevokeKey(own.name(), "")); // A row with no keys would keep them.
                }
            }
        }
        parts.add(new DeskChange.PutTraders(traders));
        return traders.isEmpty()
                || restore("the keys, roles or limits of " + count(traders, "trader"), new DeskChange.Together(parts));
    }

    /** A switch that only the lost branch turned off stays on. */
    private void restoreKills() {
        Set<Kill> turnedOff = DeskChanges.each(ordered, DeskChange.SetKill.class)
                .filter(set -> !set.on())
                .map(DeskChange.SetKill::kill)
                .collect(Collectors.toSet());
        for (Kill kill : lost.kills()) {
            if (!kept.kills().contains(kill) && !turnedOff.contains(kill)) {
                restore("the kill switch of " + kill.describe(), new DeskChange.SetKill(kill, true));
            }
        }
    }

    private boolean restore(String what, DeskChange change) {
        try {
            repaired = repaired.after(Revision.following(repaired.version(), 0, AUTHOR, 0, change));
        } catch (Refusal refusal) {
            leftOut.add(what + ", because " + refusal.detail());
            return false;
        }
        changes.add(change);
        restored.add(what);
        return true;
    }

    /** The traders whose limits shard 0 has set since the fork. The empty name is the desk's. */
    private Set<String> limitsSet() {
        return DeskChanges.each(since, DeskChange.SetLimits.class)
                .map(DeskChange.SetLimits::trader)
                .collect(Collectors.toSet());
    }

    private boolean hasAbridged(String what) {
        return DeskChanges.each(since, DeskChange.Abridged.class)
                .anyMatch(rows -> rows.what().equals(what));
    }

    private static Set<String> tradersPutBy(DeskChange change) {
        return DeskChanges.each(change, DeskChange.PutTraders.class)
                .flatMap(put -> put.traders().stream())
                .map(Trader::name)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static DeskChange together(Stream<Revision> revisions) {
        return new DeskChange.Together(revisions.map(Revision::change).toList());
    }

    private static String count(List<?> rows, String what) {
        return rows.size() + " " + what + (rows.size() == 1 ? "" : "s");
    }
}
