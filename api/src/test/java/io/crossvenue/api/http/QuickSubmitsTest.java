package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.TestServer.ORDER;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.config.Keys;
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
    void submitsWhoseHeadsDifferOnlyInDigitsKeepTheirOwnBodiesAndDates() throws IOException {
        try (Socket client = server.raw(submit(ORDER))) {
            answerOn(client);
            for (String day : List.of("01", "02", "03", "99", "04")) {
                String body =
                        ORDER.replace(":100,", ":" + day.substring(1).repeat(Integer.parseInt(day) % 9 + 3) + ",");
                String dated = "\r\n" + TimingHeaders.DECIDED + ": 1970-01-" + day + "T00:00:01Z\r\nHost";

                assertThat(ask(client, submit(body).replace("\r\nHost", dated)))
                        .startsWith(day.equals("99") ? "HTTP/1.1 400" : "HTTP/1.1 201");
            }
        }

        assertThat(server.front.submitted).hasSize(5).doesNotHaveDuplicates();
    }

    @Test
    void aHeadThatDiffersInADigitOfItsKeyOrWhoseKeyIsRevokedIsNoRepeat() throws IOException {
        server.onLoop(() -> server.front
                .change("ops", new DeskChange.AddKey("alice", Keys.hash("a-key-that-ends-in-1")))
                .join());
        String usual = submit(ORDER).replace(ALICE, "a-key-that-ends-in-1");
        try (Socket client = server.raw("")) {
            askThrice(client, usual);
            assertThat(ask(client, usual.replace("in-1", "in-2"))).startsWith("HTTP/1.1 401 ");
            assertThat(ask(client, usual.replace("in-1", "in-2"))).startsWith("HTTP/1.1 401 ");
            askThrice(client, usual);
            server.onLoop(() -> server.front
                    .change("ops", new DeskChange.RevokeKey("alice", ""))
                    .join());

            assertThat(ask(client, usual)).startsWith("HTTP/1.1 401 ");
        }
    }

    /** The next request has begun with the last submit, so what looks like another submit is only its body. */
    @Test
    void aBodyThatLooksLikeTheLastSubmitIsNotTakenForOne() throws IOException {
        String usual = submit(ORDER);
        try (Socket client = server.raw("")) {
            askThrice(client, usual);
            assertThat(ask(client, usual + submit(usual).replaceFirst("(?s)(?<=\r\n\r\n).*", "")))
                    .startsWith("HTTP/1.1 201 ");

            assertThat(ask(client, usual)).startsWith("HTTP/1.1 400 ");
            askThrice(client, usual);
        }
    }

    private static void askThrice(Socket client, String submit) throws IOException {
        for (int time = 0; time < 3; time++) {
            assertThat(ask(client, submit)).startsWith("HTTP/1.1 201 ");
        }
    }

    private static String ask(Socket client, String request) throws IOException {
        client.getOutputStream().write(request.getBytes(US_ASCII));
        return answerOn(client);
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
