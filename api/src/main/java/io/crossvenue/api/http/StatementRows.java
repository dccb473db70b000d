package io.crossvenue.api.http;

import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.position.Booking;
import io.crossvenue.core.position.StatementLine;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A statement as CSV. It reads one trader at a time: first the stakes, and then the orders whose trades they count. */
final class StatementRows implements ExportRows {
    private final Front front;
    private final long fromMicros;
    private final long toMicros;

    /** The traders whose rows have yet to be sent. The last is still being read. */
    private final Deque<OfTrader> unsent = new ArrayDeque<>();

    private record Place(String contract, String venue) {}

    private record OfTrader(String name, Cursor counted, Map<Place, StatementLine> lines) {}

    StatementRows(Front front, long fromMicros, long toMicros) {
        this.front = front;
        this.fromMicros = fromMicros;
        this.toMicros = toMicros;
    }

    /** A page of the trader's orders. A first page that failed may be asked for again. */
    CompletableFuture<Front.Page> page(String trader, Cursor at, int size) {
        if (!unsent.isEmpty() && unsent.getLast().name.equals(trader)) {
            return front.orders(trader, false, at, size);
        }
        return front.stakes(trader, fromMicros).thenCompose(found -> {
            Map<Place, StatementLine> lines =
                    new TreeMap<>(Comparator.comparing(Place::contract).thenComparing(Place::venue));
            found.stakes()
                    .forEach(stake -> lines.put(
                            new Place(stake.contract(), stake.venue()),
                            new StatementLine(fromMicros, toMicros, stake)));
            unsent.add(new OfTrader(trader, found.counted(), lines));
            return page(trader, at, size);
        });
    }

    @Override
    public String header() {
        return "trader,contract,venue,opening,trades,bought,sold,fees,payouts,cash,closing,mark,profit\r\n";
    }

    @Override
    public String add(List<Order> orders) {
        orders.forEach(order -> add(unsent.getLast(), order));
        return unsent.size() > 1 ? take() : "";
    }

    @Override
    public String takeHeld() {
        return unsent.isEmpty() ? "" : take();
    }

    private void add(OfTrader trader, Order order) {
        int shard = front.shardOf(order.key().contract());
        Function<Fill, StatementLine> lineOf = fill -> trader.lines.computeIfAbsent(
                new Place(order.key().contract(), fill.venue()),
                retired -> new StatementLine(fromMicros, toMicros, null));
        order.fills().stream()
                .filter(fill -> trader.counted.covers(shard, fill.version()))
                .forEach(fill -> lineOf.apply(fill).trade(Booking.of(order.terms(), fill), fill.atMicros()));
        for (int i = 0; i < order.corrections().size(); i++) {
            Correction correction = order.corrections().get(i);
            if (trader.counted.covers(shard, correction.trade().version())) {
                lineOf.apply(correction.trade())
                        .correct(
                                Booking.standing(order, correction, i),
                                Booking.standing(order, correction, i + 1),
                                correction.trade().atMicros());
            }
        }
    }

    /** Names and numbers need no quotes. */
    private String take() {
        OfTrader trader = unsent.remove();
        return trader.lines.entrySet().stream()
                .filter(line -> line.getValue().isActive())
                .map(line -> String.join(
                                ",",
                                trader.name,
                                line.getKey().contract,
                                line.getKey().venue,
                                String.join(",", line.getValue().cells()))
                        + "\r\n")
                .collect(Collectors.joining());
    }
}
