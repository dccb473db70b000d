package io.crossvenue.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Tls;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.Options;
import io.crossvenue.router.RouterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterConfigTest {
    static final String LOCAL = """
            routers:
              - {peer: 127.0.0.1:7100, http: 127.0.0.1:8100, fix: 127.0.0.1:9100, dataDir: r0}
              - {peer: 127.0.0.1:7101, http: 127.0.0.1:8101, fix: 127.0.0.1:9101, dataDir: r1}
              - {peer: 127.0.0.1:7102, http: 127.0.0.1:8102, fix: 127.0.0.1:9102, dataDir: r2}
            shards: 2
            venues:
              alder:
                orders: localhost:6000
                feed: localhost:6001
                finality: deadline
                tick: "0.001"
                fee: {taker: {quadratic: "0.07"}, maker: {flat: -0.001}, roundTo: "0.01", rounding: half-even}
                messagesPerSec: 3000
            contracts:
              - 007
              - {name: RAIN, title: Rain in May, symbols: {alder: DRY}, opposite: [alder]}
            traders:
              - {name: no, limits: {orderValue: "2500.50", distance: "0.05"}}
            """;

    @TempDir
    Path folder;

    @Test
    void fiveRoutersGetFiveReplicasUnlessTheirClusterWasMadeWithThree() {
        List<Map<String, String>> routers = IntStream.range(0, 5)
                .mapToObj(id -> Map.of(
                        "peer",
                        "127.0.0.1:1" + id,
                        "http",
                        "127.0.0.1:2" + id,
                        "fix",
                        "127.0.0.1:3" + id,
                        "dataDir",
                        "r" + id))
                .toList();
        Map<String, ?> venues = Map.of(
                "v", Map.of("orders", "127.0.0.1:4", "feed", "127.0.0.1:5", "finality", "ordered", "fee", Map.of()));
        Path file = folder.resolve("five.yaml");
        ClusterInit.inPlace(RouterConfig.write(file, Map.of("routers", routers, "venues", venues, "replicas", 3)));

        RouterConfig unsaid = RouterConfig.write(file, Map.of("routers", routers, "venues", venues));
        assertThat(unsaid.membership(0).replicas()).isEqualTo(5);
        try (RealHost host = new RealHost()) {
            unsaid.adoptReplicas(0, host);
        }

        assertThat(unsaid.settings(0).membership().replicas()).isEqualTo(3);
    }

    @Test
    void aVenueTakesALogonNameThatIsSafeInAFixField() throws IOException {
        RouterConfig config = read(LOCAL.replace("finality:", "logonName: DESK-2\n    finality:"));

        assertThat(config.settings(config.self(0)).venues().get(0).terms().logonName())
                .isEqualTo("DESK-2");
        assertThatThrownBy(() -> read(LOCAL.replace("finality:", "logonName: a=b\n    finality:")))
                .hasMessageContainingAll("venues.alder", "logonName must be 1 to 32");
    }

    @Test
    void aFileLeavesRoomForShardsOnlyIfItSaysSo() throws IOException {
        assertThat(read(LOCAL).membership(0).maxShards()).isEqualTo(2);
        assertThat(read(LOCAL + "maxShards: 10\n").membership(0).maxShards()).isEqualTo(10);
        assertThatThrownBy(() -> read(LOCAL + "maxShards: 1\n")).hasMessageContaining("maxShards must be from 2 to 10");
        assertThatThrownBy(() -> read(LOCAL + "maxShards: 11\n"))
                .hasMessageContaining("maxShards must be from 2 to 10");
    }

    @Test
    void aClusterThatNeedsMoreSessionsThanAVenueGivesIsRefused() throws IOException {
        assertThatThrownBy(() -> read(LOCAL.replace("finality:", "sessions: 1\n    finality:")))
                .hasMessageContainingAll("venues.alder", "each of the 2 shards", "are at most 1");
        assertThatThrownBy(() -> read(LOCAL.replace("finality:", "sessions: 2\n    finality:") + "maxShards: 3\n"))
                .hasMessageContainingAll("venues.alder", "each of the 3 shards");
        assertThatThrownBy(() -> read(LOCAL.replace("finality:", "feedSessions: 2\n    finality:")))
                .hasMessageContainingAll("venues.alder", "each of the 3 routers");

        assertThat(read(LOCAL.replace("finality:", "sessions: 2\n    feedSessions: 3\n    finality:"))
                        .venues())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"unmounted, is not a folder", "/dev/shm, is in memory", "., Next: mount a second device"})
    void aLastingWitnessNeedsADeviceOfItsOwn(String place, String complaint) throws IOException {
        RouterConfig config = read(LOCAL + "lastingWitnessDir: " + place + "\n");

        assertThatThrownBy(() -> config.requireLastingWitnessApart(0))
                .hasMessageContainingAll("lastingWitnessDir", complaint);
    }

    @Test
    void onlyARouterReadsAVenuesPasswordAndNeverShowsIt() throws IOException {
        RouterConfig config = read(LOCAL.replace("finality:", "passwordFile: alder.password\n    finality:"));
        assertThatThrownBy(() -> config.settings(0)).hasMessageContaining("alder.password does not exist");

        Files.writeString(folder.resolve("alder.password"), "two\nsecrets\n");
        assertThatThrownBy(() -> config.settings(0))
                .hasMessageContaining("must hold only a password")
                .hasMessageNotContaining("secrets");

        Files.writeString(folder.resolve("alder.password"), "\uFEFFopen sesame\r\n");
        assertThat(config.settings(0).venues().get(0).address().password()).isEqualTo("open sesame");
        assertThat(config.settings(0).venues().toString()).doesNotContain("sesame");
    }

    @Test
    void aShortFileGivesSafeSettings() throws IOException {
        RouterConfig config = read(LOCAL);
        RouterSettings settings = config.settings(config.self(1));

        assertThat(settings.membership().replicas()).isEqualTo(3);
        assertThat(settings.dataDir()).isEqualTo(folder.resolve("r1"));
        assertThat(settings.witnessDir()).isEqualTo(Path.of("/dev/shm"));
        assertThat(settings.replication()).isEqualTo(Options.DEFAULT);
        assertThat(settings.archive().retentionMillis())
                .isEqualTo(Duration.ofDays(7).toMillis());
        assertThat(config.faultHooks()).isFalse();
        assertThat(config.usesTls()).isFalse();
        FeeSchedule fee =
                new FeeSchedule(new FeeRates(70_000, 0, 0), new FeeRates(0, 0, -1_000), 10_000, Rounding.HALF_EVEN);
        assertThat(settings.venues().get(0).terms())
                .isEqualTo(new VenueTerms("alder", Finality.DEADLINE, 10, 3_000, 0, fee));
    }

    @Test
    void aRouterMustBeToldWhichItIs() throws IOException {
        RouterConfig config = read(LOCAL);

        assertThatThrownBy(() -> config.self(null)).hasMessageContaining("--id");
        assertThatThrownBy(() -> config.self(3)).hasMessageContaining("there is no router 3");
        assertThat(read(LOCAL + "id: 2\n").self(null)).isEqualTo(2);
    }

    @Test
    void whateverIsOffLoopbackGetsTls() throws IOException {
        RouterConfig config =
                read(LOCAL.replace("127.0.0.1:8100", "0.0.0.0:8100").replace("localhost:6001", "feed.example:6001"));
        assertThatThrownBy(() -> config.httpTls(0)).hasMessageContaining("TLS needs", "ca.pem");
        ClusterInit.inPlace(config);

        assertThat(config.httpTls(0)).isEqualTo(config.credentials().router(0, false));
        assertThat(config.httpUrl(0)).isEqualTo("https://127.0.0.1:8100");
        assertThat(config.settings(0).venues().get(0).tls()).isNotNull();
        assertThat(config.fixTls(0)).isNull();
        assertThat(config.settings(0).peerTls()).isNull();
        assertThat(read(LOCAL.replace("127.0.0.1:7102", "r2.example:7102"))
                        .settings(0)
                        .peerTls())
                .isEqualTo(config.credentials().router(0, true));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aVenueWithAnAuthorityGetsTlsThoughTheRoutersHaveNone(boolean turnedOff, boolean addedLater)
            throws IOException {
        Path authority = Files.createFile(folder.resolve("public.pem"));
        String before = LOCAL + (turnedOff ? "tls: false\n" : "");
        String after = before.replace("finality: deadline", "finality: deadline\n    authority: public.pem");
        ClusterInit.inPlace(read(addedLater ? before : after));

        RouterSettings settings = read(after).settings(0);

        assertThat(settings.peerTls()).isNull();
        assertThat(settings.venues().get(0).tls())
                .returns(authority, Tls::authority)
                .matches(tls -> (tls.certificate() == null) == addedLater);
        assertThat(read(after.replace("public.pem", "public.pem\n    tls: false"))
                        .settings(0)
                        .venues()
                        .get(0)
                        .tls())
                .isNull();
    }

    @Test
    void theDesksOwnCertificateServesTradersUnderItsName() throws IOException {
        Path certificate = Files.createFile(folder.resolve("own.pem"));
        Path key = Files.createFile(folder.resolve("own.key"));
        RouterConfig config = read(
                LOCAL.replace("dataDir: r0", "dataDir: r0, names: [r0.example], certificate: own.pem, key: own.key"));

        assertThat(List.of(config.httpTls(0), config.fixTls(0)))
                .allMatch(tls ->
                        tls.certificate().equals(certificate) && tls.key().equals(key) && !tls.mutual());
        assertThat(config.httpUrl(0)).isEqualTo("https://r0.example:8100");
    }

    @Test
    void aFileWrittenByCodeReadsBack() {
        Address any = new Address("127.0.0.1", 0);
        RouterEntry router = new RouterEntry(
                new Address("127.0.0.1", 7100),
                new Address("127.0.0.1", 8100),
                any,
                "r0",
                null,
                null,
                null,
                false,
                null);
        Map<String, Object> venue = Map.of("orders", any, "feed", any, "finality", "none", "fee", Map.of());

        RouterConfig config = RouterConfig.write(
                folder.resolve("made.yaml"),
                Map.of("routers", List.of(router), "venues", Map.of("v", venue), "witnessDir", folder));

        assertThat(config.routers()).containsExactly(router);
        assertThat(config.witnessDir()).isEqualTo(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            shards: 2          | shard: 2           | line 5: shard: unknown key; the keys here are contracts,
            shards: 2          | shards: two        | line 5: shards: must be a whole number
            shards: 2          | shards: 1.5        | line 5: shards: must be a whole number
            shards: 2          | shards: 0          | line 5: shards must be from 1
            shards: 2          | shards: 9999999999 | line 5: shards:
            shards: 2          | replicas: 2        | line 5: replicas must be odd
            shards: 2          | traders: []        | line 17: traders is given twice
            shards: 2          | shards: [2         | not YAML
            shards: 2          | limits: {position: -1} | line 5: limits: position must be a number above 0, or none
            127.0.0.1:8101     | 127.0.0.1          | line 3: routers.1.http: '127.0.0.1' is not host:port
            127.0.0.1:7101     | 0.0.0.0:7101       | line 3: routers.1: peer must be an address
            127.0.0.1:7101     | 127.0.0.1:7100     | line 1: routers has 127.0.0.1:7100 twice
            `, dataDir: r2`    | ``                 | line 4: routers.2: dataDir is missing
            finality: deadline | finality: soon     | line 10: venues.alder: finality must be one of ordered, deadline, none
            finality: deadline | ``                 | line 7: venues.alder: finality is missing
            finality: deadline | finalty: deadline  | line 10: venues.alder.finalty: unknown key
            "0.001"            | "0.00001"          | line 11: venues.alder: tick may have at most 4 decimals
            half-even          | nearest            | line 12: venues.alder.fee: rounding must be one of
            Sec: 3000          | Sec: 0             | line 7: venues.alder: messagesPerSec must be at least 1
            - 007              | -                  | line 15: contracts.0 has no value
            - 007              | - a b              | line 15: contracts.0: contract 'a b' must be
            shards: 2          | snapshotEntries: 2000000000 | line 5: snapshotEntries must be from 10 to 1000000
            127.0.0.1:7101     | r_1:7101           | TLS allows no '_' in the host name r_1
            localhost:6001     | a_b.example:6001   | TLS allows no '_' in the host name a_b.example
            shards: 2          | ---                | line 6: a second document starts here
            "0.07"             | ``                 | line 12: venues.alder.fee.taker.quadratic has no value
            "0.07"             | ""                 | line 12: venues.alder.fee.taker.quadratic: must be a number
            "2500.50"          | " "                | line 18: traders.0: orderValue must be a number
            "2500.50"          | ~                  | line 18: '~' is not a value
            Sec: 3000          | Sec:               | line 13: venues.alder.messagesPerSec has no value
            Sec: 3000          | Sec: ""            | line 13: venues.alder.messagesPerSec: must be a whole number
            Sec: 3000          | Sec: 0x10          | line 13: venues.alder.messagesPerSec: must be a whole number
            alder: DRY         | alder: *s          | line 16: not YAML: found undefined alias s
            alder: DRY         | alder: !NO DRY     | line 16: contracts.1.symbols.alder has the tag !NO
            name: no           | name: a, key: b    | line 18: traders.0.key: unknown key
            """)
    void aMistakeIsNamedWithItsLineAndKey(String right, String wrong, String complaint) {
        assertThatThrownBy(() -> read(LOCAL.replace(right, wrong)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("cluster.yaml")
                .hasMessageContaining(complaint);
    }

    @Test
    void aliasesAreResolvedAndDigitsAreDecimal() throws IOException {
        String yaml = LOCAL.replace("- 007", "- {name: 007, title: &s 0042}")
                .replace("alder: DRY", "alder: *s")
                .replace("limits: {", "limits: &l {");

        ClusterFile file = read("---\n" + yaml + "limits: {<<: *l, orderSize: 0100000, position: 250_000}\n---\n")
                .file();

        assertThat(file.contracts().get(1).symbols()).isEqualTo(Map.of("alder", "0042"));
        assertThat(file.deskLimits()).isEqualTo(new Limits(100_000, 2_500_500_000L, 500, 250_000, 2_000, 0));
    }

    @Test
    void theExampleIsValid() {
        RouterConfig example = RouterConfig.read(Path.of("../deploy/cluster.yaml"));

        assertThat(example.usesTls()).isTrue();
        assertThat(Desk.EMPTY
                        .after(new Revision(1, 0, "", 0, FirstDesk.of(example, Keys.hash("key"))))
                        .contracts())
                .isNotEmpty();
    }

    private RouterConfig read(String yaml) throws IOException {
        return RouterConfig.read(Files.writeString(folder.resolve("cluster.yaml"), yaml));
    }
}
