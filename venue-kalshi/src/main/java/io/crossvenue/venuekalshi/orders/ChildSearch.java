package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a child's order. A member cannot look one up by its client id, so until Kalshi's id is known it scans the market's
 * orders. Children share a scan, which learns every id that it sees. Each query pays for only a few pages, and the next one
 * goes on from there, also after a refusal.
 */
final class ChildSearch {
    /** Each search covers this much of the last one again, since the time for which a read holds is only rough. */
    private static final long OVERLAP_MICROS = 5_000_000;

    private static final int PAGES_PER_QUERY = 2;
    private static final int SCANS_MAX = 10_000;

    private final AccountReads reads;
    private final KnownChildren children;
    private final OrderNews news;
    private final Map<Span, Scan> scans = new LinkedHashMap<>();

    /** A market's orders that were made between two seconds. */
    private record Span(
            String ticker, long fromSec, @Nullable Long untilSec) {}

    private record Search(
            KnownChildren.Known child, String ticker, Consumer<RestAnswer> failed, ObjLongConsumer<JsonNode> then) {}

    ChildSearch(AccountReads reads, KnownChildren children, OrderNews news) {
        this.reads = reads;
        this.children = children;
        this.news = news;
    }

    /** {@code then} gets the order, or a missing node if the venue shows none, and the time for which that holds. */
    void find(KnownChildren.Known child, String ticker, Consumer<RestAnswer> failed, ObjLongConsumer<JsonNode> then) {
        find(new Search(child, ticker, failed, then), PAGES_PER_QUERY);
    }

    private void find(Search search, int pages) {
        KnownChildren.Known child = search.child;
        long asOfMicros = reads.asOfMicros();
        if (child.orderId != null) {
            reads.get(
                    AccountReads.ORDERS + RestPool.segment(child.orderId),
                    "order",
                    search.failed,
                    body -> search.then.accept(body.path("order"), asOfMicros));
            return;
        }
        boolean bounded = child.likelyByMicros != 0 && child.likelyByMicros < asOfMicros - OVERLAP_MICROS;
        Span span = new Span(
                search.ticker,
                AccountReads.seconds(child.searchFromMicros),
                bounded ? AccountReads.seconds(child.likelyByMicros) : null);
        scans.computeIfAbsent(span, Scan::new).join(search, pages);
        if (scans.size() > SCANS_MAX) {
            scans.remove(scans.keySet().iterator().next());
        }
    }

    private final class Scan {
        private final Span span;
        private final long beganAsOfMicros = reads.asOfMicros();
        private final long childrenAtBeginning = children.count();
        private List<Search> waiting = new ArrayList<>();
        private String cursor = "";
        private int pagesPaid;

        Scan(Span span) {
            this.span = span;
        }

        void join(Search search, int pages) {
            waiting.add(search);
            pagesPaid += pages;
            if (waiting.size() == 1) {
                readPage();
            }
        }

        private void readPage() {
            pagesPaid--;
            long asOfMicros = reads.asOfMicros();
            String uri = RestPool.uri(
                    AccountReads.ORDERS,
                    "ticker",
                    span.ticker,
                    "min_ts",
                    span.fromSec,
                    "max_ts",
                    span.untilSec,
                    "limit",
                    AccountReads.PAGE,
                    "cursor",
                    cursor);
            if (cursor.isEmpty()) {
                // Most scans have one page, and a query that is repeated must not wait for an answer that was lost.
                scans.remove(span, this);
            }
            reads.getAbout(waiting.get(0).child.childId, uri, "orders", this::refused, page -> read(page, asOfMicros));
        }

        private void read(JsonNode page, long asOfMicros) {
            Map<String, JsonNode> ours = learn(page);
            cursor = AccountReads.cursor(page);
            if (cursor.isEmpty()) {
                scans.remove(span, this);
            }
            for (Search search : takeWaiting()) {
                JsonNode order = ours.get(children.clientId(search.child.childId));
                if (order != null) {
                    search.then.accept(order, asOfMicros);
                } else if (search.child.orderId != null) {
                    find(search, 1);
                } else if (cursor.isEmpty()) {
                    missed(search);
                } else {
                    waiting.add(search);
                }
            }
            boolean furthest = !cursor.isEmpty()
                    && scans.computeIfAbsent(span, same -> this).equals(this);
            if (furthest && pagesPaid > 0 && !waiting.isEmpty()) {
                readPage();
            } else {
                pause(RestAnswer.UNSENT);
            }
        }

        /** Returns this session's orders by their client ids. */
        private Map<String, JsonNode> learn(JsonNode page) {
            Map<String, JsonNode> ours = new HashMap<>();
            for (JsonNode json : page.path("orders")) {
                if (children.isOurs(json)) {
                    String clientId = KalshiJson.text(json, "client_order_id");
                    ours.putIfAbsent(clientId, json);
                    KalshiOrder order = news.read(json);
                    if (order == null) {
                        children.found(clientId, KalshiJson.text(json, "order_id"), false);
                    } else {
                        news.learn(order);
                    }
                }
            }
            return ours;
        }

        private void missed(Search search) {
            KnownChildren.Known child = search.child;
            if (child.serial > childrenAtBeginning) {
                find(search, 1); // The scan may have passed its id, which has been forgotten since.
                return;
            }
            child.likelyByMicros = 0;
            if (span.untilSec != null) {
                child.searchFromMicros = Math.max(child.searchFromMicros, span.untilSec * 1_000_000);
                find(search, 1);
            } else {
                child.searchFromMicros = Math.max(child.searchFromMicros, beganAsOfMicros - OVERLAP_MICROS);
                search.then.accept(MissingNode.getInstance(), beganAsOfMicros);
            }
        }

        private void refused(RestAnswer answer) {
            if (answer.status() == HttpResponseStatus.BAD_REQUEST.code()) {
                scans.remove(span, this); // Its cursor has lapsed.
            }
            pause(answer);
        }

        private void pause(RestAnswer why) {
            pagesPaid = 0;
            takeWaiting().forEach(search -> search.failed.accept(why));
        }

        private List<Search> takeWaiting() {
            List<Search> taken = waiting;
            waiting = new ArrayList<>();
            return taken;
        }
    }
}
