package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.FreedName;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.order.PositionKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a shard's positions follow the desk's adjustments and their contracts' ends: a result, a retirement, and a freed name. */
public final class PositionEnds {
    private final Positions positions;
    private final PositionTable table;

    PositionEnds(Positions positions, PositionTable table) {
        this.positions = positions;
        this.table = table;
    }

    /** From now on results make settlements. Those that stand get theirs here, so that a later difference has a row to correct. */
    public void beginSettlements(Desk desk) {
        positions.settles = true;
        desk.ends().resultsChangedSince(Desk.EMPTY.ends()).forEach(contract -> settle(contract, Desk.EMPTY, desk));
    }

    /** From now on a contract's settlements stay, and add up to what stands, for as long as its name is taken. */
    public void keepSettlementsWhole(Desk desk) {
        new Restatements(positions, desk).mendAll();
    }

    /** For when lost positions' payments cannot be taken back. Readers then start again from what stands. */
    void restartSettlements(Desk desk) {
        if (positions.settles) {
            positions.settlements.clear();
            beginSettlements(desk);
        }
    }

    /** Whether customers' positions wait to be settled, retired or forgotten. */
    public boolean needsSweep() {
        return !positions.sweeps.isEmpty();
    }

    /** Does a slice of that, and returns whether there was any. */
    public boolean sweep(Desk desk) {
        boolean needed = needsSweep();
        positions.sweeps.advance(desk);
        positions.forgetThrough(positions.sweeps.takeForgottenMicros());
        return needed;
    }

    /** No statement may begin by this time. It counts the customers who are still being forgotten, so it is only for reads. */
    public long forgottenMicros() {
        return positions.sweeps.forgetting().stream()
                .mapToLong(this::lastRetiredCustomerMicros)
                .reduce(positions.forgottenMicros, Math::max);
    }

    /** No position that retired with the contract has a later booking or result. One that 0.5.0 left may have one up to the upgrade. */
    public long lastChangeMicros(Retired contract) {
        return Math.max(lastChangeButCustomersMicros(contract), lastRetiredCustomerMicros(contract.contract()));
    }

    private long lastRetiredCustomerMicros(String contract) {
        return positions.in(PositionTable.RETIRED + contract).holders().bookedMicros();
    }

    private long lastChangeButCustomersMicros(Retired contract) {
        return table.retiredIn(contract.contract())
                .mapToLong(kept -> kept.bookedMicros() == 0 ? positions.recordsSinceMicros : kept.bookedMicros())
                .reduce(Math.max(contract.atMicros(), contract.results().lastMicros()), Math::max);
    }

    /** From the revision after this one, {@link #keepFreed} takes effect. Earlier releases' logs replay without it. */
    public void beginKeepingFreed(int revision) {
        positions.freed = positions.freed.begunAt(revision);
    }

    /**
     * Keeps what will leave the books when the names that the next desk has freed are forgotten. Customers' positions follow in slices.
     *
     * @param from the last revision that the positions had followed
     * @param through the revision that they are on their way to
     */
    public void keepFreed(Desk before, Desk next, int from, int through) {
        List<String> names = next.ends().freedSince(before.ends());
        names.forEach(name -> finishSweeps(name, before));
        List<FreedPositions.Row> rows = names.stream()
                .filter(name -> positions.isOfShard(before, name))
                .map(name -> new FreedName(
                        Objects.requireNonNull(before.ends().retired(name)),
                        before.adjustments()
                                .in(name)
                                .sorted(Comparator.comparing(Adjustment::id))
                                .toList()))
                .map(rowsOfDesk -> new FreedPositions.Row(
                        from + 1,
                        through,
                        rowsOfDesk,
                        rowsOfDesk.adjustments().stream()
                                .flatMap(each -> Stream.ofNullable(positions.adjustments.get(each.id())))
                                .toList(),
                        positions.in(PositionTable.RETIRED + rowsOfDesk.name()).traders().stream()
                                .sorted()
                                .map(trader -> table.retiredRow(trader, rowsOfDesk.name()))
                                .toList(),
                        positions.in(rowsOfDesk.name()).everyone().toList()))
                .toList();
        if (positions.freed.isBegun() && !rows.isEmpty()) {
            positions.freed = positions.freed.plus(rows);
        }
    }

    /** As they were just before the name was freed. */
    void putBack(FreedPositions.Row row) {
        row.retired().forEach(held -> table.putRetired(row.freed().name(), held));
        Map<String, @Nullable BookedAdjustment> booked = new HashMap<>();
        row.booked().forEach(each -> booked.put(each.id(), each));
        positions.adjustments = positions.adjustments.with(booked);
    }

    /** Books new adjustments, and retires the positions in the contracts that have left the desk.  */
    public void deskChanged(Desk before, Desk next, List<String> retired) {
        List<String> freedNames = next.ends().freedSince(before.ends());
        freedNames.forEach(
                name -> forget(name, before, positions.isOfShard(before, name) ? Sweep.Kind.FREE : Sweep.Kind.FORGET));
        positions.afterPicks = positions.afterPicks.without(freedNames);
        positions.settlements.free(freedNames);
        settle(before, next, Set.copyOf(freedNames));
        // Adjustments also go when a retired name is freed, and by then they are part of a lasting total.
        dropAdjustments(
                before,
                next,
                lost -> before.contract(lost.contract()) != null && next.contract(lost.contract()) != null);
        next.adjustments().notIn(before.adjustments()).forEach(added -> positions.bookings.adjust(added, 1, next));
        retired.forEach(contract -> retireIfGone(contract, next));
        if (table.keepsRecords()) {
            positions.relistings.deskChanged(before, next);
            positions.removedSymbols.deskChanged(
                    before, next, contract -> positions.in(contract).anyTraded());
        }
    }

    /** Undoes the retirements and adjustments of a copy of the desk that has been dropped. */
    void takeBack(Desk dropped, Desk atFork) {
        positions.sweeps.finishAll(dropped);
        settle(dropped, atFork, Set.of());
        positions.sweeps.finishAll(dropped);
        positions.forgetThrough(positions.sweeps.takeForgottenMicros());
        atFork.ends().freedSince(dropped.ends()).stream()
                .filter(name -> atFork.contract(name) != null)
                .forEach(name -> positions
                        .in(PositionTable.RETIRED + name)
                        .everyone()
                        .forEach(trader ->
                                table.revive(trader, name, dropped.ends().lastResults(name))));
        // One that goes together with its undo has left nothing to take back.
        dropAdjustments(
                dropped,
                atFork,
                lost -> !dropped.adjustments().isUndone(lost.originalId())
                        || Objects.equals(
                                dropped.adjustments().get(lost.originalId()),
                                atFork.adjustments().get(lost.originalId())));
    }

    private void dropAdjustments(Desk before, Desk next, Predicate<Adjustment> takenBack) {
        List<Adjustment> gone = new ArrayList<>(before.adjustments().notIn(next.adjustments()));
        Collections.reverse(gone);
        gone.stream().filter(takenBack).forEach(lost -> positions.bookings.adjust(lost, -1, next));
        Map<String, @Nullable BookedAdjustment> dropped = new HashMap<>();
        gone.forEach(each -> dropped.put(each.id(), null));
        positions.adjustments = positions.adjustments.with(dropped);
    }

    /** A freed name loses its results, and what they paid stays paid. */
    private void settle(Desk before, Desk next, Set<String> freedNames) {
        if (positions.settles) {
            next.ends().resultsChangedSince(before.ends()).stream()
                    .filter(contract -> !freedNames.contains(contract))
                    .forEach(contract -> settle(contract, before, next));
        }
    }

    private void settle(String contract, Desk before, Desk next) {
        Resolution paid = before.ends().lastResults(contract);
        Resolution due = next.ends().lastResults(contract);
        if (paid.equals(due)) {
            return;
        }
        Stream.concat(
                        positions.in(contract).traders().stream(),
                        positions.in(PositionTable.RETIRED + contract).traders().stream())
                .sorted()
                .distinct()
                .forEach(trader -> {
                    TraderPosition position = table.lastOf(trader, contract);
                    positions.settlements.book(new PositionKey(trader, contract), position, paid, position, due);
                });
        boolean retired = next.ends().hasSameRetirement(contract, before.ends());
        if (retired) {
            positions
                    .in(PositionTable.RETIRED + contract)
                    .traders()
                    .forEach(trader -> table.revive(trader, contract, paid));
            table.retire(contract, due);
        }
        positions.sweeps.settle(retired ? Sweep.Kind.CORRECT : Sweep.Kind.SETTLE, contract, paid, due);
    }

    private void retireIfGone(String contract, Desk desk) {
        if (desk.contract(contract) == null) {
            finishForgetting(contract, desk);
            positions.sweeps.addIfAnyone(new Sweep(Sweep.Kind.RETIRE, contract));
            retireTraders(contract, desk);
        }
    }

    void retireTraders(String contract, Desk desk) {
        table.retire(contract, desk.ends().lastResults(contract));
        if (desk.ends().retired(contract) == null) {
            forget(contract, desk, Sweep.Kind.FORGET);
        }
    }

    /** @param desk the last that had the name, if any did */
    private void forget(String contract, Desk desk, Sweep.Kind ofCustomers) {
        finishSweeps(contract, desk);
        if (table.keepsRecords()
                && positions.in(PositionTable.RETIRED + contract).anyTraded()) {
            Retired retired = Objects.requireNonNullElse(desk.ends().retired(contract), new Retired(contract, 0));
            positions.forgetThrough(lastChangeButCustomersMicros(retired));
        }
        table.forgetRetired(contract);
        positions.sweeps.addIfAnyone(new Sweep(ofCustomers, contract));
    }

    /** The rows of the name's last contract must be gone before any other row retires under it. */
    void finishForgetting(String contract, Desk desk) {
        if (positions.sweeps.isForgetting(contract)) {
            finishSweeps(contract, desk);
        }
    }

    void finishSweeps(String contract, Desk desk) {
        positions.sweeps.finish(contract, desk);
        positions.forgetThrough(positions.sweeps.takeForgottenMicros());
    }
}
