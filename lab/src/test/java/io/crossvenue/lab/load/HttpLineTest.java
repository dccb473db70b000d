package io.crossvenue.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.client.OrderUpdate;
import io.crossvenue.lab.client.TraderLine;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpLineTest implements TraderLine.Listener {
    private static final String KEY_HEADER = "sec-websocket-key: ";
    private static final int PING = 0x89;

    private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    private final BlockingQueue<Runnable> timers = new LinkedBlockingQueue<>();

    @Test
    void aStreamThatStaysOpenButAnswersNoPingIsDown() throws Exception {
        try (RealHost host = new RealHost();
                ServerSocket router = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Loop loop = host.newLoop("trader");
            HttpSockets sockets = new HttpSockets(
                    new HeldTimers(loop, timers),
                    host.newClient(loop),
                    URI.create("http://127.0.0.1:" + router.getLocalPort()),
                    null);
            loop.execute(() -> new HttpLine(sockets, 1, "key", new TraderLine.Resume("", List.of()), this));
            try (Socket stream = router.accept()) {
                upgrade(stream);
                sendCursor(stream, "c1");
                loop.execute(timers.take());
                assertThat(stream.getInputStream().read()).isEqualTo(PING);
                sendCursor(stream, "c2");
                loop.execute(timers.take());

                Runnable afterSilence = timers.take();
                assertThat(heard).isEmpty();
                loop.execute(afterSilence);

                assertThat(heard.take()).isEqualTo("the stream did not answer a ping");
            }
        }
    }

    private static void upgrade(Socket stream) throws Exception {
        List<String> head = new BufferedReader(
                        new InputStreamReader(stream.getInputStream(), StandardCharsets.US_ASCII))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
        String key = head.stream()
                .filter(line -> line.startsWith(KEY_HEADER))
                .findFirst()
                .orElseThrow()
                .substring(KEY_HEADER.length());
        byte[] accept = MessageDigest.getInstance("SHA-1")
                .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(StandardCharsets.US_ASCII));
        write(
                stream,
                "HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\nsec-websocket-accept: "
                        + Base64.getEncoder().encodeToString(accept) + "\r\n\r\n");
    }

    private void sendCursor(Socket stream, String cursor) throws Exception {
        String json = "{\"cursor\":\"" + cursor + "\"}";
        write(stream, "\u0081" + (char) json.length() + json);
        assertThat(heard.take()).isEqualTo(cursor);
    }

    private static void write(Socket stream, String bytes) throws Exception {
        stream.getOutputStream().write(bytes.getBytes(StandardCharsets.ISO_8859_1));
    }

    @Override
    public void up() {}

    @Override
    public void streamed(OrderUpdate order) {}

    @Override
    public void read(OrderUpdate order, long askedMicros) {}

    @Override
    public void reached(String cursor) {
        heard.add(cursor);
    }

    @Override
    public void down(String why) {
        heard.add(why);
    }

    /** A loop whose timers fall due only when the test runs them. */
    private record HeldTimers(Loop real, BlockingQueue<Runnable> timers) implements Loop {
        @Override
        public void inSlices(Class<?> kind, BooleanSupplier step) {
            real.inSlices(kind, step);
        }

        @Override
        public long nowNs() {
            return real.nowNs();
        }

        @Override
        public long wallMicros() {
            return real.wallMicros();
        }

        @Override
        public void execute(Runnable task) {
            real.execute(task);
        }

        @Override
        public Timer schedule(long delayNs, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
        }
    }
}
