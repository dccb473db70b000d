package io.crossvenue.core.position;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.order.Holders;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ways in which the desk's positions are added up. */
public enum Grouping {
    /** A broker's customers count as the broker. */
    TRADER,
    CONTRACT,
    /** Contracts that are in no event share the empty name. */
    EVENT,
    /** Each venue's part counts as a position of its own, with its own average cost. Carried size has the empty name. */
    VENUE;

    /** One shard's sums, of the contracts that are among the marks. */
    public List<Valuation> sum(PositionView view, Desk desk, Map<String, Long> marks) {
        Map<String, InContract> contracts = new HashMap<>();
        marks.forEach(
                (name, mark) -> contracts.put(name, new InContract(desk.ends().lastResults(name), mark)));
        Map<String, ValuationSum> sums = new HashMap<>();
        if (this != TRADER) {
            addTotals(view, desk, contracts, sums);
        }
        if (!contracts.isEmpty()) {
            addPositions(view, desk, contracts, sums);
        }
        return figures(sums);
    }

    /** Adds the contracts whose running totals are enough, and takes them out of the map. */
    private void addTotals(
            PositionView view, Desk desk, Map<String, InContract> contracts, Map<String, ValuationSum> sums) {
        for (int i = 0; i < view.holdings.size(); i++) {
            String name = view.contractNames.get(i);
            DeskHolding held = view.holdings.get(i);
            InContract contract = contracts.get(name);
            List<Valuation> found = contract == null
                    ? null
                    : held.totals()
                            .figures(
                                    groupOf(name, desk),
                                    this == VENUE,
                                    view.venues,
                                    contract.results,
                                    contract.mark,
                                    held.tradable());
            if (found != null) {
                found.forEach(row -> sumOf(sums, row.name()).add(row));
                contracts.remove(name);
            }
        }
    }

    private void addPositions(
            PositionView view, Desk desk, Map<String, InContract> contracts, Map<String, ValuationSum> sums) {
        view.all().forEachRemaining(held -> {
            InContract contract = contracts.get(held.name);
            if (contract != null) {
                switch (this) {
                    case TRADER ->
                        sumOf(sums, Holders.trader(held.holder()))
                                .addApart(held.position(), contract.results, contract.mark);
                    case CONTRACT, EVENT -> contract.add(0, held.position());
                    case VENUE -> contract.addByVenue(held.position(), view.venues);
                }
            }
        });
        contracts.forEach((name, contract) -> {
            for (int place = 0; place < contract.sums.length; place++) {
                ValuationSum sum = contract.sums[place];
                if (sum != null) {
                    String group = this != VENUE ? groupOf(name, desk) : place == 0 ? "" : view.venues.get(place - 1);
                    sumOf(sums, group).add(sum.figures(group));
                }
            }
        });
    }

    /** Joins the shards' sums. */
    public static List<Valuation> join(Stream<Valuation> parts) {
        Map<String, ValuationSum> sums = new HashMap<>();
        parts.forEach(part -> sumOf(sums, part.name()).add(part));
        return figures(sums);
    }

    /** One contract's sums. By venue, carried size has place 0 and the venues follow; any other grouping uses only place 0. */
    private static final class InContract {
        final Resolution results;
        final long mark;

        @Nullable
        ValuationSum[] sums = new ValuationSum[1];

        InContract(Resolution results, long mark) {
            this.results = results;
            this.mark = mark;
        }

        void add(int place, TraderPosition position) {
            if (place >= sums.length) {
                sums = Arrays.copyOf(sums, place + 1);
            }
            ValuationSum sum = sums[place];
            if (sum == null) {
                sum = new ValuationSum();
                sums[place] = sum;
            }
            sum.add(position, results, mark);
        }

        void addByVenue(TraderPosition position, List<String> venues) {
            for (TraderPosition.Part part : position.parts()) {
                add(
                        1 + venues.indexOf(part.venue()),
                        new TraderPosition(part.cost(), List.of(part), 0, OpenSizes.NONE));
            }
            if (position.carried() != 0) {
                add(0, TraderPosition.NONE.plusCarried(position.carried()).perhapsCarriedOn(position.carriedOn()));
            }
        }
    }

    private String groupOf(String name, Desk desk) {
        if (this != EVENT) {
            return name;
        }
        Contract contract = desk.contract(name);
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
