package io.crossvenue.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.config.RouterConfig;
import io.crossvenue.server.process.RouterProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of one router, from {@code init} through its starts and stops. Its venue never answers. */
@Timeout(120)
class RouterLifeTest {
    private static final int PEER = 0;
    private static final int HTTP = 1;
    private static final int FIX = 2;

    private final List<ServerSocket> ports = new ArrayList<>();

    @TempDir
    Path folder;

    private Path file;

    @BeforeEach
    void writeTheClustersFile() throws IOException {
        for (int i = 0; i < 5; i++) {
            ports.add(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        }
        Object[] addresses =
                ports.stream().map(port -> "127.0.0.1:" + port.getLocalPort()).toArray();
        file = Files.writeString(folder.resolve("cluster.yaml"), """
                routers: [{peer: "%s", http: "%s", fix: "%s", dataDir: data}]
                venues: {alder: {orders: "%s", feed: "%s", tls: false, finality: ordered, fee: {}}}
                tls: true
                contracts: [C0]
                """.formatted(addresses));
    }

    @AfterEach
    void closePorts() throws IOException {
        Witnesses.deleteOf(folder.resolve("data"));
        for (ServerSocket port : ports) {
            port.close();
        }
    }

    @Test
    void aRouterThatWasNeverCreatedSaysSoAndMakesNoData() throws IOException {
        free(PEER, HTTP, FIX);
        CommandRun run = CommandRun.of("router --config", file.toString());

        assertThat(run.exit()).isNotZero();
        assertThat(run.err()).hasLineCount(1).contains("init");
        assertThat(folder.resolve("data")).doesNotExist();
    }

    @Test
    void aClusterIsCreatedOnceAndWhatItSavedOutlastsAStopASecondInitAndNewCertificates() throws Exception {
        String key = init();
        free(PEER, HTTP, FIX);
        try (RouterProcess unused = RouterProcess.start(file, null)) {
            assertThat(as(key, "admin kill desk").exit()).isZero();
            assertThat(as(key, "admin waive alder").exit()).isZero();
        }

        CommandRun again = CommandRun.of("init --config", file.toString());
        assertThat(again.exit()).isEqualTo(1);
        assertThat(again.err()).contains("A cluster is created only once");
        assertThat(again.out()).isEmpty();
        assertThat(CommandRun.of("init --renew --config", file.toString()).out())
                .startsWith("Issued new certificates");

        try (RouterProcess unused = RouterProcess.start(file, null)) {
            assertThat(as(key, "buy C0 1 0.50").err()).contains("kill switch");
        }
    }

    @Test
    void aClusterWhoseKeyWasNeverShownDoesNotStartAndIsMadeAgain() throws Exception {
        PrintWriter closed = new PrintWriter(Writer.nullWriter());
        closed.close();
        assertThat(Crossvenue.commandLine().setOut(closed).setErr(closed).execute("init", "--config", file.toString()))
                .isOne();
        free(PEER, HTTP, FIX);

        assertThatThrownBy(() -> RouterProcess.start(file, 0).close()).hasMessageContaining("init stopped before");

        String key = init();
        try (RouterProcess unused = RouterProcess.start(file, 0)) {
            assertThat(as(key, "admin kill desk").exit()).isZero();
        }
    }

    @Test
    void aStartThatFindsAPortTakenNamesItAndLeavesNothingHeld() throws Exception {
        String key = init();
        free(PEER, HTTP);

        assertThatThrownBy(() -> RouterProcess.start(file, 0))
                .hasMessageContaining(":" + ports.get(FIX).getLocalPort());

        free(FIX);
        try (RouterProcess unused = RouterProcess.start(file, 0)) {
            assertThat(as(key, "contracts").out()).contains("C0");
        }
    }

    @Test
    void aSecondStartOnTheSameFolderIsRefusedAndTheFirstGoesOn() throws Exception {
        String key = init();
        free(PEER, HTTP, FIX);
        try (RouterProcess unused = RouterProcess.start(file, 0)) {
            CommandRun second = CommandRun.of("router --config", file.toString());

            assertThat(second.exit()).isEqualTo(1);
            assertThat(second.err())
                    .hasLineCount(1)
                    .contains(folder.resolve("data").toString());
            assertThat(as(key, "admin kill desk").exit()).isZero();
        }
    }

    @Test
    void aWitnessThatWouldOutliveARebootIsRefusedWithTheNextStep() throws IOException {
        init();
        free(PEER, HTTP, FIX);
        Path lasting = Path.of(System.getProperty("java.home"), "no such folder");
        Files.writeString(file, "witnessDir: " + lasting + "\n", StandardOpenOption.APPEND);

        CommandRun run = CommandRun.of("router --config", file.toString());

        assertThat(run.exit()).isNotZero();
        assertThat(run.err()).hasLineCount(1).contains(lasting.toString(), "outlives a reboot", "/dev/shm");
    }

    /** Returns the operator's key, which is the last line. */
    private String init() {
        CommandRun run = CommandRun.of("init --config", file.toString());
        assertThat(run.exit()).as(run.err()).isZero();
        return run.out().lines().reduce((earlier, later) -> later).orElseThrow();
    }

    private CommandRun as(String key, String line) {
        RouterConfig config = RouterConfig.read(file);
        return CommandRun.of(
                line,
                "--key",
                key,
                "--url",
                config.httpUrl(0),
                "--ca",
                config.credentials().authority().toString());
    }

    private void free(int... which) throws IOException {
        for (int port : which) {
            ports.get(port).close();
        }
    }
}
