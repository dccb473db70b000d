package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.order;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
class OrderWebSocketTest {
    private static final String UPGRADE =
            "GET /v1/stream HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                    + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nAuthorization: Bearer " + ALICE + "\r\n\r\n";
    private static final int PING_BYTES = 125;

    private final Capacity capacity = Capacity.standard(1_000);

    @AutoClose
    private final TestServer server = new TestServer(capacity);

    private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

    @Test
    void aClientThatAskedForNothingElseHearsOnlyOrders() throws Exception {
        WebSocket socket = open(server, "", builder -> builder.header("Authorization", "Bearer " + ALICE));
        socket.request(Long.MAX_VALUE);
        Front.StreamListener stream = server.front.streams.take();
        server.onLoop(() -> {
            stream.live(cursor(1));
            stream.changed(order(7, "a", 1), cursor(2));
        });

        JsonNode first = TestServer.JSON.readTree(heard.take());
        assertThat(first.path("orderId").asText()).isEqualTo("K7");
        assertThat(first.path("cursor").asText()).isEqualTo("2");

        socket.abort();
        assertThat(server.front.closedStreams.take()).isSameAs(stream);
    }

    @Test
    void heartbeatsGiveACursorBeforeAnyOrderAndThenKeepUpWithTheStream() throws Exception {
        open(server, "?heartbeat=true", builder -> builder.header("Authorization", "Bearer " + ALICE))
                .request(Long.MAX_VALUE);
        Front.StreamListener stream = server.front.streams.take();
        assertThat(cursorOfNext("heartbeat")).isEqualTo(ScriptedFront.OPENED_AT.text());

        server.onLoop(() -> stream.changed(order(7, "a", 1), cursor(2)));
        assertThat(cursorOfNext("orderId")).isEqualTo("2");
        assertThat(cursorOfNext("heartbeat")).isEqualTo("2");

        server.onLoop(() -> stream.live(cursor(3)));
        String told = "2";
        while (told.equals("2")) {
            told = cursorOfNext("heartbeat");
        }
        assertThat(told).isEqualTo("3");
    }

    @Test
    void theUpgradesAnswerGivesEveryClientACursor() throws Exception {
        try (Socket client = server.raw(UPGRADE)) {
            BufferedReader answer =
                    new BufferedReader(new InputStreamReader(client.getInputStream(), StandardCharsets.US_ASCII));

            assertThat(answer.lines().takeWhile(line -> !line.isEmpty()))
                    .contains(TimingHeaders.CURSOR + ": " + ScriptedFront.OPENED_AT.text());
        }
    }

    @Test
    void onlyAReaderWithACursorAndNoHeartbeatsIsSentAwayFromALostShard() throws Exception {
        List<Front.StreamListener> streams = new ArrayList<>();
        for (String query : List.of("", "?cursor=1&heartbeat=true", "?cursor=1")) {
            open(server, query, builder -> builder.header("Authorization", "Bearer " + ALICE))
                    .request(Long.MAX_VALUE);
            streams.add(server.front.streams.take());
        }

        server.front.outOfReach = List.of(1);

        assertThat(server.front.closedStreams.take()).isSameAs(streams.get(2));
    }

    @Test
    void anUpgradeThatNeverEndsGivesItsPlaceBack() throws Exception {
        String withBody = UPGRADE.replace("\r\n\r\n", "\r\nContent-Length: 9000\r\n\r\n");
        for (String sent : List.of(withBody, withBody + "x".repeat(9_000), UPGRADE + "\b\0")) {
            Socket client = server.raw(sent);
            Front.StreamListener stream = server.front.streams.take();
            client.close();
            assertThat(server.front.closedStreams.take()).isSameAs(stream);
        }
        while (!server.get("/metrics", null).body().contains("\ncrossvenue_http_streams 0")) {
            Thread.sleep(10);
        }
    }

    @Test
    void smallUpdatesHaveEachFillOnceThoughStatesAreSkipped() throws Exception {
        open(server, "?small=true", builder -> builder.header("Authorization", "Bearer " + ALICE))
                .request(Long.MAX_VALUE);
        Front.StreamListener stream = server.front.streams.take();
        server.onLoop(() -> stream.changed(order(7, "a", 2), cursor(1)));
        JsonNode first = TestServer.JSON.readTree(heard.take());
        server.onLoop(() -> {
            stream.changed(order(7, "a", 3), cursor(2));
            stream.changed(order(7, "a", 5), cursor(3));
        });
        JsonNode second = TestServer.JSON.readTree(heard.take());

        assertThat(List.of(first, second))
                .extracting(update ->
                        update.path("fillsBefore") + "+" + update.path("fills").size())
                .containsExactly("0+2", "2+3");
    }

    @Test
    void anOrderOfManyFramesArrivesWhole() throws Exception {
        open(server, "", builder -> builder.header("Authorization", "Bearer " + ALICE))
                .request(Long.MAX_VALUE);
        Front.StreamListener stream = server.front.streams.take();
        server.onLoop(() -> stream.changed(order(7, "a", 60_000), cursor(2)));

        assertThat(TestServer.JSON.readTree(heard.take()).path("fills").size()).isEqualTo(60_000);
    }

    @Test
    void aBrowserSendsItsKeyAsASubprotocolAndRevokingItEndsTheStream() throws Exception {
        String offer = "bearer."
                + Base64.getUrlEncoder().withoutPadding().encodeToString(ALICE.getBytes(StandardCharsets.UTF_8));
        WebSocket socket = open(server, "?live=true", builder -> builder.subprotocols("crossvenue", offer));
        socket.request(Long.MAX_VALUE);
        Front.StreamListener stream = server.front.streams.take();
        server.onLoop(() -> stream.live(cursor(1)));
        assertThat(socket.getSubprotocol()).isEqualTo("crossvenue");
        assertThat(heard.take()).isEqualTo("{\"live\":true,\"cursor\":\"1\"}");

        server.call("DELETE", "/v1/admin/traders/alice/keys", ScriptedFront.OPERATOR, "");

        assertThat(heard.take()).isEqualTo("closed 4401");
        assertThat(server.front.closedStreams.take()).isSameAs(stream);
    }

    @Test
    void aRouterThatStopsSaysSo() throws Exception {
        try (TestServer stopping = new TestServer()) {
            open(stopping, "", builder -> builder.header("Authorization", "Bearer " + ALICE))
                    .request(Long.MAX_VALUE);
        }

        assertThat(heard.take()).isEqualTo("closed 1000");
    }

    @Test
    void aReaderThatLagsSkipsStatesButEndsWithTheNewestAndNoCursorGoesBack() throws Exception {
        int updates = 100_000;
        WebSocket socket = open(server, "", builder -> builder.header("Authorization", "Bearer " + ALICE));
        Front.StreamListener stream = server.front.streams.take();
        server.onLoop(() ->
                IntStream.rangeClosed(1, updates).forEach(n -> stream.changed(order(n % 3, "a", 1), cursor(n))));
        socket.request(Long.MAX_VALUE);

        List<Long> cursors = new ArrayList<>(List.of(0L));
        while (cursors.get(cursors.size() - 1) < updates) {
            cursors.add(Cursor.parse(TestServer.JSON
                            .readTree(heard.take())
                            .path("cursor")
                            .asText())
                    .positions()
                    .get(0));
        }
        assertThat(cursors).isSorted().hasSizeLessThan(updates).endsWith(updates - 2L, updates - 1L, (long) updates);
    }

    @Test
    void aReaderThatStopsIsCutOffAndHoldsUpNobody() throws Exception {
        try (Socket stuck = server.raw(UPGRADE)) {
            assertThat(stuck.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 101");
            Front.StreamListener stream = server.front.streams.take();
            server.onLoop(() -> IntStream.range(0, 100_000).forEach(n -> stream.changed(order(n, "a", 1), cursor(n))));

            assertThat(server.front.closedStreams.take()).isSameAs(stream);
            assertThat(server.call("POST", "/v1/orders", ALICE, TestServer.ORDER)
                            .statusCode())
                    .isEqualTo(201);
            while (!server.get("/metrics", null).body().contains("crossvenue_http_streams 0.0")) {
                Thread.sleep(100);
            }
            assertThat(server.get("/metrics", null).body()).contains("crossvenue_http_connections 1.0");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void framesThatASocketHasNoRoomForCountUntilTheyAreReadOrDropped(boolean read) throws Exception {
        try (Socket slow = server.raw(UPGRADE)) {
            overfill(slow);
            awaitUnsent(bytes -> bytes > 0);

            if (read) {
                InputStream in = new BufferedInputStream(slow.getInputStream());
                StringBuilder text = new StringBuilder();
                while (text.indexOf("\"cursor\":\"" + cursor(99).text(), text.length() - 20) < 0) {
                    int next = in.read();
                    assertThat(next).isNotNegative();
                    text.append((char) next);
                }
                awaitUnsent(bytes -> bytes == 0);
                assertThat(server.front.closedStreams).isEmpty();
            }
        }
        awaitUnsent(bytes -> bytes == 0);
    }

    @Test
    void pastTheBudgetForSuchFramesOnlyAReaderWhoLagsIsDropped() throws Exception {
        capacity.unsentFrames().charge("others", Runtime.getRuntime().maxMemory());
        open(server, "", builder -> builder.header("Authorization", "Bearer " + ALICE))
                .request(Long.MAX_VALUE);
        Front.StreamListener quick = server.front.streams.take();

        try (Socket slow = server.raw(UPGRADE)) {
            Front.StreamListener lagging = overfill(slow);

            assertThat(server.front.closedStreams.take()).isSameAs(lagging);
            assertThat(slow.getInputStream().readAllBytes())
                    .asString(StandardCharsets.ISO_8859_1)
                    .doesNotContain("nothing was read for");
        }
        for (int n = 1; n <= 100; n++) {
            Cursor at = cursor(n);
            server.onLoop(() -> quick.changed(order(7, "a", 40), at));
            assertThat(cursorOfNext("orderId")).isEqualTo(at.text());
        }
    }

    /** Sends the stream far more than the kernel's buffers take. */
    private Front.StreamListener overfill(Socket client) throws Exception {
        assertThat(client.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 101");
        Front.StreamListener stream = server.front.streams.take();
        server.onLoop(() -> IntStream.range(0, 100).forEach(n -> stream.changed(order(n, "a", 100), cursor(n))));
        return stream;
    }

    private void awaitUnsent(LongPredicate bytes) throws InterruptedException {
        while (!bytes.test(capacity.unsentFrames().held())) {
            Thread.sleep(10);
        }
    }

    @Test
    void aTraderIsToldOfAGap() throws Exception {
        open(server, "?cursor=1", builder -> builder.header("Authorization", "Bearer " + ALICE))
                .request(Long.MAX_VALUE);
        Front.StreamListener stream = server.front.streams.take();
        server.onLoop(() -> {
            stream.gap(0);
            stream.changed(order(7, "a", 1), cursor(2));
        });

        assertThat(heard.take()).startsWith("{\"gap\":true,\"shard\":0");
    }

    @Test
    void noPageIsFetchedWhileAFewLongOrdersWait() throws Exception {
        open(server, "", builder -> builder.header("Authorization", "Bearer " + ALICE));
        Front.StreamListener stream = server.front.streams.take();
        CompletableFuture<Boolean> fetched = new CompletableFuture<>();
        server.onLoop(() -> {
            IntStream.range(0, 40).forEach(n -> stream.changed(order(n, "a", 500), cursor(n)));
            stream.whenReady(() -> fetched.complete(true));
            fetched.complete(false);
        });

        assertThat(fetched.get()).isFalse();
    }

    @Test
    void oneTradersStreamsTogetherHoldOnlyTheirShareOfTheHeap() throws Exception {
        List<OrderWebSocket> streams = new ArrayList<>();
        for (String key : List.of(ALICE, ScriptedFront.OPERATOR, ALICE)) {
            open(server, "?live=true", builder -> builder.header("Authorization", "Bearer " + key))
                    .request(Long.MAX_VALUE);
            OrderWebSocket stream = (OrderWebSocket) server.front.streams.take();
            server.onLoop(() -> stream.live(cursor(1)));
            assertThat(heard.take()).contains("live");
            streams.add(stream);
        }
        server.onLoop(() -> {
            streams.get(0).waits(Runtime.getRuntime().maxMemory() / 16);
            for (OrderWebSocket stream : streams.subList(1, 3)) {
                IntStream.range(0, 40).forEach(n -> stream.changed(order(n, "a", 500), cursor(n)));
            }
        });

        assertThat(server.front.closedStreams.take()).isSameAs(streams.get(2));
    }

    @Test
    void aClientThatPingsAndNeverReadsIsCutOffBeforeItsPongsPileUp() throws Exception {
        byte[] batch = pings(500);
        try (Socket deaf = server.raw(UPGRADE)) {
            assertThat(deaf.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 101");

            // The kernel's buffers hold a part of this.
            assertThatIOException().isThrownBy(() -> {
                for (long sent = 0; sent < 64 << 20; sent += batch.length) {
                    deaf.getOutputStream().write(batch);
                }
            });
            assertThat(server.front.closedStreams.take()).isSameAs(server.front.streams.take());
        }
    }

    @Test
    void pongsThatWaitCountTowardsTheirKeysBudget() throws Exception {
        try (Socket deaf = server.raw(UPGRADE)) {
            assertThat(deaf.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 101");
            byte[] batch = pings(10);

            // The client is cut off, which fails this test, if the socket fills with nothing counted.
            while (capacity.unsentFrames().held() == 0) {
                deaf.getOutputStream().write(batch);
                server.get("/v1/me", ALICE);
            }
        }
        assertThat(server.front.closedStreams.take()).isSameAs(server.front.streams.take());
        server.onLoop(() -> {});
        assertThat(capacity.unsentFrames().held()).isZero();
    }

    @Test
    void aClientsLargeFrameIsRefusedBeforeItIsKept() throws Exception {
        try (Socket client = server.raw(UPGRADE)) {
            assertThat(client.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 101");

            // The head of a masked text frame of 60,000 bytes.
            client.getOutputStream().write(new byte[] {(byte) 0x81, (byte) 0xfe, (byte) 0xea, 0x60, 0, 0, 0, 0});

            assertThat(server.front.closedStreams.take()).isSameAs(server.front.streams.take());
        }
    }

    @Test
    void aClientThatReadsItsPongsMayPingForEver() throws Exception {
        try (Socket client = server.raw(UPGRADE)) {
            String head = "";
            while (!head.endsWith("\r\n\r\n")) {
                head += (char) client.getInputStream().read();
            }
            for (int round = 0; round < 300; round++) {
                client.getOutputStream().write(pings(10));
                assertThat(client.getInputStream().readNBytes(10 * (2 + PING_BYTES)))
                        .hasSize(10 * (2 + PING_BYTES));
            }
        }
    }

    /** Each has a mask and a payload of zeros. */
    private static byte[] pings(int count) {
        ByteBuffer frames = ByteBuffer.allocate(count * (6 + PING_BYTES));
        while (frames.hasRemaining()) {
            frames.put((byte) 0x89).put((byte) (0x80 | PING_BYTES)).put(new byte[4 + PING_BYTES]);
        }
        return frames.array();
    }

    private String cursorOfNext(String field) throws Exception {
        JsonNode message;
        do {
            message = TestServer.JSON.readTree(heard.take());
        } while (!message.has(field));
        return message.path("cursor").asText();
    }

    private static Cursor cursor(long position) {
        return new Cursor(List.of(position));
    }

    /** It reads nothing until the test asks it to. */
    private WebSocket open(TestServer router, String query, Function<WebSocket.Builder, WebSocket.Builder> key) {
        return key.apply(router.client.newWebSocketBuilder())
                .buildAsync(
                        URI.create("ws://127.0.0.1:" + router.port() + "/v1/stream" + query), new WebSocket.Listener() {
                            private final StringBuilder parts = new StringBuilder();

                            @Override
                            public void onOpen(WebSocket socket) {}

                            @Override
                            public CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
                                parts.append(part);
                                if (last) {
                                    heard.add(parts.toString());
                                    parts.setLength(0);
                                }
                                return null;
                            }

                            @Override
                            public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
                                heard.add("closed " + code);
                                return null;
                            }
                        })
                .join();
    }
}
