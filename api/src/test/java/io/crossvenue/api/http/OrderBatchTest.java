package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OrderBatchTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void eachChangeHasItsOwnOutcome() throws Exception {
        String batch =
                "{\"cancel\": [{\"orderId\": \"K1\"}], \"amend\": [{\"orderId\": \"K2\", \"size\": 5}], \"submit\": ["
                        + TestServer.ORDER + "]}";

        JsonNode answer = TestServer.JSON.readTree(
                server.call("POST", "/v1/batch", ScriptedFront.ALICE, batch).body());

        assertThat(answer.valueStream().map(list -> list.get(0).path("status").asInt()))
                .containsExactly(202, 503, 201);
        assertThat(answer.at("/cancel/0/order/orderId").asText()).isEqualTo("K1");
    }

    @Test
    void aBatchKeepsNoOrderWhileItWaitsForItsSlowestChange() throws Exception {
        CountDownLatch bothSent = new CountDownLatch(1);
        CompletableFuture<Front.Accepted> slowest = new CompletableFuture<>();
        AtomicReference<WeakReference<Order>> answered = new AtomicReference<>();
        server.front.onSubmit = () -> {
            if (answered.get() != null) {
                bothSent.countDown();
                return slowest;
            }
            Order order = ScriptedFront.order(1, "long", 100);
            answered.set(new WeakReference<>(order));
            return CompletableFuture.completedFuture(new Front.Accepted(order, false));
        };
        String batch = "{\"submit\": [" + TestServer.ORDER + ", " + TestServer.ORDER + "]}";
        var answer = CompletableFuture.supplyAsync(() -> server.call("POST", "/v1/batch", ScriptedFront.ALICE, batch));
        bothSent.await();

        // A front answers only on its loop, and so after the batch has been started.
        var released = new CompletableFuture<Boolean>();
        server.loop().execute(() -> {
            System.gc();
            released.complete(answered.get().refersTo(null));
            slowest.completeExceptionally(new Refusal(Refusal.Kind.UNAVAILABLE, "as scripted"));
        });

        assertThat(released.get()).isTrue();
        JsonNode outcomes = TestServer.JSON.readTree(answer.get().body());
        assertThat(outcomes.at("/submit/0/order/fillsBefore").asInt()).isEqualTo(100);
        assertThat(outcomes.at("/submit/1/status").asInt()).isEqualTo(503);
    }

    @Test
    void anAmendmentCarriesTheIdsOfItsOrdersLaterOnes() {
        String batch =
                "{'amend': [{'orderId': 'K1', 'amendId': 'a', 'size': 5}, {'orderId': 'K2', 'amendId': 'b', 'size': 5}, {'orderId': 'K1', 'amendId': 'c', 'size': 6}]}";

        server.call("POST", "/v1/batch", ScriptedFront.ALICE, batch.replace('\'', '"'));

        assertThat(server.front.timings)
                .extracting(Timing::laterAmendIds)
                .containsExactly(List.of("c"), List.of(), List.of());
    }

    @Test
    void badInputAnywhereRefusesTheWholeBatchAndNamesItsPlace() throws Exception {
        var answer = server.call(
                "POST",
                "/v1/batch",
                ScriptedFront.ALICE,
                "{\"amend\": [{\"orderId\": \"K1\", \"size\": 5}, {\"orderId\": \"K2\", \"size\": 0}]}");

        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(answer.body()).contains("amend[1].size");
    }
}
