package io.crossvenue.core.desk;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * The first part of a {@link DeskRepair}. Once a name has been freed it may stand for another contract, so the rows of
 * two branches can be merged by name only after each contract that either branch has freed is out of both.
 */
final class FreedNameRepair {
    private final Desk kept;
    private final Desk lost;
    private final RepairDraft draft;
    private final RevisionSpan missed;
    private final long forkMicros;
    private final Set<String> freedThere;
    private final boolean allFreedThereAreKnown;
    private final Set<String> freedHere;
    private final boolean allFreedHereAreKnown;

    // Whether shard 0 had a row before the fork, by its name and its time.
    private final BiPredicate<String, Long> oldContract;
    private final BiPredicate<String, Long> oldAdjustment;
    private final BiPredicate<String, Long> oldPayout;
    private final BiPredicate<String, Long> oldRetirement;

    private final List<FreedContract> ended = new ArrayList<>();

    FreedNameRepair(Desk kept, Desk lost, DeskFork fork, RepairDraft draft) {
        this.kept = kept;
        this.lost = lost;
        this.draft = draft;
        missed = fork.missed();
        forkMicros = fork.atMicros();
        RevisionSpan since = fork.later();
        freedThere = missed.names(DeskChange.FreeNames.class, name -> name);
        allFreedThereAreKnown = missed.tellsAll(DeskChange.FreeNames::new);
        freedHere = since.names(DeskChange.FreeNames.class, name -> name);
        allFreedHereAreKnown = since.tellsAll(DeskChange.FreeNames::new);
        oldContract = notAmong(
                since.names(DeskChange.PutContracts.class, Contract::name),
                since.tellsAll(DeskChange.PutContracts::new));
        oldAdjustment =
                notAmong(since.names(DeskChange.Adjust.class, Adjustment::id), since.tellsAll(DeskChange.Adjust::new));
        Set<String> resolved = new HashSet<>(since.names(DeskChange.Resolve.class, Payout::contract));
        since.each(DeskChange.WithdrawResults.class).forEach(withdrawal -> resolved.add(withdrawal.contract()));
        oldPayout = notAmong(resolved, since.tellsAll(DeskChange.Resolve::new));
        oldRetirement = notAmong(
                since.names(DeskChange.Retire.class, Retired::contract), since.tellsAll(DeskChange.Retire::new));
    }

    private BiPredicate<String, Long> notAmong(Set<String> changedSince, boolean all) {
        return (name, atMicros) -> !changedSince.contains(name) && (all || atMicros <= forkMicros);
    }

    /** Adjusts, retires and frees each contract that the lost branch has freed. */
    void restore() {
        if (allFreedThereAreKnown) {
            recall();
        } else {
            infer();
        }
        adjustThoseFreedHere();
        draft.leaveOut(
                "what has been booked since the restore on ",
                ended.stream()
                        .map(FreedContract::name)
                        .filter(name -> kept.adjustments().in(name).count()
                                > rowsBeforeFork(name).adjustments().size()),
                "the contract had retired, and its name had been freed");
        draft.leaveOut(
                "the later results of ",
                ended.stream().filter(this::hasRetiredOnOtherResults).map(FreedContract::name),
                ContractRepair.RETIRED_SINCE);
        for (FreedContract.Ending ending : FreedContract.endings(kept, ended)) {
            List<Adjustment> bookable =
                    ReusedIds.bookable(draft, ending.adjust().rows(), forkMicros);
            draft.restore(
                    RepairDraft.count(ending.free().rows(), "freed name"),
                    new DeskChange.Together(ending.changesBooking(bookable).toList()));
        }
    }

    private void recall() {
        Set<String> free = new HashSet<>();
        List<Adjustment> homeless = new ArrayList<>();
        for (FreedContract freed : FreedContract.recalled(kept, missed)) {
            String name = freed.name();
            boolean ends = free.contains(name) || (kept.knowsContract(name) ? isKept(freed) : !mayBeFreedHere(name));
            if (ends) {
                ended.add(freed);
            } else {
                homeless.addAll(freed.adjustments());
            }
            if (ends || !kept.knowsContract(name)) {
                free.add(name);
            }
        }
        draft.leaveOut("", homeless.stream().map(ContractRepair::describe), "its contract is gone from both copies");
    }

    /** Whether shard 0's contract of that name is this one, and not one that has been added since the fork. */
    private boolean isKept(FreedContract freed) {
        Contract own = kept.contract(freed.name());
        return own == null
                || isOld(own.name())
                || own.listings().equals(freed.contract().listings());
    }

    private void infer() {
        FreedContract.inferred(kept, lost, missed, this::rowsBeforeFork)
                .filter(freed -> isOld(freed.name()))
                .forEach(ended::add);
        draft.leaveOut(
                "the adjustments of any contract that was both added and freed in those revisions",
                "history no longer has them");
    }

    /** A contract that shard 0 has freed ends once more, for the adjustments that shard 0 never had. */
    private void adjustThoseFreedHere() {
        Set<String> named = missed.names(DeskChange.Adjust.class, Adjustment::id);
        boolean allNamed = missed.tellsAll(DeskChange.Adjust::new);
        List<Adjustment> homeless = new ArrayList<>();
        List<String> uncosted = new ArrayList<>();
        lost.adjustments().all().stream()
                .filter(each -> each.atMicros() > forkMicros && (!allNamed || named.contains(each.id())))
                .collect(Collectors.groupingBy(Adjustment::contract, TreeMap::new, Collectors.toList()))
                .forEach((name, late) -> {
                    if (!isGone(name)) {
                        return;
                    }
                    Retired retired = lost.ends().retired(name);
                    if (retired != null && allNamed && !kept.knowsContract(name)) {
                        ended.add(new FreedContract(FreedContract.contractOrName(lost, name), retired, late));
                        uncosted.add(name);
                    } else {
                        homeless.addAll(late);
                    }
                });
        draft.leaveOut(
                "",
                homeless.stream().map(ContractRepair::describe),
                "its contract's name has been freed since the restore");
        draft.leaveOut(
                "the earlier costs in ",
                uncosted.stream(),
                "the name has been freed since the restore, so a lost adjustment may be back with only its size and cash");
    }

    /** Call it last. A shard that copies a large repair finds it abridged, just as history may be. */
    void nameUncertainEnds() {
        boolean certain = allFreedThereAreKnown
                && missed.tellsAll(DeskChange.Resolve::new)
                && missed.tellsAll(DeskChange.Adjust::new)
                && missed.each(DeskChange.Repaired.class).allMatch(any -> missed.tellsAll(DeskChange.Retire::new))
                && DeskChanges.fitsOneSlice(new DeskChange.Together(draft.changes()));
        if (certain) {
            return;
        }
        draft.leaveOut(
                "the last results and adjustments of ",
                ended.stream().map(FreedContract::name),
                "each has retired, its name has been freed, and history may not have them all. Size that no known result pays is kept");
    }

    /** Whether the lost branch's contract of this name is one that shard 0 has freed since the fork. */
    boolean isGone(String name) {
        if (!mayBeFreedHere(name) || freedThere.contains(name) || isOld(name)) {
            return false;
        }
        return (freedHere.contains(name) && allFreedThereAreKnown)
                || !ContractRows.of(lost, name).through(forkMicros).isEmpty();
    }

    private boolean mayBeFreedHere(String name) {
        return freedHere.contains(name) || !allFreedHereAreKnown;
    }

    private boolean hasRetiredOnOtherResults(FreedContract freed) {
        Retired own = kept.ends().retired(freed.name());
        return own != null
                && !oldRetirement.test(own.contract(), own.atMicros())
                && own.results().isCorrectedBy(freed.retirement().results());
    }

    /** Whether shard 0 has had its contract of this name since before the fork. */
    private boolean isOld(String name) {
        return kept.knowsContract(name)
                && (oldContract.test(name, Long.MAX_VALUE)
                        || !rowsBeforeFork(name).isEmpty());
    }

    private ContractRows rowsBeforeFork(String name) {
        ContractRows all = ContractRows.of(kept, name);
        return new ContractRows(
                all.adjustments().stream()
                        .filter(row -> oldAdjustment.test(row.id(), row.atMicros()))
                        .toList(),
                all.payouts().stream()
                        .filter(row -> oldPayout.test(name, row.atMicros()))
                        .toList(),
                all.retirement().stream()
                        .filter(row -> oldRetirement.test(name, row.atMicros()))
                        .toList());
    }
}
