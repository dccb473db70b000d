package io.crossvenue.labcli.fix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.labcli.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Application;
import quickfix.ApplicationAdapter;
import quickfix.DefaultMessageFactory;
import quickfix.FileStoreFactory;
import quickfix.Initiator;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** QuickFIX/J with the manual's settings and its loop over the routers. */
@Tag("slow")
class FrozenRouterTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster();

    private final List<AutoCloseable> sockets = new ArrayList<>();

    private final List<Long> waits = new ArrayList<>();
    private boolean skipsWaits;

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable socket : sockets) {
            socket.close();
        }
    }

    @Test
    void anEnginePassesOverAFrozenRouterAndADeadMachine(@TempDir Path store) throws Exception {
        SessionSettings settings = settings(store);
        List<InetSocketAddress> routers = List.of(
                frozen(50),
                dead(),
                new InetSocketAddress(
                        InetAddress.getLoopbackAddress(),
                        cluster.info().routers().get(0).fixPort()));
        CountDownLatch loggedOn = new CountDownLatch(1);
        Application app = new ApplicationAdapter() {
            @Override
            public void onLogon(SessionID session) {
                loggedOn.countDown();
            }
        };
        Thread loop = new Thread(new FutureTask<>(() -> keepLoggedOn(app, settings, routers)));

        loop.start();
        boolean inTime = loggedOn.await(60, TimeUnit.SECONDS);
        loop.interrupt();
        loop.join();

        assertThat(inTime).isTrue();
    }

    @Test
    void howeverOftenItIsRefusedItTriesAgainWithinHalfOfTheManualsLease(@TempDir Path store) throws Exception {
        skipsWaits = true;
        List<InetSocketAddress> routers = List.of(frozen(50));

        assertThatThrownBy(() -> keepLoggedOn(new ApplicationAdapter(), settings(store), routers))
                .isInstanceOf(InterruptedException.class);

        assertThat(waits).hasSize(6).allMatch(millis -> millis <= 5_000);
    }

    private SessionSettings settings(Path store) throws Exception {
        return new SessionSettings(new ByteArrayInputStream(inManual("ini")
                .replace("THE-TRADERS-KEY", cluster.key(0))
                .replace("fix-store", store.toString())
                .getBytes(UTF_8)));
    }

    private void sleep(long millis) throws InterruptedException {
        waits.add(millis);
        if (!skipsWaits) {
            Thread.sleep(millis);
        } else if (waits.size() == 6) {
            throw new InterruptedException();
        }
    }

    @Test
    void theLoopIsTheManuals() throws IOException {
        assertThat(Files.readString(
                        Path.of("src/test/java", getClass().getName().replace('.', '/') + ".java")))
                .containsIgnoringWhitespaces(inManual("java"));
    }

    private Void keepLoggedOn(Application app, SessionSettings settings, List<InetSocketAddress> routers)
            throws Exception {
        SessionID session = settings.sectionIterator().next();
        settings.setLong(session, "ReconnectInterval", 100_000_000); // Only this loop dials again.
        for (int turn = 0, misses = 0; ; turn++) {
            InetSocketAddress router = routers.get(turn % routers.size());
            try (Socket probe = new Socket()) {
                probe.connect(router, 1_000);
            } catch (IOException away) {
                sleep(200);
                continue;
            }
            settings.setString(session, "SocketConnectHost", router.getHostString());
            settings.setLong(session, "SocketConnectPort", router.getPort());
            Initiator engine =
                    new SocketInitiator(app, new FileStoreFactory(settings), settings, new DefaultMessageFactory());
            engine.start();
            try {
                sleep(misses++ < routers.size() ? 2_500 : 5_000); // Longer if all are slow, but within a lease.
                while (engine.isLoggedOn()) {
                    misses = 0;
                    sleep(100);
                }
            } finally {
                engine.stop(true);
            }
        }
    }

    private static String inManual(String language) throws IOException {
        return Files.readString(Path.of("../docs/fix.md"))
                .split("```" + language, 2)[1]
                .split("```", 2)[0];
    }

    /** The kernel accepts so many connections, and nothing answers on them. */
    private InetSocketAddress frozen(int backlog) throws IOException {
        ServerSocket port = new ServerSocket(0, backlog, InetAddress.getLoopbackAddress());
        sockets.add(port);
        return (InetSocketAddress) port.getLocalSocketAddress();
    }

    /** With its backlog full, the kernel drops each further attempt in silence. */
    private InetSocketAddress dead() throws IOException {
        InetSocketAddress address = frozen(1);
        for (int n = 0; n < 4; n++) {
            SocketChannel filler = SocketChannel.open();
            sockets.add(filler);
            filler.configureBlocking(false);
            filler.connect(address);
        }
        return address;
    }
}
