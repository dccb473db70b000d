package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.position.Booking;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Bounds a trader's loss by its fills and by the prices in the venues' own books, with no use of a router's marks or sums. */
final class TrueLosses {
    /** A feed may show a phantom order a tick inside the spread. */
    private static final int SLACK = 100;

    private final SimVenues venues;
    /** By contract: each middle of a venue's book, or its one side. A mark lies among them. */
    private final Map<String, IntSummaryStatistics> middles = new HashMap<>();
    /** By contract: the best bids and offers since {@link #lookFromNow}. */
    private final Map<String, IntSummaryStatistics> sides = new HashMap<>();

    private record Trade(String contract, long atMicros, Booking booking) {}

    TrueLosses(SimVenues venues) {
        this.venues = venues;
        venues.watchBest((contract, bid, ask) -> {
            if (bid + ask != 0) {
                range(middles, contract).accept(bid == 0 || ask == 0 ? bid + ask : (bid + ask) / 2);
            }
            range(sides, contract).accept(bid);
            range(sides, contract).accept(ask == 0 ? Dollars.ONE : ask);
        });
    }

    private static IntSummaryStatistics range(Map<String, IntSummaryStatistics> ranges, String contract) {
        return ranges.computeIfAbsent(contract, first -> new IntSummaryStatistics());
    }

    void lookFromNow() {
        sides.clear();
    }

    /**
     * The most that the orders' trader can ever have seemed to lose. Each shard counts at its worst moment, since one that is away
     * counts as it last did. Only the orders say when a fill was heard of, and the audit holds their fills to the venues' records.
     */
    long atMost(List<Order> orders, Desk desk, ToIntFunction<String> shardOf) {
        long most = 0;
        List<Trade> trades = new ArrayList<>();
        for (Order order : orders) {
            order.fills()
                    .forEach(fill -> trades.add(
                            new Trade(order.key().contract(), fill.atMicros(), Booking.of(order.terms(), fill))));
            for (Correction correction : order.corrections()) {
                Fill trade = correction.trade();
                most += Sizes.valueMicros(Dollars.ONE, Math.abs(trade.size())) + Math.abs(trade.feeMicros());
            }
        }
        trades.sort(Comparator.comparingLong(Trade::atMicros));
        for (List<Trade> ofShard : trades.stream()
                .collect(Collectors.groupingBy(trade -> shardOf.applyAsInt(trade.contract)))
                .values()) {
            most += worstMoment(ofShard, desk);
        }
        return most;
    }

    private long worstMoment(List<Trade> trades, Desk desk) {
        Map<List<String>, Long> sizes = new HashMap<>();
        long cash = 0;
        long worst = 0;
        for (Trade trade : trades) {
            // Venues may pay differently.
            boolean apart = !desk.ends().lastResults(trade.contract).isEmpty();
            sizes.merge(List.of(trade.contract, apart ? trade.booking.venue() : ""), trade.booking.size(), Long::sum);
            cash += trade.booking.cashMicros();
            long least = cash;
            for (Map.Entry<List<String>, Long> held : sizes.entrySet()) {
                IntSummaryStatistics marks = held.getKey().get(1).isEmpty()
                        ? middles.get(held.getKey().get(0))
                        : null;
                least += Sizes.valueMicros(extreme(marks, held.getValue() < 0), held.getValue());
            }
            worst = Math.max(worst, -least);
        }
        return worst;
    }

    /** The least that the orders' trader has lost by the venues' records, at any price since {@link #lookFromNow}. */
    long atLeast(List<Order> orders, Desk desk) {
        Map<String, Long> unpaid = new HashMap<>();
        long most = 0;
        for (Order order : orders) {
            String contract = order.key().contract();
            Resolution results = desk.ends().lastResults(contract);
            for (Child child : order.children()) {
                Payout paid = results.on(child.venue());
                for (Execution fill : MoneyCheck.standing(venues.executionsOf(order, child))) {
                    long size = order.terms().yesSide().cost(fill.size());
                    int price = order.terms().outcome().price(fill.price(), Outcome.YES);
                    most += new Booking(child.venue(), size, price, fill.feeMicros()).cashMicros();
                    most += paid == null ? 0 : Sizes.valueMicros(paid.price(), size);
                    unpaid.merge(contract, paid == null ? size : 0, Long::sum);
                }
            }
        }
        for (Map.Entry<String, Long> held : unpaid.entrySet()) {
            IntSummaryStatistics marks =
                    desk.ends().lastResults(held.getKey()).isEmpty() ? sides.get(held.getKey()) : null;
            most += Sizes.valueMicros(extreme(marks, held.getValue() > 0), held.getValue());
        }
        return -most;
    }

    /** With no prices, a contract may be worth anything. */
    private static int extreme(@Nullable IntSummaryStatistics prices, boolean highest) {
        if (prices == null) {
            return highest ? Dollars.ONE : 0;
        }
        return highest ? prices.getMax() + SLACK : prices.getMin() - SLACK;
    }
}
