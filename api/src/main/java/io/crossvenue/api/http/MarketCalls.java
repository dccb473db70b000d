package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.MarketJson;
import io.crossvenue.api.json.OrderJson;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** What there is to trade, where, and at what price. */
final class MarketCalls {
    private static final int MATCHES = 50;
    private static final int WORDS_MAX = 16;

    private final Front front;

    MarketCalls(ApiThread apiThread) {
        this.front = apiThread.front();
    }

    CompletableFuture<HttpAnswer> book(HttpCall call) {
        Outcome outcome = call.query("outcome").outcome();
        String contract = named(call).name();
        return front.book(contract, outcome)
                .thenApply(book -> HttpAnswer.ok(book, MarketJson.book(contract, outcome, loggedOn(contract))));
    }

    private List<String> loggedOn(String contract) {
        return front.replicas().stream()
                .filter(replica -> replica.shard() == front.shardOf(contract))
                .flatMap(replica -> replica.contact().loggedOn().stream())
                .toList();
    }

    CompletableFuture<HttpAnswer> quote(HttpCall call) {
        JsonFields body = call.body(OrderJson.ORDER_FIELDS);
        String contract = body.text("contract");
        Terms terms = OrderJson.terms(body, body.choice("timeInForce", TimeInForce.IOC));
        return front.quote(call.trader().name(), contract, terms)
                .thenApply(quote -> HttpAnswer.ok(quote, MarketJson.quote(contract, terms)));
    }

    CompletableFuture<HttpAnswer> contract(HttpCall call) {
        return HttpAnswer.ok(named(call), DeskJson.contract(front.desk(), front.clockMicros()))
                .now();
    }

    CompletableFuture<HttpAnswer> venues(HttpCall call) {
        return HttpAnswer.ok(
                        front.desk().venues(),
                        (out, venues) -> out.list("venues", venues, DeskJson.venue(front.clockMicros())))
                .now();
    }

    CompletableFuture<HttpAnswer> search(HttpCall call) {
        Query query = call.query("q", "limit");
        String wanted = query.text("q").strip().toLowerCase(Locale.ROOT);
        int limit = query.limit(MATCHES);
        Desk desk = front.desk();
        JsonOut.Shape<Contract> shape = DeskJson.contract(desk, front.clockMicros());
        return call.offLoop(() -> HttpAnswer.ok(
                matching(desk, wanted),
                (out, found) -> out.number("total", found.size())
                        .list("contracts", found.subList(0, Math.min(limit, found.size())), shape)));
    }

    private static List<Contract> matching(Desk desk, String wanted) {
        List<String> words = List.of(wanted.split("\\s+", WORDS_MAX));
        List<Contract> first = new ArrayList<>();
        List<Contract> rest = new ArrayList<>();
        for (Contract contract : desk.contracts()) {
            String text = (contract.name() + " " + contract.title()).toLowerCase(Locale.ROOT);
            if (contract.name().equalsIgnoreCase(wanted)) {
                first.add(0, contract);
            } else if (text.startsWith(wanted)) {
                first.add(contract);
            } else if (words.stream().allMatch(text::contains)) {
                rest.add(contract);
            }
        }
        first.addAll(rest);
        return first;
    }

    private Contract named(HttpCall call) {
        return DeskEditor.known("contract", call.path("contract"), front.desk()::contract);
    }
}
