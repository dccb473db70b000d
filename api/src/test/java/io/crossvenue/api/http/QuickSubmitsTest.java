package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.TestServer.ORDER;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.router.front.Front;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A connection's first submit goes through the gate, and its later ones the quick way. */
@Timeout(60)
class QuickSubmitsTest {
    private static final Duration FOR_EVER = Duration.ofHours(1);

    private final Capacity.Pool places = new Capacity.Pool("calls", 8_192, 2_048);

    /** It waits for ever, so a slow machine loses no answer. {@link RequestFeedTest} checks the real limit on virtual time. */
    private final TestServer server = new TestServer(new Capacity(
            1_000, new ConnectionWatch.Patience(FOR_EVER, FOR_EVER, FOR_EVER, FOR_EVER), places, places, places));

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void anOrderAndARefusalAndBadInputGetTheSameBytesEitherWay() throws IOException {
        assertThat(answerBothWays(ORDER)).startsWith("HTTP/1.1 201 ");
        assertThat(answerBothWays("{\"size\":}")).startsWith("HTTP/1.1 400 ");
        server.front.onSubmit = () -> CompletableFuture.failedFuture(new Refusal(Refusal.Kind.FLOODED, "full"));
        assertThat(answerBothWays(ORDER)).startsWith("HTTP/1.1 429 ");
    }

    @Test
    void onlyTheFirstSubmitPassesThroughVertx() throws IOException {
        List<Boolean> throughGate = new CopyOnWriteArrayList<>();
        Supplier<CompletableFuture<Front.Accepted>> accept = server.front.onSubmit;
        server.front.onSubmit = () -> {
            throughGate.add(Arrays.toString(new Throwable().getStackTrace()).contains(RequestGate.class.getName()));
            return accept.get();
        };

        answerBothWays(ORDER);

        assertThat(throughGate).containsExactly(true, false);
    }

    @Test
    void aCrowdThatMustWaitForItsSlicesIsAnsweredEvenAfterClosingItsSendingSides() throws IOException {
        Supplier<CompletableFuture<Front.Accepted>> accept = server.front.onSubmit;
        server.front.onSubmit = () -> {
            LockSupport.parkNanos(5_000_000); // As on a slow machine, the last of the crowd wait for seconds.
            return accept.get();
        };
        CompletableFuture<Boolean> allSent = new CompletableFuture<>();
        server.loop().execute(allSent::join);
        List<Socket> crowd = new ArrayList<>();
        while (crowd.size() < 10 * Intake.SLICE) {
            Socket client = server.raw(submit(ORDER) + submit(ORDER));
            client.shutdownOutput();
            crowd.add(client);
        }
        allSent.complete(true);

        for (Socket client : crowd) {
            try (client) {
                assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII).split("HTTP/1.1 201 ", -1))
                        .hasSize(3);
            }
        }
    }

    @Test
    void aRevokedKeyIsRefusedAtOnce() throws IOException {
        try (Socket client = server.raw(submit(ORDER))) {
            answerOn(client);
            server.onLoop(() -> server.front
                    .change("ops", new DeskChange.RevokeKey("alice", ""))
                    .join());

            client.getOutputStream().write(submit(ORDER).getBytes(US_ASCII));

            assertThat(answerOn(client)).startsWith("HTTP/1.1 401 ");
            assertThat(server.front.submitted).hasSize(1);
        }
    }

    @Test
    void aRouterThatStopsStillAnswersTheSubmitThatIsUnderWay() throws Exception {
        try (Socket client = server.raw(submit(ORDER))) {
            answerOn(client);
            CompletableFuture<Front.Accepted> accepted = server.front.onSubmit.get();
            CountDownLatch arrived = new CountDownLatch(1);
            server.front.onSubmit = () -> {
                arrived.countDown();
                return accepted.thenApplyAsync(
                        order -> order, CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, server.loop()));
            };
            client.getOutputStream().write(submit(ORDER).getBytes(US_ASCII));
            arrived.await();

            server.close();

            assertThat(answerOn(client)).startsWith("HTTP/1.1 201 ");
        }
    }

    private String answerBothWays(String body) throws IOException {
        try (Socket client = server.raw(submit(body))) {
            String first = answerOn(client);
            client.getOutputStream().write(submit(body).getBytes(US_ASCII));
            assertThat(answerOn(client)).isEqualTo(first);
            return first;
        }
    }

    private static String submit(String body) {
        return "POST /v1/orders HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + ALICE + "\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body;
    }

    private static String answerOn(Socket client) throws IOException {
        DataInputStream in = new DataInputStream(client.getInputStream());
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) in.readByte());
        }
        int length = Integer.parseInt(head.toString().replaceFirst("(?s).*content-length: (\\d+).*", "$1"));
        return head + new String(in.readNBytes(length), US_ASCII);
    }
}
