package io.crossvenue.core.desk;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes a copy of the desk that is to be dropped back to the fork, as far as positions depend on it. */
public final class DeskRewind {
    private final Desk dropped;
    private final Desk picked;
    private final int shared;
    private final long forkMicros;
    private final RevisionSpan own;

    DeskRewind(Desk dropped, Desk picked) {
        this.dropped = dropped;
        this.picked = picked;
        shared = dropped.past().lastSharedWith(picked.past());
        own = RevisionSpan.after(shared, dropped);
        forkMicros = dropped.history().stream()
                .filter(revision -> revision.number() <= shared)
                .mapToLong(Revision::atMicros)
                .max()
                .orElse(0);
    }

    /** Whether the dropped copy has any revision of its own. */
    boolean isNeeded() {
        return !own.revisions().isEmpty();
    }

    public Desk dropped() {
        return dropped;
    }

    /** The last revision that both copies are known to have. */
    public int shared() {
        return shared;
    }

    /** If either history has dropped revisions since {@link #shared}, the fork may have come later. */
    public boolean knowsFork() {
        return own.unbroken() && RevisionSpan.after(shared, picked).unbroken();
    }

    /** Whether history tells of each name that the dropped copy freed, from the fork through this revision. */
    public boolean namesAllFreed(int through) {
        return through <= shared || own.through(through).tellsAll(DeskChange.FreeNames::new);
    }

    /** How often it tells that each was freed. */
    public Map<String, Integer> timesFreed(int through) {
        return own.through(through)
                .each(DeskChange.FreeNames.class)
                .flatMap(free -> free.rows().stream())
                .collect(Collectors.toMap(name -> name, name -> 1, Integer::sum));
    }

    /** The names that the dropped copy freed through this revision, with what the picked copy has of their rows. */
    public List<FreedName> freedThrough(int through) {
        Set<String> names = new TreeSet<>(timesFreed(through).keySet());
        if (!namesAllFreed(through)) {
            ContractRows.namesChanged(picked, dropped).stream()
                    .filter(name -> !sharedRows(name).areAllIn(dropped))
                    .forEach(names::add);
        }
        return names.stream()
                .map(name -> new FreedName(
                        sharedRows(name).retirement().stream().findAny().orElse(undatedRetirement(name)),
                        sharedRows(name).adjustments()))
                .toList();
    }

    /** Of one from {@link #freedThrough}. The picked copy may lack the contract, or have listed its own on another shard. */
    public boolean knowsShardOf(FreedName freed) {
        Retired row = freed.retirement();
        return row.atMicros() != 0 || (row.shard() == null && picked.knowsContract(row.contract()));
    }

    /** Where the dropped copy has undone an adjustment from before the fork. That comes back as the position's latest trade. */
    Set<String> undoneIn() {
        Set<String> names = dropped.adjustments().notIn(picked.adjustments()).stream()
                .filter(row -> row.isUndo() && isOwn(row))
                .flatMap(undo -> Stream.ofNullable(dropped.adjustments().get(undo.originalId())))
                .filter(original -> !isOwn(original))
                .map(Adjustment::contract)
                .collect(Collectors.toCollection(TreeSet::new));
        // Only history has those that have left with a freed name.
        Set<String> booked = new HashSet<>();
        own.each(DeskChange.Adjust.class)
                .flatMap(adjust -> adjust.rows().stream())
                .forEachOrdered(row -> {
                    if (booked.add(row.originalId()) && row.isUndo()) {
                        names.add(row.contract());
                    }
                });
        return names;
    }

    /** The dropped copy at the fork. Each of these has its name back from any later contract. */
    public Desk atFork(List<FreedName> freed) {
        return atFork(dropped, freed);
    }

    /** A desk that has only this contract, as it was at the fork. */
    public Desk aloneAtFork(FreedName freed) {
        return atFork(Desk.EMPTY, List.of(freed));
    }

    private Desk atFork(Desk desk, List<FreedName> freed) {
        Set<String> names = freed.stream().map(FreedName::name).collect(Collectors.toSet());
        List<Retired> retired = Stream.concat(
                        desk.ends().retired().stream().filter(row -> !names.contains(row.contract())),
                        freed.stream().map(FreedName::retirement))
                .toList();
        List<Retired> revived = retired.stream().filter(this::isOwn).toList();
        Stream<Contract> contracts = Stream.concat(
                desk.contracts().stream().filter(contract -> !names.contains(contract.name())),
                revived.stream()
                        .map(row -> FreedContract.contractOrName(picked, row.contract())
                                .onShard(row.shard())));
        Stream<Payout> payouts = Stream.concat(
                        desk.ends().payouts().stream(),
                        revived.stream().flatMap(row -> row.results().history()))
                .filter(row -> row.atMicros() <= forkMicros);
        Stream<Adjustment> adjustments = Stream.concat(
                        desk.adjustments().all().stream(), freed.stream().flatMap(each -> each.adjustments().stream()))
                .filter(row -> !isOwn(row));
        return Desk.EMPTY.recalling(
                new DeskChange.Together(List.of(
                        new DeskChange.PutVenues(List.copyOf(desk.venues())),
                        new DeskChange.Retire(retired.stream()
                                .filter(row -> !isOwn(row))
                                .map(row -> row.correctedThrough(forkMicros))
                                .toList()),
                        new DeskChange.PutContracts(contracts.toList()),
                        new DeskChange.Resolve(payouts.toList()),
                        new DeskChange.Adjust(adjustments.toList()))),
                0);
    }

    private Retired undatedRetirement(String name) {
        Retired later = picked.ends().retired(name);
        return new Retired(
                name,
                0,
                picked.ends().lastResults(name),
                later == null ? FreedContract.contractOrName(picked, name).shard() : later.shard());
    }

    private ContractRows sharedRows(String name) {
        return ContractRows.of(picked, name).through(forkMicros);
    }

    /** One with no date was inferred from a whole copy. If it came before the fork, the picked copy makes it again. */
    private boolean isOwn(Retired row) {
        return (row.atMicros() == 0 || row.atMicros() > forkMicros)
                && !row.isSameAs(picked.ends().retired(row.contract()));
    }

    private boolean isOwn(Adjustment row) {
        return row.atMicros() > forkMicros && !row.equals(picked.adjustments().get(row.id()));
    }
}
