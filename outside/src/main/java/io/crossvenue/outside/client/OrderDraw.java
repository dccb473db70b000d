package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Event.Amendment;
import io.crossvenue.outside.record.Event.Book;
import io.crossvenue.outside.record.Json;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.Terms;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Draws orders around the latest books, so that most trade, many rest, and some meet the desk's own. */
final class OrderDraw {
    private static final BigDecimal CENT = new BigDecimal("0.01");
    /** The name of every broker ends in this. */
    static final String BROKER = "-broker";

    private static final int LEVELS_KEPT = 12;

    private record Levels(List<Book.Level> bids, List<Book.Level> asks) {}

    private final ClientOptions options;
    private final List<String> venues;
    private final Map<String, Integer> bidCents = new ConcurrentHashMap<>();
    private final AtomicInteger count = new AtomicInteger();

    OrderDraw(ClientOptions options, Caller caller) throws InterruptedException {
        this.options = options;
        venues = caller.require(Request.browse("/v1/venues")).json().findValuesAsText("name");
        for (String contract : options.contracts) {
            note(contract, caller.require(book(contract)));
        }
    }

    void refreshOneBook(Caller caller) throws InterruptedException {
        String contract = Chance.oneOf(options.contracts);
        Caller.Answer answer = caller.once(book(contract));
        note(contract, answer);
        if (answer.call().succeeded()) {
            Levels levels = Json.read(answer.body(), Levels.class);
            caller.record(new Book(
                    answer.call().t(), answer.call().sent(), contract, best(levels.bids()), best(levels.asks())));
        }
    }

    Terms next(String trader) {
        String contract = Chance.oneOf(options.contracts);
        boolean yes = Chance.percent(70);
        boolean buy = Chance.percent(50);
        String timeInForce = Chance.oneOf(List.of("ioc", "ioc", "gtd", "gtc"));
        boolean rests = !timeInForce.equals("ioc");
        int bid = bidCents.getOrDefault(contract, 50);
        int reach = rests ? Chance.between(-2, 3) : Chance.between(1, 7);
        int cents = (yes ? bid : 100 - bid) + (buy ? reach : -reach);
        return new Terms(
                nextId(trader),
                contract,
                buy ? "buy" : "sell",
                yes ? "yes" : "no",
                Chance.percent(20) ? Chance.between(1000, 9000) : Chance.between(2, 600),
                price(cents),
                timeInForce,
                timeInForce.equals("gtd") ? fromNow(Chance.between(3000, 12_000)) : null,
                Chance.percent(40) ? fromNow(Chance.oneOf(List.of(-2000, 5, 300, 3000, 10_000))) : null,
                Chance.percent(10) ? List.of(Chance.oneOf(venues)) : null,
                (rests && Chance.percent(15)) ? true : null,
                null);
    }

    /** The same, but perhaps in dollars, a close, an iceberg, sliced or a stop. */
    Terms varied(String trader) {
        Terms terms = ofCustomer(trader, next(trader));
        if (terms.timeInForce().equals("ioc")) {
            if (terms.buys() && Chance.percent(40)) {
                return terms.spending(CENT.multiply(BigDecimal.valueOf(Chance.between(20, 50 * (int) terms.size()))));
            }
            return Chance.percent(25) ? terms.closing() : terms;
        } else if (terms.postOnly() != null || terms.size() < 100) {
            return terms;
        }
        int cents = terms.limit().movePointRight(2).intValue();
        return terms.worked(
                Chance.percent(20) ? Long.valueOf(Chance.between(10, (int) terms.size() / 2)) : null,
                terms.expireAt() != null && Chance.percent(20) ? Long.valueOf(Chance.between(1000, 3000)) : null,
                Chance.percent(15) ? price(cents + Chance.between(-3, 3)) : null);
    }

    /** A broker has so few customers that they often meet each other, and themselves. */
    private static Terms ofCustomer(String trader, Terms terms) {
        return trader.endsWith(BROKER) ? terms.forCustomer(Chance.oneOf(List.of("ann", "bob", "zoé"))) : terms;
    }

    /** A bid that is too low to trade. */
    Terms lowBid(String trader, long size, String timeInForce) {
        return new Terms(
                nextId(trader),
                Chance.oneOf(options.contracts),
                "buy",
                "yes",
                size,
                price(2),
                timeInForce,
                null,
                null,
                null,
                null,
                null);
    }

    /** A smaller size alone, or another size and a limit up to two cents tighter or looser. */
    static Amendment amend(Terms terms) {
        if (Chance.percent(30)) {
            return new Amendment(
                    Micros.now(), terms.clientOrderId(), Chance.between(1, (int) terms.size() - 1), terms.limit());
        }
        int cents = terms.limit().movePointRight(2).intValue() + Chance.oneOf(List.of(-2, -1, 1, 2));
        return new Amendment(
                Micros.now(), terms.clientOrderId(), Chance.between(1, (int) terms.size() * 2), price(cents));
    }

    /** An order that rests a few cents from the market. */
    Terms quote(String trader) {
        String contract = Chance.oneOf(options.contracts);
        boolean buy = Chance.percent(50);
        int cents = bidCents.getOrDefault(contract, 50) + (buy ? -1 : 1) * Chance.between(1, 6);
        return ofCustomer(
                trader,
                new Terms(
                        nextId(trader),
                        contract,
                        buy ? "buy" : "sell",
                        "yes",
                        Chance.between(1000, 3000),
                        price(Math.max(5, Math.min(95, cents))),
                        "gtc",
                        null,
                        null,
                        null,
                        null,
                        null));
    }

    /** The accent is one byte over FIX and two over HTTP, and must be the same letter on both. */
    private String nextId(String trader) {
        return trader + ".é" + count.incrementAndGet();
    }

    private void note(String contract, Caller.Answer book) {
        if (book.call().succeeded() && book.json().path("bids").has(0)) {
            String best = book.json().at("/bids/0/price").asText();
            bidCents.put(contract, new BigDecimal(best).movePointRight(2).intValue());
        }
    }

    private static List<Book.Level> best(List<Book.Level> side) {
        return side.stream().limit(LEVELS_KEPT).toList();
    }

    private static Request book(String contract) {
        return Request.browse("/v1/books/" + contract);
    }

    private static BigDecimal price(int cents) {
        return CENT.multiply(BigDecimal.valueOf(Math.max(1, Math.min(99, cents))));
    }

    /** In whole milliseconds, as FIX 4.4 writes times. */
    private static String fromNow(long ms) {
        return Instant.now().plusMillis(ms).truncatedTo(ChronoUnit.MILLIS).toString();
    }
}
