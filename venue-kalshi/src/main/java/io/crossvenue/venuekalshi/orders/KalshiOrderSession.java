package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.SelfTrade;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.MessageCosts;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.venuekalshi.link.KalshiAccount;
import io.crossvenue.venuekalshi.link.KalshiStream;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.markets.FeedFacts;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * One shard's orders at Kalshi: writes and reads over REST, and news over a WebSocket. The session lasts as long as that
 * WebSocket. No order is ever sent again, since Kalshi takes a client id anew once its order has closed.
 */
public final class KalshiOrderSession implements OrderSession {
    /** Kalshi documents no read that proves an order absent, so it has no finality. */
    public static final Guarantees GUARANTEES = new Guarantees(Set.of(), Set.of(SelfTrade.CANCEL_NEW), true, false)
            .withExpiry(1_000_000)
            .withListedTotals(true)
            .withListedFills(true)
            .withListsByCreation(true)
            .withListsOfAllShards(true);

    /** An order costs 10 tokens and a cancel 2. Reads have their own budget, and a query usually takes two. */
    private static final MessageCosts COSTS = new MessageCosts(0.2, 0, 2);

    private static final String ORDERS = "/portfolio/events/orders";
    private static final long BEAT_NS = 500 * Time.MILLIS;
    private static final long POLL_NS = 2_000 * Time.MILLIS;
    private static final int SPARE_CONNECTIONS = 4;

    /** A logon waits no longer for its first order groups. */
    private static final long GROUPS_AWAITED_NS = 500 * Time.MILLIS;

    /** The engine's clock may be this far behind that of the stream. */
    private static final long CLOCK_MARGIN_MICROS = 2_000_000;

    private final KalshiAccount account;
    private final FeedFacts facts;
    private final Listener router;
    private final KalshiStream stream;
    private final RestPool writes;
    private final AccountReads reads;
    private final KnownChildren children;
    private final OrderGroups groups;
    private final OrderNews news;
    private final OrderQueries queries;
    private final AccountLists lists;
    private final Set<String> channelsAwaited = new TreeSet<>(Set.of("fill", "user_orders"));
    private final SplittableRandom jitter;
    private boolean loggedOn;

    /** @param name what keeps this shard's orders apart from the account's others */
    public KalshiOrderSession(KalshiAccount account, String name, FeedFacts facts, Listener router) {
        this.account = account;
        this.facts = facts;
        this.router = router;
        stream = new KalshiStream(account, account.userStream(), BEAT_NS, new Frames());
        writes = new RestPool(account, account.trading());
        reads = new AccountReads(new RestPool(account, account.reads()), stream::venueMicros);
        jitter = new SplittableRandom(name.hashCode() + account.loop().nowNs());
        children = new KnownChildren(name);
        groups = new OrderGroups(account.loop(), name, writes, reads.pool, stream::venueMicros);
        news = new OrderNews(account.loop(), children, groups);
        queries = new OrderQueries(reads, children, groups, news, router);
        lists = new AccountLists(reads, children, news, router);
    }

    @Override
    public Guarantees guarantees() {
        return GUARANTEES;
    }

    @Override
    public MessageCosts costs() {
        return COSTS;
    }

    @Override
    public String fence(String symbol, boolean rests) {
        return groups.fence(exchangeOf(symbol), rests);
    }

    @Override
    public void closeFence(String fence) {
        groups.trigger(fence);
    }

    private int exchangeOf(String symbol) {
        return Objects.requireNonNullElse(facts.exchangeOf(symbol), 0);
    }

    @Override
    public void place(VenueOrder child) {
        place(child, Long.MAX_VALUE);
    }

    @Override
    public void place(VenueOrder child, long writeWithinNs) {
        if (child.fence().isEmpty()) {
            // If it were lost on the way, nothing could shut it out. A quick reject would use up its order's tries.
            groups.whenMade(
                    exchangeOf(child.symbol()),
                    !child.immediate(),
                    () -> router.report(rejected(child, VenueReport.Trouble.NONE, "no order group")));
            return;
        }
        ObjectNode order = KalshiJson.object()
                .put("ticker", child.symbol())
                .put("client_order_id", children.clientId(child.childId()))
                .put("side", child.side() == Side.BUY ? "bid" : "ask")
                .put("count", KalshiJson.sizeText(child.sizeHundredths()))
                .put("price", KalshiJson.priceText(child.price()))
                .put("time_in_force", child.immediate() ? "immediate_or_cancel" : "good_till_canceled")
                .put("self_trade_prevention_type", "taker_at_cross")
                .put("post_only", child.postOnly());
        if (child.expireMicros() != 0) {
            order.put("expiration_time", AccountReads.seconds(child.expireMicros()));
        }
        groups.join(child, order);
        KnownChildren.Known known = children.of(child.childId());
        known.searchFromMicros = stream.venueMicros() - CLOCK_MARGIN_MICROS;
        known.sentHere = true;
        known.size = child.sizeHundredths();
        writes.sendWithin(
                writeWithinNs,
                HttpMethod.POST,
                ORDERS,
                order,
                answer -> router.report(answer.ok() ? accepted(child, answer.body()) : refused(child, answer)));
    }

    @Override
    public void cancel(String childId, String symbol, Side side) {
        cancel(children.of(childId), symbol);
    }

    @Override
    public boolean takesCancelsInHalt(String symbol) {
        return facts.takesOnlyCancels(exchangeOf(symbol));
    }

    /** A cancel's answer does not give the order's total, so the child's end comes from the stream or from a query.
     * A cancel reads nothing itself: the router's next list or query, which its limits count, brings the id. */
    private void cancel(KnownChildren.Known child, String ticker) {
        if (child.orderId == null) {
            child.cancelWhenFound = () -> cancel(child, ticker);
            return;
        }
        child.cancelsUnanswered++;
        // Without either of these the cancel would go to exchange shard 0.
        String uri = RestPool.uri(
                ORDERS + RestPool.segment(child.orderId),
                "market_ticker",
                ticker,
                "exchange_index",
                facts.exchangeOf(ticker));
        writes.send(HttpMethod.DELETE, uri, null, answer -> cancelAnswered(child, answer));
    }

    private void cancelAnswered(KnownChildren.Known child, RestAnswer answer) {
        child.cancelsUnanswered--;
        // Kalshi has been known to answer with another order's figures.
        if (answer.ok()
                && answer.body().path("order_id").asText("").equals(child.orderId)
                && answer.body().has("reduced_by")) {
            child.removedHere += KalshiJson.size(answer.body(), "reduced_by");
        }
        if (child.heldEnd != null) {
            reportHeldEnd(child);
        } else if (!answer.ok()) {
            router.report(new VenueReport.Unclear(
                    child.childId, stream.venueMicros(), VenueReport.About.CANCEL, trouble(answer)));
        }
    }

    private void reportHeldEnd(KnownChildren.Known child) {
        KalshiOrder held = child.heldEnd;
        child.heldEnd = null;
        if (held != null && !writes.isClosed()) {
            changed(held);
        }
    }

    /** The stream has told of the order. */
    private void changed(KalshiOrder order) {
        if (news.proofAwaited(order)) {
            KnownChildren.Known child = news.learn(order);
            child.heldEnd = order;
            account.loop().schedule(OrderNews.PROOF_AWAITED_NS, () -> reportHeldEnd(child));
        } else {
            long atMicros = order.updatedMicros() == 0 ? stream.venueMicros() : order.updatedMicros();
            news.reportIfSmaller(order, atMicros, router);
            router.report(news.found(order, atMicros, 0, atMicros));
        }
    }

    @Override
    public void query(VenueOrder child, long queryId, long afterSize) {
        queries.ask(child, madeMicros(child), queryId, afterSize);
    }

    @Override
    public void list(String requestId, long sinceMicros, String cursor) {
        lists.children(requestId, sinceMicros, cursor);
    }

    @Override
    public void listFills(String requestId, long sinceMicros, String cursor) {
        lists.fills(requestId, sinceMicros, cursor);
    }

    @Override
    public void corrections(String requestId, String cursor) {
        throw new UnsupportedOperationException("Kalshi publishes no corrections");
    }

    @Override
    public void flush() {
        writes.flush();
    }

    @Override
    public void close() {
        writes.close();
        reads.pool.close();
        stream.close("closed by this end");
    }

    /** On the venue's clock. */
    private long madeMicros(VenueOrder child) {
        return child.madeMicros() + stream.venueMicros() - account.clusterMicros();
    }

    private VenueReport accepted(VenueOrder child, JsonNode body) {
        long filled = KalshiJson.size(body, "fill_count");
        ChildState state = KalshiJson.size(body, "remaining_count") > 0
                ? ChildState.WORKING
                : filled == child.sizeHundredths() ? ChildState.FILLED : ChildState.CANCELLED;
        KnownChildren.Known known =
                children.found(children.clientId(child.childId()), KalshiJson.text(body, "order_id"), state.ended());
        known.rested |= state == ChildState.WORKING;
        if (state.ended()) {
            groups.ended(child);
        }
        long atMicros = body.path("ts_ms").asLong(stream.venueMicros() / 1_000) * 1_000;
        String reason = state == ChildState.CANCELLED && !child.immediate() ? "self-trade" : "";
        return new VenueReport.Found(
                child.childId(), atMicros, 0, atMicros, state, filled, List.of(), VenueReport.Trouble.NONE, reason);
    }

    private VenueReport refused(VenueOrder child, RestAnswer answer) {
        long now = stream.venueMicros();
        if (!OrderRefusals.isFinal(answer)) {
            return new VenueReport.Unclear(child.childId(), now, VenueReport.About.ORDER, trouble(answer));
        }
        String reason = OrderRefusals.reason(answer);
        children.ended(children.of(child.childId()));
        groups.ended(child);
        if (reason.equals(OrderRefusals.FENCED)) {
            groups.refused(child);
        }
        return rejected(child, trouble(answer), reason);
    }

    private VenueReport rejected(VenueOrder child, VenueReport.Trouble trouble, String reason) {
        long now = stream.venueMicros();
        return new VenueReport.Found(child.childId(), now, 0, now, ChildState.REJECTED, 0, List.of(), trouble, reason);
    }

    /** A refusal speaks only for its own exchange shard, and may come before the feed has learned which are paused. */
    private VenueReport.Trouble trouble(RestAnswer answer) {
        VenueReport.Trouble trouble = OrderRefusals.trouble(answer);
        return trouble == VenueReport.Trouble.HALTED && !facts.pausesAsOne() ? VenueReport.Trouble.NONE : trouble;
    }

    private void logOn() {
        if (!loggedOn && !writes.isClosed()) {
            loggedOn = true;
            poll();
            router.loggedOn(stream.venueMicros());
        }
    }

    private void poll() {
        if (!writes.isClosed()) {
            reads.askAsOf(failure -> {}, asOfMicros -> {});
            // Kalshi states only what is available, for all its exchange shards together.
            // All shards share one such read a second. At a fixed pace, one could be refused every time.
            reads.get("/portfolio/balance", "balance_dollars", failure -> {}, body -> {
                long micros = KalshiJson.money(body, "balance_dollars");
                router.balance(micros, micros);
            });

            account.loop().schedule(jitter.nextLong(POLL_NS / 2, POLL_NS * 3 / 2), this::poll);
        }
    }

    private final class Frames implements KalshiStream.Reader {
        @Override
        public void opened() {
            writes.keepSpare(SPARE_CONNECTIONS);
            reads.pool.keepSpare(1);
            channelsAwaited.forEach(channel -> stream.subscribe(channel, KalshiJson.object()));
        }

        @Override
        public void message(String type, JsonNode body) {
            if (type.equals("subscribed")) {
                subscribed(KalshiJson.text(body, "channel"));
            } else if (!loggedOn) {
                return; // The router asks about every child after a logon.
            } else if (type.equals("fill")) {
                filled(body);
            } else if (type.equals("user_order")) {
                Optional.ofNullable(news.read(body)).ifPresent(KalshiOrderSession.this::changed);
            } else {
                router.heartbeat(stream.venueMicros());
            }
        }

        @Override
        public void closed(String why) {
            writes.close();
            reads.pool.close();
            router.closed(why);
        }

        private void subscribed(String channel) {
            if (channelsAwaited.remove(channel) && channelsAwaited.isEmpty()) {
                reads.askAsOf(failure -> {}, asOfMicros -> {});
                groups.prepare(KalshiOrderSession.this::logOn);
                account.loop().schedule(GROUPS_AWAITED_NS, KalshiOrderSession.this::logOn);
            }
        }

        /** The client id is optional on a fill. One that has none, of an order that is not yet known, is found by its order's total. */
        private void filled(JsonNode fill) {
            String orderId = KalshiJson.text(fill, "order_id");
            KnownChildren.Known child = children.isOurs(fill)
                    ? children.found(KalshiJson.text(fill, "client_order_id"), orderId, false)
                    : children.byOrderId(orderId);
            if (child != null || fill.has("client_order_id")) {
                news.heard(fill);
            }
            if (child != null) {
                router.report(OrderNews.filled(child, fill, stream.venueMicros()));
            }
        }
    }
}
