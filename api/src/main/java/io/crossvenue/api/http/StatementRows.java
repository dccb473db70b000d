package io.crossvenue.api.http;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.front.Front;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A statement as CSV. It reads one trader at a time: first the stakes, and then the orders whose trades they count. */
final class StatementRows implements ExportRows {
    private final Front front;
    private final StatementReader.Span span;

    /** The traders whose rows have yet to be sent. The last is still being read. */
    private final Deque<StatementReader> unsent = new ArrayDeque<>();

    StatementRows(Front front, StatementReader.Span span) {
        this.front = front;
        this.span = span;
    }

    /** The next page of the trader's orders. One that failed may be asked for again. */
    CompletableFuture<Front.Page> page(String trader) {
        if (!unsent.isEmpty() && unsent.getLast().trader().equals(trader)) {
            return unsent.getLast().page();
        }
        return StatementReader.open(front, trader, span).thenCompose(reader -> {
            unsent.add(reader);
            return reader.page();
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
        unsent.getLast().add(orders);
        return unsent.size() > 1 ? take() : "";
    }

    @Override
    public String takeHeld() {
        return unsent.isEmpty() ? "" : take();
    }

    /** Names and numbers need no quotes. */
    private String take() {
        StatementReader reader = unsent.remove();
        return reader.rows().stream()
                .map(cells -> reader.trader() + "," + String.join(",", cells) + "\r\n")
                .collect(Collectors.joining());
    }
}
