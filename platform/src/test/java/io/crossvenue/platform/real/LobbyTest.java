package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LobbyTest {
    @Test
    void aFullPortClosesItsOldestSilentConnectionAndKeepsThoseThatItHasAnswered() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (RealHost host = new RealHost()) {
            int port = host.network(null)
                    .listen(host.newLoop("port"), new Address("127.0.0.1", 0), Echo::new)
                    .address()
                    .port();
            for (int i = 0; i < OpenFiles.pendingMax(OpenFiles.max()) + 3; i++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
                sockets.get(i).setSoTimeout(30_000);
                if (i == 0) {
                    assertThat(echo(sockets.get(0))).isEqualTo('x');
                }
            }

            assertThat(sockets.get(1).getInputStream().read()).isEqualTo(-1);
            assertThat(echo(sockets.get(0))).isEqualTo('x');
            assertThat(echo(sockets.get(sockets.size() - 1))).isEqualTo('x');
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static int echo(Socket socket) throws IOException {
        socket.getOutputStream().write('x');
        return socket.getInputStream().read();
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
