package io.crossvenue.venuekalshi.orders;

import io.crossvenue.adapter.OrderSession;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.link.RestPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Answers the router's queries, each from a read of the order and then of its fills. */
final class OrderQueries {
    /** How far the clock of the leader that made a child may have been from this one's. */
    private static final long CLOCK_MARGIN_MICROS = 60_000_000;

    /** A child that the store lacks this long after it was made is shut out, at the cost of its group's resting orders' places. */
    private static final long MISSING_MICROS = 1_000_000;

    /** Each report becomes one command in the log. */
    private static final int FILLS_PER_REPORT = 32;

    private final AccountReads reads;
    private final ChildSearch search;
    private final KnownChildren children;
    private final OrderGroups groups;
    private final OrderNews news;
    private final OrderSession.Listener router;

    OrderQueries(
            AccountReads reads,
            KnownChildren children,
            OrderGroups groups,
            OrderNews news,
            OrderSession.Listener router) {
        this.reads = reads;
        this.children = children;
        this.groups = groups;
        this.news = news;
        this.router = router;
        search = new ChildSearch(reads, children, news);
    }

    /** Bounds the search for a child that another session sent. The time is the venue's. */
    private KnownChildren.Known madeAt(VenueOrder child, long madeMicros) {
        KnownChildren.Known known = children.of(child.childId());
        if (known.searchFromMicros == 0) {
            // Whole minutes, so that children of one age share a scan.
            known.searchFromMicros = Math.max(0, madeMicros / CLOCK_MARGIN_MICROS - 1) * CLOCK_MARGIN_MICROS;
            known.likelyByMicros = known.searchFromMicros + 3 * CLOCK_MARGIN_MICROS;
        }
        return known;
    }

    void ask(VenueOrder child, long madeMicros, long queryId, long afterSize) {
        KnownChildren.Known known = madeAt(child, madeMicros);
        known.size = child.sizeHundredths();
        // Reads may be failing too, and this session would have heard of its own child by now.
        if (known.sentHere
                && known.orderId == null
                && !children.hasEnded(known)
                && reads.nowMicros() - madeMicros > 3 * MISSING_MICROS) {
            overdue(child);
        }
        Consumer<RestAnswer> failed = answer -> unclear(child, OrderRefusals.trouble(answer));
        reads.onceFreshlyDated(failed, () -> read(child, madeMicros, queryId, afterSize, failed));
    }

    private void read(VenueOrder child, long madeMicros, long queryId, long afterSize, Consumer<RestAnswer> failed) {
        search.find(children.of(child.childId()), child.symbol(), failed, (json, asOfMicros) -> {
            KalshiOrder order = news.read(json);
            if (json.isMissingNode()) {
                if (asOfMicros - madeMicros > MISSING_MICROS && children.of(child.childId()).orderId == null) {
                    overdue(child);
                }
                router.report(new VenueReport.NotFound(
                        child.childId(), reads.nowMicros(), queryId, asOfMicros, groups.hadShutOut(child, asOfMicros)));
            } else if (order == null) {
                unclear(child, VenueReport.Trouble.NONE);
            } else if (order.filled() <= afterSize) {
                answer(child, order, queryId, asOfMicros, List.of());
            } else {
                readFills(
                        order,
                        "",
                        new ArrayList<>(),
                        failed,
                        fills -> answer(child, order, queryId, asOfMicros, fills));
            }
        });
    }

    private void overdue(VenueOrder child) {
        groups.ifOpen(
                child, () -> router.report(new VenueReport.Overdue(child.childId(), reads.nowMicros(), child.fence())));
    }

    private void unclear(VenueOrder child, VenueReport.Trouble trouble) {
        router.report(new VenueReport.Unclear(child.childId(), reads.nowMicros(), VenueReport.About.QUERY, trouble));
    }

    private void readFills(
            KalshiOrder order,
            String cursor,
            List<Execution> fills,
            Consumer<RestAnswer> failed,
            Consumer<List<Execution>> then) {
        reads.get(
                RestPool.uri(
                        AccountReads.FILLS, "order_id", order.orderId(), "limit", AccountReads.PAGE, "cursor", cursor),
                "fills",
                failed,
                page -> {
                    page.path("fills").forEach(fill -> fills.add(KalshiOrder.fill(fill)));
                    if (AccountReads.cursor(page).isEmpty()) {
                        Collections.reverse(fills); // Kalshi lists the newest first.
                        then.accept(fills);
                    } else {
                        readFills(order, AccountReads.cursor(page), fills, failed, then);
                    }
                });
    }

    private void answer(VenueOrder child, KalshiOrder order, long queryId, long asOfMicros, List<Execution> fills) {
        if (news.proofAwaited(order)) {
            unclear(child, VenueReport.Trouble.NONE);
        } else {
            news.reportIfSmaller(order, reads.nowMicros(), router);
            report(news.found(order, reads.nowMicros(), queryId, asOfMicros), fills);
        }
    }

    private void report(VenueReport.Found state, List<Execution> fills) {
        for (int from = 0; from == 0 || from < fills.size(); from += FILLS_PER_REPORT) {
            router.report(
                    state.with(state.filled(), fills.subList(from, Math.min(fills.size(), from + FILLS_PER_REPORT))));
        }
    }
}
