package io.crossvenue.core.desk;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes a copy of the desk that is to be dropped back to the fork, as far as positions depend on it. */
final class DeskRewind {
    private final Desk dropped;
    private final Desk picked;
    private final long forkMicros;
    private final RevisionSpan own;

    DeskRewind(Desk dropped, Desk picked) {
        this.dropped = dropped;
        this.picked = picked;
        int shared = dropped.past().lastSharedWith(picked.past());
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

    /** The names that the dropped copy has freed. Their positions are in the lasting totals, and cannot be taken back out. */
    Set<String> freedNames() {
        Set<String> names = new TreeSet<>(own.names(DeskChange.FreeNames.class, name -> name));
        if (!namesAllFreed()) {
            ContractRows.namesChanged(picked, dropped).stream()
                    .filter(name -> !sharedRows(name).areAllIn(dropped))
                    .forEach(names::add);
        }
        return names;
    }

    /** Where the dropped copy has undone an adjustment from before the fork. That comes back as the position's latest trade. */
    Set<String> undoneIn() {
        return dropped.adjustments().notIn(picked.adjustments()).stream()
                .filter(row -> row.isUndo() && isOwn(row))
                .flatMap(undo -> Stream.ofNullable(dropped.adjustments().get(undo.originalId())))
                .filter(original -> !isOwn(original))
                .map(Adjustment::contract)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Whether history still tells of each name that the dropped copy has freed. */
    boolean namesAllFreed() {
        return own.tellsAll(DeskChange.FreeNames::new);
    }

    /** The rows of freed names are put back, because a shard has booked them and must not do so again. */
    Desk desk() {
        List<ContractRows> freed = freedNames().stream().map(this::sharedRows).toList();
        List<Retired> revived =
                dropped.ends().retired().stream().filter(this::isOwn).toList();
        Stream<Retired> retired = Stream.concat(
                dropped.ends().retired().stream().filter(row -> !isOwn(row)),
                freed.stream().flatMap(rows -> rows.retirement().stream()));
        Stream<Contract> contracts = Stream.concat(
                dropped.contracts().stream(),
                revived.stream().map(row -> FreedContract.contractOrName(picked, row.contract())));
        Stream<Payout> payouts = Stream.concat(
                        dropped.ends().payouts().stream(),
                        revived.stream().flatMap(row -> row.results().history()))
                .filter(row -> row.atMicros() <= forkMicros);
        Stream<Adjustment> adjustments = Stream.concat(
                dropped.adjustments().all().stream().filter(row -> !isOwn(row)),
                freed.stream().flatMap(rows -> rows.adjustments().stream()));
        return Desk.EMPTY.recalling(
                new DeskChange.Together(List.of(
                        new DeskChange.PutVenues(List.copyOf(dropped.venues())),
                        new DeskChange.Retire(retired.toList()),
                        new DeskChange.PutContracts(contracts.toList()),
                        new DeskChange.Resolve(payouts.toList()),
                        new DeskChange.Adjust(adjustments.toList()))),
                0);
    }

    private ContractRows sharedRows(String name) {
        return ContractRows.of(picked, name).through(forkMicros);
    }

    private boolean isOwn(Retired row) {
        return row.atMicros() > forkMicros && !row.equals(picked.ends().retired(row.contract()));
    }

    private boolean isOwn(Adjustment row) {
        return row.atMicros() > forkMicros && !row.equals(picked.adjustments().get(row.id()));
    }
}
