package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Tls;
import io.crossvenue.platform.sockets.SocketEvent;
import io.crossvenue.platform.sockets.SocketThreads;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Sends numbered bytes to an echo, in bursts that fill the sockets and with pauses in reading, while both ends keep changing threads. */
final class RoamingEcho implements Connection.Handler {
    private static final int RETURNS = 200;
    private static final int UNECHOED_BYTES_MAX = 8 << 20;

    private final RealHost host;
    private final Loop loop;
    private final Random random = new Random(1);
    private final CompletableFuture<String> outcome = new CompletableFuture<>();
    private Connection connection;
    private long sent;
    private long heard;

    private RoamingEcho(RealHost host, Loop loop) {
        this.host = host;
        this.loop = loop;
    }

    static void check(RealHost host, Tls tls) throws Exception {
        SocketThreads threads = new SocketThreads(host, new SocketThreads.Rule(0, 2, 300_000));
        Address echo = threads.network(tls)
                .listen(threads.newLoop("echo"), new Address("127.0.0.1", 0), Echo::new)
                .address();
        RoamingEcho caller = new RoamingEcho(host, threads.newLoop("caller"));

        threads.network(tls).connect(caller.loop, echo, caller);

        assertThat(caller.outcome.get()).isEqualTo("closed by this end");
        assertThat(caller.heard).isPositive().isEqualTo(caller.sent);
    }

    @Override
    public void opened(Connection opened) {
        connection = opened;
        step(returns() + RETURNS);
    }

    private long returns() {
        return host.counts().getOrDefault(Host.nameOf(SocketEvent.MOVED_BACK), 0L);
    }

    private void step(long untilReturns) {
        boolean sending = returns() < untilReturns;
        if (!sending && heard == sent) {
            connection.close();
            return;
        }
        if (sending && sent - heard < UNECHOED_BYTES_MAX) {
            ByteBuffer bytes =
                    ByteBuffer.allocate(random.nextInt(random.nextInt(300) == 0 ? UNECHOED_BYTES_MAX : 2_000));
            while (bytes.hasRemaining()) {
                bytes.put(byteAt(sent++));
            }
            connection.send(bytes.flip());
        }
        connection.pauseReading(random.nextInt(3) == 0);
        loop.schedule(200_000, () -> step(untilReturns));
    }

    @Override
    public void received(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            if (bytes.get() != byteAt(heard++) && !outcome.isDone()) {
                outcome.complete("byte " + heard + " is wrong");
            }
        }
    }

    @Override
    public void closed(String why) {
        outcome.complete(why);
    }

    private static byte byteAt(long place) {
        return (byte) (place % 251);
    }

    private static final class Echo implements Connection.Handler {
        private Connection connection;

        @Override
        public void opened(Connection opened) {
            connection = opened;
        }

        @Override
        public void received(ByteBuffer bytes) {
            connection.send(bytes);
        }

        @Override
        public void closed(String why) {}
    }
}
