package io.crossvenue.router.venues;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.platform.real.RealHost;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An order session's real socket is closed while its venue is not reading. */
@Timeout(60)
class OldSocketTest {
    private static final int VENUES_BUFFER_BYTES = 4 << 10;

    @Test
    void whatTheRoutersKernelStillHoldsNeverReachesTheVenue() throws Exception {
        assertThat(bytesThatArriveOf(1 << 20)).isLessThanOrEqualTo(2 * VENUES_BUFFER_BYTES);
    }

    @Test
    void aLogoutThatLeftAtOnceStillArrives() throws Exception {
        assertThat(bytesThatArriveOf(100)).isEqualTo(100);
    }

    private static int bytesThatArriveOf(int sent) throws Exception {
        try (RealHost host = new RealHost();
                ServerSocket port = new ServerSocket()) {
            port.setReceiveBufferSize(VENUES_BUFFER_BYTES);
            port.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            Loop loop = host.newLoop("shard");
            Network network = new MeteredNetwork(
                    new SeverableNetwork(host.network(null), () -> false),
                    loop::nowNs,
                    new ReportBacklog(loop::nowNs, () -> false));
            SendsAndCloses session = new SendsAndCloses(sent);
            network.connect(loop, new Address(port.getInetAddress().getHostAddress(), port.getLocalPort()), session);
            try (Socket venue = port.accept()) {
                session.closed.get();
                return readToTheEnd(venue);
            }
        }
    }

    private static int readToTheEnd(Socket socket) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            socket.getInputStream().transferTo(bytes);
        } catch (SocketException reset) {
            // That is an end too.
        }
        return bytes.size();
    }

    private static final class SendsAndCloses implements Connection.Handler {
        final CompletableFuture<String> closed = new CompletableFuture<>();
        private final int bytes;

        SendsAndCloses(int bytes) {
            this.bytes = bytes;
        }

        @Override
        public void opened(Connection connection) {
            connection.send(ByteBuffer.allocate(bytes));
            connection.close();
        }

        @Override
        public void received(ByteBuffer slice) {
            slice.position(slice.limit());
        }

        @Override
        public void closed(String why) {
            closed.complete(why);
        }
    }
}
