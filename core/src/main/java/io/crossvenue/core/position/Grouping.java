package io.crossvenue.core.position;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Resolution;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ways in which the desk's positions are added up. */
public enum Grouping {
    TRADER,
    CONTRACT,
    /** Contracts that are in no event share the empty name. */
    EVENT,
    /** Each venue's part counts as a position of its own, with its own average cost. Carried size has the empty name. */
    VENUE;

    /** One shard's sums, of the contracts that are among the marks. */
    public List<Valuation> sum(PositionView view, Desk desk, Map<String, Long> marks) {
        Map<String, InContract> contracts = new HashMap<>();
        marks.forEach((name, mark) ->
                contracts.put(name, new InContract(desk.ends().resolution(name), mark, new HashMap<>(2))));
        Map<String, ValuationSum> sums = new HashMap<>();
        view.forEach(contracts::containsKey, (trader, name, position) -> {
            InContract contract = Objects.requireNonNull(contracts.get(name));
            switch (this) {
                case TRADER -> sumOf(sums, trader).add(Valuation.of(name, position, contract.results, contract.mark));
                case CONTRACT, EVENT -> contract.add(name, position);
                case VENUE -> contract.addByVenue(position);
            }
        });
        contracts
                .values()
                .forEach(contract -> contract.sums.forEach(
                        (name, sum) -> sumOf(sums, this == EVENT ? eventOf(desk.contract(name)) : name)
                                .add(sum.figures(name))));
        return figures(sums);
    }

    /** Joins the shards' sums. */
    public static List<Valuation> join(Stream<Valuation> parts) {
        Map<String, ValuationSum> sums = new HashMap<>();
        parts.forEach(part -> sumOf(sums, part.name()).add(part));
        return figures(sums);
    }

    private record InContract(Resolution results, long mark, Map<String, ValuationSum> sums) {
        void add(String name, TraderPosition position) {
            sumOf(sums, name).add(position, results, mark);
        }

        void addByVenue(TraderPosition position) {
            position.parts()
                    .forEach(part ->
                            add(part.venue(), new TraderPosition(part.cost(), List.of(part), 0, OpenSizes.NONE)));
            if (position.carried() != 0) {
                add("", TraderPosition.NONE.plusCarried(position.carried()));
            }
        }
    }

    private static String eventOf(@Nullable Contract contract) {
        return contract == null ? "" : contract.event();
    }

    private static ValuationSum sumOf(Map<String, ValuationSum> sums, String name) {
        return sums.computeIfAbsent(name, unused -> new ValuationSum());
    }

    private static List<Valuation> figures(Map<String, ValuationSum> sums) {
        return sums.entrySet().stream()
                .map(sum -> sum.getValue().figures(sum.getKey()))
                .toList();
    }
}
