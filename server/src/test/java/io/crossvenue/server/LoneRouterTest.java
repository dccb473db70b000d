package io.crossvenue.server;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.classic.util.ContextInitializer;
import ch.qos.logback.core.joran.spi.JoranException;
import ch.qos.logback.core.read.ListAppender;
import io.crossvenue.config.ClusterInit;
import io.crossvenue.config.RouterConfig;
import io.crossvenue.server.process.RouterProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** One router of three, with TLS, whose peers and venue never answer. */
@Timeout(120)
@Tag("slow")
class LoneRouterTest {
    private final List<ServerSocket> silent = new ArrayList<>();

    @TempDir
    Path folder;

    private RouterConfig config;
    private String operatorKey;
    private RouterProcess router;

    @BeforeEach
    void start() throws IOException {
        List<Map<String, String>> routers = new ArrayList<>();
        for (int id = 0; id < 3; id++) {
            routers.add(Map.of("peer", address(), "http", address(), "fix", address(), "dataDir", "router-" + id));
        }
        Map<String, Object> venue = Map.of(
                "orders",
                address(),
                "feed",
                address(),
                "finality",
                "ordered",
                "tick",
                "0.01",
                "fee",
                Map.of(),
                "messagesPerSec",
                100);
        config = RouterConfig.write(
                folder.resolve("cluster.yaml"),
                Map.of("routers", routers, "venues", Map.of("alder", venue), "tls", true));
        operatorKey = ClusterInit.inPlace(config).operatorKey();
        for (ServerSocket itsOwn : silent.subList(0, 3)) {
            itsOwn.close();
        }
        router = RouterProcess.start(folder.resolve("cluster.yaml"), 0);
    }

    @AfterEach
    void stop() throws IOException {
        router.close();
        Witnesses.deleteOf(config.dataDir(0));
        for (ServerSocket socket : silent) {
            socket.close();
        }
    }

    @Test
    void aClientMustTrustTheClusterAndWithNoLeaderOnlyTheRescueKeyCanVouch() throws IOException {
        String vouch = "admin vouch 0 --without 1 --url " + config.httpUrl(0);
        String trusting = vouch + " --ca " + config.credentials().authority();
        Path rescueKey = config.dataDir(0).resolve("rescue.key");

        assertThat(config.httpUrl(0)).startsWith("https://");
        assertThat(CommandRun.of(vouch + " --key " + operatorKey).err()).contains("TLS", "--ca");
        assertThat(rescueKey).isNotEmptyFile();
        assertThat(CommandRun.of(trusting + " --key " + operatorKey).err()).contains("rescue.key");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(rescueKey)))
                .isEqualTo("rw-------");
        assertThat(CommandRun.of(trusting + " --key-file " + rescueKey).out()).contains("no longer waits for router 1");
    }

    @Test
    void aVouchWithoutTheRouterItselfIsNotTakenForAcceptingALoss() {
        CommandRun run =
                CommandRun.of("admin vouch 0 --without 0 --key " + operatorKey + " --url " + config.httpUrl(0));

        assertThat(run.exit()).isNotZero();
        assertThat(run.err()).contains("cannot go on without itself", "--accept-loss");
    }

    @Test
    void withNoLeaderOnlyTheRescueKeyCanPullAndASilentVenueFailsIt() {
        String pull = "admin pull 0 --url " + config.httpUrl(0) + " --ca "
                + config.credentials().authority();

        CommandRun refused = CommandRun.of(pull + " --key " + operatorKey);
        assertThat(refused.err()).contains("rescue.key");
        assertThat(refused.out()).isEmpty();

        CommandRun run = CommandRun.of(pull + " --key-file " + config.dataDir(0).resolve("rescue.key"));
        assertThat(run.exit()).isEqualTo(1);
        assertThat(run.out()).contains("alder", "cannot be reached", "may still be live");
        assertThat(run.out()).contains("No leader has been in reach for 30 s", "crossvenue admin reopen");
    }

    @Test
    void aKeySentInTheClearByMistakeStaysOutOfTheLog() throws IOException, JoranException {
        // A simulation in this JVM may have turned logging off.
        LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();
        logging.reset();
        new ContextInitializer(logging).autoConfig();
        Logger root = logging.getLogger(Logger.ROOT_LOGGER_NAME);
        ListAppender<ILoggingEvent> log = new ListAppender<>();
        log.start();
        root.addAppender(log);
        try (Socket plain = new Socket(
                InetAddress.getLoopbackAddress(), config.routers().get(0).http().port())) {
            plain.getOutputStream()
                    .write(("GET /v1/me HTTP/1.1\r\nAuthorization: Bearer " + operatorKey + "\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            plain.getInputStream().readAllBytes();
        } finally {
            router.close();
            root.detachAppender(log);
        }

        assertThat(log.list)
                .extracting(
                        event -> event.getFormattedMessage() + ThrowableProxyUtil.asString(event.getThrowableProxy()))
                .isNotEmpty()
                .allSatisfy(line -> assertThat(line)
                        .doesNotContain(
                                operatorKey, HexFormat.of().formatHex(operatorKey.getBytes(StandardCharsets.UTF_8))));
    }

    private String address() throws IOException {
        ServerSocket socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        silent.add(socket);
        return "127.0.0.1:" + socket.getLocalPort();
    }
}
