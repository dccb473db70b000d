package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.config.VenueEntry;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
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
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.router.AnswerOptions;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.Batching;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.node.Router;
import io.crossvenue.router.venues.SeverableNetwork;
import io.crossvenue.venue.Venue;
import io.crossvenue.venue.config.OtherOrders;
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
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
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
        return trading(seed, Finality.ORDERED, ArchiveOptions.DEFAULT, shards, 3);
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
        Routers routers =
                trading(seed, Finality.ORDERED, ArchiveOptions.DEFAULT, shards, 3, adapters, "alder", "birch");
        routers.venueContracts = 100;
        routers.birch =
                routers.openVenue("birch", routers.world.machine("birch").start(), VenueSettings.Finality.ORDERED);
        offer(routers.birch, "C0", "0.55");
        if (shards > 1) {
            offer(routers.birch, onAnotherShard(shards), "0.55");
        }
        routers.runFor(3_000);
        return routers;
    }

    /** Alder speaks Kalshi's protocol, and the desk expects it to charge nothing. */
    static Routers onKalshi(long seed) {
        VenueSettings kalshi = new ObjectMapper().convertValue(Map.of("protocol", "kalshi"), VenueSettings.class);
        VenueConfig config = configOf("alder", 1, kalshi);
        VenueEntry entry = PublishedTerms.of(config, Path.of("/key.pem"));
        Routers routers = new Routers(
                seed,
                id -> forgetful(
                        id,
                        ArchiveOptions.DEFAULT,
                        1,
                        3,
                        List.of(new RouterSettings.VenueEndpoint(
                                entry.terms("alder"),
                                new KalshiAdapter(SigningKey.ofPem(DeskKey.privatePem(config))),
                                new VenueAddress("alder", config.fix(), config.feed(), entry.settings()),
                                null))),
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

    private static Routers trading(long seed, Finality finality, ArchiveOptions archive, int shards, int count) {
        return trading(seed, finality, archive, shards, count, router -> new FixAdapter(), "alder");
    }

    private static Routers trading(
            long seed,
            Finality finality,
            ArchiveOptions archive,
            int shards,
            int count,
            IntFunction<VenueAdapter> adapters,
            String... venues) {
        Routers routers = new Routers(
                seed,
                id -> forgetful(id, finality, archive, shards, count, adapters.apply(id), venues),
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
                ? forgetful(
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
        settings = id -> forgetful(id, Finality.ORDERED, archive, 1, nodes.size(), new FixAdapter(), "alder");
        nodes.forEach(node -> node.host.kill());
        nodes.forEach(Node::start);
        awaitReady();
    }

    void startVenue() {
        startVenue(VenueSettings.Finality.valueOf(
                settings.apply(0).venues().get(0).terms().finality().name()));
    }

    /** The desk is not told. */
    /** Restarts the venue with other settings, given as in its file. */
    void restartVenueWith(Map<String, ?> keys) {
        venueHost.kill();
        venueHost = venueHost.machine().start();
        venue = openVenue("alder", venueHost, new ObjectMapper().convertValue(keys, VenueSettings.class));
    }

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
        return new Venue(host, configOf(name, venueContracts, terms));
    }

    private static VenueConfig configOf(String name, int contracts, VenueSettings terms) {
        return new VenueConfig(
                name,
                1,
                0,
                new Address(name, 1),
                new Address(name, 2),
                null,
                null,
                Path.of("/r"),
                contracts,
                null,
                1,
                0,
                null,
                terms,
                null);
    }

    /** Alder's record so far. */
    String venueRecord() {
        runFor(100);
        Disk.File file = venueHost.disk().open(Path.of("/r"));
        ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
        file.read(bytes, 0);
        return new String(bytes.array(), StandardCharsets.UTF_8);
    }

    void offerAt(String price) {
        offerAt("C0", price);
    }

    void offerAt(String contract, String price) {
        offer(venue, contract, price);
    }

    private static void offer(Venue venue, String contract, String price) {
        OtherOrders.Order plenty = new OtherOrders.Order(new BigDecimal(price), 1_000_000);
        venue.loop().execute(() -> venue.setBook(contract, new OtherOrders(List.of(), List.of(plenty))));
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

    private static RouterSettings forgetful(
            int id,
            Finality finality,
            ArchiveOptions archive,
            int shards,
            int count,
            VenueAdapter adapter,
            String... venues) {
        FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
        return forgetful(
                id,
                archive,
                shards,
                count,
                Stream.of(venues)
                        .map(name -> new RouterSettings.VenueEndpoint(
                                new VenueTerms(name, finality, 100, 100_000, 0, free),
                                adapter,
                                new VenueAddress(name, new Address(name, 1), new Address(name, 2), Map.of()),
                                null))
                        .toList());
    }

    private static RouterSettings forgetful(
            int id, ArchiveOptions archive, int shards, int count, List<RouterSettings.VenueEndpoint> venues) {
        Stream<String> contracts = shards == 1 ? Stream.of("C0") : Stream.of("C0", onAnotherShard(shards));
        DeskChange desk = new DeskChange.Together(List.of(
                new DeskChange.PutContracts(
                        contracts.map(name -> new Contract(name, "", List.of())).toList()),
                new DeskChange.PutTraders(List.of(ANN))));
        return new RouterSettings(
                new Membership(
                        id,
                        IntStream.range(0, count)
                                .mapToObj(router -> new Address("r" + router, 1))
                                .toList(),
                        shards,
                        shards == 1 && count == 5 ? 5 : 3),
                Path.of("/data"),
                Path.of("/shm"),
                null,
                Options.DEFAULT.withSnapshotEntries(20).withSegmentBytes(16 << 10),
                venues,
                () -> desk,
                0,
                archive,
                AnswerOptions.DEFAULT,
                Batching.DEFAULT);
    }

    /** A router's machine, and the process on it. */
    final class Node {
        final int id;
        final Machine machine;
        VirtualHost host;
        Router router;
        /** While this is set, the archive's writer does nothing. */
        boolean archiveStalled;

        /** The archive's next read sees the store as it is, and takes this long to say so. */
        long nextReadMillis;

        /** From its next start, its file gives closed ports for its peers. */
        boolean cannotDial;

        boolean lacksFirstDesk;

        /** From its next start, in place of the usual one. */
        DeskChange firstDesk;

        /** From its next start, its file gives its venues this logonName. */
        String logonName;

        /** From its next start, it logs on to its venues with this password. */
        String password;

        /** While this is set, nothing passes on the connections that it opens to its peers. */
        boolean dialsCut;

        private Runnable release;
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
            router = new Router(withStallableArchive(), ownSettings(), Tactics.STANDARD, stores.apply(host));
            loop = host.newLoop("api");
            front = router.front(loop);
        }

        private RouterSettings ownSettings() {
            RouterSettings all = settings.apply(id);
            Membership listed = all.membership();
            List<Address> peers = IntStream.range(0, nodes.size())
                    .mapToObj(peer -> cannotDial && peer != id
                            ? new Address("r" + peer, 2)
                            : listed.routers().get(peer))
                    .toList();
            return new RouterSettings(
                    new Membership(id, peers, listed.shards(), listed.replicas(), listed.founders()),
                    all.dataDir(),
                    all.witnessDir(),
                    all.peerTls(),
                    all.replication(),
                    all.venues().stream()
                            .map(venue -> new RouterSettings.VenueEndpoint(
                                    logonName == null
                                            ? venue.terms()
                                            : venue.terms().loggingOnAs(logonName),
                                    venue.adapter(),
                                    new VenueAddress(
                                            venue.address().name(),
                                            venue.address().orders(),
                                            venue.address().feed(),
                                            venue.address().settings(),
                                            password),
                                    venue.tls()))
                            .toList(),
                    lacksFirstDesk || firstDesk != null ? () -> firstDesk : all.firstDesk(),
                    all.keepInMemoryMillis(),
                    all.archive(),
                    all.answers(),
                    all.batching());
        }

        private Host withStallableArchive() {
            InvocationHandler calls = (proxy, method, arguments) -> {
                Object result = method.invoke(host, arguments);
                Object worker = method.getName().equals("newWorker") ? arguments[0] : "";
                if (result instanceof Network network) {
                    return withCuttableDials(network);
                } else if (worker.equals("archive-read-0")) {
                    return slowable((Executor) result);
                }
                return worker.equals("archive-write-0") ? stallable((Executor) result) : result;
            };
            return (Host) Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, calls);
        }

        private Network withCuttableDials(Network real) {
            return new Network() {
                @Override
                public Listener listen(Loop on, Address address, Supplier<Connection.Handler> handlers) {
                    return real.listen(on, address, handlers);
                }

                @Override
                public void connect(Loop on, Address address, Connection.Handler handler) {
                    boolean toPeer = address.host().matches("r\\d+");
                    (toPeer ? new SeverableNetwork(real, () -> dialsCut) : real).connect(on, address, handler);
                }
            };
        }

        private Executor stallable(Executor worker) {
            Deque<Runnable> waiting = new ArrayDeque<>();
            release = () -> {
                while (!archiveStalled && !waiting.isEmpty()) {
                    worker.execute(waiting.remove());
                }
            };
            return task -> {
                waiting.add(task);
                release.run();
            };
        }

        /** A virtual thread that has waited for a disk runs ahead of the world, and only its answer is late. */
        private Executor slowable(Executor worker) {
            return task -> worker.execute(() -> {
                if (nextReadMillis > 0) {
                    Machine slow = world.machine("slow disk");
                    slow.disk().setSyncDelay(exactly(nextReadMillis));
                    nextReadMillis = 0;
                    slow.start().disk().open(Path.of("/file")).sync();
                }
                task.run();
            });
        }

        void releaseArchive() {
            archiveStalled = false;
            release.run();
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
