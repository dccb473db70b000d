package io.crossvenue.core.desk;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a desk has booked under one name. These rows go only when the name is freed, so they tell a contract from a later
 * one that has its name.
 */
record ContractRows(List<Adjustment> adjustments, List<Payout> payouts, List<Retired> retirement) {
    static ContractRows of(Desk desk, String name) {
        return new ContractRows(
                desk.adjustments().in(name).toList(),
                desk.ends().lastResults(name).history().toList(),
                Stream.ofNullable(desk.ends().retired(name)).toList());
    }

    /** The names whose contracts or rows may have gone between the two desks. It is quick if they are few. */
    static Set<String> namesChanged(Desk earlier, Desk later) {
        Set<String> names = new TreeSet<>(later.contractsChangedSince(earlier));
        names.addAll(later.ends().resolutions.differences(earlier.ends().resolutions));
        names.addAll(later.ends().freedSince(earlier.ends()));
        earlier.adjustments().notIn(later.adjustments()).forEach(gone -> names.add(gone.contract()));
        return names;
    }

    /** Those that had been booked by then. */
    ContractRows through(long micros) {
        return new ContractRows(
                adjustments.stream().filter(row -> row.atMicros() <= micros).toList(),
                payouts.stream().filter(row -> row.atMicros() <= micros).toList(),
                retirement.stream()
                        .filter(row -> row.atMicros() <= micros)
                        .map(row -> row.correctedThrough(micros))
                        .toList());
    }

    boolean areAllIn(Desk later) {
        return adjustments.stream()
                        .allMatch(row -> row.equals(later.adjustments().get(row.id())))
                && payouts.stream()
                        .allMatch(
                                row -> later.ends().lastResults(row.contract()).mayHaveHad(row))
                && retirement.stream().allMatch(row -> row.isSameAs(later.ends().retired(row.contract())));
    }
}
