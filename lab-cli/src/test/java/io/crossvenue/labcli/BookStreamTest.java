package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
@Tag("slow")
class BookStreamTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void aStreamOutlivesItsShardsLeader() throws Exception {
        String router = CLUSTER.info().routers().get(CLUSTER.follower()).http();
        BlockingQueue<String> books = new LinkedBlockingQueue<>();
        HttpClient.newHttpClient()
                .newWebSocketBuilder()
                .header("Authorization", "Bearer " + CLUSTER.key(0))
                .buildAsync(
                        URI.create(router.replace("http", "ws") + "/v1/book-stream?contracts=C1,C2"),
                        new WebSocket.Listener() {
                            @Override
                            public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
                                books.add(text.toString());
                                socket.request(1);
                                return null;
                            }
                        })
                .join();
        assertThat(new ApiDescription(router).mismatch("Book", books.take())).isEmpty();

        int killed = CLUSTER.leader();
        CLUSTER.kill(killed);
        CLUSTER.setBook("birch", "C2", "0.31 77", "");

        String book = books.take();
        while (!book.contains("\"0.31\"")) {
            book = books.take();
        }
        assertThat(book).contains("\"C2\"", "\"size\":77", "limitToTake");
        CLUSTER.restart(killed);
    }

    @Test
    void aDepthKeepsTheBestLevelsOfTheWholeBook() throws Exception {
        CLUSTER.setBook("alder", "C0", "", "0.50 10, 0.56 10, 0.57 10, 0.58 10");
        CLUSTER.setBook("birch", "C0", "", "0.53 10, 0.70 10");
        terminal.await("book C0", "birch 0.70");
        terminal.await("book C0", "alder 0.58");

        JsonNode streamed = terminal.json("book C0 --no --depth 3 --watch --count 1");

        assertThat(streamed.has("t")).isTrue();
        assertThat(streamed.path("bids"))
                .containsExactlyElementsOf(terminal.json("book C0 --no")
                        .path("bids")
                        .valueStream()
                        .limit(3)
                        .toList());
    }
}
