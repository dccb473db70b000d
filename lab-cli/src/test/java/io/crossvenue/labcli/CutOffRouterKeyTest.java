package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key is revoked while one of three real routers is cut off, so that its copy of the desk still has the key. */
@Timeout(120)
@Tag("slow")
class CutOffRouterKeyTest {
    private static final String ORDER = """
            {"contract":"C0","side":"buy","size":1,"limit":"0.40","timeInForce":"ioc"}""";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final HttpClient http = HttpClient.newHttpClient();
    private final String operator = CLUSTER.info().operatorKey();
    private final List<String> streamed = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Integer> closeCode = new CompletableFuture<>();

    @ParameterizedTest
    @CsvSource({"follower,T0", "leader,T1"})
    void itServesTheKeyNothing(String role, String trader) {
        int behind = role.equals("leader") ? CLUSTER.leader() : CLUSTER.follower();
        int other = (behind + 1) % 3;
        String admin = "/v1/admin/traders/" + trader;
        CLUSTER.call(behind, "PUT", admin, operator, Map.of("role", "operator"));
        String key = CLUSTER.call(behind, "POST", admin + "/keys", operator, Map.of())
                .get("key")
                .asText();
        assertThat(statuses(behind, key)).containsExactly(200, 200, 200, 200, 101);

        CLUSTER.call(behind, "PUT", "/v1/admin/faults/isolate", operator, Map.of("on", true));
        await().atMost(Duration.ofSeconds(60))
                .ignoreExceptions()
                .untilAsserted(() -> CLUSTER.call(other, "DELETE", admin + "/keys", operator, null));
        assertThat(statuses(behind, key)).containsOnly(503);

        String newKey = CLUSTER.call(other, "POST", admin + "/keys", operator, Map.of())
                .get("key")
                .asText();
        assertThat(status(other, newKey, "POST", "/v1/orders", ORDER.replace("{", "{\"clientOrderId\":\"secret\","))
                        .join())
                .isEqualTo(201);
        CLUSTER.call(behind, "PUT", "/v1/admin/faults/isolate", operator, Map.of("on", false));
        CLUSTER.awaitReady();

        assertThat(closeCode.join()).as("revoked, or sent elsewhere first").isIn(4401, 1013);
        assertThat(streamed).isEmpty();
        assertThat(statuses(behind, key)).containsOnly(401);
    }

    /** Of a book, a quote, an export, an operator's list and a new stream. */
    private List<Integer> statuses(int router, String key) {
        return Stream.of(
                        status(router, key, "GET", "/v1/books/C0", ""),
                        status(router, key, "POST", "/v1/quotes", ORDER),
                        status(router, key, "GET", "/v1/fills", ""),
                        status(router, key, "GET", "/v1/admin/orders", ""),
                        stream(router, key))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private CompletableFuture<Integer> status(int router, String key, String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url(router) + path))
                .header("Authorization", "Bearer " + key)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).thenApply(HttpResponse::statusCode);
    }

    private CompletableFuture<Integer> stream(int router, String key) {
        WebSocket.Listener listener = new WebSocket.Listener() {
            @Override
            public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
                streamed.add(text.toString());
                return WebSocket.Listener.super.onText(socket, text, last);
            }

            @Override
            public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
                closeCode.complete(code);
                return null;
            }
        };
        return http.newWebSocketBuilder()
                .header("Authorization", "Bearer " + key)
                .buildAsync(URI.create(url(router).replace("http", "ws") + "/v1/stream"), listener)
                .handle((socket, failure) -> failure == null
                        ? 101
                        : ((WebSocketHandshakeException) failure.getCause())
                                .getResponse()
                                .statusCode());
    }

    private static String url(int router) {
        return CLUSTER.info().routers().get(router).http();
    }
}
