package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.link.RestPool;
import java.util.function.Consumer;

/** Finds a child's order. A member cannot look one up by its client id, so until Kalshi's id is known it reads the market's recent orders. */
final class ChildSearch {
    /** Each search covers this much of the last one again, since the time for which a read holds is only rough. */
    private static final long OVERLAP_MICROS = 5_000_000;

    private final AccountReads reads;
    private final KnownChildren children;

    ChildSearch(AccountReads reads, KnownChildren children) {
        this.reads = reads;
        this.children = children;
    }

    /** {@code then} gets the order, or a missing node if the venue shows none. */
    void find(KnownChildren.Known child, String ticker, Consumer<RestAnswer> failed, Consumer<JsonNode> then) {
        if (child.orderId != null) {
            reads.get(
                    AccountReads.ORDERS + RestPool.segment(child.orderId),
                    "order",
                    failed,
                    body -> then.accept(body.path("order")));
            return;
        }
        long asOfMicros = reads.asOfMicros();
        scan(child.childId, ticker, child.searchFromMicros, "", failed, order -> {
            if (order.isMissingNode()) {
                child.searchFromMicros = Math.max(child.searchFromMicros, asOfMicros - OVERLAP_MICROS);
            }
            then.accept(order);
        });
    }

    private void scan(
            String childId,
            String ticker,
            long fromMicros,
            String cursor,
            Consumer<RestAnswer> failed,
            Consumer<JsonNode> then) {
        String uri = RestPool.uri(
                AccountReads.ORDERS,
                "ticker",
                ticker,
                "min_ts",
                AccountReads.seconds(fromMicros),
                "limit",
                AccountReads.PAGE,
                "cursor",
                cursor);
        reads.getAbout(childId, uri, "orders", failed, page -> {
            for (JsonNode order : page.path("orders")) {
                if (order.path("client_order_id").asText("").equals(children.clientId(childId))) {
                    then.accept(order);
                    return;
                }
            }
            if (AccountReads.cursor(page).isEmpty()) {
                then.accept(MissingNode.getInstance());
            } else {
                scan(childId, ticker, fromMicros, AccountReads.cursor(page), failed, then);
            }
        });
    }
}
