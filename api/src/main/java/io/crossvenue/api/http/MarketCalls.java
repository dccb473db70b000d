package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.json.MarketJson;
import io.crossvenue.api.json.OrderJson;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.router.front.Front;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What there is to trade, where, and at what price. */
final class MarketCalls {
    private static final int MATCHES = 50;

    private final Front front;

    MarketCalls(ApiThread apiThread) {
        this.front = apiThread.front();
    }

    CompletableFuture<HttpAnswer> book(HttpCall call) {
        Query query = call.query("outcome", "depth");
        Outcome outcome = query.outcome();
        String contract = named(call).name();
        return front.book(contract, outcome, query.number("depth", MergedBook.DEPTH_MAX, MergedBook.WHOLE))
                .thenApply(book -> HttpAnswer.ok(book, MarketJson.book(contract, outcome, loggedOn(front, contract))));
    }

    static List<String> loggedOn(Front front, String contract) {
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
        return HttpAnswer.ok(named(call), DeskJson.contract(front.shards(), front.clockMicros()))
                .now();
    }

    CompletableFuture<HttpAnswer> venues(HttpCall call) {
        return HttpAnswer.ok(
                        front.desk().venues(),
                        (out, venues) -> out.list("venues", venues, DeskJson.venue(front.clockMicros())))
                .now();
    }

    CompletableFuture<HttpAnswer> search(HttpCall call) {
        Query query = call.query("q", "state", "event", "cursor", "limit");
        ContractSearch search = ContractSearch.of(query);
        Desk desk = front.desk();
        long nowMicros = front.clockMicros();
        return call.offLoop(() -> {
            Collection<Contract> found = search.in(desk, nowMicros);
            return HttpAnswer.ok(
                    NamedPage.of(found.stream(), search::key, query.text("cursor"), query.limit(MATCHES)),
                    (out, page) -> page.write(
                            out.number("total", found.size()),
                            "contracts",
                            DeskJson.contract(new Shards(front.shards().founding(), desk), nowMicros)));
        });
    }

    private Contract named(HttpCall call) {
        return DeskEditor.contract(front.desk(), call.path("contract"));
    }
}
