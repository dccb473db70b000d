package io.crossvenue.core.position;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskRewind;
import io.crossvenue.core.desk.DeskSteps;
import io.crossvenue.core.desk.FreedName;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.position.FreedPositions.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Takes a shard's positions back to the fork, when a pick drops the copy of the desk that they have followed. A name that the
 * copy freed goes back to the contract that first had it, and the fills of any later contract get another name.
 */
public final class PositionRewind {
    private final Positions positions;
    private final PositionTable table;
    private final Renaming renaming;
    private final DeskRewind rewind;
    private final List<Later> later = new ArrayList<>();
    private final List<String> alerts = new ArrayList<>();
    private boolean anyLost;

    /**
     * The positions in a contract that the dropped copy listed under a freed name.
     *
     * @param last no contract had the name after it, so its orders are still kept
     */
    private record Later(String name, Map<String, TraderPosition> byTrader, boolean last) {}

    public PositionRewind(Positions positions, DeskRewind rewind) {
        this.positions = positions;
        this.rewind = rewind;
        table = positions.table;
        renaming = new Renaming(positions);
    }

    /** Returns the desk that the positions then stand at. */
    public Desk takeBack() {
        positions.ends.takeBack(rewind.dropped(), rewind.atFork(List.of()));
        List<Row> freed = removeOwnRows();
        Map<String, FreedName> first = new TreeMap<>();
        for (int i = freed.size() - 1; i >= 0; i--) {
            Row row = freed.get(i);
            String name = row.freed().name();
            boolean last = first.put(name, row.freed()) == null;
            Map<String, TraderPosition> held = renaming.takeOut(name, row.unpaid());
            if (!held.isEmpty() || (last && !positions.in(name).tradable().isEmpty())) {
                later.add(new Later(name, held, last));
            }
            positions.ends.putBack(row);
            positions.ends.takeBack(row.freed().desk(), rewind.aloneAtFork(row.freed()));
        }
        Desk atFork = rewind.atFork(List.copyOf(first.values()));
        if (anyLost) {
            positions.ends.restartSettlements(atFork);
        } else {
            new Restatements(positions, atFork).restate(first.keySet());
        }
        return atFork;
    }

    /** The names that the dropped copy has freed, oldest first. One that is no longer kept has no positions, and raises a doubt. */
    private List<Row> removeOwnRows() {
        int shared = rewind.shared();
        List<Row> rows = positions.freed.rows();
        // Where a whole copy spanned the fork, only history tells on which side of it a name was freed.
        int copiedThrough = rows.stream()
                .filter(this::spansFork)
                .mapToInt(Row::lastRevision)
                .max()
                .orElse(shared);
        Map<String, Integer> sinceFork = new TreeMap<>(rewind.timesFreed(copiedThrough));
        int keptAfter = positions.freed.keptAfter();
        if (!rewind.knowsFork()) {
            keptAfter = rows.stream().mapToInt(Row::lastRevision).reduce(keptAfter, Math::max);
        } else if (!rewind.namesAllFreed(copiedThrough)) {
            keptAfter = Math.max(keptAfter, copiedThrough);
        }
        List<Row> own = new ArrayList<>();
        List<Row> earlier = new ArrayList<>();
        for (int i = rows.size() - 1; i >= 0; i--) {
            Row row = rows.get(i);
            if (row.lastRevision() <= shared) {
                earlier.add(row);
            } else if (row.lastRevision() > keptAfter) {
                boolean told = row.lastRevision() > copiedThrough
                        || sinceFork.merge(row.freed().name(), -1, Integer::sum) >= 0;
                if (told || !spansFork(row)) {
                    own.add(row);
                } else {
                    earlier.add(row.noLaterThan(shared));
                }
            }
        }
        Collections.reverse(own);
        Collections.reverse(earlier);
        positions.freed = positions.freed.rewound(shared, earlier);
        own.addAll(0, lost(keptAfter, own));
        return own;
    }

    private boolean spansFork(Row row) {
        return row.firstRevision() <= rewind.shared() && rewind.shared() < row.lastRevision();
    }

    private List<Row> lost(int keptAfter, List<Row> kept) {
        Set<String> keptNames = kept.stream().map(row -> row.freed().name()).collect(Collectors.toSet());
        Set<String> sure = rewind.timesFreed(keptAfter).keySet();
        List<FreedName> lost = rewind.freedThrough(keptAfter).stream()
                .filter(each -> positions.isOfShard(each.retirement()) || !rewind.knowsShardOf(each))
                .filter(each -> sure.contains(each.name()) || !keptNames.contains(each.name()))
                .toList();
        boolean all = keptAfter <= rewind.shared() || (rewind.knowsFork() && rewind.namesAllFreed(keptAfter));
        anyLost = !lost.isEmpty() || !all;
        if (anyLost) {
            String doubt = "the dropped copy of the desk had freed the names of "
                    + DeskSteps.named(lost.stream().map(FreedName::name).toList(), all)
                    + ", and this shard no longer has those positions. Their sizes are missing, and the traders' totals count what"
                    + " that copy paid, so it takes no order and shows no position. Book any difference with 'crossvenue admin adjust',"
                    + " and then run: crossvenue admin reopen --positions-checked";
            positions.afterPicks = positions.afterPicks.withDoubt(doubt);
            alerts.add(doubt);
        }
        return lost.stream()
                .filter(each -> positions.isOfShard(each.retirement()))
                .map(each -> new Row(0, 0, each, List.of(), List.of(), List.of()))
                .toList();
    }

    /**
     * Gives the later contracts' positions their names, and returns the alerts of the whole rewind.
     *
     * @param ended the positions' desk, once the contracts whose names the picked copy has freed have ended
     */
    public List<String> finish(Desk ended, Desk picked, long lastOrder) {
        List<String> renamed = new ArrayList<>();
        for (Later each : later) {
            boolean keepsName = each.last
                    && !ended.knowsContract(each.name)
                    && !positions.in(each.name).anyTraded()
                    && isSameMarket(each.name, picked);
            if (keepsName) {
                each.byTrader.forEach((trader, position) -> table.change(trader, each.name, position::withOrdersOf));
            } else {
                renamed.add(each.name + " as "
                        + renaming.rename(each.name, each.byTrader, each.last ? lastOrder : 0, picked));
            }
        }
        if (!renamed.isEmpty()) {
            alerts.add(
                    "the dropped copy of the desk had listed freed names again. Those contracts' fills are kept under new names: "
                            + DeskSteps.named(renamed, true)
                            + ". List each market under its new name, so that its result can pay them");
        }
        return alerts;
    }

    private boolean isSameMarket(String name, Desk picked) {
        Contract was = rewind.dropped().contract(name);
        Contract now = picked.contract(name);
        return was != null
                && now != null
                && picked.venues().stream()
                        .map(VenueTerms::name)
                        .anyMatch(venue -> was.on(venue) != null && Objects.equals(was.on(venue), now.on(venue)));
    }
}
