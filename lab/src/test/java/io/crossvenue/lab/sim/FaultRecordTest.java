package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Router 0 gets a new machine, and its old one runs for a while. */
@Tag("slow")
class FaultRecordTest {
    private final Scenario scenario = Runs.campaign();
    private World world;
    private SimCluster cluster;
    private FaultRecord faults;

    FaultRecordTest() {
        start(scenario);
    }

    private void start(Scenario played) {
        world = new World(1);
        Setup setup = Setup.plain(played, Policy.STANDARD);
        SimVenues venues = new SimVenues(world, played, setup.policy().adapter());
        cluster = new SimCluster(world, setup, venues, new InvariantChecker(played), line -> {});
        faults = new FaultRecord(world, cluster, setup.conditions());
    }

    @ParameterizedTest
    @CsvSource({"true, 30, true", "true, 1100, false", "false, 30, false"})
    void theMajorityIsLostOnlyIfTheNewMachineHadNoTimeToRecover(
            boolean oldStartsFirst, int millisToPowerCut, boolean lost, @TempDir Path folder) throws IOException {
        watchFor(5_000);
        SimRouter router = cluster.routers.get(0);
        Runnable startNew = router.kill();
        SimRouter old = cluster.replaceMachine(router);
        Runnable startOld = old::start;
        (oldStartsFirst ? startOld : startNew).run();
        watchFor(2_000);
        (oldStartsFirst ? startNew : startOld).run();
        watchFor(2_000);

        old.kill();
        router.oldMachineGone(old, cluster.routers);
        watchFor(millisToPowerCut);
        cluster.routers.get(2).powerOff();
        watchFor(100);

        Path file = folder.resolve("faults.jsonl");
        faults.writeTo(file);
        String untilTheEnd = world.wallMicros() + ",\"event\":\"noMajority\"";
        assertThat(Files.readString(file).contains(untilTheEnd)).isEqualTo(lost);
    }

    @ParameterizedTest
    @CsvSource({"false, 400, false", "true, 5, false", "true, 400, true"})
    void aStallAtAClockIsAFaultOnlyIfAnElectionFollows(boolean leads, long millis, boolean fault, @TempDir Path folder)
            throws IOException {
        watchFor(5_000);
        Path file = folder.resolve("faults.jsonl");
        faults.writeTo(file);
        int before = Files.readAllLines(file).size();
        SimRouter router = cluster.routers.get((cluster.routers.indexOf(cluster.leader(0)) + (leads ? 0 : 1)) % 3);

        router.running().host.pauseFor(Duration.ofMillis(millis), faults.routerStalls(router));
        watchFor(2_000);

        faults.writeTo(file);
        assertThat(Files.readAllLines(file).stream().skip(before).anyMatch(line -> line.contains("\"fault\"")))
                .isEqualTo(fault);
    }

    @Test
    void theStopOfAnOldMachineThatReachedNoPeerExcusesNothing(@TempDir Path folder) throws IOException {
        watchFor(5_000);
        SimRouter router = cluster.routers.get(0);
        router.kill();
        SimRouter old = cluster.replaceMachine(router);
        cluster.routers.forEach(peer -> world.partition(old.machine(), peer.machine()));
        old.start();
        watchFor(2_000);
        faults.writeTo(folder.resolve("before"));

        old.kill();
        router.oldMachineGone(old, cluster.routers);
        watchFor(100);

        faults.writeTo(folder.resolve("after"));
        assertThat(folder.resolve("after")).hasSameTextualContentAs(folder.resolve("before"));
    }

    /** What the old machine wrote into the cut link reaches the venue when that heals. */
    @Test
    void aChildCountsAsHeldUpWhileTheOldMachinesLinkToItsVenueIsCut(@TempDir Path folder) throws IOException {
        watchFor(5_000);
        SimRouter router = cluster.routers.get(0);
        cluster.venues.machines().forEach(venue -> world.partition(router.machine(), venue));
        watchFor(1_000);
        router.kill();
        cluster.replaceMachine(router);
        watchFor(1_000);

        faults.writeTo(folder.resolve("faults"));
        String record = Files.readString(folder.resolve("faults"));
        assertSoftly(promise -> promise.assertThat(record).contains(world.wallMicros() + ",\"event\":\"heldUp\""));
    }

    @Test
    void aCutThatBeginsAfterARouterHasLeftItsMachineExcusesNothing(@TempDir Path folder) throws IOException {
        watchFor(5_000);
        SimRouter router = cluster.routers.get(0);
        router.kill();
        SimRouter old = cluster.replaceMachine(router);
        watchFor(100);

        cluster.venues.machines().forEach(venue -> world.partition(old.machine(), venue));
        watchFor(1_000);

        faults.writeTo(folder.resolve("faults"));
        assertThat(Files.readString(folder.resolve("faults"))).doesNotContain("heldUp");
    }

    @Test
    void aTraderIsStrandedOnlyOnADisplacedRouterAndWhileAShardHasNoMajority(@TempDir Path folder) throws IOException {
        watchFor(5_000);
        SimRouter router = cluster.routers.get(0);
        Runnable start = router.kill();
        SimRouter old = cluster.replaceMachine(router);
        old.tamper(Storage::erase);
        cluster.displacements.add(new Displacement(router, old, cluster.routers));
        start.run();
        watchFor(5_000);
        faults.traderDialled("shut-out", router);
        faults.traderDialled("elsewhere", cluster.routers.get(1));
        router.kill();
        old.start();
        watchFor(4_000);
        faults.writeTo(folder.resolve("before"));

        cluster.routers.get(2).kill();
        watchFor(100);

        faults.writeTo(folder.resolve("after"));
        assertThat(folder.resolve("before")).content().doesNotContain("stranded");
        assertThat(folder.resolve("after")).content().contains("shut-out").doesNotContain("elsewhere");
    }

    @Test
    void aStalledWireIsRecordedForItsOwnLengthAndIsNoFailover(@TempDir Path folder) throws IOException {
        watchFor(5_000);
        List<String> before = recorded(folder);
        long from = world.wallMicros();
        cluster.leader(0).running().host.stall("wire-0", Duration.ofMillis(500));
        faults.holdups.wireStalls(
                cluster.leader(0).running().host, 0, Duration.ofMillis(500).toNanos());
        watchFor(1_600);

        assertThat(recorded(folder).stream().skip(before.size()))
                .anyMatch(line -> line.contains("wireStalled"))
                .allMatch(line -> line.startsWith("{\"t\":" + (from + 500_000)) && line.contains("\"from\":" + from));
    }

    @Test
    void onlyPacketsThatALeaderLostAreRecorded(@TempDir Path folder) throws IOException {
        watchFor(5_000);
        SimRouter leader = cluster.leader(0);
        List<Integer> led = IntStream.range(0, cluster.shards())
                .filter(shard -> cluster.leader(shard) == leader)
                .boxed()
                .toList();
        Machine venue = cluster.venues.machines().get(0);
        leader.machine().setQualityTo(venue, LinkQuality.ofMillis(20, 0));
        watchFor(1_000);
        assertThat(recorded(folder)).noneMatch(line -> line.contains("feedHeld"));

        leader.machine().setQualityTo(venue, LinkQuality.ofMillis(0, 1));
        watchFor(2_000);
        String name = scenario.venueNames().get(0);
        assertThat(recorded(folder))
                .filteredOn(line -> line.contains("Held"))
                .anyMatch(line -> line.contains("feedHeld"))
                .anyMatch(line -> line.contains("ordersHeld"))
                .allMatch(line -> line.contains("\"venue\":\"%s\"".formatted(name)))
                .allMatch(line -> led.stream().anyMatch(shard -> line.contains("\"shard\":\"%d\"".formatted(shard))));
    }

    /** With more shards than one, the feeds have a thread of their own. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void aStalledWireHoldsOnlyTheFeedsThatItReads(int shards, boolean held, @TempDir Path folder) throws IOException {
        start(Runs.campaign("cluster.shards=" + shards));
        watchFor(5_000);

        faults.holdups.wireStalls(cluster.leader(0).running().host, 0, 500_000_000);

        assertThat(recorded(folder).stream().anyMatch(line -> line.contains("feedHeld")))
                .isEqualTo(held);
        assertThat(recorded(folder)).noneMatch(line -> line.contains("heldUp"));
    }

    @Test
    void commitsAreHeldOnlyWhileEveryFollowerOfTwoAwaitsAPacket(@TempDir Path folder) throws IOException {
        watchFor(5_000);
        Machine leader = cluster.leader(0).machine();
        List<Machine> followers = cluster.replicasOf(0).stream()
                .map(SimRouter::machine)
                .filter(machine -> machine != leader)
                .toList();
        leader.setQualityTo(followers.get(0), LinkQuality.ofMillis(0, 0.5));
        watchFor(2_000);
        assertThat(recorded(folder)).noneMatch(line -> line.contains("commitsHeld"));

        leader.setQualityTo(followers.get(1), LinkQuality.ofMillis(0, 0.5));
        watchFor(2_000);
        assertThat(recorded(folder)).anyMatch(line -> line.contains("commitsHeld"));
    }

    private List<String> recorded(Path folder) throws IOException {
        Path file = folder.resolve("faults.jsonl");
        faults.writeTo(file);
        return Files.readAllLines(file);
    }

    private void watchFor(int millis) {
        for (int passed = 0; passed < millis; passed += 2) {
            world.runFor(Duration.ofMillis(2));
            faults.look();
        }
    }
}
