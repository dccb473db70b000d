package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.platform.Tls;
import io.netty.channel.epoll.Epoll;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A stream whose first part can arrive only by polls, and whose rest comes by polls and the loop's own reads in turn. */
final class Polling {
    private static final int POLLED_BYTES = 100_000;

    private Polling() {}

    static void check(RealHost host, @Nullable Tls tls) throws Exception {
        assumeTrue(Epoll.isAvailable());
        byte[] payload = new byte[4 << 20];
        new SplittableRandom(1).nextBytes(payload);
        Loop busy = host.newLoop("busy");
        Loop far = host.newLoop("far");
        RecordingHandler reader = new RecordingHandler();
        RecordingHandler sender = new RecordingHandler();
        Network network = host.network(tls);
        network.connect(
                far,
                network.listen(busy, new Address("127.0.0.1", 0), () -> reader).address(),
                sender);
        Connection polled = reader.opened.get();
        Connection sending = sender.opened.get();

        Semaphore polling = new Semaphore(0);
        busy.execute(() -> {
            polling.release();
            while (reader.bytes.size() < POLLED_BYTES && !sender.closed.isDone()) {
                polled.poll();
            }
            busy.afterEachTask(polled::poll);
            keepBusy(busy, reader);
        });
        polling.acquire();
        far.execute(() -> sending.send(ByteBuffer.wrap(payload)));
        try {
            while (reader.bytes.size() < payload.length) {
                Thread.sleep(5);
            }
        } finally {
            far.execute(sending::close);
        }

        reader.closed.get();
        assertThat(Arrays.mismatch(reader.bytes.toByteArray(), payload)).isEqualTo(-1);
    }

    private static void keepBusy(Loop loop, RecordingHandler reader) {
        if (!reader.closed.isDone()) {
            loop.schedule(0, () -> keepBusy(loop, reader));
        }
    }
}
