package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event;
import io.crossvenue.outside.record.Event.Export;
import io.crossvenue.outside.record.Event.Listing;
import io.crossvenue.outside.record.Execution;
import io.crossvenue.outside.record.Json;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.jspecify.annotations.Nullable;

/** Reads all of a trader's orders, or all their fills. */
record Blotter(Caller caller) {
    private record Page(List<OrderView> orders, @Nullable String nextCursor) {}

    /** Each page comes from a random router. */
    List<OrderView> list(boolean closing) throws InterruptedException {
        long sent = Micros.now();
        List<OrderView> orders = pages("/v1/orders?limit=100");
        caller.record(new Listing(Micros.now(), sent, caller.trader(), closing, orders));
        return orders;
    }

    /** It needs an auditor. */
    void search(long from, String trader, String contract, String status) throws InterruptedException {
        long sent = Micros.now();
        List<OrderView> orders = pages("/v1/admin/orders?limit=40&from=%s&trader=%s&contract=%s&status=%s"
                .formatted(Micros.format(from), trader, Request.encode(contract), status));
        caller.record(new Event.Search(Micros.now(), sent, from, trader, contract, status, orders));
    }

    private List<OrderView> pages(String first) throws InterruptedException {
        List<OrderView> orders = new ArrayList<>();
        String cursor = null;
        do {
            String path = first + (cursor == null ? "" : "&cursor=" + Request.encode(cursor));
            Page page = Json.read(caller.require(Request.browse(path)).body(), Page.class);
            orders.addAll(page.orders());
            cursor = page.nextCursor();
        } while (cursor != null);
        return orders;
    }

    /** Cancels the resting orders that nothing else would end, and says whether every order has ended. */
    boolean sweep() throws InterruptedException {
        List<OrderView> open =
                list(false).stream().filter(order -> !order.ended()).toList();
        for (OrderView order : open) {
            if (order.routing(Micros.now()) && order.timeInForce().equals("gtc")) {
                caller.persist(Request.on(order, Action.SWEEP, "DELETE", null));
            }
        }
        return open.isEmpty();
    }

    void export() throws InterruptedException, IOException {
        String csv = caller.require(Request.browse("/v1/fills")).body();
        try (CSVParser parser = CSVFormat.DEFAULT.builder().setHeader().get().parse(new StringReader(csv))) {
            // A bust's row takes its size and fee off again, so they are negative.
            List<Execution> rows = parser.stream()
                    .map(row -> {
                        int sign = row.get("kind").equals(Execution.BUST) ? -1 : 1;
                        return new Execution(
                                row.get("kind"),
                                row.get("childId"),
                                row.get("execId"),
                                sign * Long.parseLong(row.get("size")),
                                new BigDecimal(row.get("price")),
                                new BigDecimal(row.get("fee")).multiply(BigDecimal.valueOf(sign)));
                    })
                    .toList();
            caller.record(new Export(Micros.now(), caller.trader(), rows));
        }
    }
}
