package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.api.ApiThread;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.plan.MergedBook;
import java.net.Socket;
import java.net.URI;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
@Tag("slow")
class BookWebSocketTest {
    @AutoClose
    private final TestServer server = new TestServer();

    private final BlockingQueue<CompletableFuture<MergedBook>> reads = new LinkedBlockingQueue<>();

    BookWebSocketTest() {
        server.front.onBook = () -> {
            CompletableFuture<MergedBook> read = new CompletableFuture<>();
            reads.add(read);
            return read;
        };
    }

    @Test
    void oneReadServesEveryReaderAndAFailedOneIsTriedAgain() throws Exception {
        List<Reader> readers = Stream.generate(() -> new Reader(ScriptedFront.ALICE, "contracts=C0"))
                .limit(40)
                .toList();
        CompletableFuture<MergedBook> first = reads.take();
        assertThat(reads).isEmpty();

        server.onLoop(() -> first.completeExceptionally(new Refusal(RefusalCode.NO_LEADER, "an election")));
        answer(7, 1);

        for (Reader reader : readers) {
            assertThat(reader.nextSize()).isEqualTo(7);
        }
        assertThat(new Reader(ScriptedFront.BOB, "contracts=C0").nextSize())
                .as("with no further read")
                .isEqualTo(7);
    }

    @Test
    void aSlowReaderSkipsToTheLatest() throws Exception {
        try (Socket slow = server.raw(
                "GET /v1/book-stream?contracts=C0 HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
                        + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nAuthorization: Bearer "
                        + ScriptedFront.ALICE + "\r\n\r\n")) {
            for (int size = 1; size <= 20; size++) {
                answer(size, 1_000);
            }

            Set<String> sizes = new Scanner(slow.getInputStream(), StandardCharsets.ISO_8859_1)
                    .findAll("\"size\":([0-9]+),")
                    .map(match -> match.group(1))
                    .takeWhile(size -> !size.equals("20"))
                    .collect(Collectors.toSet());
            assertThat(sizes).contains("1").doesNotContain("10", "19");
            assertThat(slow.getInputStream().read())
                    .as("the rest of the last book")
                    .isPositive();
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "depth=5|400",
                "contracts=C0,|400",
                "contracts=C0,C9|404",
                "contracts=C0&depth=101|400",
                "contract=C0|400"
            })
    void aBadQueryIsRefusedAndFollowsNothing(String query, int status) {
        assertRefused(ScriptedFront.ALICE, query, status);
        assertThat(reads).isEmpty();
    }

    @Test
    void booksAreBoundedForEachTraderAndInAllAndTheirRoomComesBack() {
        BookFeed feed = new BookFeed(new ApiThread(server.loop(), server.front, new Random(1)));
        Runnable leave = feed.admit("t1", topics(1));
        IntStream.rangeClosed(2, 4).forEach(n -> feed.admit("t" + n, topics(n)));

        assertThatThrownBy(() -> feed.admit("t1", topics(2))).hasMessageContaining("at most 500");
        assertThatThrownBy(() -> feed.admit("t5", topics(5))).hasMessageContaining("limit of 2000");
        feed.admit("t6", topics(2));
        leave.run();
        feed.admit("t5", topics(5));
    }

    @Test
    void aRevokedKeyEndsTheStream() throws Exception {
        Reader reader = new Reader(ScriptedFront.ALICE, "contracts=C0");

        server.call("DELETE", "/v1/admin/traders/alice/keys", ScriptedFront.OPERATOR, "");

        assertThat(reader.next()).isEqualTo("closed 4401");
    }

    private static Set<BookFeed.Topic> topics(int depth) {
        return IntStream.range(0, BookFeed.OF_TRADER_MAX)
                .mapToObj(n -> new BookFeed.Topic("C" + n, Outcome.YES, depth))
                .collect(Collectors.toSet());
    }

    private void assertRefused(String key, String query, int status) {
        assertThatThrownBy(() -> new Reader(key, query))
                .cause()
                .isInstanceOfSatisfying(
                        WebSocketHandshakeException.class,
                        refused ->
                                assertThat(refused.getResponse().statusCode()).isEqualTo(status));
    }

    private void answer(int size, int levels) throws InterruptedException {
        MergedBook.Row row = new MergedBook.Row(new Level("alder", 5_000, 500_000, Sizes.of(size)), 0, null);
        CompletableFuture<MergedBook> read = reads.take();
        server.onLoop(() -> read.complete(
                new MergedBook(Collections.nCopies(levels, row), List.of(), List.of(), MergedBook.Market.NONE)));
    }

    /** It reads nothing until the test asks it to. */
    private final class Reader implements WebSocket.Listener {
        private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
        private final StringBuilder parts = new StringBuilder();
        private final WebSocket socket;

        Reader(String key, String query) {
            socket = server.client
                    .newWebSocketBuilder()
                    .header("Authorization", "Bearer " + key)
                    .buildAsync(URI.create("ws://127.0.0.1:" + server.port() + "/v1/book-stream?" + query), this)
                    .join();
        }

        String next() throws InterruptedException {
            socket.request(1);
            return heard.take();
        }

        int nextSize() throws Exception {
            return TestServer.JSON.readTree(next()).at("/bids/0/size").asInt();
        }

        @Override
        public void onOpen(WebSocket opened) {}

        @Override
        public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
            parts.append(part);
            if (last) {
                heard.add(parts.toString());
                parts.setLength(0);
            } else {
                from.request(1);
            }
            return null;
        }

        @Override
        public CompletionStage<?> onClose(WebSocket from, int code, String reason) {
            heard.add("closed " + code);
            return null;
        }
    }
}
