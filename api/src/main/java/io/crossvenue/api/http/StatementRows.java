package io.crossvenue.api.http;

import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A statement as CSV. It reads one holder at a time: first the stakes, and then the orders whose trades they count. */
final class StatementRows implements ExportRows {
    private static final Front.Page BETWEEN = new Front.Page(List.of(), Cursor.START);
    private static final Front.Page LAST = new Front.Page(List.of(), null);

    private final Front front;
    private final StatementReader.Span span;

    /** Null once its rows have all been given. */
    private @Nullable StatementReader reader;

    private String holder = "";
    private boolean read;

    StatementRows(Front front, StatementReader.Span span) {
        this.front = front;
        this.span = span;
    }

    /** The holder's next orders. Empty pages follow for as long as rows are left to give. One that failed may be asked for again. */
    CompletableFuture<Front.Page> page(String wanted) {
        StatementReader current = reader;
        if (!wanted.equals(holder)) {
            return StatementReader.open(front, wanted, span).thenCompose(opened -> {
                holder = wanted;
                reader = opened;
                read = false;
                return page(wanted);
            });
        } else if (current == null || read) {
            return CompletableFuture.completedFuture(current == null ? LAST : BETWEEN);
        }
        return current.page().thenApply(page -> {
            read = page.next() == null;
            return read && current.hasCustomers() ? BETWEEN : page;
        });
    }

    @Override
    public String fileName() {
        return "statement.csv";
    }

    @Override
    public String header() {
        return "trader,contract,venue,opening,trades,bought,sold,fees,payouts,cash,closing,cost,profit,account\r\n";
    }

    @Override
    public String add(List<Order> orders) throws IOException {
        StatementReader current = reader;
        if (current == null) {
            return "";
        }
        current.add(orders);
        StringBuilder rows = new StringBuilder();
        String trader = Holders.trader(holder);
        // Names and numbers need no quotes.
        if (read
                && !current.takeRows((account, cells) -> rows.append(trader)
                        .append(',')
                        .append(String.join(",", cells))
                        .append(',')
                        .append(FillRows.cell(account))
                        .append("\r\n"))) {
            close();
        }
        return rows.toString();
    }

    @Override
    public void close() throws IOException {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
