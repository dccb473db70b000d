package io.crossvenue.router.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Tables;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.ArchiveOptions;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The archives of one shard on virtual machines, with real peer links and no Raft: the test plays the ledgers. */
final class Archives {
    static final Path FOLDER = Path.of("/archive");

    private static final Path DATA = Path.of("/data");

    final World world;
    final List<Node> nodes = new ArrayList<>();

    private final List<Address> addresses;

    Archives(long seed, int replicas) {
        world = new World(seed);
        addresses = IntStream.range(0, replicas)
                .mapToObj(id -> new Address("n" + id, 7100))
                .toList();
        for (int id = 0; id < replicas; id++) {
            nodes.add(new Node(id));
        }
    }

    void runFor(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    long count(ArchiveEvent event) {
        return world.counts().entrySet().stream()
                .filter(entry -> entry.getKey().endsWith(event.name()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    final class Node {
        final Machine machine;
        long retentionMillis = ArchiveOptions.DEFAULT.retentionMillis();
        UnaryOperator<Tables> wrap = tables -> tables;
        VirtualHost host;
        ShardArchive archive;

        private final Membership membership;
        private Loop loop;

        private Node(int id) {
            machine = world.machine("n" + id);
            membership = new Membership(id, addresses, 1, addresses.size());
            host = machine.start();
            Replication.create(host.disk(), DATA, "K7Q2M9XA", membership);
            restart();
        }

        void restart() {
            host.kill();
            host = machine.start();
            loop = host.newLoop("shard");
            Peers peers = new Replication(host, host.network(null), membership, DATA, Path.of("/shm"), Options.DEFAULT)
                    .peers();
            OrderStore.Factory stores = folder -> new OrderStore(wrap.apply(new DiskTables(host.disk(), folder)));
            archive = new ShardArchive(
                    host,
                    loop,
                    peers,
                    membership,
                    0,
                    stores,
                    FOLDER,
                    ArchiveOptions.DEFAULT.withRetentionMillis(retentionMillis));
        }

        void restartEmpty() {
            host.kill();
            host = machine.start();
            host.disk().delete(FOLDER);
            restart();
        }

        void run(Consumer<Archive> call) {
            loop.execute(() -> call.accept(archive));
        }

        void add(List<Order> orders) {
            run(to -> Finished.packed(orders).forEach(to::add));
        }

        /** As a ledger does when it takes up a snapshot that has evicted the first n orders. */
        void restored(long n) {
            run(to -> to.restored(Finished.version(n)));
        }

        /** As a ledger does when it has replayed its log, and has no more to come. */
        void replayed(long evicted, List<Order> orders) {
            restored(evicted);
            add(orders);
            run(to -> to.addedThrough(Long.MAX_VALUE));
            runFor(1);
        }

        <T> T read(Function<FinishedOrders, T> read) {
            CompletableFuture<T> result = new CompletableFuture<>();
            run(from -> from.read(Archive.Urgency.BACKGROUND, read, result::complete));
            assertThat(world.runUntil(result::isDone, Duration.ofSeconds(5))).isTrue();
            return result.join();
        }

        /** It has just these orders, and the holdings of all from the very first. */
        void assertHas(long first, long last) {
            assertThat(archive.storedThrough()).isEqualTo(Finished.version(last));
            List<Order> stored = read(Archives::everything);
            assertThat(stored).isEqualTo(Finished.range(first, last));
            long held = Sizes.whole(read(orders -> orders.holding("T0", "C0").netYes()));
            assertThat(held).isEqualTo(Finished.heldByT0(last));
        }
    }

    private static List<Order> everything(FinishedOrders orders) {
        List<Order> all = new ArrayList<>();
        for (List<Order> page = orders.after(0, 1_000);
                !page.isEmpty();
                page = orders.after(all.get(all.size() - 1).version(), 1_000)) {
            all.addAll(page);
        }
        return all;
    }
}
