package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.AddedShard;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.lab.scenario.NewShard;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioEvent;
import io.crossvenue.lab.scenario.Slowness;
import io.crossvenue.lab.scenario.Timetable;
import io.crossvenue.platform.Address;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The routers and venues of a simulated run, as the stage on which its events are played. */
final class SimCluster implements Timetable.Stage {
    static final String OPERATOR = "operator";
    private static final Path WITNESSES = Path.of("/witnesses");

    final List<SimRouter> routers = new ArrayList<>();
    /** One for each erased machine that may come back under a router's number. */
    final List<Displacement> displacements = new ArrayList<>();

    final SimVenues venues;
    final Growth growth;
    final ShardAdder adder;

    private final World world;
    private final Setup setup;
    private final InvariantChecker checker;
    private final Membership membership;
    private final Slowness slowness;
    private final Map<SimRouter, Storage.Image> disksAfterWarmup = new HashMap<>();
    private final Placement firstPlacement;
    private Placement placement;

    SimCluster(World world, Setup setup, SimVenues venues, InvariantChecker checker, Consumer<String> story) {
        this.world = world;
        this.setup = setup;
        this.checker = checker;
        this.venues = venues;
        Scenario scenario = setup.scenario();
        Scenario.Cluster shape = scenario.cluster();
        List<Address> peers = IntStream.range(0, shape.routers())
                .mapToObj(id -> new Address("router" + id, 1))
                .toList();
        membership = new Membership(0, peers, shape.shards(), shape.replicasOfEachShard(), shape.founders())
                .withMaxShards(shape.firstShards() + NewShard.of(scenario).size());
        Placement founders = PlacementPlanner.first(membership, zones()).orElseGet(membership::firstPlacement);
        firstPlacement = shape.ownShards().isEmpty()
                ? founders
                : PlacementPlanner.addShards(founders, shape.firstShards(), true, router -> true)
                        .decidedIn(founders.version() + 1);
        placement = firstPlacement;
        slowness = new Slowness(shape);
        growth = new Growth(world, this, scenario, story);
        adder = new ShardAdder(world, this);
        String identity = Replication.newIdentity(new SplittableRandom(scenario.seed()));
        for (int id = 0; id < peers.size(); id++) {
            routers.add(create(identity, memberAt(id, peers.get(id).host())));
        }
        setPaths();
        routers.forEach(SimRouter::start);
    }

    static Trader trader(String name) {
        return new Trader(name, name.equals(OPERATOR) ? Role.OPERATOR : Role.TRADER, List.of(), Limits.UNSET);
    }

    int shardOf(String contract) {
        return setup.scenario().shardOf(contract);
    }

    /** Without those that are still being founded. */
    int shards() {
        return (int) placement().shards().stream()
                .takeWhile(shard -> !shard.isFounding())
                .count();
    }

    Membership membership() {
        return membership;
    }

    /** The running router that is said to lead the shard in the highest term, or else the shard's first replica. */
    SimRouter leader(int shard) {
        return routers.stream()
                .map(SimRouter::running)
                .filter(Objects::nonNull)
                .flatMap(running -> running.front.replicas().stream())
                .filter(view -> view.shard() == shard
                        && view.status().role().equals("leader")
                        && routers.get(view.router()).running() != null)
                .max(Comparator.comparingLong(view -> view.status().term()))
                .map(view -> routers.get(view.router()))
                .orElse(replicasOf(shard).get(0));
    }

    List<SimRouter> replicasOf(int shard) {
        return placement().replicasOf(shard).stream().map(routers::get).toList();
    }

    /** The newest that any running router has been seen to have. */
    Placement placement() {
        for (SimRouter router : routers) {
            Incarnation running = router.running();
            if (running != null && running.router.placement().version() > placement.version()) {
                placement = running.router.placement();
            }
        }
        return placement;
    }

    /** A router that is new is started on an empty machine. Only its own configuration lists it. */
    Address addressOfAdded(int id) {
        if (id == routers.size()) {
            SimRouter added = onMachine(memberAt(id, "router" + id));
            routers.add(added);
            setPaths();
            added.start();
        }
        return new Address(routers.get(id).machine().name(), 1);
    }

    @Override
    public void place(ScenarioEvent.Place change) {
        growth.give(() -> change);
    }

    @Override
    public void addShard(NewShard added) {
        adder.add(added);
        growth.watchMoves();
    }

    /** A newcomer has forgotten all until it joins, so during a change only {@link Growth} can tell when another may. */
    boolean mayForget(SimRouter router) {
        return !growth.isBusy() && staysAMinority(router);
    }

    /** The promises cover a minority of replicas that have forgotten at the same time, and no more. */
    boolean staysAMinority(SimRouter router) {
        boolean scenarioTakesDisks = setup.scenario().events().stream()
                .anyMatch(event -> event instanceof ScenarioEvent.AtRouters fault
                        && (fault.disk() != ScenarioEvent.Disk.KEPT || fault.reboot()));
        long forgetful = routers.stream()
                .filter(other -> other == router || other.forgetful())
                .count();
        return !scenarioTakesDisks && forgetful <= membership.replicas() / 2;
    }

    /** Only its own configuration has the new address. Returns the router on the old machine. */
    SimRouter replaceMachine(SimRouter router) {
        String name = router.machine().name() + "-new";
        return router.moveTo(world.machine(name), memberAt(routers.indexOf(router), name));
    }

    /** A router of another cluster of the same shape, which has this one's addresses by mistake. It is not started. */
    SimRouter stranger(int id, RandomGenerator random) {
        return create(Replication.newIdentity(random), memberAt(id, "stranger"));
    }

    /** Returns what heals it. */
    Runnable cut(Machine from, Machine to) {
        world.cut(from, to);
        return () -> world.heal(from, to);
    }

    String zoneOf(int router) {
        return setup.scenario().cluster().zoneOf(router);
    }

    private List<String> zones() {
        return IntStream.range(0, membership.founders()).mapToObj(this::zoneOf).toList();
    }

    /** Slows the router's paths to the other routers and to the venues. Returns what undoes it. */
    Runnable slowLinks(SimRouter router, double ms, double loss) {
        Runnable undo = slowness.add(routers.indexOf(router), ScenarioEvent.Fault.SLOW_LINKS, ms, loss);
        setPaths();
        return both(undo, this::setPaths);
    }

    private void setPaths() {
        for (int id = 0; id < routers.size(); id++) {
            Machine machine = routers.get(id).machine();
            for (Machine venue : venues.machines()) {
                machine.setQualityTo(venue, slowness.toVenues(id));
            }
            for (int other = 0; other < id; other++) {
                machine.setQualityTo(routers.get(other).machine(), slowness.between(id, other));
            }
        }
    }

    Runnable isolate(SimRouter router) {
        return cutFrom(router, routers);
    }

    Runnable cutFrom(SimRouter router, List<SimRouter> others) {
        return each(
                others.stream().filter(other -> other != router).toList(),
                other -> partition(router.machine(), other.machine()));
    }

    private Runnable partition(Machine one, Machine other) {
        return both(cut(one, other), cut(other, one));
    }

    /** Does a fault to each, and returns what undoes them all. */
    static <T> Runnable each(List<T> targets, Function<T, Runnable> fault) {
        List<Runnable> undos = targets.stream().map(fault).toList();
        return () -> undos.forEach(Runnable::run);
    }

    static Runnable both(Runnable first, Runnable second) {
        return each(List.of(first, second), undo -> undo);
    }

    @Override
    public void warmupEnded() {
        routers.forEach(
                router -> disksAfterWarmup.put(router, router.machine().disk().copy()));
    }

    @Override
    public Runnable strike(ScenarioEvent.AtRouters fault) {
        List<SimRouter> targets = fault.routers(routers.size(), this::holderOf).stream()
                .map(routers::get)
                .toList();
        List<SimRouter> farEnds = fault.farEnds(routers.size(), this::holderOf).stream()
                .map(routers::get)
                .toList();
        return each(targets, router -> switch (fault.fault()) {
            case KILL -> kill(router, fault);
            case STOP -> router.stop();
            case CUT -> cutFrom(router, farEnds);
            case PAUSE -> router.pause();
            case ISOLATE -> isolate(router);
            case VENUE_ISOLATE -> each(venues.machines(), venue -> partition(router.machine(), venue));
            case SLOW_LINKS -> slowLinks(router, fault.ms(), fault.loss());
            case SLOW_DISK -> {
                Storage disk = router.machine().disk();
                disk.setSyncDelay(Delay.micros(Math.round(fault.ms() * 1e3), Math.round(fault.ms() * 1e3)));
                yield () -> disk.setSyncDelay(null);
            }
            case CLOCK_SKEW -> router.skew(Math.round(fault.ms()));
        });
    }

    @Override
    public void play(String venue, VenueEvent event) {
        venues.play(venue, event);
    }

    @Override
    public void timeOver() {}

    private Membership memberAt(int id, String machine) {
        List<Address> peers = new ArrayList<>(membership.routers());
        while (peers.size() < Math.max(id + 1, routers.size())) {
            peers.add(new Address(
                    peers.size() < routers.size()
                            ? routers.get(peers.size()).machine().name()
                            : machine,
                    1));
        }
        peers.set(id, new Address(machine, 1));
        return new Membership(
                id, peers, membership.shards(), membership.replicas(), membership.founders(), membership.maxShards());
    }

    private SimRouter create(String identity, Membership member) {
        Machine machine = world.machine(member.routers().get(member.self()).host());
        VirtualHost init = machine.start();
        Replication.create(init.disk(), SimRouter.DATA, identity, member, firstPlacement);
        init.kill();
        return onMachine(member);
    }

    private SimRouter onMachine(Membership member) {
        Machine machine = world.machine(member.routers().get(member.self()).host());
        RouterSettings settings = new RouterSettings(
                member,
                SimRouter.DATA,
                WITNESSES,
                null,
                setup.replication(),
                venues.endpoints(),
                () -> firstDesk(setup.scenario()),
                setup.keepInMemoryMillis(),
                setup.archive(),
                setup.answers(),
                setup.batching());
        SimRouter router = new SimRouter(world, machine, settings, setup.policy(), checker);
        router.expectPlacement(() -> placement().version());
        return router;
    }

    private Runnable kill(SimRouter router, ScenarioEvent.AtRouters fault) {
        Runnable restart = router.kill();
        if (fault.reboot()) {
            router.loseWitness();
        }
        switch (fault.disk()) {
            case KEPT -> {}
            case EMPTY -> router.tamper(Storage::erase);
            case OLD -> router.tamper(storage -> storage.restore(Objects.requireNonNull(disksAfterWarmup.get(router))));
        }
        return restart;
    }

    private List<Integer> holderOf(String role) {
        if (role.startsWith(ScenarioEvent.AtRouters.ZONE)) {
            return setup.scenario().cluster().routersIn(role, routers.size());
        }
        int shard = shardOf(Scenario.contractName(0));
        SimRouter leader = leader(shard);
        return replicasOf(shard).stream()
                .filter(router -> (router == leader) == role.equals(ScenarioEvent.AtRouters.LEADER))
                .sorted(Comparator.comparing(router -> router.running() == null))
                .limit(1)
                .map(routers::indexOf)
                .toList();
    }

    private static DeskChange firstDesk(Scenario scenario) {
        List<Contract> contracts = IntStream.range(0, scenario.contracts())
                .mapToObj(number -> new Contract(Scenario.contractName(number), "", List.of()))
                .map(contract -> scenario.cluster().ownShards().contains(contract.name())
                        ? contract.onShard(scenario.shardOf(contract.name()))
                        : contract)
                .toList();
        List<Trader> traders = Stream.concat(
                        Stream.of(OPERATOR),
                        IntStream.range(0, scenario.traders()).mapToObj(Scenario::traderName))
                .map(SimCluster::trader)
                .map(trader -> trader.operator() ? trader : trader.with(scenario.role()))
                .toList();
        List<DeskChange> changes =
                new ArrayList<>(List.of(new DeskChange.PutContracts(contracts), new DeskChange.PutTraders(traders)));
        IntStream.range(scenario.cluster().shards(), scenario.cluster().firstShards())
                .forEach(shard -> changes.add(new DeskChange.OpenShard(new AddedShard(shard, true))));
        if (scenario.limits() != null) {
            changes.add(new DeskChange.SetLimits("", scenario.deskLimits()));
        }
        return new DeskChange.Together(changes);
    }
}
