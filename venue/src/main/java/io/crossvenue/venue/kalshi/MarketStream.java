package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.feed.Subscriber;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.feed.ListedTerms;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuekalshi.wire.HttpLink;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A WebSocket for books and for markets' events, on the feed's loop. Kalshi sends changes, so it remembers each level's last total. */
public final class MarketStream implements Subscriber, HttpLink.Peer {
    private static final String BOOKS = "orderbook_delta";
    private static final String EVENTS = "market_lifecycle_v2";
    private static final int MARKETS_MAX = 500_000;

    /** Kalshi has such a limit, and does not publish its size. */
    private static final int SUBSCRIPTIONS_PER_SEC = 20;

    private final Context context;
    private final Loop loop;
    private final Registry feed;
    private final HttpLink link = HttpLink.ofServer(this);
    private final StreamChannels channels = new StreamChannels(List.of(BOOKS, EVENTS), this::send);
    private final List<Shown> byKey = new ArrayList<>();
    private final Set<String> tickers = new HashSet<>();

    /** The messages of this batch, each of which waits for the batch's time. */
    private final List<LongConsumer> entries = new ArrayList<>();

    private long bookSequence;
    private long eventSequence;
    private long countedFromNs;
    private int subscriptions;
    private boolean yesPrices;
    private boolean muted;

    /** One market as this connection has been shown it. */
    private static final class Shown {
        final String ticker;
        final String id;

        /** By price, which is negative for an offer. */
        final Map<Integer, Long> sizes = new HashMap<>();

        /** The snapshot that this batch's levels belong to, if there is one. */
        @Nullable
        ObjectNode snapshot;

        long changes;

        Shown(String ticker, String id) {
            this.ticker = ticker;
            this.id = id;
        }

        ObjectNode message() {
            return KalshiJson.object()
                    .put("market_ticker", ticker)
                    .put("market_id", id)
                    .put("clock", ++changes);
        }
    }

    /** Of the context it uses only what never changes. */
    public MarketStream(Context context, Loop loop, Registry feed) {
        this.context = context;
        this.loop = loop;
        this.feed = feed;
        countedFromNs = loop.nowNs();
    }

    public Connection.Handler handler() {
        return link;
    }

    @Override
    public void message(FullHttpMessage message) {
        FullHttpRequest request = (FullHttpRequest) message;
        try {
            new DeskKey(context.config()).check(request, loop.wallMicros());
            if (!request.uri().equals(KalshiJson.STREAM_PATH) || !link.acceptUpgrade(request)) {
                throw new ApiError(404, "not_found");
            }
            feed.joined(this);
        } catch (ApiError e) {
            link.respond(e.status, e.body());
        }
    }

    @Override
    public void text(String frame) {
        JsonNode command = KalshiJson.parse(frame);
        if (command.path("cmd").asText().equals("subscribe") && comesTooFast()) {
            channels.refuse(command, 27, "Too many requests");
        } else if (asksForSnapshots(command)) {
            command.at("/params/market_tickers")
                    .forEach(ticker -> byKey.stream()
                            .filter(market -> market.ticker.equals(ticker.asText()) && market.snapshot == null)
                            .forEach(this::snapshotAgain));
        } else if (channels.obey(command).contains(BOOKS)) {
            yesPrices = byKey.isEmpty() ? command.at("/params/use_yes_price").asBoolean() : yesPrices;
            command.at("/params/market_tickers").forEach(this::add);
            add(command.at("/params/market_ticker"));
        }
    }

    @Override
    public void closed(String why) {
        feed.left(this);
    }

    /** An unknown market has an empty book. A close empties the book. */
    @Override
    public void reset(int key, Trading trading) {
        Shown market = byKey.get(key);
        if (market.changes > 0 && trading == Trading.CLOSED) {
            event(market, "close_date_updated")
                    .put("close_ts", context.clock().fromTrue(loop.wallMicros()) / 1_000_000);
        }
        market.sizes.clear();
        startSnapshot(market);
    }

    private boolean asksForSnapshots(JsonNode command) {
        return command.path("cmd").asText().equals("update_subscription")
                && command.at("/params/action").asText().equals("get_snapshot")
                && command.at("/params/sids/0").asInt() == channels.sid(BOOKS);
    }

    private void snapshotAgain(Shown market) {
        ObjectNode snapshot = startSnapshot(market);
        market.sizes.forEach((price, size) -> {
            if (size > 0) {
                addLevel(snapshot, price > 0, Math.abs(price), size);
            }
        });
        market.snapshot = null; // What follows in this batch is a change to it.
    }

    private ObjectNode startSnapshot(Shown market) {
        ObjectNode snapshot = market.message();
        market.snapshot = snapshot;
        entries.add(venueMicros -> {
            market.snapshot = null;
            channels.publish(BOOKS, "orderbook_snapshot", ++bookSequence, snapshot);
        });
        return snapshot;
    }

    private void addLevel(ObjectNode snapshot, boolean bid, int price, long size) {
        snapshot.withArray(bid ? "yes_dollars_fp" : "no_dollars_fp")
                .addArray()
                .add(dollars(bid, price))
                .add(KalshiJson.sizeText(size));
    }

    private String dollars(boolean bid, int price) {
        return KalshiJson.priceText(bid || yesPrices ? price : Books.DOLLAR - price);
    }

    @Override
    public void level(int key, boolean bid, int price, long size) {
        Shown market = byKey.get(key);
        long change = size - Objects.requireNonNullElse(market.sizes.put(bid ? price : -price, size), 0L);
        if (market.snapshot != null) {
            addLevel(market.snapshot, bid, price, size);
        } else if (change != 0) {
            ObjectNode delta = market.message()
                    .put("price_dollars", dollars(bid, price))
                    .put("delta_fp", KalshiJson.sizeText(change))
                    .put("side", bid ? "yes" : "no");
            entries.add(venueMicros ->
                    channels.publish(BOOKS, BOOKS, ++bookSequence, delta.put("ts_ms", venueMicros / 1_000)));
        }
    }

    @Override
    public void resolved(int key, int payout) {
        Shown market = byKey.get(key);
        // Kalshi sends an event when it happens, and not again with a first snapshot.
        if (market.snapshot == null || market.changes > 1) {
            event(market, "determined")
                    .put("result", MarketReads.result(payout))
                    .put("settlement_value", KalshiJson.priceText(payout));
        }
    }

    @Override
    public void terms(int key, ListedTerms terms) {
        if (byKey.get(key).snapshot == null) {
            MarketReads.putBands(event(byKey.get(key), "price_level_structure_updated"), terms.tick());
        }
    }

    @Override
    public void halted(boolean now) {
        // Only a read of the exchange's status shows a halt.
    }

    @Override
    public boolean hasEntries() {
        return !entries.isEmpty();
    }

    @Override
    public void endBatch(long venueMicros) {
        entries.forEach(entry -> entry.accept(venueMicros));
        entries.clear();
    }

    @Override
    public void mute(boolean now) {
        muted = now;
    }

    @Override
    public boolean isOpen() {
        return link.isOpen();
    }

    @Override
    public void close(String why) {
        link.close(why);
    }

    private boolean comesTooFast() {
        if (loop.nowNs() - countedFromNs >= 1_000_000_000) {
            countedFromNs = loop.nowNs();
            subscriptions = 0;
        }
        return ++subscriptions > SUBSCRIPTIONS_PER_SEC;
    }

    private void add(JsonNode named) {
        String ticker = named.asText("");
        if (!ticker.isEmpty() && tickers.size() < MARKETS_MAX && tickers.add(ticker)) {
            byKey.add(new Shown(ticker, AccountOrders.Ids.MARKET.of(context.contract(ticker) + 1L)));
            feed.subscribed(this, byKey.size() - 1, ticker);
        }
    }

    private ObjectNode event(Shown market, String type) {
        ObjectNode event =
                KalshiJson.object().put("market_ticker", market.ticker).put("event_type", type);
        entries.add(venueMicros -> channels.publish(EVENTS, EVENTS, ++eventSequence, event));
        return event;
    }

    private void send(ObjectNode frame) {
        if (!muted) {
            link.send(frame.put("sending_ts_ms", context.clock().fromTrue(loop.wallMicros()) / 1_000));
        }
    }
}
