package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static io.crossvenue.api.http.TestServer.ORDER;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.front.PendingAnswer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients that send requests without waiting for answers, and perhaps never read any. */
@Timeout(60)
@Tag("slow")
class PipeliningTest {
    private static final Duration FOR_EVER = Duration.ofHours(1);
    private static final String DOCUMENT = "GET /v1/openapi.json HTTP/1.1\r\nHost: a\r\n\r\n";

    private final Capacity.Pool places = new Capacity.Pool("calls", 1, 1);
    private final Capacity capacity =
            new Capacity(100, new ConnectionWatch.Patience(FOR_EVER, FOR_EVER, FOR_EVER), places, places, places);

    @AutoClose
    private final TestServer server = new TestServer(capacity);

    private CompletableFuture<Front.Accepted> waiting;

    @Test
    void eachRequestIsAnsweredInItsTurn() throws IOException {
        try (Socket client = server.raw((submit() + request("GET /nothing", ALICE, "") + cancels(1)).repeat(100))) {
            BufferedReader answers = new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII));
            StringBuilder statuses = new StringBuilder();
            while (statuses.length() < 900) {
                String line = answers.readLine();
                statuses.append(line.contains("HTTP/1.1 ") ? line.replaceAll(".*HTTP/1.1 (\\d+).*", "$1") : "");
            }
            assertThat(statuses).hasToString("201404202".repeat(100));
        }
    }

    @Test
    void aClientThatClosesItsSendingSideGetsEveryAnswerAndThenTheEnd() throws IOException {
        try (Socket client = server.raw(DOCUMENT + submit() + cancels(1))) {
            client.shutdownOutput();

            assertThat(client.getInputStream().readAllBytes())
                    .asString(US_ASCII)
                    .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 201", "HTTP/1.1 202");
        }
    }

    @ParameterizedTest
    @CsvSource({"12,false", "12,true", "400,false", "400,true"})
    void cancelsOutliveTheirConnectionAndNewOrdersDoNot(int count, boolean reset) throws Exception {
        CountDownLatch arrived = new CountDownLatch(1);
        server.front.onSubmit = () -> {
            arrived.countDown();
            waiting = new PendingAnswer<>(() -> waiting.completeExceptionally(Problem.clientGone()));
            return waiting;
        };
        try (Socket client = server.raw(submit() + submit() + cancels(count) + batch("K-batch") + submit())) {
            arrived.await();
            client.setSoLinger(reset, 0);
        }

        assertThat(cancelled(count + 1)).doesNotHaveDuplicates().endsWith("K-batch");
        await(() -> connections() == 1);
        assertThat(server.front.submitted).hasSize(1);
    }

    @Test
    void cancelsBehindAnswersThatAreNeverReadAreCarriedOutWhenTheClientGoes() throws Exception {
        try (Socket client = server.raw(cancels(1) + DOCUMENT.repeat(300) + cancels(5))) {
            client.setSoLinger(true, 0);
            await(() -> capacity.unreadAnswers().held() > 0);
        }

        assertThat(cancelled(6)).hasSize(6);
        await(() -> capacity.unreadAnswers().held() + capacity.unreadRequests().held() == 0);
    }

    @Test
    void aBatchsCancelsAndARevocationOutliveAClientThatGoesWhileItsKeyIsConfirmed() throws Exception {
        CompletableFuture<Desk> confirmed = new CompletableFuture<>();
        CountDownLatch asked = new CountDownLatch(2);
        server.front.onConfirm = () -> {
            asked.countDown();
            return confirmed;
        };
        server.raw(batch("K7")).close();
        server.raw(request("DELETE /v1/admin/traders/bob/keys", OPERATOR, "")).close();
        asked.await();
        await(() -> connections() == 1);

        server.onLoop(() -> confirmed.complete(server.front.desk));

        assertThat(server.front.cancelled).containsExactly(new OrderRef.ById("K7"));
        assertThat(server.front.desk.trader("bob").keyHashes()).isEmpty();
        assertThat(server.front.submitted).isEmpty();
    }

    @Test
    void aSubmitAtARouterThatHasJustStartedWaitsUntilItsKeyIsConfirmed() throws Exception {
        CompletableFuture<Desk> confirmed = new CompletableFuture<>();
        CountDownLatch asked = new CountDownLatch(1);
        server.front.knowsKeys = false;
        server.front.onConfirm = () -> {
            asked.countDown();
            return confirmed;
        };
        try (var unused = server.raw(submit())) {
            await(() -> asked.getCount() == 0 || !server.front.submitted.isEmpty());
            assertThat(server.front.submitted).isEmpty();

            server.onLoop(() -> confirmed.complete(server.front.desk));

            assertThat(server.front.submitted).hasSize(1);
        }
    }

    @Test
    void aKillBehindAReadOutlivesItsConnection() throws Exception {

        server.raw(DOCUMENT.repeat(20) + request("PUT /v1/admin/kills", OPERATOR, "{\"scope\":\"desk\",\"on\":true}"))
                .close();

        await(() -> server.front.desk.kills().contains(Kill.DESK));
    }

    @Test
    void aBatchsCancelsNeedNoRoom() throws IOException {
        places.take("alice");

        var answer = server.call("POST", "/v1/batch", ALICE, batchBody("K7"));

        assertThat(TestServer.json(answer).valueStream().flatMap(list -> list.findValuesAsText("status").stream()))
                .startsWith("202")
                .endsWith("429");
        assertThat(server.call("POST", "/v1/batch", ALICE, "{\"submit\":[" + ORDER + "]}")
                        .statusCode())
                .isEqualTo(429);
    }

    @Test
    void aClientThatReadsNothingIsNotReadEither() throws Exception {
        try (Socket deaf = server.raw("")) {
            CompletableFuture<?> flood = CompletableFuture.runAsync(
                    () -> {
                        try {
                            deaf.getOutputStream()
                                    .write(DOCUMENT.repeat(1_000_000).getBytes(US_ASCII));
                        } catch (IOException closed) {
                            // The test is over.
                        }
                    },
                    task -> new Thread(task).start());
            await(() -> capacity.unreadAnswers().held() > 0);
            int document = server.get("/v1/openapi.json", null).body().length();
            for (int turn = 0; turn < 200; turn++) {
                assertThat(server.get("/v1/health", null).statusCode()).isEqualTo(200);
            }

            assertThat(capacity.unreadAnswers().held()).isLessThan(2L * document);
            assertThat(flood).isNotDone();
        }
        await(() -> capacity.unreadAnswers().held() == 0);
    }

    @Test
    void pastTheBudgetForUnreadAnswersADeafClientIsDroppedAndOthersAreServed() throws Exception {
        capacity.unreadAnswers().charge("", Long.MAX_VALUE / 2);
        try (Socket deaf = server.raw(DOCUMENT.repeat(300))) {
            assertThat(deaf.getInputStream().read()).isNotNegative();
            await(() -> connections() == 1);
        }
        assertThat(server.get("/v1/ready", null).statusCode()).isEqualTo(200);
    }

    @Test
    void aHeadOfVeryManyLinesIsRefusedBeforeItEnds() throws IOException {
        try (Socket client = server.raw("GET /v1/health HTTP/1.1\r\n" + "a:\r\n".repeat(300))) {
            assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
                    .contains(" 431 ", "100 lines");
        }
    }

    @Test
    void largeBodiesHaveABudgetThatComesBackAndCancelsNeedNone() throws Exception {
        String large = request("POST /v1/batch", ALICE, batchBody("K1") + " ".repeat(60_000));
        try (Socket slow = server.raw(large.substring(0, 50_000))) {
            await(() -> capacity.unreadRequests().held() > 60_000);
            assertThat(slow.isConnected()).isTrue();
        }
        await(() -> capacity.unreadRequests().held() == 0);
        assertThat(server.call("POST", "/v1/batch", ALICE, batchBody("K1") + " ".repeat(60_000))
                        .statusCode())
                .isEqualTo(200);
        await(() -> capacity.unreadRequests().held() == 0);

        capacity.unreadRequests().charge("alice", Long.MAX_VALUE / 2);

        assertThat(server.call("POST", "/v1/batch", ALICE, batchBody("K1") + " ".repeat(60_000))
                        .statusCode())
                .isEqualTo(503);
        String cancels = String.join(",", Collections.nCopies(100, "{\"orderId\": \"" + "K".repeat(32) + "\"}"));
        assertThat(server.call("POST", "/v1/batch", ALICE, "{\"cancel\": [" + cancels + "]}")
                        .statusCode())
                .isEqualTo(200);
    }

    /** With the one that asks. */
    private int connections() {
        String metrics = server.get("/metrics", null).body();
        return (int) Double.parseDouble(metrics.replaceAll("(?s).*\ncrossvenue_http_connections ([0-9.]+).*", "$1"));
    }

    private List<String> cancelled(int count) throws InterruptedException {
        List<String> ids = new ArrayList<>();
        while (ids.size() < count) {
            ids.add(((OrderRef.ById) server.front.cancelled.take()).orderId());
        }
        return ids;
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    private static String cancels(int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> request("DELETE /v1/orders/K" + n, ALICE, ""))
                .collect(Collectors.joining());
    }

    private static String submit() {
        return request("POST /v1/orders", ALICE, ORDER);
    }

    private static String batch(String cancelled) {
        return request("POST /v1/batch", ALICE, batchBody(cancelled));
    }

    private static String batchBody(String cancelled) {
        return "{\"cancel\":[{\"orderId\":\"" + cancelled + "\"}],\"submit\":[" + ORDER + "]}";
    }

    private static String request(String call, String key, String body) {
        return call + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + key + "\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body;
    }
}
