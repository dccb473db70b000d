package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.adapter.FeedSession;
import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.KalshiAccount;
import io.crossvenue.venuekalshi.link.KalshiStream;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Kalshi's books, from its WebSocket, and its markets' states, from REST. The stream shows an unknown market as an empty book,
 * and says nothing when one opens or closes on schedule. So each market is read when it is subscribed to, after each event
 * about it, after its scheduled open or close, and in its turn.
 */
public final class KalshiFeed implements FeedSession {
    private static final String BOOKS = "orderbook_delta";
    private static final long BEAT_NS = 200 * Time.MILLIS;
    private static final long POLL_NS = 1_000 * Time.MILLIS;
    private static final long READ_AGAIN_NS = 300 * Time.MILLIS;
    private static final long FEE_TURN_NS = 250 * Time.MILLIS;
    private static final int TICKERS_PER_READ = 100;
    /** The next change may trail the engine by half as much again as the last did, and by this much more. */
    private static final long LAG_JITTER_MICROS = 10_000;

    private static final int SNAPSHOT_AWAITED_POLLS = 5;

    /** The feeds of many routers could take a whole limit. So after a refusal for the rate, most of so many polls are left out. */
    private static final int SPARING_POLLS = 16;

    private static final int SPARING_POLLS_PER_READ = 4;

    private final Loop loop;
    private final FeedFacts facts;
    private final Listener router;
    private final KalshiStream stream;
    private final RestPool reads;
    private final MarketFees fees;
    private final ExchangePauses pauses = new ExchangePauses();
    private final Map<String, MarketBook> books = new HashMap<>();
    private final Deque<MarketBook> inTurn = new ArrayDeque<>();
    private final Set<MarketBook> toRead = new LinkedHashSet<>();

    /** Those of them that are read only because it is their turn. */
    private final Set<MarketBook> routine = new HashSet<>();

    /** Polls are numbered, so that a late answer cannot undo a newer one. */
    private long polls;

    private long lastPollHeard;

    /** The same for reads of markets, which are numbered from 1. */
    private long lastRead;

    private long lastReadHeard;
    private int sparingPollsLeft;
    /** Counts down from a subscription until any snapshot comes. One market that gets none must not break the feed again and again. */
    private int snapshotPollsLeft;

    private boolean reading;
    private boolean halted;
    private boolean closed;

    private Set<Integer> pausedExchanges = Set.of();

    /** By how much the last change trailed the engine when it was sent. */
    private long lagMicros;

    private long throughMicros;
    private long saidMicros;

    public KalshiFeed(KalshiAccount account, FeedFacts facts, RecentFees recentFees, Listener router) {
        this.facts = facts;
        this.router = router;
        loop = account.loop();
        reads = new RestPool(account, account.reads());
        stream = new KalshiStream(account, account.marketStream(), BEAT_NS, new Frames());
        fees = new MarketFees(loop, reads, recentFees, stream::venueMicros);
    }

    @Override
    public void subscribe(Map<Integer, String> symbolsByKey) {
        new TreeMap<>(symbolsByKey).forEach((key, ticker) -> {
            MarketBook book = books.computeIfAbsent(ticker, this::newBook);
            book.rekey(key);
            needsReading(book);
        });
        readMarkets();
    }

    @Override
    public void pause(boolean paused) {
        stream.pauseReading(paused);
    }

    @Override
    public void close() {
        stream.close("closed by this end");
    }

    private MarketBook newBook(String ticker) {
        MarketBook book = new MarketBook(ticker, router);
        inTurn.add(book);
        return book;
    }

    private void readFees() {
        if (!closed) {
            fees.turn();
            loop.schedule(FEE_TURN_NS, this::readFees);
        }
    }

    private void poll() {
        if (closed) {
            return;
        }
        if (snapshotPollsLeft > 0 && --snapshotPollsLeft == 0) {
            stream.close("it sent no snapshot of its books");
            return;
        }
        followSchedules();
        sparingPollsLeft = Math.max(0, sparingPollsLeft - 1);
        if (halted || sparingPollsLeft % SPARING_POLLS_PER_READ == 0) {
            readRoutinely();
        } else {
            readAwaitedMarkets();
        }
        loop.schedule(POLL_NS, this::poll);
    }

    /** Markets that are past their open or close take the place of the routine read, so thousands at once cost no more reads. */
    private void followSchedules() {
        long venueMicros = stream.venueMicros();
        for (MarketBook book : inTurn) {
            if (book.described() && book.news.overdue(venueMicros)) {
                show(book);
                if (toRead.size() < TICKERS_PER_READ) {
                    needsReading(book);
                }
            }
        }
    }

    private void spareIfOverLimit(RestAnswer answer) {
        if (answer.rateLimited()) {
            sparingPollsLeft = SPARING_POLLS;
        }
    }

    private void readRoutinely() {
        long poll = ++polls;
        reads.get("/exchange/status", answer -> {
            spareIfOverLimit(answer);
            if (answer.ok() && poll > lastPollHeard) {
                lastPollHeard = poll;
                pauses.heard(answer.body(), loop.nowNs());
                showPauses();
            }
        });
        for (int i = 0; i < inTurn.size() && toRead.size() < TICKERS_PER_READ; i++) {
            if (toRead.add(inTurn.element())) {
                routine.add(inTurn.element());
            }
            inTurn.add(inTurn.remove());
        }
        readMarkets();
    }

    private void showPauses() {
        Set<Integer> paused = pauses.some();
        facts.learn(pauses);
        if (!paused.equals(pausedExchanges)) {
            pausedExchanges = paused;
            inTurn.stream().filter(MarketBook::described).forEach(this::show);
        }
        if (halted != pauses.all()) {
            halted = pauses.all();
            router.halted(halted);
        }
    }

    private void readAwaitedMarkets() {
        if (toRead.size() > routine.size()) {
            readMarkets();
        }
    }

    private void needsReading(MarketBook book) {
        toRead.add(book);
        routine.remove(book);
    }

    /**
     * No order goes to a market until it has been read, so a slow read is soon repeated. A routine one, or one that is
     * refused, waits for the next poll: the rest of the venue's limit belongs to the queries.
     */
    private void readMarkets() {
        if (closed || reading || toRead.isEmpty()) {
            return;
        }
        reading = true;
        long read = ++lastRead;
        Loop.Timer again = loop.schedule(READ_AGAIN_NS, () -> {
            reading = false;
            readAwaitedMarkets();
        });
        List<MarketBook> batch = toRead.stream().limit(TICKERS_PER_READ).toList();
        String tickers = batch.stream().map(book -> book.ticker).collect(Collectors.joining(","));
        reads.get(RestPool.uri("/markets", "tickers", tickers, "limit", TICKERS_PER_READ), answer -> {
            again.cancel();
            spareIfOverLimit(answer);
            reading &= read != lastRead;
            if (answer.ok() && answer.body().has("markets") && read > lastReadHeard) {
                lastReadHeard = read;
                describe(batch, answer.body().path("markets"));
                readMarkets();
            }
        });
    }

    private void describe(List<MarketBook> batch, JsonNode listed) {
        Map<String, JsonNode> markets = new HashMap<>();
        listed.forEach(each -> markets.put(each.path("ticker").asText(""), each));
        // Without this, the prices of offers are those of NO.
        ObjectNode subscription = KalshiJson.object().put("use_yes_price", true);
        ArrayNode added = subscription.putArray("market_tickers");
        for (MarketBook book : batch) {
            book.news.read(markets.get(book.ticker), loop.nowNs(), stream.venueMicros());
            toRead.remove(book);
            routine.remove(book);
            KalshiMarket market = show(book);
            if (market != null && market.state() == SymbolState.OPEN && !book.subscribed) {
                book.subscribed = true;
                fees.follow(book, market.event());
                added.add(book.ticker);
            }
        }
        if (!added.isEmpty()) {
            stream.subscribe(BOOKS, subscription);
            snapshotPollsLeft = SNAPSHOT_AWAITED_POLLS;
            fees.hurry();
        }
    }

    private @Nullable KalshiMarket show(MarketBook book) {
        KalshiMarket market = book.news.current(stream.venueMicros());
        if (market != null) {
            facts.learn(market);
            pauses.exists(market.exchangeOrFirst());
        }
        book.describe(market == null ? null : market.unlessOn(pausedExchanges));
        return market;
    }

    /** A read so far may have come from the cache, and lack an event from before this connection. */
    private void doubtEarlyReads() {
        inTurn.stream().filter(MarketBook::described).forEach(this::needsReading);
    }

    /** The read that follows at once may be cached, so the market is read again with later polls. */
    private void lifecycleEvent(MarketBook book, JsonNode event) {
        book.news.heard(event, loop.nowNs());
        if (book.described()) {
            show(book);
        }
        needsReading(book);
        readMarkets();
        loop.schedule(MarketNews.USUAL_CACHE_NS, () -> needsReading(book));
        loop.schedule(MarketNews.READS_TRAIL_NS, () -> needsReading(book));
    }

    private final class Frames implements KalshiStream.Reader {
        @Override
        public void opened() {
            stream.subscribe("market_lifecycle_v2", KalshiJson.object());
            router.opened();
            loop.schedule(MarketNews.USUAL_CACHE_NS, KalshiFeed.this::doubtEarlyReads);
            poll();
            readFees();
        }

        @Override
        public void message(String type, JsonNode body) {
            MarketBook book = books.get(body.path("market_ticker").asText(""));
            if (type.equals("ok")) {
                long deliveredMicros = stream.venueMicros() - lagMicros * 3 / 2 - LAG_JITTER_MICROS;
                // A lag that has just grown must not make the feed seem silent.
                throughMicros = Math.max(Math.max(throughMicros, saidMicros + 1), deliveredMicros);
            } else if (type.equals("event_fee_update")) {
                fees.overridden(body);
            } else if (book != null && type.equals("orderbook_snapshot")) {
                snapshotPollsLeft = 0;
                book.snapshot(body);
            } else if (book != null && type.equals("orderbook_delta")) {
                changed(book, body);
            } else if (book != null && type.equals("market_lifecycle_v2")) {
                lifecycleEvent(book, body);
            }
        }

        @Override
        public void readEnded() {
            if (throughMicros > saidMicros) {
                saidMicros = throughMicros;
                router.caughtUp(saidMicros);
            }
        }

        @Override
        public void closed(String why) {
            closed = true;
            reads.close();
            router.closed(why);
        }

        private void changed(MarketBook book, JsonNode body) {
            if (!book.change(body)) {
                // Not at once, since the mistake may be repeated.
                loop.schedule(POLL_NS, () -> stream.askForSnapshot(BOOKS, book.ticker));
            } else if (body.hasNonNull("ts_ms")) {
                throughMicros = body.path("ts_ms").asLong() * 1_000;
                lagMicros = Math.max(0, stream.venueMicros() - throughMicros);
            }
            if (body.path("delta_fp").asDouble() > 0 && pauses.tookAnOrder(book.exchange(), loop.nowNs())) {
                showPauses();
            }
        }
    }
}
