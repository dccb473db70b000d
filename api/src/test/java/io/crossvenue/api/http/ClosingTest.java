package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.netty.bootstrap.ServerBootstrap;
import java.net.Socket;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;

class ClosingTest {
    private final Logger netty = (Logger) LoggerFactory.getLogger(ServerBootstrap.class);
    private final ListAppender<ILoggingEvent> logged = new ListAppender<>();

    @BeforeEach
    void listen() {
        logged.start();
        netty.addAppender(logged);
    }

    @AfterEach
    void stopListening() {
        netty.detachAppender(logged);
    }

    @Test
    @Timeout(120)
    void aConnectionThatIsAcceptedWhileTheServerClosesLogsNoFailure() throws Exception {
        Capacity capacity = Capacity.standard(1_000);
        TestServer server = new TestServer(capacity);
        Thread closer = new Thread(server::close);
        Socket late;
        // Holds the port's thread between accepting the connection and giving it to a loop.
        synchronized (capacity.pendingConnections()) {
            late = server.raw("");
            await(ClosingTest::acceptorIsHeld);
            closer.start();
            await(() -> closer.getState() == Thread.State.WAITING);
            server.onLoop(() -> {});
        }
        closer.join();
        late.close();

        assertThat(logged.list).isEmpty();
    }

    private static boolean acceptorIsHeld() {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread -> thread.getName().contains("acceptor") && thread.getState() == Thread.State.BLOCKED);
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }
}
