package io.crossvenue.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** If it took the middle of a request for a beginning, a body could pass for a submit with the last one's key. */
class RequestBoundsTest {
    private static final String READ = "GET /v1/ready HTTP/1.1\r\nHost: a\r\n\r\n";
    private static final String POST = "POST /v1/orders HTTP/1.1\r\nHost: a\r\n";
    private static final List<String> PLAIN = List.of(
            READ, POST + "Content-Length: 2\r\n\r\n{}", POST + "Content-Length: " + READ.length() + "\r\n\r\n" + READ);
    private static final List<String> ODD =
            List.of("\r\n" + READ, POST + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n");

    private final Random random = new Random(1);
    private final EmbeddedChannel decoder = new EmbeddedChannel(new HttpRequestDecoder());
    private RequestBounds bounds = new RequestBounds();

    @Test
    void itFollowsRequestsThatComeOneAtATimeHoweverTheyAreCut() {
        for (int round = 0; round < 2_000; round++) {
            String request = PLAIN.get(random.nextInt(PLAIN.size()));
            for (int at = 0; at < request.length(); ) {
                at = decodeSome(request, at);

                assertThat(bounds.between()).isEqualTo(at == request.length());
            }
        }
    }

    @Test
    void itNeverTakesTheMiddleOfARequestForABeginning() {
        for (int round = 0; round < 5_000; round++) {
            bounds = new RequestBounds();
            StringBuilder sent = new StringBuilder();
            Set<Integer> ends = new HashSet<>();
            while (ends.size() < 3) {
                List<String> kinds = random.nextInt(4) == 0 ? ODD : PLAIN;
                ends.add(sent.append(kinds.get(random.nextInt(kinds.size()))).length());
            }
            for (int at = 0; at < sent.length(); ) {
                at = decodeSome(sent.toString(), at);

                assertThat(!bounds.between() || ends.contains(at))
                        .as("%s at %d", sent, at)
                        .isTrue();
            }
        }
    }

    private int decodeSome(String sent, int from) {
        int to = Math.min(sent.length(), from + 1 + random.nextInt(random.nextBoolean() ? 8 : 120));
        ByteBuf slice = Unpooled.copiedBuffer(sent.substring(from, to), US_ASCII);
        bounds.decoding(slice);
        decoder.writeInbound(slice);
        Deque<Object> made = new ArrayDeque<>(decoder.inboundMessages());
        bounds.decoded(made.peekFirst(), made.peekLast());
        decoder.releaseInbound();
        return to;
    }
}
