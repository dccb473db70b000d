package io.crossvenue.api.http;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.position.Statement;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A statement as CSV. It reads one trader at a time: first the stakes, and then the orders whose trades they count. */
final class StatementRows implements ExportRows {
    private final Front front;
    private final long fromMicros;
    private final long toMicros;

    /** The traders whose rows have yet to be sent. The last is still being read. */
    private final Deque<OfTrader> unsent = new ArrayDeque<>();

    private record OfTrader(String name, Statement statement) {}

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
            unsent.add(new OfTrader(trader, new Statement(fromMicros, toMicros, found)));
            return page(trader, at, size);
        });
    }

    @Override
    public String fileName() {
        return "statement.csv";
    }

    @Override
    public String header() {
        return "trader,contract,venue,opening,trades,bought,sold,fees,payouts,cash,closing,cost,profit\r\n";
    }

    @Override
    public String add(List<Order> orders) {
        orders.forEach(unsent.getLast().statement::add);
        return unsent.size() > 1 ? take() : "";
    }

    @Override
    public String takeHeld() {
        return unsent.isEmpty() ? "" : take();
    }

    /** Names and numbers need no quotes. */
    private String take() {
        OfTrader trader = unsent.remove();
        return trader.statement.rows().stream()
                .map(cells -> trader.name + "," + String.join(",", cells) + "\r\n")
                .collect(Collectors.joining());
    }
}
