package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Answers the router's requests for lists. A list of children is Kalshi's resting orders, and then its orders since a time. The
 * router's cursor is Kalshi's, behind a letter that says which of those it belongs to.
 */
final class AccountLists {
    private static final String RESTING = "r";
    private static final String RECENT = "e";

    /** A page can take three reads, and the router repeats its request sooner than that. */
    private static final long PATIENCE_MICROS = 500_000;

    /** Of one page of fills. A list of children follows each logon, so the orders of this session's fills are seldom unknown. */
    private static final int LOOKUPS_MAX = 8;

    private final AccountReads reads;
    private final KnownChildren children;
    private final OrderNews news;
    private final OrderSession.Listener router;
    private String lastRequestId = "";
    private long lastRequestMicros;
    private long listAsOfMicros;

    AccountLists(AccountReads reads, KnownChildren children, OrderNews news, OrderSession.Listener router) {
        this.reads = reads;
        this.children = children;
        this.news = news;
        this.router = router;
    }

    void children(String requestId, long sinceMicros, String cursor) {
        if (requestId.equals(lastRequestId) && reads.nowMicros() - lastRequestMicros < PATIENCE_MICROS) {
            return;
        }
        lastRequestId = requestId;
        lastRequestMicros = reads.nowMicros();
        if (cursor.isEmpty()) {
            reads.askAsOf(this::refused, asOfMicros -> {
                listAsOfMicros = asOfMicros;
                orders(new Page(requestId, asOfMicros), sinceMicros, RESTING);
            });
        } else {
            orders(new Page(requestId, listAsOfMicros), sinceMicros, cursor);
        }
    }

    /** A fill that the stream has missed is reported. If its order is not known here, that is read and listed instead. */
    void fills(String requestId, long sinceMicros, String cursor) {
        reads.onceDated(this::refused, () -> fills(new Page(requestId, reads.asOfMicros()), sinceMicros, cursor));
    }

    private void fills(Page page, long sinceMicros, String cursor) {
        // A second more, since the time for which the last list held was only rough.
        String uri = RestPool.uri(
                AccountReads.FILLS,
                "min_ts",
                AccountReads.seconds(sinceMicros - 1_000_000),
                "limit",
                AccountReads.PAGE,
                "cursor",
                cursor);
        reads.get(uri, "fills", this::refused, body -> {
            Map<String, JsonNode> ofUnknownOrders = new LinkedHashMap<>();
            for (JsonNode fill : body.path("fills")) {
                String orderId = KalshiJson.text(fill, "order_id");
                KnownChildren.Known child = children.byOrderId(orderId);
                if (!news.hasHeard(fill) && child != null) {
                    news.heard(fill);
                    router.report(OrderNews.filled(child, fill, reads.nowMicros()));
                } else if (!news.hasHeard(fill) && ofUnknownOrders.size() < LOOKUPS_MAX) {
                    ofUnknownOrders.put(orderId, fill);
                }
            }
            lookUp(ofUnknownOrders.values().iterator(), page, AccountReads.cursor(body));
        });
    }

    private void lookUp(Iterator<JsonNode> fills, Page page, String nextCursor) {
        if (!fills.hasNext()) {
            page.send(nextCursor);
            return;
        }
        JsonNode fill = fills.next();
        reads.pool.get(AccountReads.ORDERS + RestPool.segment(KalshiJson.text(fill, "order_id")), answer -> {
            if (answer.ok()) {
                news.heard(fill);
                page.add(answer.body().path("order"));
            }
            lookUp(fills, page, nextCursor);
        });
    }

    private void orders(Page page, long sinceMicros, String cursor) {
        boolean resting = cursor.startsWith(RESTING);
        String uri = RestPool.uri(
                AccountReads.ORDERS,
                "status",
                resting ? "resting" : null,
                "min_ts",
                resting ? null : AccountReads.seconds(sinceMicros),
                "limit",
                AccountReads.PAGE,
                "cursor",
                cursor.substring(1));
        reads.get(uri, "orders", this::refused, body -> {
            body.path("orders").forEach(page::add);
            String next = AccountReads.cursor(body);
            if (next.isEmpty() && resting) {
                if (listAsOfMicros != 0) {
                    news.allRestingListed(); // This session has read the list from its start.
                }
                orders(page, sinceMicros, RECENT);
            } else {
                page.send(next.isEmpty() ? "" : cursor.charAt(0) + next);
            }
        });
    }

    private void refused(RestAnswer answer) {
        router.pageRefused(OrderRefusals.trouble(answer));
    }

    /** One answer, as it is gathered. An order that is read twice appears as it was last. */
    private final class Page {
        private final String requestId;
        private final long asOfMicros;
        private final Map<String, KalshiOrder> listed = new LinkedHashMap<>();
        private final List<String> ofOtherShards = new ArrayList<>();

        Page(String requestId, long asOfMicros) {
            this.requestId = requestId;
            this.asOfMicros = asOfMicros;
        }

        void add(JsonNode json) {
            KalshiOrder order = news.read(json);
            if (order != null) {
                news.learn(order);
                listed.put(order.orderId(), order);
            } else {
                Optional.ofNullable(KnownChildren.childIdIn(json)).ifPresent(ofOtherShards::add);
            }
        }

        void send(String nextCursor) {
            // A page can end a cancelled child, and gives no size for it.
            listed.values().stream()
                    .filter(order -> order.state() == ChildState.CANCELLED)
                    .forEach(order -> news.reportIfSmaller(order, reads.nowMicros(), router));
            router.statusPage(new StatusPage(
                    requestId,
                    reads.nowMicros(),
                    asOfMicros,
                    listed.values().stream().map(news::listed).toList(),
                    nextCursor,
                    List.copyOf(ofOtherShards)));
        }
    }
}
