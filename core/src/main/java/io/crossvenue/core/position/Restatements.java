package io.crossvenue.core.position;

import io.crossvenue.core.desk.Desk;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Gives a contract new {@link Settlements} for what stands, where those that are kept do not add up to it. Only reads from the start
 * get the new rows, since a reader with a cursor has had the old ones.
 */
record Restatements(Positions positions, Desk desk) {
    /** For an upgrade. Release 0.7.0 dropped rows by their age alone, and kept some of contracts whose names it had freed. */
    void mendAll() {
        Map<String, Long> firstRows = new HashMap<>();
        Map<String, Long> surplus = new HashMap<>();
        for (SettlementPage page : positions.settlements.all()) {
            for (Settlement row : page.rows()) {
                if (desk.knowsContract(row.contract())) {
                    firstRows.putIfAbsent(row.contract(), row.number());
                    surplus.merge(row.contract(), row.checksum(), Long::sum);
                }
            }
        }
        positions.settlements.beginKeepingWhole(firstRows);
        desk.ends()
                .resultsChangedSince(Desk.EMPTY.ends())
                .forEach(contract -> standing(contract, row -> surplus.merge(contract, -row.checksum(), Long::sum)));
        surplus.values().removeIf(difference -> difference == 0);
        restate(surplus.keySet().stream().sorted().toList());
    }

    void restate(Collection<String> contracts) {
        if (positions.settlements.keepsWhole()) {
            positions.settlements.free(contracts);
            contracts.forEach(contract -> standing(contract, positions.settlements::add));
        }
    }

    /** A row for what each holder has been paid so far on each venue. */
    private void standing(String contract, Consumer<Settlement> rows) {
        positions.ends.finishForgetting(contract, desk);
        List<String> holders = Stream.concat(
                        positions.in(contract).everyone(),
                        positions.in(PositionTable.RETIRED + contract).everyone())
                .sorted()
                .distinct()
                .toList();
        for (String holder : holders) {
            Settlements.paid(positions.table.lastOf(holder, contract), positions.sweeps.paid(holder, contract, desk))
                    .forEach((venue, paid) ->
                            rows.accept(new Settlement(0, holder, contract, venue, paid.size(), paid.payout(), true)));
        }
    }
}
