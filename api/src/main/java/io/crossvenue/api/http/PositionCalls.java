package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.OrderJson;
import io.crossvenue.api.json.PositionJson;
import io.crossvenue.api.json.Words;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.position.Grouping;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.router.front.Front;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reading positions and venues' cash, and an operator's close of a trader's position. */
final class PositionCalls {
    private static final int PAGE = 1_000;

    private final Front front;

    private enum Sort {
        EXPOSURE,
        NAME
    }

    private record Keyed(String key, String account, Valuation row) {}

    PositionCalls(Front front) {
        this.front = front;
    }

    CompletableFuture<HttpAnswer> list(HttpCall call) {
        Query query = call.query("account", "contract", "cursor", "limit");
        String account = query.account();
        String holder = Accounts.holder(call.trader(), account);
        return front.positions(holder, contract(query), NamedPage.keyIn(query.text("cursor")), query.limit(PAGE) + 1)
                .thenCompose(found -> answer(
                        call,
                        query,
                        found,
                        () -> Stream.concat(
                                found.rows().stream().map(row -> new Keyed(key(row, Sort.NAME), account, row)),
                                found.customers().stream()
                                        .map(row -> new Keyed(row.key(), row.account(), row.figures()))),
                        (out, keyed) -> {
                            PositionJson.figures(out, Grouping.CONTRACT, keyed.row);
                            out.number(
                                            "version",
                                            found.streamCursor().positions().get(front.shardOf(keyed.row.name())))
                                    .textIfAny("account", keyed.account);
                        }));
    }

    CompletableFuture<HttpAnswer> sum(HttpCall call) {
        Query query = call.query("by", "trader", "account", "contract", "sort", "cursor", "limit");
        Grouping by = query.has("by") ? Words.choice("by", query.text("by"), Grouping.class) : Grouping.CONTRACT;
        Sort sort = query.has("sort") ? Words.choice("sort", query.text("sort"), Sort.class) : Sort.EXPOSURE;
        return front.sumPositions(by, Accounts.holder(front.desk(), query), contract(query))
                .thenCompose(found -> answer(
                        call,
                        query,
                        found,
                        () -> Grouping.join(found.rows().stream()).stream()
                                .map(row -> new Keyed(key(row, sort), "", row)),
                        (out, keyed) -> PositionJson.sum(out, by, keyed.row)));
    }

    CompletableFuture<HttpAnswer> closeFor(HttpCall call) {
        JsonFields body = call.body(OrderJson.ORDER_FIELDS);
        OrderKey key = OrderJson.key(
                DeskEditor.known("trader", call.path("trader"), front.desk()::trader)
                        .name(),
                body);
        Terms terms = OrderJson.terms(body, body.choice("timeInForce", TimeInForce.class));
        Refusal.require(terms.options().reduceOnly(), "an order for a trader must have reduceOnly");
        return front.closeFor(call.trader().name(), key, terms, call.timing())
                .thenCompose(accepted -> OrderCalls.answer(call, OrderCalls.submitStatus(accepted), accepted.order()));
    }

    CompletableFuture<HttpAnswer> balances(HttpCall call) {
        call.query();
        return front.balances()
                .thenApply(reported -> HttpAnswer.ok(
                        front.desk().venuesInUse(),
                        (out, venues) -> out.list(
                                "balances",
                                venues,
                                (each, venue) ->
                                        PositionJson.balance(each, venue.name(), reported.get(venue.name())))));
    }

    CompletableFuture<HttpAnswer> removedListings(HttpCall call) {
        call.query();
        return front.removedSymbols()
                .thenApply(removed -> HttpAnswer.ok(
                        removed,
                        (out, rows) -> out.list(
                                "listings",
                                rows,
                                (each, row) -> each.text("contract", row.contract())
                                        .text("venue", row.listing().venue())
                                        .text("symbol", row.listing().symbol())
                                        .word("outcome", row.listing().outcome()))));
    }

    /** A misspelt name must not read as a flat position. */
    private String contract(Query query) {
        String name = query.text("contract");
        if (!name.isEmpty() && !front.desk().knowsContract(name)) {
            throw new Refusal(RefusalCode.UNKNOWN_CONTRACT, front.desk().whyNoContract(name));
        }
        return name;
    }

    private static CompletableFuture<HttpAnswer> answer(
            HttpCall call,
            Query query,
            Front.PositionPage found,
            Supplier<Stream<Keyed>> rows,
            JsonOut.Shape<Keyed> shape) {
        String cursor = query.text("cursor");
        int limit = query.limit(PAGE);
        return call.offLoop(() -> {
            Stream<Keyed> sorted = rows.get().sorted(Comparator.comparing(Keyed::key));
            return HttpAnswer.ok(NamedPage.of(sorted, Keyed::key, cursor, limit), (out, page) -> {
                page.write(out, "positions", shape);
                PositionJson.rest(out, found);
            });
        });
    }

    /** A space sorts before every character of a name, and keeps the empty name's key from being that of the start. */
    private static String key(Valuation row, Sort sort) {
        return sort == Sort.NAME ? row.name() + " " : HexFormat.of().toHexDigits(~row.exposureMicros()) + row.name();
    }
}
