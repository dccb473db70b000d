package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class SimulationTest {
    @TempDir
    Path folder;

    @Test
    void aSeedReplaysExactly() throws IOException {
        for (long seed = 1; seed <= 10; seed++) {
            SimResult first = Runs.run(SetupGenerator.draw(Runs.campaign(), seed, Policy.STANDARD), folder);
            String record = Files.readString(folder.resolve(Audit.CLIENT_RECORD));

            assertThat(Runs.run(SetupGenerator.draw(Runs.campaign(), seed, Policy.STANDARD), folder))
                    .isEqualTo(first);
            assertThat(folder.resolve(Audit.CLIENT_RECORD)).hasContent(record);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            do: kill, target: leader, forSec: 1                | ReplicationEvent.REJOINED_ON_WITNESS
            do: kill, target: all, forSec: 1                   | ReplicationEvent.REJOINED_ON_WITNESS
            do: kill, target: follower, forSec: 1, disk: empty | ReplicationEvent.IDENTITY_LEARNED
            do: kill, target: 0, forSec: 1, disk: old          | ReplicationEvent.DISK_BEHIND_WITNESS
            do: kill, target: [0, 1], forSec: 1                | ReplicationEvent.REJOINED_ON_WITNESS
            do: venueIsolate, target: leader, forSec: 2        | RouterEvent.FEED_SILENT
            do: pause, target: leader, forSec: 2               | ReplicationEvent.LEADER_PROCESS_SILENT
            do: stop, target: leader, forSec: 2                | ReplicationEvent.REJOINED_ON_WITNESS
            do: stop, target: all, forSec: 0.1                 | ReplicationEvent.REJOINED_ON_WITNESS
            do: cut, target: leader, from: follower, forSec: 3 | ReplicationEvent.LINK_SILENT
            do: cut, target: leader, from: all                 | ReplicationEvent.MAJORITY_LOST
            do: isolate, target: leader                        | ReplicationEvent.MAJORITY_LOST
            do: venueCut, venue: all, forSec: 1                | RouterEvent.VENUE_SESSION_LOST
            do: venueStall, venue: all, forSec: 2              | RoutingEvent.ORDER_UNANSWERED
            do: feedGap, venue: all                            | RouterEvent.FEED_BROKE
            do: feedFreeze, venue: alder, forSec: 2            | RouterEvent.FEED_SILENT
            do: settings, venue: all, set: {messagesPerSec: 5} | RoutingEvent.RATE_LIMITED
            """)
    void anEventStrikesAndIsSurvived(String event, String branch) {
        Scenario scenario = Runs.campaign("orders.perSec=100", "events=[{atSec: 5, " + event + "}]");

        SimResult verdict = Runs.run(Setup.plain(scenario, Policy.STANDARD), folder);

        assertThat(verdict.report().violations()).isEmpty();
        assertThat(verdict.counts().keySet()).map(Host::nameOf).contains(branch);
    }

    @Test
    void aStoppedLeaderHandsOverBeforeAnyoneMissesIt() {
        Scenario scenario = Runs.campaign("events=[{atSec: 5, do: stop, target: leader, forSec: 2}]");

        SimResult verdict = Runs.run(Setup.plain(scenario, Policy.STANDARD), folder);

        assertThat(verdict.counts().keySet()).map(Host::nameOf).contains("ReplicationEvent.HANDED_OVER");
    }

    @Test
    void aRebootedRouterComesBackWithoutItsWitness() {
        Scenario scenario = Runs.campaign("events=[{atSec: 5, do: kill, target: 1, forSec: 1, reboot: true}]");

        SimResult verdict = Runs.run(Setup.plain(scenario, Policy.STANDARD), folder);

        assertThat(verdict.report().violations()).isEmpty();
        assertThat(verdict.counts().keySet()).map(Host::nameOf).doesNotContain("ReplicationEvent.REJOINED_ON_WITNESS");
    }

    @Test
    void routersWhoseClocksAreAllFarAheadRefuseOrdersAsExpired() {
        Scenario scenario = Runs.campaign("events=[{atSec: 2, do: clockSkew, target: all, ms: 60000, forSec: 2}]");

        SimResult verdict = Runs.run(Setup.plain(scenario, Policy.STANDARD), folder);

        assertThat(verdict.report().violations()).isEmpty();
        assertThat(verdict.report().refused()).isPositive();
    }

    @Test
    void withoutSyncingAPowerCutOfAllBreaksAPromise() {
        Stream<SimResult> cut = IntStream.rangeClosed(1, 100)
                .mapToObj(seed -> SetupGenerator.draw(Runs.campaign(), seed, Policy.STANDARD))
                .map(setup -> new Setup(
                        setup.scenario(),
                        setup.policy(),
                        setup.conditions(),
                        setup.replication().withSync(false),
                        setup.archive(),
                        setup.answers(),
                        setup.batching(),
                        setup.keepInMemoryMillis(),
                        true,
                        setup.burst()))
                .map(setup -> Runs.run(setup, folder))
                .filter(verdict -> verdict.counts().containsKey(Trouble.POWER_CUT_OF_ALL));

        assertThat(cut.anyMatch(verdict -> !verdict.clean())).isTrue();
    }

    @Test
    void aProcessThatHaltsFailsTheRunAndSaysWhy() {
        Tactics broken = new Tactics() {
            @Override
            public boolean respectsClaims() {
                throw new IllegalStateException("a broken invariant");
            }
        };
        Policy policy = new Policy() {
            @Override
            public Tactics tactics() {
                return broken;
            }
        };

        SimResult verdict = Runs.run(Setup.plain(Runs.campaign(), policy), folder);

        assertThat(verdict.report().violations())
                .anyMatch(violation -> violation.kind().equals("halted")
                        && violation.examples().get(0).contains("a broken invariant"));
    }

    @Test
    void recordsThatTheSimulatorDidNotWriteAreLeftAlone() throws IOException {
        Path real = Files.writeString(folder.resolve(Audit.CLIENT_RECORD), "a real desk's day");

        assertThatThrownBy(() -> Runs.run(Setup.plain(Runs.campaign(), Policy.STANDARD), folder))
                .hasMessageContaining("choose another folder");
        assertThat(real).hasContent("a real desk's day");
    }
}
