package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Event.Amendment;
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
        note(contract, caller.once(book(contract)));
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
        boolean extras = !options.basicTerms;
        return new Terms(
                nextId(trader),
                contract,
                buy ? "buy" : "sell",
                yes ? "yes" : "no",
                Chance.percent(20) ? Chance.between(1000, 9000) : Chance.between(2, 600),
                price(cents),
                timeInForce,
                timeInForce.equals("gtd") ? fromNow(Chance.between(3000, 12_000)) : null,
                extras && Chance.percent(40) ? fromNow(Chance.oneOf(List.of(-2000, 5, 300, 3000, 10_000))) : null,
                extras && Chance.percent(10) ? List.of(Chance.oneOf(venues)) : null,
                (extras && rests && Chance.percent(15)) ? true : null);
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
                null);
    }

    /** Another size, and a limit up to two cents tighter or looser. */
    static Amendment amend(Terms terms) {
        int cents = terms.limit().movePointRight(2).intValue() + Chance.oneOf(List.of(-2, -1, 1, 2));
        return new Amendment(
                Micros.now(), terms.clientOrderId(), Chance.between(1, (int) terms.size() * 2), price(cents));
    }

    private String nextId(String trader) {
        return trader + "." + count.incrementAndGet();
    }

    private void note(String contract, Caller.Answer book) {
        if (book.call().succeeded() && book.json().path("bids").has(0)) {
            String best = book.json().at("/bids/0/price").asText();
            bidCents.put(contract, new BigDecimal(best).movePointRight(2).intValue());
        }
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
