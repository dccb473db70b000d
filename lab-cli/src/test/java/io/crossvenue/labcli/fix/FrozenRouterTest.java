package io.crossvenue.labcli.fix;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A frozen router's machine accepts connections, and nothing answers on them. Two bare sockets stand in for the routers. */
class FrozenRouterTest {
    private final List<SocketChannel> atFrozen = new ArrayList<>();
    private final List<SocketChannel> atSpare = new ArrayList<>();

    /** The short wait for a Logon's answer only makes the test quick. */
    @Test
    @ExpectedToFail(
            value =
                    "with the manual's settings, QuickFIX/J goes back to its first address after any connection that was made",
            withExceptions = MultipleFailuresError.class)
    void anEngineWhoseLogonsGoUnansweredTriesItsSpareAddress() throws Exception {
        try (ServerSocketChannel frozen = listen();
                ServerSocketChannel spare = listen();
                QuickFixClient engine = new QuickFixClient(
                        "frozen-out",
                        "key",
                        frozen.socket().getLocalPort(),
                        spare.socket().getLocalPort(),
                        "LogonTimeout=1")) {
            engine.await(
                    "a third dial, or one to the spare",
                    () -> dials(spare, atSpare) > 0 || dials(frozen, atFrozen) > 2);
        } finally {
            for (SocketChannel connection : atFrozen) {
                connection.close();
            }
            for (SocketChannel connection : atSpare) {
                connection.close();
            }
        }

        assertSoftly(promise -> promise.assertThat(atSpare).isNotEmpty());
    }

    private static ServerSocketChannel listen() throws IOException {
        ServerSocketChannel port = ServerSocketChannel.open();
        port.configureBlocking(false);
        return port.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    private static int dials(ServerSocketChannel port, List<SocketChannel> accepted) {
        try {
            Optional.ofNullable(port.accept()).ifPresent(accepted::add);
            return accepted.size();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
