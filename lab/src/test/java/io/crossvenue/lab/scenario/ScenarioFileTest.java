package io.crossvenue.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Fee;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioFileTest {
    private static Scenario read(String text, String... sets) {
        return ScenarioFile.parse(text, "s.yaml", List.of(sets));
    }

    @Test
    void anEmptyFileIsTheDeskAtItsPeakWithoutItsEvents() {
        Scenario scenario = read("# nothing");

        assertThat(scenario.traders()).isEqualTo(1800);
        assertThat(scenario.orders().perSec()).isEqualTo(667);
        assertThat(scenario.venueNames()).containsExactly("alder", "birch", "cedar", "dogwood", "elm", "fir");
        assertThat(scenario.events()).isEmpty();
    }

    @Test
    void mapsMergeListsReplaceAndNullRemoves() {
        Scenario scenario = read("""
                orders: {iocReach: ["0.01", "0.02"], size: {median: 5}}
                faults: {lateAck: 0.5}
                venues:
                  alder: {fee: {taker: {flat: "0.02"}}}
                  fir: null
                  ginkgo: {finality: none}
                """);

        assertThat(scenario.orders().iocReach()).containsExactly(new BigDecimal("0.01"), new BigDecimal("0.02"));
        assertThat(scenario.orders().size()).isEqualTo(new OrderFlow.Size(5, 12_000));
        assertThat(scenario.faults().share(Fault.LATE_ACK)).isEqualTo(0.5);
        assertThat(scenario.faults().share(Fault.REJECT)).isEqualTo(0.01);
        assertThat(scenario.venues().get("alder").fee().taker())
                .isEqualTo(new Fee.Terms(new BigDecimal("0.07"), BigDecimal.ZERO, new BigDecimal("0.02")));
        assertThat(scenario.venueNames()).doesNotContain("fir").endsWith("ginkgo");
        assertThat(scenario.mayLeaveOrdersPaused()).isTrue();
    }

    @Test
    void settingsOverrideTheFileAndTheSourceReadsBackTheSame() {
        Scenario scenario = read("{\n\t\"seed\": 4,\n\t\"venues\": {\"fir\": null}\n}", "seed=9", "orders.perSec=1e3");

        assertThat(scenario.seed()).isEqualTo(9);
        assertThat(scenario.orders().perSec()).isEqualTo(1000);
        assertThat(read(scenario.source().toPrettyString())).isEqualTo(scenario);
    }

    @Test
    void anchorsAndMergeKeysWork() {
        Scenario scenario = read("""
                venues:
                  alder: &slow {feedLagMs: 70, statusLagMs: 9}
                  birch: {<<: *slow, statusLagMs: 1}
                """);

        assertThat(scenario.venues().get("birch").feedLagMs()).isEqualTo(70);
        assertThat(scenario.venues().get("birch").statusLagMs()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 3", "4, 3", "5, 5", "6, 3"})
    void eachShardHasFiveReplicasOnlyWithExactlyFiveRouters(int routers, int replicas) {
        assertThat(read("", "cluster.routers=" + routers).cluster().replicasOfEachShard())
                .isEqualTo(replicas);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            tradres: 5                                      | s.yaml:2: unknown key tradres
            orders:~  perSec: 5~  sizes: 3                  | s.yaml:4: unknown key orders.sizes
            venues:~  elm:~    fee:~      taker: {cubic: 1} | s.yaml:5: unknown key venues.elm.fee.taker.cubic
            orders:~  skew: 1~  buyShare: 1.5               | s.yaml:4: orders.buyShare must be from 0 to 1, not 1.5
            traders: many                                   | s.yaml:2: traders must be a whole number
            traders: 2.5                                    | s.yaml:2: traders must be a whole number
            venues:~  elm: {finality: maybe}                | s.yaml:3: venues.elm.finality must be one of ordered,
            cluster: {replicas: 2}                          | s.yaml:2: cluster.replicas must be odd
            seed: 2                                         | s.yaml:2: seed is given twice
            market: [                                       | s.yaml:2:
            events:~- {atSec: 1, do: burst, trader: ann}    | s.yaml:3: events.0.trader must be from T0 to T
            events:~- {atSec: 1, do: explode}               | s.yaml:3: events.0.do must be one of burst,
            events:~- {do: resend, venue: all}              | s.yaml:3: events.0.atSec must be a number
            events:~- {atSec: 1, do: resend, venue: oak}    | s.yaml:3: events.0.venue must be all or one of alder,
            events:~- {atSec: 1, do: close, contract: C3000} | s.yaml:3: events.0.contract must be from C0 to C2999
            events:~- {atSec: 1, do: kill, target: 3}       | s.yaml:3: events.0.target must be below 3
            events:~- {atSec: 1, do: kill, target: [0, 3]}  | s.yaml:3: events.0.target must be below 3
            events:~- {atSec: 1, do: kill, target: []}      | s.yaml:3: events.0.target must be leader, follower, all,
            events:~- {atSec: 1, do: kill, target: [0, all]} | s.yaml:3: events.0.target must be leader, follower, all,
            events:~- {atSec: 1, do: pause, target: 0, reboot: true} | s.yaml:3: events.0.reboot is only for kill
            events:~- atSec: 1~  do: pause~  target: all~  x: 1 | s.yaml:6: unknown key events.0.x
            events:~- {atSec: 1, do: feedGap, venue: all, x: 1} | s.yaml:3: unknown key events.0.x
            """)
    void aMistakeNamesItsLineAndKey(String text, String complaint) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> read("seed: 1\n" + text.replace('~', '\n')))
                .withMessageStartingWith(complaint);
    }

    @Test
    void aMistakeInASettingNamesTheSetting() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> read("", "orders.perSec=-1"))
                .withMessageStartingWith("--set orders.perSec=-1: orders.perSec must be from 0");
    }

    @Test
    void everyScenarioInTheRepositoryReads() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("../scenarios"))) {
            assertThat(files.map(file -> ScenarioFile.read(file, List.of()))).hasSizeGreaterThan(9);
        }
    }
}
