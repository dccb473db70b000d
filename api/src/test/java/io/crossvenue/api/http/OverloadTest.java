package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.BOB;
import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static io.crossvenue.api.http.TestServer.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.front.PendingAnswer;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadTest {
    private static TestServer server(int connections) {
        return new TestServer(new Capacity(
                connections,
                ConnectionWatch.Patience.STANDARD,
                new Capacity.Pool("requests in flight", 3, 2),
                new Capacity.Pool("streams", 1, 1),
                new Capacity.Pool("exports", 1, 1)));
    }

    @Test
    void pastCapacityOrdersAreRefusedAtOnceWhileCancelsAndOperatorsGoOn() throws InterruptedException {
        try (TestServer server = server(100)) {
            BlockingQueue<Boolean> arrivals = new LinkedBlockingQueue<>();
            CompletableFuture<Front.Accepted> commit = new CompletableFuture<>();
            server.front.onSubmit = () -> {
                arrivals.add(true);
                return commit;
            };
            List<CompletableFuture<HttpResponse<String>>> held = new ArrayList<>();
            for (String key : List.of(ALICE, ALICE, BOB)) {
                held.add(server.send(server.request("POST", "/v1/orders", key, ORDER)));
                arrivals.take();
            }

            assertThat(server.call("POST", "/v1/orders", ALICE, ORDER).statusCode())
                    .isEqualTo(429);
            assertThat(server.call("POST", "/v1/orders", BOB, ORDER).statusCode())
                    .isEqualTo(503);
            assertThat(server.front.submitted).hasSize(3);
            assertThat(server.call("DELETE", "/v1/orders/K1", ALICE, "").statusCode())
                    .isEqualTo(202);
            assertThat(server.call("DELETE", "/v1/orders", ALICE, "").statusCode())
                    .isEqualTo(202);
            assertThat(server.call("DELETE", "/v1/orders?contract=C0&clientOrderId=a", ALICE, "")
                            .statusCode())
                    .isEqualTo(202);
            assertThat(server.call("PUT", "/v1/leases/bot", ALICE, "{\"ttlMs\":1000}")
                            .statusCode())
                    .isEqualTo(200);
            assertThat(server.call("PUT", "/v1/admin/kills", OPERATOR, "{\"scope\":\"desk\",\"on\":true}")
                            .statusCode())
                    .isEqualTo(200);

            server.onLoop(() -> commit.complete(new Front.Accepted(ScriptedFront.order(1, "a", 0), true)));
            assertThat(held).extracting(answer -> answer.join().statusCode()).containsOnly(201);
            assertThat(server.call("POST", "/v1/orders", ALICE, ORDER).statusCode())
                    .isEqualTo(201);
        }
    }

    @Test
    @Timeout(60)
    void aSubmitWhoseCallerHangsUpIsAbandoned() throws Exception {
        try (TestServer server = server(100)) {
            CountDownLatch arrived = new CountDownLatch(1);
            CountDownLatch abandoned = new CountDownLatch(1);
            server.front.onSubmit = () -> {
                arrived.countDown();
                return new PendingAnswer<>(abandoned::countDown);
            };
            Socket caller = server.raw("POST /v1/orders HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + ALICE
                    + "\r\nContent-Length: " + ORDER.length() + "\r\n\r\n" + ORDER);
            arrived.await();
            server.onLoop(() -> {});
            assertThat(abandoned.getCount()).isOne();

            caller.close();

            abandoned.await();
        }
    }

    @Test
    @Timeout(60)
    void theDesksExportHasPlacesOfItsOwn() throws Exception {
        try (TestServer server = server(100)) {
            CountDownLatch begun = new CountDownLatch(1);
            server.front.onPage = from -> {
                server.front.onPage = next -> ScriptedFront.page(null);
                begun.countDown();
                return new CompletableFuture<>();
            };
            var unused = server.send(server.request("GET", "/v1/fills", ALICE, ""));
            begun.await();

            assertThat(server.get("/v1/fills", BOB).statusCode()).isEqualTo(503);
            assertThat(server.get("/v1/admin/fills", OPERATOR).statusCode()).isEqualTo(200);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "INVALID,400",
        "NOT_FOUND,404",
        "CONFLICT,409",
        "OVERTAKEN,409",
        "NOT_ALLOWED,422",
        "TOO_FAST,429",
        "FLOODED,429",
        "UNAVAILABLE,503",
        "OUTCOME_UNKNOWN,504",
        "FORGOTTEN,504",
        "MAY_BE_LOST,504"
    })
    void eachRefusalHasItsStatusAndGivesItsPlaceBack(Refusal.Kind kind, int status) {
        try (TestServer server = server(100)) {
            server.front.onSubmit = () -> ScriptedFront.refuse(kind);
            for (int i = 0; i < 4; i++) {
                HttpResponse<String> answer = server.call("POST", "/v1/orders", ALICE, ORDER);
                assertThat(answer.statusCode()).isEqualTo(status);
                assertThat(answer.body()).contains("as scripted");
                assertThat(answer.body().contains("\"lost\":true"))
                        .isEqualTo(status == 504 && kind != Refusal.Kind.OUTCOME_UNKNOWN);
            }
        }
    }
}
