package io.crossvenue.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Tls;
import io.crossvenue.platform.real.RealHost;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ClusterInitTest {
    private static final String SEPARATE =
            RouterConfigTest.LOCAL.replaceAll("dataDir: r.", "dataDir: data") + "tls: true\n";

    private static final String ONE_ROUTER = """
            tls: true
            routers: [{peer: "127.0.0.1:1", http: "127.0.0.1:2", fix: "127.0.0.1:3", dataDir: data}]
            venues:
              alder: {orders: "127.0.0.1:4", feed: "127.0.0.1:5", finality: ordered, fee: {}}
            """;

    @TempDir
    Path folder;

    @Test
    void aFirstDeskThatIsCutShortCountsAsNone() throws IOException {
        RouterConfig config = config(RouterConfigTest.LOCAL);
        ClusterInit.inPlace(config);
        Path file = FirstDesk.fileIn(config.dataDir(2));
        byte[] whole = Files.readAllBytes(file);

        for (int length = 0; length < whole.length; length += 11) {
            Files.write(file, Arrays.copyOf(whole, length));
            assertThat(config.settings(2).firstDesk().get()).isNull();
        }
    }

    @Test
    void aLimitOfZeroStopsInitButNoRouterThatHasADesk() throws IOException {
        RouterConfig desks = config(RouterConfigTest.LOCAL + "limits: {children: 0}\n");
        RouterConfig traders = config(RouterConfigTest.LOCAL.replace("\"0.05\"", "0"));

        assertThatThrownBy(() -> ClusterInit.inPlace(desks)).hasMessageContaining("limits: children cannot be 0");
        assertThatThrownBy(() -> ClusterInit.inPlace(traders))
                .hasMessageContaining("the limits of no: distance cannot be 0");
        assertThat(desks.dataDir(2)).doesNotExist();
    }

    @Test
    void numbersAreReadByTheirValueAndNoneRemovesADefaultLimit() throws IOException {
        ClusterFile file = config(RouterConfigTest.LOCAL.replace("shards: 2", "shards: 2.0")
                        + "limits: {messagesPerSec: none, children: 1.5e2}\n")
                .file();

        assertThat(file.shards()).isEqualTo(2);
        assertThat(file.deskLimits()).isEqualTo(new Limits(0, 0, 0, 0, 0, 150));
    }

    @Test
    void theFirstDeskHasTheFilesContractsAndAnOperatorWhoseKeyIsStoredNowhere() throws IOException {
        Files.writeString(folder.resolve("more.csv"), "name\nSNOW\n");
        RouterConfig config = config(RouterConfigTest.LOCAL + "contractsFile: more.csv\n");
        String key = ClusterInit.inPlace(config).operatorKey();
        Files.delete(folder.resolve("more.csv"));

        Desk desk = Desk.EMPTY.after(
                new Revision(1, 0, "", 0, config.settings(2).firstDesk().get()));
        assertThat(desk.contracts()).extracting(Contract::name).containsExactly("007", "RAIN", "SNOW");
        assertThat(desk.contract("RAIN").on("alder")).isEqualTo(new Listing("alder", "DRY", Outcome.NO));
        assertThat(desk.limitsOf("no")).isEqualTo(new Limits(0, 2_500_500_000L, 500, 0, 2_000, 0));
        assertThat(desk.traderWithKeyHash(Keys.hash(key)).operator()).isTrue();
        for (Path file : files()) {
            assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain(key);
        }
    }

    @Test
    void twoClustersFromOneFileGetDifferentIdentitiesAndSoDifferentChildIds() throws IOException {
        String first = ClusterInit.inPlace(config(RouterConfigTest.LOCAL)).identity();
        String elsewhere = RouterConfigTest.LOCAL.replace("dataDir: r", "dataDir: again");

        assertThat(ClusterInit.inPlace(config(elsewhere)).identity()).isNotEqualTo(first);
    }

    @Test
    void oneFolderInUseStopsItBeforeAnythingIsWritten() throws IOException {
        RouterConfig config = config(RouterConfigTest.LOCAL + "tls: true\n");
        Files.createFile(Files.createDirectory(folder.resolve("r2")).resolve("log"));

        assertThatThrownBy(() -> ClusterInit.inPlace(config)).hasMessageContaining("r2 is in use");
        assertThat(files()).hasSize(2);
    }

    /** Each attempt gets one step further, over what the last has left. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterACrashNoRouterStartsOnAHalfMadeFolderAndASecondRunWorks(boolean tls) throws IOException {
        RouterConfig config = config(RouterConfigTest.LOCAL + "tls: " + tls + "\n");
        ClusterInit.Result made = null;
        int attempts = 0;
        while (made == null) {
            AtomicInteger stepsLeft = new AtomicInteger(attempts++);
            Runnable step = () -> {
                if (stepsLeft.getAndDecrement() == 0) {
                    throw new CancellationException();
                }
            };
            try {
                made = new ClusterInit(config, null).create(shown -> step.run(), step);
            } catch (CancellationException crash) {
                IntStream.range(0, 3)
                        .filter(id -> Files.exists(config.dataDir(id)))
                        .forEach(id -> assertThatThrownBy(() -> config.requireFinishedInit(id))
                                .hasMessageContaining("run it again"));
            }
        }

        assertThat(attempts).isGreaterThan(10);
        for (int id = 0; id < 3; id++) {
            config.requireFinishedInit(id);
            assertThat(config.dataDir(id).resolve("identity")).content().contains(made.identity());
            Desk desk = Desk.EMPTY.after(
                    new Revision(1, 0, "", 0, config.settings(id).firstDesk().get()));
            assertThat(desk.traderWithKeyHash(Keys.hash(made.operatorKey()))).isNotNull();
        }
        assertThat(tls && Authority.isOf(config.credentials().authority(), made.identity()))
                .isEqualTo(tls);
        assertThatThrownBy(() -> ClusterInit.inPlace(config)).hasMessageContaining("is in use");
    }

    @Test
    void aSecondRunAfterACrashLeavesAnotherClustersCertificatesAlone() throws IOException {
        RouterConfig other = config(RouterConfigTest.LOCAL.replace("dataDir: r", "dataDir: other") + "tls: true\n");
        String identity = ClusterInit.inPlace(other).identity();
        assertThatThrownBy(() -> new ClusterInit(config(RouterConfigTest.LOCAL), null).create(shown -> {
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);

        assertThatThrownBy(() -> ClusterInit.inPlace(config(RouterConfigTest.LOCAL + "tls: true\n")))
                .hasMessageContaining("another cluster's certificates");
        assertThat(Authority.isOf(other.credentials().authority(), identity)).isTrue();
    }

    @Test
    void aBadSheetStopsItBeforeAnythingIsWritten() throws IOException {
        Files.writeString(folder.resolve("traders.csv"), "name,role\nann,boss\n");
        RouterConfig config = config(RouterConfigTest.LOCAL + "tradersFile: traders.csv\n");

        assertThatThrownBy(() -> ClusterInit.inPlace(config)).hasMessageStartingWith("traders.csv line 2: role");
        assertThat(files()).hasSize(2);
    }

    @Test
    void aMachinesFolderHasTheSamePartsWithoutTls() throws IOException {
        new ClusterInit(config(RouterConfigTest.LOCAL), folder.resolve("out")).create();

        assertThat(folder.resolve("out/router-1").toFile().list()).containsExactlyInAnyOrder("data", "credentials");
    }

    @Test
    void eachMachineGetsItsOwnPrivateKeyAndNoOther() throws IOException {
        RouterConfig config = config(SEPARATE);
        assertThatThrownBy(() -> ClusterInit.inPlace(config)).hasMessageContaining("--out");

        new ClusterInit(config, folder.resolve("out")).create();

        Path own = folder.resolve("out/router-1/credentials");
        assertThat(own.toFile().list()).containsExactlyInAnyOrder("ca.pem", "router-1.pem", "router-1.key");
        assertThat(Files.getPosixFilePermissions(own.resolve("router-1.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(new ClusterInit(config, folder.resolve("out"))::create)
                .hasMessageContaining("in use");
    }

    @Test
    void peersLetInTheirOwnClustersRoutersEvenAfterARenewalAndNobodyElse() throws Exception {
        RouterConfig config = config(SEPARATE);
        ClusterInit ours = new ClusterInit(config, folder.resolve("ours"));
        ClusterInit theirs = new ClusterInit(config, folder.resolve("theirs"));
        ours.create();
        theirs.create();
        Credentials issued = ours.credentials();
        String before = Files.readString(issued.certificate("router-1"));
        Tls stranger = theirs.credentials().router(1, true);

        try (RealHost host = new RealHost()) {
            Function<Tls, Boolean> letsIn = listen(host, issued.router(0, true));
            assertThat(letsIn.apply(issued.router(1, true))).isTrue();
            ours.renew();
            assertThat(Files.readString(issued.certificate("router-1"))).isNotEqualTo(before);
            assertThat(letsIn.apply(issued.router(1, true))).isTrue();
            assertThat(letsIn.apply(issued.venue("alder"))).isFalse();
            assertThat(letsIn.apply(new Tls(issued.authority(), null, null, false)))
                    .isFalse();
            assertThat(letsIn.apply(new Tls(issued.authority(), stranger.certificate(), stranger.key(), true)))
                    .isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "r1.Desk.example,true",
        "desk.example,true",
        "192.0.2.7,true",
        "r0.other.example,false",
        "r0.mydesk.example,false"
    })
    void aRenewalRefusesANameThatClientsWouldAndThenWritesNothing(String name, boolean allowed) throws IOException {
        String yaml = """
                routers: [{peer: "r0.desk.example:1", http: "r0.desk.example:2", fix: "r0.desk.example:3", dataDir: data, names: []}]
                venues: {alder: {orders: "127.0.0.1:4", feed: "127.0.0.1:5", finality: ordered, fee: {}}}
                tls: true
                """;
        new ClusterInit(config(yaml), folder.resolve("made")).create();
        ClusterInit renamed = new ClusterInit(config(yaml.replace("[]", "[" + name + "]")), folder.resolve("made"));
        Path certificate = renamed.credentials().certificate("router-0");
        String before = Files.readString(certificate);

        if (allowed) {
            renamed.renew();
        } else {
            assertThatThrownBy(renamed::renew).hasMessageContaining(name);
        }

        assertThat(Files.readString(certificate).equals(before)).isNotEqualTo(allowed);
    }

    @Test
    void aRenewalAllowsAnyNameOfARouterWithItsOwnCertificate() throws Exception {
        ClusterInit edited = createdAndThenEditedTo(ONE_ROUTER.replace(
                "dataDir: data", "dataDir: data, certificate: own.pem, key: own.key, names: [desk.firm.example]"));

        edited.renew();

        // Its peers would refuse a certificate with that name.
        try (InputStream issued = Files.newInputStream(edited.credentials().certificate("router-0"))) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(issued);
            assertThat(certificate.getSubjectAlternativeNames().toString())
                    .contains("127.0.0.1")
                    .doesNotContain("firm");
        }
    }

    @Test
    void aRenewalAllowsAnyNameOfAVenueWithoutTls() throws IOException {
        ClusterInit edited = createdAndThenEditedTo(ONE_ROUTER + """
                  birch: {orders: "gw.birch.example:6", feed: "gw.birch.example:7", finality: ordered, fee: {}, tls: false}
                """);

        assertThatCode(edited::renew).doesNotThrowAnyException();
    }

    @Test
    void aFirstDeskThatNoLeaderCouldSaveIsRefused() throws IOException {
        Files.writeString(
                folder.resolve("more.csv"),
                IntStream.range(0, 60_000)
                        .mapToObj(n -> "K" + n + "," + "t".repeat(280) + "\n")
                        .collect(Collectors.joining("", "name,title\n", "")));
        RouterConfig config = config(RouterConfigTest.LOCAL + "contractsFile: more.csv\n");

        assertThatThrownBy(() -> ClusterInit.inPlace(config)).hasMessageContaining("admin upload");
    }

    /** Returns a probe of whether a client with some settings hears the server's greeting. */
    private static Function<Tls, Boolean> listen(Host host, Tls server) {
        Loop loop = host.newLoop("test");
        Address address = host.network(server)
                .listen(loop, new Address("127.0.0.1", 0), Greeter::new)
                .address();
        return client -> {
            Greeter greeter = new Greeter();
            host.network(client).connect(loop, address, greeter);
            return greeter.heard.join();
        };
    }

    private static final class Greeter implements Connection.Handler {
        final CompletableFuture<Boolean> heard = new CompletableFuture<>();

        @Override
        public void opened(Connection connection) {
            connection.send(ByteBuffer.allocate(1));
        }

        @Override
        public void received(ByteBuffer bytes) {
            bytes.position(bytes.limit());
            heard.complete(true);
        }

        @Override
        public void closed(String why) {
            heard.complete(false);
        }
    }

    private ClusterInit createdAndThenEditedTo(String yaml) throws IOException {
        ClusterInit first = new ClusterInit(config(ONE_ROUTER), folder.resolve("made"));
        first.create();
        first.renew();
        return new ClusterInit(config(yaml), folder.resolve("made"));
    }

    private RouterConfig config(String yaml) throws IOException {
        return RouterConfig.read(Files.writeString(folder.resolve("cluster.yaml"), yaml));
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).toList();
        }
    }
}
