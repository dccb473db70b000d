package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.TestServer.ORDER;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.OrderRef;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections on which a client keeps asking whether the router is ready. */
@Timeout(60)
@Tag("slow")
class ProbesTest {
    private static final String PROBE = "GET /v1/ready HTTP/1.1\r\nHost: a\r\n\r\n";
    private static final String SIGNED = " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + ALICE + "\r\n";
    private static final String SUBMIT =
            "POST /v1/orders" + SIGNED + "Content-Length: " + ORDER.length() + "\r\n\r\n" + ORDER;
    private static final String CANCEL = "DELETE /v1/orders/K7" + SIGNED + "\r\n";
    private static final String NOTHING = "GET /v1/nothing HTTP/1.1\r\nHost: a\r\n\r\n";

    private static TestTls tls;

    private final CompletableFuture<Void> turnEnds = new CompletableFuture<>();
    private TestServer server;
    private Socket beneathTls;
    private Socket client;

    @BeforeAll
    static void makeCertificate(@TempDir Path folder) throws IOException {
        tls = TestTls.in(folder);
    }

    @AfterEach
    void stop() throws IOException {
        turnEnds.complete(null);
        beneathTls.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRouterAnswersProbesInTheMiddleOfItsApiThreadsLongTurn(boolean secure) throws IOException {
        probeTwice(secure, Capacity.standard(1_000));
        beginLongTurn();

        assertThat(ask(PROBE)).isEqualTo(200);
        assertThat(ask(PROBE)).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRouterThatLosesItsLeadersOrHasAStuckThreadSaysSo(boolean stuck) throws IOException {
        probeTwice(false, Capacity.standard(1_000));
        if (stuck) {
            beginLongTurn();
        } else {
            server.front.ready = false;
        }

        int status;
        do {
            LockSupport.parkNanos(10_000_000);
            status = ask(PROBE);
        } while (status == 200);
        assertThat(status).isEqualTo(503);
        assertThat(ask(PROBE)).isEqualTo(503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theConnectionStillTakesAnyRequestAndAnswersInOrder(boolean secure) throws IOException {
        probeTwice(secure, Capacity.standard(1_000));
        send(PROBE);
        send(NOTHING + PROBE);

        assertThat(status()).isEqualTo(200);
        assertThat(status()).isEqualTo(404);
        assertThat(status()).isEqualTo(200);
        assertThat(ask(PROBE)).isEqualTo(200);
        assertThat(ask(NOTHING)).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aCancelOutlivesTheConnection(boolean secure, boolean reset) throws Exception {
        probeTwice(secure, Capacity.standard(1_000));
        beginLongTurn();
        send(CANCEL);
        beneathTls.setSoLinger(reset, 0);
        beneathTls.close();
        turnEnds.complete(null);

        assertThat(server.front.cancelled.take()).isEqualTo(new OrderRef.ById("K7"));
    }

    @Test
    void aClientThatHasClosedOnlyItsSendingSideIsAnswered() throws IOException {
        probeTwice(false, Capacity.standard(1_000));
        beginLongTurn();
        send(PROBE);
        send(NOTHING);
        client.shutdownOutput();
        turnEnds.complete(null);

        assertThat(status()).isEqualTo(200);
        assertThat(status()).isEqualTo(404);
    }

    @Test
    void aClientThatStopsProbingLosesItsConnection() throws IOException {
        Duration time = Duration.ofSeconds(2);
        Capacity.Pool places = new Capacity.Pool("calls", 1, 1);
        probeTwice(
                false,
                new Capacity(
                        100, new ConnectionWatch.Patience(Duration.ofMinutes(5), time, time), places, places, places));

        assertThat(client.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void aRouterThatStopsClosesIt() throws IOException {
        probeTwice(false, Capacity.standard(1_000));
        server.closePort();

        assertThat(client.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void anOrderIsDatedByItsArrivalAndNotByItsChangeOfThreads() throws Exception {
        probeTwice(false, Capacity.standard(1_000));
        beginLongTurn();
        send(SUBMIT + SUBMIT);
        Thread.sleep(200);
        long waitingMicros = server.front.clockMicros();
        turnEnds.complete(null);

        assertThat(server.front.timings.take().date().earliestMicros()).isLessThan(waitingMicros);
    }

    private void probeTwice(boolean secure, Capacity capacity) throws IOException {
        server = new TestServer(capacity, secure ? tls.server() : null);
        beneathTls = server.raw("");
        beneathTls.setTcpNoDelay(true);
        client = secure ? tls.clients().createSocket(beneathTls, "127.0.0.1", server.port(), true) : beneathTls;
        if (secure) {
            // A connection whose handshake met a stall stays on its API thread until a request comes well after an
            // answer.
            assertThat(ask(PROBE)).isEqualTo(200);
            LockSupport.parkNanos(4 * HeldClient.IN_FLIGHT_NS);
        }
        assertThat(ask(PROBE)).isEqualTo(200);
        assertThat(ask(PROBE)).isEqualTo(200);
    }

    private void beginLongTurn() {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        server.loop().execute(() -> {
            begun.complete(null);
            turnEnds.join();
        });
        begun.join();
    }

    private int ask(String request) throws IOException {
        send(request);
        return status();
    }

    private void send(String requests) throws IOException {
        client.getOutputStream().write(requests.getBytes(US_ASCII));
    }

    /** Reads one whole answer. */
    private int status() throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = client.getInputStream().read();
            if (next < 0) {
                throw new EOFException(head.toString());
            }
            head.append((char) next);
        }
        client.getInputStream()
                .skipNBytes(Long.parseLong(head.toString().replaceAll("(?is).*content-length: (\\d+).*", "$1")));
        return Integer.parseInt(head.substring(9, 12));
    }
}
