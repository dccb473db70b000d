package io.crossvenue.core.desk;

import io.crossvenue.core.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    /** How long shard 0 is given to mend a fork, before {@link #withoutShard0} does. */
    public static final long PATIENCE_NS = 2_000 * Time.MILLIS;

    private static final int LOST_VERSIONS_MAX = 1_000;

    private final Desk kept;
    private final Desk lost;
    private final DeskFork fork;
    private final DeskChange since;
    private final DeskChange ordered;
    private final RepairDraft draft;

    private DeskRepair(Desk kept, Desk lost) {
        this.kept = kept;
        this.lost = lost;
        draft = new RepairDraft(kept);
        fork = new DeskFork(kept, lost);
        since = fork.since();
        ordered = fork.ordered();
    }

    /**
     * Shard 0 refuses the change unless its desk is exactly {@code kept}. So it is harmless to ask on a mere suspicion,
     * with a copy of shard 0's desk that may only be behind.
     */
    public static DeskChange of(Desk kept, Desk lost) {
        return new DeskRepair(kept.saved(), lost.saved()).change();
    }

    /** Whether each has revisions that the other lacks. */
    public static boolean forked(Desk one, Desk other) {
        return !one.past().supersedes(other.version()) && !other.past().supersedes(one.version());
    }

    /**
     * Whether a restored shard 0 must be repaired before it saves this change. No repair can free an adjustment's id, take back what
     * a retirement has paid, or recall the positions of a freed name.
     */
    public static boolean mustPrecede(DeskChange change) {
        return DeskChanges.each(change, DeskChange.Repaired.class).findAny().isEmpty()
                && DeskChanges.each(change, DeskChange.class)
                        .anyMatch(part -> part instanceof DeskChange.Adjust
                                || part instanceof DeskChange.Retire
                                || part instanceof DeskChange.FreeNames);
    }

    /**
     * Mends a fork while shard 0 is away, so that keys can be checked and orders cancelled. Both branches give way to the
     * result, which is the same whoever works it out. To shard 0 it is one more lost branch, which it repairs on its return.
     */
    public static Desk withoutShard0(Desk one, Desk other) {
        int shared = one.past().lastSharedWith(other.past());
        // Shard 0's own branch is the one that began last.
        Comparator<Desk> byStart = Comparator.<Desk>comparingLong(
                        desk -> desk.past().after(shared).get(0).atMicros())
                .thenComparingLong(desk -> desk.version().hash());
        List<Desk> branches =
                Stream.of(one.saved(), other.saved()).sorted(byStart).toList();
        Desk lost = branches.get(0);
        Desk kept = branches.get(1);
        // With its parent's time, this revision never passes for later than one that shard 0 has made.
        long atMicros = kept.past().after(kept.revision() - 1).get(0).atMicros();
        return kept.after(Revision.following(kept.version(), lost.version().hash(), AUTHOR, atMicros, of(kept, lost)));
    }

    private DeskChange change() {
        DeskVersion source = fork.source();
        // A mend of what shard 0 already has would undo the changes that followed it.
        if (source.equals(lost.version()) || !kept.past().supersedes(source)) {
            restoreAll();
        }
        String note = "shard 0 had lost revisions " + (fork.shared() + 1) + " to " + lost.revision()
                + " of the desk, as after a restore. " + draft.summary()
                + " What was changed since then stands. Check contracts, traders, keys, limits and kill switches";
        List<DeskChange> changes = new ArrayList<>(draft.changes());
        changes.add(0, new DeskChange.IfStillAt(kept.version()));
        changes.add(1, new DeskChange.Repaired(source, note, lostVersionsBeside(source)));
        return new DeskChange.Together(List.copyOf(changes));
    }

    private void restoreAll() {
        FreedNameRepair freed = new FreedNameRepair(kept, lost, fork, draft);
        freed.restore();
        new ContractRepair(kept, lost, fork, draft, freed).restore();
        boolean keysRestored = restoreTraders();
        Limits limits = limitsSet().contains("") ? fork.limits() : lost.limits();
        if (!limits.equals(kept.limits())) {
            draft.restore("the desk's limits", new DeskChange.SetLimits("", limits));
        }
        restoreKills();
        restoreMissedKills();
        if (!keysRestored) {
            draft.restore("a stop of the desk, since revoked keys may work", new DeskChange.SetKill(Kill.DESK, true));
        }
        draft.leaveOut("", fork.unmerged().stream(), "shard 0 has other values, which may be newer");
        freed.nameUncertainEnds();
    }

    /** A shard that has only some of the lost revisions needs no repair of its own, which could undo the later ones. */
    private List<DeskVersion> lostVersionsBeside(DeskVersion source) {
        Stream<DeskVersion> own = lost.past().lines().stream()
                .map(DeskHistory.Line::version)
                .filter(version -> version.revision() > Math.max(fork.shared(), lost.revision() - LOST_VERSIONS_MAX));
        Stream<DeskVersion> mended = lost.past().after(fork.shared()).stream().flatMap(DeskHistory::repairedBy);
        return Stream.concat(own, mended.limit(LOST_VERSIONS_MAX))
                .filter(version -> !version.equals(source))
                .toList();
    }

    /** Returns whether every revocation is in force again. */
    private boolean restoreTraders() {
        Set<String> changed = tradersPutBy(since);
        changed.addAll(limitsSet());
        DeskChanges.each(since, DeskChange.AddKey.class).forEach(add -> changed.add(add.trader()));
        DeskChanges.each(since, DeskChange.RevokeKey.class).forEach(revoke -> changed.add(revoke.trader()));
        boolean anyMayHaveChanged = hasAbridged(DeskChange.Abridged.TRADERS);
        Set<String> issued = DeskChanges.keysGiven(since).collect(Collectors.toSet());
        Set<String> replaced = keysReplaced();

        List<Trader> traders = new ArrayList<>();
        for (Trader other : lost.traders()) {
            Trader own = kept.trader(other.name());
            if (own == null || own.equals(other) || !(anyMayHaveChanged || changed.contains(own.name()))) {
                traders.add(other);
            } else {
                Stream<String> owns =
                        own.keyHashes().stream().filter(key -> other.keyHashes().contains(key) || issued.contains(key));
                Stream<String> others = anyMayHaveChanged || replaced.contains(own.name())
                        ? Stream.empty()
                        : other.keyHashes().stream();
                traders.add(fork.trader(
                        own, other, Stream.concat(owns, others).distinct().toList()));
            }
        }
        kept.traders().stream().filter(own -> lost.trader(own.name()) == null).forEach(traders::add);
        return restoreTraders(traders.stream()
                .map(this::withoutRevokedKeys)
                .filter(wanted -> !wanted.equals(kept.trader(wanted.name())))
                .toList());
    }

    private boolean restoreTraders(List<Trader> traders) {
        List<DeskChange> parts = new ArrayList<>();
        traders.stream()
                .filter(wanted -> wanted.keyHashes().isEmpty() && kept.trader(wanted.name()) != null)
                .forEach(
                        wanted -> parts.add(new DeskChange.RevokeKey(wanted.name(), ""))); // Or it would keep its keys.
        parts.add(new DeskChange.PutTraders(traders));
        boolean done = traders.isEmpty()
                || draft.restore(
                        "the keys, roles or limits of " + RepairDraft.count(traders, "trader"),
                        new DeskChange.Together(parts));
        List<String> revoked = Stream.concat(
                        lost.revokedKeys(),
                        lost.traders().stream()
                                .flatMap(trader -> trader.keyHashes().stream())
                                .filter(key -> done))
                .filter(key -> !draft.desk().revoked(key) && draft.desk().traderWithKeyHash(key) == null)
                .toList();
        if (!revoked.isEmpty()) {
            draft.restore(RepairDraft.count(revoked, "revocation"), new DeskChange.PutRevokedKeys(revoked));
        }
        return done;
    }

    /** The traders all of whose keys shard 0 has taken since the fork. That covers those which it had lost. */
    private Set<String> keysReplaced() {
        return Stream.concat(
                        DeskChanges.each(ordered, DeskChange.RevokeKey.class)
                                .filter(revoke -> revoke.keyHash().isEmpty())
                                .map(DeskChange.RevokeKey::trader),
                        DeskChanges.each(ordered, DeskChange.PutTraders.class)
                                .flatMap(put -> put.traders().stream())
                                .filter(trader -> !trader.keyHashes().isEmpty())
                                .map(Trader::name))
                .collect(Collectors.toSet());
    }

    private Trader withoutRevokedKeys(Trader trader) {
        List<String> valid = trader.keyHashes().stream()
                .filter(key -> !kept.revoked(key) && !lost.revoked(key))
                .toList();
        return trader.withKeyHashes(valid);
    }

    /** A switch that only the lost branch turned off stays on. */
    private void restoreKills() {
        Set<Kill> turnedOff = DeskChanges.each(ordered, DeskChange.SetKill.class)
                .filter(set -> !set.on())
                .map(DeskChange.SetKill::kill)
                .collect(Collectors.toSet());
        for (Kill kill : lost.kills()) {
            if (!kept.kills().contains(kill) && !turnedOff.contains(kill)) {
                draft.restore("the kill switch of " + kill.describe(), new DeskChange.SetKill(kill, true));
            }
        }
    }

    /** A switch that went on and off again still ends the orders from before, on each shard that missed it. */
    private void restoreMissedKills() {
        Set<Kill> on = new HashSet<>();
        Map<Kill, Long> lifted = new LinkedHashMap<>();
        for (Revision revision : fork.missed().revisions()) {
            DeskChanges.each(revision.change(), DeskChange.SetKill.class).forEach(set -> {
                if (set.on()) {
                    on.add(set.kill());
                } else if (on.remove(set.kill()) && set.kill().scope() != Kill.Scope.VENUE) {
                    lifted.merge(set.kill(), revision.atMicros(), Math::max);
                }
            });
            DeskChanges.each(revision.change(), DeskChange.MissedKill.class)
                    .forEach(missed -> lifted.merge(missed.kill(), missed.liftedAtMicros(), Math::max));
        }
        draft.restoreRows(
                "lifted kill",
                DeskChange.Together::new,
                lifted.entrySet().stream()
                        .<DeskChange>map(lift -> new DeskChange.MissedKill(lift.getKey(), lift.getValue())));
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
}
