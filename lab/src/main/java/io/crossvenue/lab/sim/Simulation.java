package io.crossvenue.lab.sim;

import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.audit.PositionRecord;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.lab.client.ClientRecord;
import io.crossvenue.lab.client.TradingFloor;
import io.crossvenue.lab.cluster.Folders;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.Timetable;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.World;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One scenario, played by the real routers, venues and traders on a seeded world, and then audited. */
public final class Simulation {
    /** For routers to log on to venues and read their books, before the first order. */
    private static final Duration LEAD = Duration.ofMillis(500);

    private static final String MARKER = ".simulated";
    private static final Duration SLICE = Duration.ofSeconds(1);
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(30);
    /** Long enough for every archive to write what it has gathered. */
    private static final Duration ARCHIVE_PAUSE = Duration.ofMillis(200);

    private static final Duration AGEING = Duration.ofSeconds(2);

    private final Setup setup;
    private final World world;
    private final InvariantChecker checker;
    private final List<String> story = new ArrayList<>();
    private final SimCluster cluster;
    private final RareFaults rareFaults;
    private final Restore restore;
    private final Loop desk;
    private final Reopener reopener;
    private final MoneyEvents money;
    private final @Nullable TrueLosses losses;
    private final FaultRecord faults;
    private BooleanSupplier operatorIsDone = () -> true;

    private Simulation(Setup setup, World world) {
        this.setup = setup;
        checker = new InvariantChecker(setup.scenario());
        this.world = world;
        world.setConditions(setup.conditions());
        world.onHalt(checker::halted);
        desk = world.machine("traders").start().newLoop("traders");
        cluster = new SimCluster(
                world,
                setup,
                new SimVenues(world, setup.scenario(), setup.policy().adapter()),
                checker,
                story::add);
        faults = new FaultRecord(world, cluster, setup.conditions());
        rareFaults = new RareFaults(world, cluster, faults, setup, story::add);
        restore = new Restore(world, desk, cluster, checker);
        reopener = new Reopener(world, desk, cluster, story::add);
        losses = setup.scenario().deskLimits().dailyLossMicros() == 0 ? null : new TrueLosses(cluster.venues);
        money = new MoneyEvents(world, desk, cluster, setup.scenario());
    }

    /** Leaves the records in the folder, in place of any earlier run's. {@code progress} hears each virtual second. */
    public static SimResult run(Setup setup, Path folder, Consumer<String> progress) {
        return run(setup, new World(setup.scenario().seed()), folder, progress);
    }

    /** The same in a new world that the caller watches. */
    static SimResult run(Setup setup, World world, Path folder, Consumer<String> progress) {
        try {
            clearEarlierRun(folder);
            Files.createDirectories(folder.resolve(Audit.VENUE_RECORDS));
            return new Simulation(setup, world).runInto(folder, progress);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Records that the simulator did not write may be a real desk's, and are never replaced. */
    private static void clearEarlierRun(Path folder) throws IOException {
        boolean ours = Files.exists(folder.resolve(MARKER));
        for (String name : List.of(
                Audit.VENUE_RECORDS, Audit.CLIENT_RECORD, Audit.FAULT_RECORD, Audit.POSITION_RECORD, Report.FILE)) {
            if (!ours && Files.exists(folder.resolve(name))) {
                throw new IllegalArgumentException(folder + " already has '" + name
                        + "', which the simulator did not make; choose another folder");
            }
            Folders.delete(folder.resolve(name));
        }
        Files.write(Files.createDirectories(folder).resolve(MARKER), new byte[0]);
    }

    private SimResult runInto(Path folder, Consumer<String> progress) throws IOException {
        try (PrintWriter record = new PrintWriter(Files.newBufferedWriter(folder.resolve(Audit.CLIENT_RECORD)))) {
            trade(new ClientRecord(line -> record.append(line).append('\n')), progress);
            if (record.checkError()) {
                throw new IOException("cannot write " + folder.resolve(Audit.CLIENT_RECORD));
            }
        }
        faults.writeTo(folder.resolve(Audit.FAULT_RECORD));
        checker.tradersLeft(new MoneyCheck(cluster.venues, world.wallMicros()));
        boolean quiesced = quiesceAndInspect();
        if (quiesced) {
            if (money.hasResults()) {
                cluster.growth.endShortageOfFeeds();
            }
            try (PositionRecord positions = new PositionRecord(folder)) {
                money.record(positions);
                new SimPositions(desk, cluster, setup.scenario(), positions).record(world);
            }
        }
        if (quiesced && losses != null) {
            AfterTrading after = new AfterTrading(world, desk, cluster, setup.scenario(), story::add);
            after.eventually(operatorIsDone);
            new LossCheck(after, losses, checker.violations()).check(checker.ordersHeard());
            quiesced = quiesceAndInspect();
        }
        long retentionMillis = quiesced ? rareFaults.perhapsLowerRetention() : 0;
        boolean aged = retentionMillis > 0;
        if (aged) {
            checker.retentionLowered(retentionMillis);
            quiesceAndInspect();
            world.runFor(AGEING);
            rareFaults.emptyADisk();
            quiesceAndInspect();
        } else if (quiesced && setup.varied() && !restore.hasBackups()) {
            boolean struck =
                    new CrashInAMove(world, cluster, checker, setup.scenario().seed(), story::add).perhapsStrike();
            quiesced = !struck || quiesceAndInspect();
        }
        cluster.venues.export(folder.resolve(Audit.VENUE_RECORDS));
        Violations found = checker.findings(world.counts(), quiesced);
        if (aged) {
            new ShortRetention(world, desk, cluster, setup.scenario(), retentionMillis, found).trade();
            quiesceAndInspect();
        } else if (quiesced && restore.hasBackups()) {
            reopener.backupsRestored();
            restore.perhapsRestore(found);
        } else if (quiesced && setup.varied()) {
            AfterTrading after = new AfterTrading(world, desk, cluster, setup.scenario(), story::add);
            if (!after.eventually(operatorIsDone)) {
                found.add("not-recovered", "the operator could not turn a kill switch off");
            } else {
                new LongOutage(after, reopener).perhapsStrike(found);
                if (!new ScarceSessions(after).perhapsStrike(found)) {
                    new RescueKill(after).perhapsStrike(found);
                    new VenueRetirement(after).perhapsRetire(found);
                }
            }
        }
        reopener.judge(found);
        Report report = Audit.of(folder, Audit.Options.STRICT, found);
        return new SimResult(report, story, world.countsByEvent(), world.fingerprint());
    }

    private void trade(ClientRecord record, Consumer<String> progress) {
        Scenario scenario = setup.scenario();
        TraderHabits habits = new TraderHabits(world, desk, cluster, checker, setup);
        TradingFloor floor = new TradingFloor(
                scenario,
                TradingFloor.Plan.WHOLE,
                desk,
                new FrontDialer(desk, cluster.routers, habits, faults),
                record);
        CompletableFuture<Void> connected = floor.connect();
        if (!world.runUntil(connected::isDone, RECOVERY_LIMIT)) {
            checker.notRecovered("the traders could not connect; last failure: " + floor.lastFailure());
            return;
        }
        world.runFor(LEAD);
        // A slow venue's first list could otherwise take up most of the run.
        if (!world.runUntil(() -> cluster.routers.stream().noneMatch(SimRouter::reopening), RECOVERY_LIMIT)) {
            checker.notRecovered("the desk did not open after its first start");
            return;
        }
        CompletableFuture<Void> placed = floor.placeStandingOrders();
        for (long sent = 0;
                !placed.isDone() && !world.runUntil(placed::isDone, RECOVERY_LIMIT);
                sent = floor.tally().sentCount()) {
            if (floor.tally().sentCount() == sent) {
                checker.notRecovered("the standing orders were not answered: "
                        + floor.tally().progress());
                return;
            }
        }
        reopener.watch();
        long startMicros = world.wallMicros();
        scenario.venueNames().forEach(venue -> cluster.play(venue, new VenueEvent.Start(startMicros)));
        new Timetable(scenario, desk, startMicros, cluster).start();
        if (setup.varied()) {
            MarketTrouble market = new MarketTrouble(desk, cluster, scenario, checker, world.newRandom());
            operatorIsDone = () -> !market.owesALift();
            new FaultInjector(world, cluster, market, scenario, story::add).start();
            new Vouch(world, cluster, checker, market, scenario.seed(), story::add)
                    .perhapsVouch(scenario.endMicros() * 1_000);
            rareFaults.start();
            money.start();
            new SickDisks(world, cluster, scenario, story::add).perhapsStrike();
            new ClockStalls(world, cluster, faults, scenario, story::add).perhapsStrike();
            new CoarserStep(world, desk, cluster, scenario).perhapsEdit();
            restore.perhapsBackUp(scenario);
            cluster.growth.perhapsGrow(scenario.endMicros() * 1_000);
        }
        CompletableFuture<Void> finished = floor.trade(startMicros);
        FirstStop firstStop = new FirstStop(world, desk, cluster, faults, checker);
        BooleanSupplier over = () -> {
            faults.look();
            firstStop.look();
            return finished.isDone() || checker.sawHalt();
        };
        for (int second = 1; !world.runUntil(over, SLICE); second++) {
            progress.accept(second + " s: " + floor.tally().progress());
        }
    }

    private boolean quiesceAndInspect() {
        boolean quiesced = !checker.sawHalt() && awaitReplicas();
        cluster.routers.forEach(router -> router.stores().forEach((path, store) -> {
            checker.inspect(router.machine().name(), path, store);
            if (quiesced) {
                if (router.placedStores().containsKey(path)) {
                    checker.inspectHoldings(router.machine().name(), store);
                }
            }
        }));
        return quiesced;
    }

    /** With the faults over, every replica must come back, and store all that the others have. */
    private boolean awaitReplicas() {
        long endNs = world.nowNs() + RECOVERY_LIMIT.toNanos();
        String behind;
        do {
            Set<SimRouter> ready = new HashSet<>();
            cluster.routers.forEach(router -> router.askReady(answer -> {
                if (answer) {
                    ready.add(router);
                }
            }));
            world.runFor(ARCHIVE_PAUSE);
            behind = firstBehind(ready);
        } while (!behind.isEmpty() && world.nowNs() < endNs && !checker.sawHalt());
        if (!behind.isEmpty()) {
            checker.notRecovered(behind + ", " + RECOVERY_LIMIT.toSeconds() + " s after the last order");
        }
        return behind.isEmpty();
    }

    private String firstBehind(Set<SimRouter> ready) {
        if (cluster.growth.isBusy()) {
            return "the shards' moves still wait for " + cluster.growth.waitingFor();
        }
        Map<Path, Long> positions = new HashMap<>();
        for (SimRouter router : cluster.routers) {
            if (!ready.contains(router)) {
                return router.machine() + " is not ready";
            }
            for (Map.Entry<Path, OrderStore> store : router.placedStores().entrySet()) {
                long through = store.getValue().through();
                if (positions.computeIfAbsent(store.getKey(), unused -> through) != through) {
                    return "the replicas' " + store.getKey() + " differ in length";
                }
            }
        }
        return "";
    }
}
