package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.TestServer.ORDER;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.OrderRef;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that reach a router's machine while its API thread stands still. */
@Timeout(60)
@Tag("slow")
class StalledRouterTest {
    private static final String HEAD = "POST /v1/orders HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + ALICE
            + "\r\nContent-Length: " + ORDER.length() + "\r\n";
    private static final String SUBMIT = HEAD + "\r\n" + ORDER;

    @Test
    void aRequestThatWaitedForItsTurnToSendABodyIsDatedByItsHead() throws Exception {
        try (TestServer server = new TestServer();
                Socket client = server.raw("")) {
            long stalledMicros = stall(server, 200, () -> write(client, HEAD + "Expect: 100-continue\r\n\r\n"));
            assertThat(new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII)).readLine())
                    .contains("100");
            write(client, ORDER);

            assertThat(server.front.timings.take().date().earliestMicros()).isLessThan(stalledMicros);

            write(client, SUBMIT);
            assertThat(server.front.timings.take().date().latestMicros()).isGreaterThan(stalledMicros);
        }
    }

    @Test
    void soIsOneThatWasPipelinedBehindSuchARequest() throws Exception {
        try (TestServer server = new TestServer();
                Socket client = server.raw("")) {
            long stalledMicros = stall(server, 200, () -> write(client, HEAD + "\r\n"));
            server.get("/v1/health", null);
            write(client, ORDER + SUBMIT);

            assertThat(server.front.timings.take().date().earliestMicros()).isLessThan(stalledMicros);
            assertThat(server.front.timings.take().date().earliestMicros()).isLessThan(stalledMicros);
        }
    }

    @Test
    void aRequestThatWaitedForItsHandshakeIsDatedByItsConnection(@TempDir Path folder) throws Exception {
        assertThat(datedBeforeTheHandshake(folder, "")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50})
    void soIsOneThatWasPipelinedBehindAnother(int ahead, @TempDir Path folder) throws Exception {
        assertThat(datedBeforeTheHandshake(folder, "GET /v1/health HTTP/1.1\r\nHost: a\r\n\r\n".repeat(ahead)))
                .isTrue();
    }

    private static boolean datedBeforeTheHandshake(Path folder, String ahead) throws Exception {
        TestTls tls = TestTls.in(folder);
        try (TestServer server = new TestServer(Capacity.standard(1_000), tls.server());
                SSLSocket client = (SSLSocket) tls.clients().createSocket()) {
            long stalledMicros = stall(server, 200, () -> {
                client.connect(server.address());
                return client;
            });
            write(client, ahead + SUBMIT);
            return server.front.timings.take().date().earliestMicros() < stalledMicros;
        }
    }

    @Test
    void aCancelThatCameInTimeIsReadThoughItsConnectionsDeadlineHasPassed() throws Exception {
        Duration first = Duration.ofSeconds(10);
        Capacity.Pool places = new Capacity.Pool("calls", 1, 1);
        try (TestServer server = new TestServer(
                        new Capacity(100, new ConnectionWatch.Patience(first, first, first), places, places, places));
                Socket client = server.raw("")) {
            assertThat(server.get("/v1/health", null).statusCode()).isEqualTo(200);
            stallInTimer(server, first.toMillis() / 2 + 200, () -> write(client, cancel(7)));

            assertThat(server.front.cancelled.take()).isEqualTo(new OrderRef.ById("K7"));
        }
    }

    @Test
    void cancelsBehindAKeylessRequestOutliveTheirConnection() throws Exception {
        StringBuilder requests = new StringBuilder("GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n");
        int count = 0;
        while (requests.length() < 62_000) {
            requests.append(cancel(count++));
        }
        try (TestServer server = new TestServer();
                Socket client = server.raw("")) {
            stall(server, 200, () -> {
                client.getOutputStream().write(requests.toString().getBytes(US_ASCII));
                client.shutdownOutput();
                return server;
            });

            for (int n = 0; n < count; n++) {
                assertThat(server.front.cancelled.take()).isEqualTo(new OrderRef.ById("K" + n));
            }
        }
    }

    /** The client acts as the stall begins. Returns a time before its end. */
    private static long stall(TestServer server, long millis, Callable<?> client) throws Exception {
        FutureTask<Long> stall = stalling(server, millis, client);
        server.onLoop(stall);
        return stall.get();
    }

    /** The same after a first stall as long, so that the timers which are due by then run before any socket is read. */
    private static void stallInTimer(TestServer server, long millis, Callable<?> client) throws Exception {
        FutureTask<Long> stall = stalling(server, millis, client);
        server.onLoop(stalling(server, millis, () -> server.loop().schedule(0, stall)));
        stall.get();
    }

    private static FutureTask<Long> stalling(TestServer server, long millis, Callable<?> client) {
        return new FutureTask<>(() -> {
            client.call();
            Thread.sleep(millis / 2);
            long micros = server.front.clockMicros();
            Thread.sleep(millis / 2);
            return micros;
        });
    }

    private static Socket write(Socket client, String text) throws Exception {
        client.getOutputStream().write(text.getBytes(US_ASCII));
        return client;
    }

    private static String cancel(int order) {
        return "DELETE /v1/orders/K" + order + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + ALICE + "\r\n\r\n";
    }
}
