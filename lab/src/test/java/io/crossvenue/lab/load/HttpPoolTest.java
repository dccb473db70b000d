package io.crossvenue.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.load.HttpPool.Response;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpPoolTest {
    private static final byte[] OK = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n".getBytes(US_ASCII);

    private final RealHost host = new RealHost();
    private final Loop loop = host.newLoop("trader");
    private final AtomicInteger dials = new AtomicInteger();
    private final BlockingQueue<Response> answers = new LinkedBlockingQueue<>();
    private ServerSocket router;
    private HttpPool pool;

    @BeforeEach
    @SuppressWarnings("deprecation") // Netty gives its factory as the older type.
    void start() throws IOException {
        router = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        Bootstrap real = host.newClient(loop);
        ChannelFactory<Channel> counting = () -> {
            dials.incrementAndGet();
            return real.config().channelFactory().newChannel();
        };
        Bootstrap counted = new Bootstrap().group(real.config().group()).channelFactory(counting);
        URI url = URI.create("http://127.0.0.1:" + router.getLocalPort());
        pool = new HttpPool(new HttpSockets(loop, counted, url, null), 100);
    }

    @AfterEach
    void close() throws IOException {
        host.close();
        router.close();
    }

    @Test
    void aBurstOfCallsBeginsOneHandshake() {
        assertThat(dialsAfterSending(50)).isEqualTo(1);
    }

    @Test
    void aRouterThatAnswersNothingStillGetsEveryCall() throws Exception {
        dialsAfterSending(3);

        try (Socket first = router.accept();
                Socket second = router.accept();
                Socket third = router.accept()) {
            assertThat(first.getInputStream().read()).isEqualTo('?');
            assertThat(second.getInputStream().read()).isEqualTo('?');
            assertThat(third.getInputStream().read()).isEqualTo('?');
            third.getOutputStream().write(OK);

            assertThat(answers.take().status()).isEqualTo(200);
        }
    }

    @Test
    void oneFailedDialTurnsBackAllTheCallsThatWaited() throws Exception {
        router.close();

        dialsAfterSending(50);

        for (int i = 0; i < 50; i++) {
            assertThat(answers.take().status()).isEqualTo(Response.UNSENT);
        }
        assertThat(dials).hasValue(1);
    }

    private int dialsAfterSending(int calls) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            for (int i = 0; i < calls; i++) {
                                pool.send(out -> out.writeByte('?'), null, answers::add);
                            }
                            return dials.get();
                        },
                        loop)
                .join();
    }
}
