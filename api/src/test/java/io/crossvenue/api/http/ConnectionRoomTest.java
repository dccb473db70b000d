package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.BOB;
import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.router.front.Front;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionRoomTest {
    private static final Duration FOR_EVER = Duration.ofHours(1);
    private static final ConnectionWatch.Patience ENDLESS = new ConnectionWatch.Patience(FOR_EVER, FOR_EVER, FOR_EVER);
    private static final String UPGRADE = """
            Upgrade: websocket\r
            Connection: Upgrade\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            """;

    private final List<Socket> sockets = new ArrayList<>();
    private TestServer server;

    @AfterEach
    void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @Test
    void silentConnectionsGiveWayToAnOperatorAndDisplaceNoTrader() throws IOException {
        start(ENDLESS);
        Socket trader = open("");
        assertThat(status(trader, "GET /v1/me", ALICE)).isEqualTo(200);
        Socket oldest = open("");
        for (int i = 0; i < 60; i++) {
            open(i % 2 == 0 ? "" : "GET /v1/sta");
        }

        assertThat(killSwitch()).isEqualTo(200);
        assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        assertThat(status(trader, "GET /v1/me", ALICE)).isEqualTo(200);
    }

    @Test
    void aConnectionPastTheLimitIsToldSoAndClosed() throws IOException {
        start(ENDLESS);
        fillTheTradersPlaces();
        String carol = addCarol();

        Socket pastTheRouters = open("");
        assertThat(status(pastTheRouters, "GET /v1/me", carol)).isEqualTo(503);
        assertThat(pastTheRouters.getInputStream().read()).isEqualTo(-1);
        Socket pastHerOwn = open("");
        assertThat(status(pastHerOwn, "GET /v1/me", ALICE)).isEqualTo(429);
        assertThat(pastHerOwn.getInputStream().read()).isEqualTo(-1);
        assertThat(status(sockets.get(0), "GET /v1/me", ALICE)).isEqualTo(200);
    }

    @Test
    void aStreamTakesThePlaceOfTheLongestIdleSpareConnection() throws IOException {
        start(ENDLESS);
        fillTheTradersPlaces();
        String carol = addCarol();
        assertThat(status(sockets.get(0), "GET /v1/stream", ALICE, UPGRADE)).isEqualTo(101);
        assertThat(status(sockets.get(1), "GET /v1/me", ALICE)).isEqualTo(200);

        assertThat(status(open(""), "GET /v1/stream", carol, UPGRADE)).isEqualTo(101);

        assertThat(sockets.get(2).getInputStream().read()).isEqualTo(-1);
        for (int i = 3; i < 16; i++) {
            assertThat(status(sockets.get(i), "GET /v1/me", i < 8 ? ALICE : BOB))
                    .isEqualTo(200);
        }
        assertThat(status(open(""), "GET /v1/me", carol)).isEqualTo(503);
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "sockets must be read in the order in which bytes reached them")
    void aSpareWhoseSubmitCrossesItsDisplacementIsClosedOnceThatIsAnswered() throws IOException {
        start(ENDLESS);
        fillTheTradersPlaces();
        String carol = addCarol();
        Socket stream = open("");
        assertThat(status(stream, "GET /v1/health", carol)).isEqualTo(200);
        CompletableFuture<Front.Accepted> accepted = server.front.onSubmit.get();
        server.front.onSubmit = () -> accepted.thenApplyAsync(order -> order, server.loop());

        server.onLoop(() -> {
            send(stream, "GET /v1/stream", carol, UPGRADE + "\r\n");
            submit(sockets.get(0), ALICE);
        });

        assertThat(new String(sockets.get(0).getInputStream().readAllBytes(), US_ASCII))
                .startsWith("HTTP/1.1 201 ");
    }

    @Test
    void aStreamGetsAPlaceThoughEverySpareConnectionAwaitsAnAnswer() throws IOException {
        start(ENDLESS);
        fillTheTradersPlaces();
        String carol = addCarol();
        Semaphore begun = new Semaphore(0);
        CompletableFuture<Front.Accepted> accepted = server.front.onSubmit.get();
        CompletableFuture<Boolean> saved = new CompletableFuture<>();
        server.front.onSubmit = () -> {
            begun.release();
            return saved.thenCompose(unused -> accepted);
        };
        for (int i = 0; i < 16; i++) {
            submit(sockets.get(i), i < 8 ? ALICE : BOB);
        }
        begun.acquireUninterruptibly(16);

        assertThat(status(open(""), "GET /v1/stream", carol, UPGRADE)).isEqualTo(101);

        server.onLoop(() -> saved.complete(true));
        List<Socket> closing = new ArrayList<>();
        for (Socket socket : sockets.subList(0, 16)) {
            String head = readAnswer(socket);
            assertThat(head).startsWith("HTTP/1.1 201 ");
            if (head.contains("connection: close")) {
                closing.add(socket);
            }
        }
        assertThat(closing).hasSize(1);
        assertThat(closing.get(0).getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void tradersCannotTakeTheOperatorsRoomNorOneTraderAllOfTheirs() throws IOException {
        start(ENDLESS);
        List<Integer> answers = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            answers.add(status(open(""), "GET /v1/me", i < 15 ? ALICE : BOB));
        }

        assertThat(answers.subList(0, 15)).filteredOn(status -> status == 200).hasSize(8);
        assertThat(answers.subList(15, 30)).filteredOn(status -> status == 200).hasSize(8);
        assertThat(answers).containsOnly(200, 429);
        assertThat(killSwitch()).isEqualTo(200);
        assertThat(status(open(""), "DELETE /v1/orders/K1", ALICE)).isEqualTo(202);
    }

    @Test
    void aLargeRouterKeepsOnlyAThousandPlacesFromItsTraders() {
        Capacity capacity = Capacity.standard(40_000);
        server = new TestServer(capacity);
        EmbeddedChannel connection = new EmbeddedChannel();
        IntConsumer admit = n -> capacity.admit(
                connection, new StandInConnection(), new Trader("T" + n, Role.TRADER, List.of(), Limits.UNSET), false);

        IntStream.range(0, 39_000).forEach(admit);

        assertThatThrownBy(() -> admit.accept(39_000)).hasMessageContaining("limit of 39000 connections");
    }

    @Test
    void tradersWithManyConnectionsLeaveRoomForTheStreamsOfThoseWhoMoveHere() {
        Capacity capacity = Capacity.standard(10_000);
        server = new TestServer(capacity);
        EmbeddedChannel connection = new EmbeddedChannel();
        IntConsumer admit = n -> capacity.admit(
                connection, new StandInConnection(), new Trader("T" + n, Role.TRADER, List.of(), Limits.UNSET), false);

        IntStream.range(0, 8_000).map(n -> n / 4).forEach(admit);

        assertThatThrownBy(() -> admit.accept(0)).hasMessageContaining("limit of 8000 connections");
        IntStream.range(0, 1_000).map(n -> 2_000 + n / 2).forEach(admit);
        assertThatThrownBy(() -> admit.accept(3_000)).hasMessageContaining("limit of 9000 connections");
    }

    @Test
    void aStreamGetsAKeptPlaceThoughItsTradersRepeatsCameFirst() {
        Capacity capacity = Capacity.standard(10_000);
        server = new TestServer(capacity);
        EmbeddedChannel channel = new EmbeddedChannel();
        BiConsumer<Integer, Boolean> admit = (n, stream) -> {
            StandInConnection connection = new StandInConnection();
            connection.busy = true;
            capacity.admit(channel, connection, new Trader("T" + n, Role.TRADER, List.of(), Limits.UNSET), stream);
        };
        IntStream.range(0, 8_000).forEach(n -> admit.accept(n / 4, false));

        IntStream.range(0, 1_000).forEach(n -> admit.accept(n, true));

        assertThatThrownBy(() -> admit.accept(1_000, true)).hasMessageContaining("limit of");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET /v1/status HTTP/1.1\r\nX-Slow: ",
                "GET /v1/health HTTP/1.1\r\nHost: a\r\n\r\nGET /v1/status HTTP/1.1\r\nX-Slow: ",
                "POST /v1/orders HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer alice-key-for-tests\r\nContent-Length: 60000\r\n\r\n"
            })
    void aRequestThatComesAByteAtATimeIsCutOff(String start) throws IOException {
        Duration brief = Duration.ofMillis(200);
        start(new ConnectionWatch.Patience(brief, brief, brief));
        Socket slow = open(start);
        slow.setSoTimeout(20);

        boolean closed = false;
        for (int sent = 0; sent < 2_000 && !closed; sent++) {
            try {
                slow.getOutputStream().write('a');
                closed = slow.getInputStream().read(new byte[4_096]) == -1;
            } catch (SocketTimeoutException stillOpen) {
                closed = false;
            } catch (SocketException reset) {
                closed = true;
            }
        }
        assertThat(closed).isTrue();
    }

    private void start(ConnectionWatch.Patience patience) {
        Capacity.Pool plenty = new Capacity.Pool("calls", 100, 100);
        server = new TestServer(new Capacity(20, patience, plenty, plenty, plenty));
    }

    private void fillTheTradersPlaces() throws IOException {
        for (int i = 0; i < 16; i++) {
            assertThat(status(open(""), "GET /v1/me", i < 8 ? ALICE : BOB)).isEqualTo(200);
        }
    }

    /** Returns her key. */
    private String addCarol() {
        String carol = Keys.newKey();
        server.front
                .change(
                        "ops",
                        new DeskChange.PutTraders(
                                List.of(new Trader("carol", Role.TRADER, List.of(Keys.hash(carol)), Limits.UNSET))))
                .join();
        return carol;
    }

    private Socket open(String sent) throws IOException {
        sockets.add(server.raw(sent));
        return sockets.get(sockets.size() - 1);
    }

    private static void submit(Socket socket, String key) {
        send(
                socket,
                "POST /v1/orders",
                key,
                "Content-Length: " + TestServer.ORDER.length() + "\r\n\r\n" + TestServer.ORDER);
    }

    private static void send(Socket socket, String call, String key, String rest) {
        try {
            socket.getOutputStream()
                    .write((call + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + key + "\r\n" + rest)
                            .getBytes(US_ASCII));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int killSwitch() {
        return server.call("PUT", "/v1/admin/kills", OPERATOR, "{\"scope\":\"desk\",\"on\":true}")
                .statusCode();
    }

    private static int status(Socket socket, String call, String key) throws IOException {
        return status(socket, call, key, "");
    }

    private static int status(Socket socket, String call, String key, String headers) throws IOException {
        send(socket, call, key, headers + "\r\n");
        return Integer.parseInt(readAnswer(socket).substring(9, 12));
    }

    /** Reads one whole answer, and returns its head. */
    private static String readAnswer(Socket socket) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = socket.getInputStream().read();
            assertThat(next).isNotNegative();
            head.append((char) next);
        }
        if (head.indexOf("HTTP/1.1 101") != 0) {
            assertThat(head).contains("content-length: ");
            socket.getInputStream()
                    .readNBytes(Integer.parseInt(head.toString().replaceAll("(?s).*content-length: (\\d+).*", "$1")));
        }
        return head.toString();
    }
}
