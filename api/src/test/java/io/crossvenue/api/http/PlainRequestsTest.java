package io.crossvenue.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Netty's decoder is the referee. */
class PlainRequestsTest {
    private static final String SUBMIT = "POST /v1/orders HTTP/1.1\r\nHost: a:8100\r\nAuthorization: Bearer k\r\n"
            + "X-Forwarded-For: b\r\nContent-Length: 2\r\n\r\n{}";
    private static final List<String> OTHERS = List.of(
            "GET /v1/ready HTTP/1.1\r\nhost: a\r\n\r\n",
            "POST /v1/batch HTTP/1.1\r\nhost: a\r\ncontent-length: " + SUBMIT.length() + "\r\n\r\n",
            "POST /v1/batch HTTP/1.1\r\nhost: a\r\ntransfer-encoding: chunked\r\n\r\n"
                    + Integer.toHexString(SUBMIT.length()) + "\r\n",
            "\r\n0\r\n\r\n",
            "GET /v1/ready HTTP/1.1\r\nhost: a\r\nx-note: ");
    private static final List<String> SLIPS = List.of(
            "",
            " ",
            "\t",
            "\n",
            "\r",
            "\r\n",
            ":",
            "0",
            "+",
            "\0",
            "\u00e9",
            "Content-Length: 3\r\n",
            "Authorization: Bearer j\r\n");

    @Test
    void aConnectionHasTheSameRequestsWhetherOrNotThePlainOnesGoPastTheDecoder() {
        Random random = new Random(1);
        int pickedOut = 0;
        for (int connection = 0; connection < 5_000; connection++) {
            List<String> reads = Stream.generate(() -> anyReads(random))
                    .limit(4)
                    .flatMap(List::stream)
                    .toList();
            Decoder alone = new Decoder();
            Decoder beside = new Decoder();
            PlainRequests plain = new PlainRequests();
            for (String read : reads) {
                alone.feed(read);
                PlainRequests.Submit submit =
                        beside.failed ? null : plain.next(Unpooled.copiedBuffer(read, ISO_8859_1));
                if (submit == null) {
                    beside.feed(read);
                } else {
                    pickedOut++;
                    beside.requests.add("POST /v1/orders [" + submit.authorization() + "] "
                            + new String(submit.body(), ISO_8859_1));
                }
            }
            assertThat(beside.requests).as("%s", reads).isEqualTo(alone.requests);
        }
        assertThat(pickedOut).isGreaterThan(2_000);
    }

    private static List<String> anyReads(Random random) {
        int at = 1 + random.nextInt(SUBMIT.length() - 1);
        return switch (random.nextInt(8)) {
            case 0 -> List.of(SUBMIT.substring(0, at), SUBMIT.substring(at));
            case 1 -> List.of(SUBMIT + SUBMIT.substring(0, at));
            case 2, 3 ->
                List.of(SUBMIT.substring(0, at)
                        + SLIPS.get(random.nextInt(SLIPS.size()))
                        + SUBMIT.substring(at + random.nextInt(2)));
            case 4 -> List.of(OTHERS.get(random.nextInt(OTHERS.size())));
            default -> List.of(SUBMIT);
        };
    }

    /** After a failure it hears no more, since the router closes such a connection. */
    private static final class Decoder {
        final EmbeddedChannel channel =
                new EmbeddedChannel(new HttpRequestDecoder(), new HttpObjectAggregator(1 << 16));
        final List<String> requests = new ArrayList<>();
        boolean failed;

        void feed(String read) {
            channel.writeInbound(Unpooled.copiedBuffer(read, ISO_8859_1));
            for (FullHttpRequest request = channel.readInbound(); request != null; request = channel.readInbound()) {
                failed |= request.decoderResult().isFailure();
                if (!failed) {
                    requests.add(request.method() + " " + request.uri() + " "
                            + request.headers().getAll("authorization") + " "
                            + request.content().toString(ISO_8859_1));
                }
                request.release();
            }
        }
    }
}
