package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.config.VenueEntry;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.lab.scenario.PublishedTerms;
import io.crossvenue.lab.sim.SecondLedger;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.replication.placement.PlacementKeeper;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.node.Router;
import io.crossvenue.router.shard.replica.AdoptionCheck;
import io.crossvenue.venue.Venue;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.kalshi.DeskKey;
import io.crossvenue.venuefix.FixAdapter;
import io.crossvenue.venuekalshi.KalshiAdapter;
import io.crossvenue.venuekalshi.wire.SigningKey;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.DiskTables;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real routers and one real venue on virtual machines. The venue always has plenty of C0 to sell at 0.50. */
final class Routers {
    static final Trader ANN = new Trader("ann", Role.TRADER, List.of(), Limits.UNSET);
    static final SessionEpoch EPOCH = new SessionEpoch(new FixSession.Id("ann", "engine"), 1, 0);

    static final Terms RESTING = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTC, 0);
    static final Duration PATIENCE = Duration.ofSeconds(30);

    final World world;
    final List<Node> nodes = new ArrayList<>();

    private IntFunction<RouterSettings> settings;
    private final Function<Host, OrderStore.Factory> stores;
    private VirtualHost venueHost;
    Venue venue;
    Venue birch;
    /** For the routers that start from now on. */
    Tactics tactics = Tactics.STANDARD;

    /** For the terms that begin from now on. */
    UnaryOperator<AdoptionCheck> aroundAdoptionCheck = check -> check;

    /** The venue lists this many, from C0 on. */
    int venueContracts = 1;

    /** Nothing runs until it is started. */
    Routers(long seed, IntFunction<RouterSettings> settings, Function<Host, OrderStore.Factory> stores) {
        world = new World(seed);
        this.settings = settings;
        this.stores = stores;
        settings.apply(0).membership().routers().forEach(peer -> nodes.add(new Node(nodes.size(), peer.host())));
    }

    /** Three routers that take a snapshot every 20 entries and evict a finished order as soon as they may. */
    static Routers trading(long seed) {
        return trading(seed, Finality.ORDERED);
    }

    static Routers trading(long seed, Finality finality) {
        return trading(seed, finality, ArchiveOptions.DEFAULT, 1, 3);
    }

    static Routers keepingOrdersFor(long seed, long retentionMillis) {
        return withArchive(seed, ArchiveOptions.DEFAULT.withRetentionMillis(retentionMillis));
    }

    static Routers withArchive(long seed, ArchiveOptions archive) {
        return trading(seed, Finality.ORDERED, archive, 1, 3);
    }

    /** The desk then has a second contract, {@link #onAnotherShard}, which no venue lists. */
    static Routers sharded(long seed, int shards) {
        return sharded(seed, shards, Finality.ORDERED);
    }

    static Routers sharded(long seed, int shards, Finality finality) {
        return trading(seed, finality, ArchiveOptions.DEFAULT, shards, 3);
    }

    /** Each shard is on three of the routers. Shard 0 is on the first three. */
    static Routers spread(long seed, int shards, int count) {
        return trading(seed, Finality.ORDERED, ArchiveOptions.DEFAULT, shards, count);
    }

    /** One shard, with a replica on each. */
    static Routers ofFive(long seed) {
        return trading(seed, Finality.ORDERED, ArchiveOptions.DEFAULT, 1, 5);
    }

    /** A second venue, birch, sells both contracts at 0.55. */
    static Routers withBirch(long seed, int shards) {
        return withBirch(seed, shards, router -> new FixAdapter());
    }

    static Routers withBirch(long seed, int shards, IntFunction<VenueAdapter> adapters) {
        return withBirch(seed, shards, 3, adapters);
    }

    static Routers withBirch(long seed, int shards, int count, IntFunction<VenueAdapter> adapters) {
        Routers routers =
                trading(seed, Finality.ORDERED, ArchiveOptions.DEFAULT, shards, count, adapters, "alder", "birch");
        routers.venueContracts = 100;
        routers.startBirch();
        if (shards > 1) {
            PlainVenues.offer(routers.birch, onAnotherShard(shards), "0.55");
        }
        routers.runFor(3_000);
        return routers;
    }

    /** Alder speaks Kalshi's protocol, and the desk expects it to charge nothing. */
    static Routers onKalshi(long seed) {
        return onKalshi(seed, Map.of("protocol", "kalshi"));
    }

    /** Any other venues speak FIX, and are not started. */
    static Routers onKalshi(long seed, Map<String, ?> settings, String... others) {
        VenueSettings kalshi = new ObjectMapper().convertValue(settings, VenueSettings.class);
        VenueConfig config = PlainVenues.configOf("alder", 1, kalshi);
        VenueEntry entry = PublishedTerms.of(config, Path.of("/key.pem"));
        Routers routers = new Routers(
                seed,
                id -> RouterFile.forgetful(
                        id,
                        ArchiveOptions.DEFAULT,
                        1,
                        3,
                        Stream.concat(
                                        Stream.of(new RouterSettings.VenueEndpoint(
                                                entry.terms("alder"),
                                                new KalshiAdapter(SigningKey.ofPem(DeskKey.privatePem(config))),
                                                new VenueAddress(
                                                        "alder", config.fix(), config.feed(), entry.settings()),
                                                null)),
                                        RouterFile.freeVenues(Finality.ORDERED, new FixAdapter(), others).stream())
                                .toList()),
                host -> folder -> new OrderStore(new DiskTables(host.disk(), folder)));
        routers.venueHost = routers.world.machine("alder").start();
        routers.venue = new Venue(routers.venueHost, config);
        routers.offerAt("0.50");
        routers.nodes.forEach(Node::startAsCreated);
        routers.awaitReady();
        return routers;
    }

    static String onAnotherShard(int shards) {
        return IntStream.range(1, 100)
                .mapToObj(i -> "C" + i)
                .filter(name -> OrderIds.shardOfContract(name, shards) != OrderIds.shardOfContract("C0", shards))
                .findFirst()
                .orElseThrow();
    }

    static Routers trading(long seed, Finality finality, ArchiveOptions archive, int shards, int count) {
        return trading(seed, finality, archive, shards, count, router -> new FixAdapter(), "alder");
    }

    static Routers trading(
            long seed,
            Finality finality,
            ArchiveOptions archive,
            int shards,
            int count,
            IntFunction<VenueAdapter> adapters,
            String... venues) {
        Routers routers = new Routers(
                seed,
                id -> RouterFile.forgetful(id, finality, archive, shards, count, adapters.apply(id), venues),
                host -> folder -> new OrderStore(new DiskTables(host.disk(), folder)));
        routers.startVenue();
        routers.nodes.forEach(Node::startAsCreated);
        routers.awaitReady();
        return routers;
    }

    static OrderKey key(String clientOrderId) {
        return new OrderKey(ANN.name(), "C0", clientOrderId);
    }

    static Terms buy(long size) {
        return new Terms(Side.BUY, Outcome.YES, Sizes.of(size), 6_000, TimeInForce.IOC, 0);
    }

    static Delay exactly(long millis) {
        return Delay.micros(1_000 * millis, 1_000 * millis);
    }

    /** From its next start, this router's file has only alder. */
    void dropBirchFrom(Node node) {
        IntFunction<RouterSettings> before = settings;
        settings = id -> nodes.get(id).equals(node)
                ? RouterFile.forgetful(
                        id,
                        Finality.ORDERED,
                        ArchiveOptions.DEFAULT,
                        before.apply(id).membership().shards(),
                        nodes.size(),
                        new FixAdapter(),
                        "alder")
                : before.apply(id);
    }

    void restartKeepingOrdersFor(long retentionMillis) {
        ArchiveOptions archive = ArchiveOptions.DEFAULT.withRetentionMillis(retentionMillis);
        settings =
                id -> RouterFile.forgetful(id, Finality.ORDERED, archive, 1, nodes.size(), new FixAdapter(), "alder");
        nodes.forEach(node -> node.host.kill());
        nodes.forEach(Node::start);
        awaitReady();
    }

    void startVenue() {
        startVenue(VenueSettings.Finality.valueOf(
                settings.apply(0).venues().get(0).terms().finality().name()));
    }

    void startBirch() {
        birch = openVenue("birch", world.machine("birch").start(), VenueSettings.Finality.ORDERED);
        PlainVenues.offer(birch, "C0", "0.55");
    }

    /** Restarts the venue with other settings, given as in its file. */
    void restartVenueWith(Map<String, ?> keys) {
        venueHost.kill();
        venueHost = venueHost.machine().start();
        venue = openVenue("alder", venueHost, new ObjectMapper().convertValue(keys, VenueSettings.class));
    }

    /** The desk is not told. */
    void restartVenueAs(VenueSettings.Finality finality) {
        venueHost.kill();
        startVenue(finality);
        runFor(2_000);
    }

    private void startVenue(VenueSettings.Finality finality) {
        venueHost = (venueHost == null ? world.machine("alder") : venueHost.machine()).start();
        venue = openVenue("alder", venueHost, finality);
        offerAt("0.50");
    }

    private Venue openVenue(String name, Host host, VenueSettings.Finality finality) {
        VenueSettings free = new VenueSettings(finality, null, null, null, 0, 0, null, null, null, false, 0, null);
        return openVenue(name, host, free);
    }

    private Venue openVenue(String name, Host host, VenueSettings terms) {
        return new Venue(host, PlainVenues.configOf(name, venueContracts, terms));
    }

    /** Alder's record so far. */
    String venueRecord() {
        runFor(100);
        return PlainVenues.recordOn(venueHost);
    }

    void offerAt(String price) {
        offerAt("C0", price);
    }

    void offerAt(String contract, String price) {
        PlainVenues.offer(venue, contract, price);
    }

    void play(VenueEvent event) {
        venue.loop().execute(() -> venue.play(event));
        runFor(10);
    }

    long childrenAtVenue() {
        return venue.stats().orders();
    }

    int liveAtVenue() {
        return venue.stats().restingChildren();
    }

    void runFor(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    void stallAll(int millis) {
        nodes.forEach(node -> node.host.pause());
        runFor(millis);
        nodes.forEach(node -> node.host.resume());
    }

    /** Until each running router is caught up and voting, and has had time to hear from the venue. */
    void awaitReady() {
        await(() -> running()
                .allMatch(node -> node.front.ready()
                        && result(node.router.localReplicas()).stream()
                                .allMatch(replica -> replica.status().ready())));
        runFor(500);
    }

    void await(BooleanSupplier condition) {
        for (long waited = 0; !condition.getAsBoolean(); waited += 10) {
            assertThat(Duration.ofMillis(waited)).as("time waited").isLessThan(PATIENCE);
            runFor(10);
        }
    }

    /** Returns once the new shard can take contracts. */
    void addShard(boolean reserved) {
        int total = askForShard(reserved);
        await(() -> shards().count() == total);
    }

    /** Returns how many shards there will be. From their next starts, the routers' files leave all the room that they can. */
    int askForShard(boolean reserved) {
        int most = settings.apply(0).membership().shards() + Membership.ADDED_SHARDS_MAX;
        nodes.forEach(node -> node.file.maxShards = most);
        Router router = running().findFirst().orElseThrow().router;
        PlacementKeeper keeper = router.placementKeeper();
        int total = router.placement().shards().size() + 1;
        CompletableFuture<?> unused =
                keeper.change(placement -> PlacementPlanner.addShards(placement, total, reserved, keeper::hears));
        return total;
    }

    Shards shards() {
        return ask(front -> CompletableFuture.completedFuture(front.shards()));
    }

    /** Gives the operator's word, once the routers ask for it after a long outage. */
    void reopen() {
        await(this::awaitsReopen);
        ask(front -> front.reopen("ops", Timing.NONE));
        await(() -> !awaitsReopen());
    }

    boolean awaitsReopen() {
        return ask(front -> CompletableFuture.completedFuture(front.awaitsReopen()));
    }

    Node leader() {
        await(() -> running().anyMatch(Node::leads));
        return running().filter(Node::leads).findFirst().orElseThrow();
    }

    Node follower() {
        Node leader = leader();
        return running().filter(node -> node != leader).findFirst().orElseThrow();
    }

    List<Node> others(Node node) {
        return nodes.stream().filter(other -> other != node).toList();
    }

    /** The router still reaches the venue, and its own front. */
    void partition(Node node) {
        others(node).forEach(other -> world.partition(node.machine, other.machine));
    }

    /** Asks a running router, and waits for its answer. */
    <T> T ask(Function<Front, CompletableFuture<T>> call) {
        return result(send(call));
    }

    <T> CompletableFuture<T> send(Function<Front, CompletableFuture<T>> call) {
        return running().findFirst().orElseThrow().send(call);
    }

    /** Of two shards on five routers: the routers that hold this one and not the other, which are a majority of it. */
    List<Node> majorityOnlyOf(int shard) {
        Placement placement = settings.apply(0).membership().firstPlacement();
        return placement.replicasOf(shard).stream()
                .filter(id -> !placement.replicasOf(1 - shard).contains(id))
                .map(nodes::get)
                .toList();
    }

    <T> T result(CompletableFuture<T> answer) {
        assertThat(world.runUntil(answer::isDone, PATIENCE)).isTrue();
        return answer.join();
    }

    Refusal.Kind refusal(CompletableFuture<?> answer) {
        return refused(answer).kind();
    }

    Refusal refused(CompletableFuture<?> answer) {
        Throwable failure = result(answer.handle((value, thrown) -> thrown));
        assertThat(failure).hasCauseInstanceOf(Refusal.class);
        return (Refusal) failure.getCause();
    }

    Order order(String clientOrderId) {
        return ask(front -> front.order(ANN, new OrderRef.ByKey(key(clientOrderId))));
    }

    /** Submits an order, and returns it once it has ended. */
    Order trade(String clientOrderId, long size) {
        ask(front -> front.submit(key(clientOrderId), buy(size)));
        await(() -> order(clientOrderId).isFinal());
        return order(clientOrderId);
    }

    /** Submits an order below the market, and returns it once its child works at the venue. */
    Order rest(String clientOrderId) {
        ask(front -> front.submit(key(clientOrderId), RESTING));
        await(() -> order(clientOrderId).children().stream().anyMatch(child -> child.state() == ChildState.WORKING));
        return order(clientOrderId);
    }

    void cancel(String clientOrderId) {
        ask(front -> front.cancel(ANN, new OrderRef.ByKey(key(clientOrderId))));
        await(() -> order(clientOrderId).isFinal());
    }

    /** Follows a list's cursors to its end. */
    List<Order> allPages(BiFunction<Front, Cursor, CompletableFuture<Front.Page>> list) {
        List<Order> orders = new ArrayList<>();
        for (Cursor next = Cursor.START; next != null; ) {
            Cursor from = next;
            Front.Page page = ask(front -> list.apply(front, from));
            orders.addAll(page.orders());
            next = page.next();
        }
        return orders;
    }

    long count(Enum<?> event) {
        return world.counts().getOrDefault(event.getDeclaringClass().getSimpleName() + "." + event.name(), 0L);
    }

    private Stream<Node> running() {
        return nodes.stream().filter(node -> node.host != null && node.host.alive());
    }

    /** A router's machine, and the process on it. */
    final class Node {
        final int id;
        final Machine machine;
        VirtualHost host;
        Router router;

        /** Of the last term that it began, in any shard. */
        SecondLedger secondLedger;

        final RouterFile file = new RouterFile();
        final HostFaults faults = new HostFaults(world);

        private Loop loop;
        private Front front;

        private Node(int id, String name) {
            this.id = id;
            machine = world.machine(name);
        }

        /** On the folder that {@code init} makes. */
        void startAsCreated() {
            RouterSettings own = settings.apply(id);
            machine.disk().erase();
            Replication.create(machine.start().disk(), own.dataDir(), "K7Q2M9XA", own.membership());
            start();
        }

        void start() {
            host = machine.start();
            router = new Router(
                    faults.around(host), file.edited(settings.apply(id)), tactics, stores.apply(host), committed -> {
                        secondLedger = new SecondLedger(committed);
                        return aroundAdoptionCheck.apply(secondLedger);
                    });
            loop = host.newLoop("api");
            front = router.front(loop);
        }

        <T> CompletableFuture<T> send(Function<Front, CompletableFuture<T>> call) {
            return CompletableFuture.completedFuture(front).thenComposeAsync(call, loop);
        }

        ReplicaStatus status() {
            return result(router.localReplicas()).get(0).status();
        }

        boolean leads() {
            return status().role().equals("leader");
        }
    }
}
