package io.crossvenue.outside.client;

import io.crossvenue.outside.client.Batch.Change;
import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Amendment;
import io.crossvenue.outside.record.Event.Intent;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.Terms;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Sends, amends and cancels a few quotes in batches, for long enough that their old children are dropped. */
record Quoter(Caller caller, OrderDraw draw) {
    private static final int QUOTES = 4;
    private static final int ROUNDS = 150;

    void play(BooleanSupplier trading) throws InterruptedException {
        List<Terms> quotes = new ArrayList<>();
        for (int i = 0; i < QUOTES; i++) {
            quotes.add(draw.quote(caller.trader()));
            caller.record(new Intent(Micros.now(), caller.trader(), quotes.get(i)));
        }
        Map<String, String> open = send(quotes.stream()
                .map(terms -> new Change(Action.SUBMIT, terms.clientOrderId(), terms))
                .toList());
        List<Change> past = new ArrayList<>();
        for (int round = 1; round <= ROUNDS && !open.isEmpty() && trading.getAsBoolean(); round++) {
            List<Change> changes = new ArrayList<>();
            for (Terms terms : quotes) {
                String orderId = open.get(terms.clientOrderId());
                if (orderId != null) {
                    changes.add(amend(terms, orderId, round));
                }
            }
            open = send(changes);
            past.addAll(changes);
            if (Chance.percent(10)) {
                Change old = Chance.oneOf(past);
                send(List.of(new Change(Action.AMEND_AGAIN, old.clientOrderId(), old.body())));
            }
            if (Chance.percent(30)) {
                for (Map.Entry<String, String> quote : open.entrySet()) {
                    caller.once(
                            new Request(Action.READ, quote.getKey(), "GET", "/v1/orders/" + quote.getValue(), null));
                }
            }
            Chance.pause(0, 100);
        }
        send(open.entrySet().stream()
                .map(quote -> new Change(Action.CANCEL, quote.getKey(), Map.of("orderId", quote.getValue())))
                .toList());
    }

    /** The size falls each round, and the limit swings by two cents every other round. No terms come twice. */
    private Change amend(Terms terms, String orderId, int round) {
        int moves = round / 2;
        BigDecimal limit = terms.limit().add(BigDecimal.valueOf(moves % 2 * 200L + moves, 4));
        Amendment amendment = new Amendment(Micros.now(), terms.clientOrderId(), terms.size() - 3L * round, limit);
        caller.record(amendment);
        return new Change(
                Action.AMEND,
                terms.clientOrderId(),
                Map.of(
                        "orderId",
                        orderId,
                        "amendId",
                        terms.clientOrderId() + "/" + round,
                        "size",
                        amendment.size(),
                        "limit",
                        limit));
    }

    private Map<String, String> send(List<Change> changes) throws InterruptedException {
        return changes.isEmpty() ? Map.of() : new Batch(changes).persist(caller);
    }
}
