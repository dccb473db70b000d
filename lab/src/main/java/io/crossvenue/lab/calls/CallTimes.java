package io.crossvenue.lab.calls;

import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.lab.cluster.JsonCalls;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.real.RealHost;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Times one trader's calls, one at a time, through each door of a local cluster's follower. */
public final class CallTimes implements AutoCloseable {
    private static final List<String> CALLS = List.of("submit", "amend", "cancel", "list", "book", "quote");
    private static final int FILLERS = 32;

    /** A process takes a hundred times as long as a call. */
    private static final int CALLS_FOR_EACH_COMMAND = 100;

    private final RealHost host = new RealHost();
    private final LocalCluster cluster;
    private final ClusterInfo.Router router;
    private final List<ClusterInfo.Trader> traders;
    private final List<Door> sockets;
    private final Door command;
    private int sent;

    public CallTimes(LocalCluster cluster, Path launcher) {
        this.cluster = cluster;
        traders = cluster.info().traders();
        router = cluster.info().routers().get(cluster.info().routers().size() > 1 ? cluster.follower() : 0);
        Address fix = new Address(URI.create(router.http()).getHost(), router.fixPort());
        sockets = List.of(http(0), new FixDoor(host, fix, traders.get(traders.size() - 1)));
        command = new CommandDoor(launcher, router.http(), traders.get(0).key());
    }

    public static String heading() {
        return line("desk", "door", CALLS);
    }

    /** Reports a line for each door: the median and the 99th percentile of each call, in milliseconds. */
    public void time(String desk, int rounds, Consumer<String> report) {
        for (Door door : sockets) {
            time(door, 2 * rounds); // To warm up.
            report.accept(line(desk, door.name(), time(door, rounds)));
        }
        int commands = Math.max(1, rounds / CALLS_FOR_EACH_COMMAND);
        time(command, commands); // The first has the launcher archive its classes.
        report.accept(line(desk, command.name(), time(command, commands)));
    }

    /** Leaves this many orders resting, spread over the traders and the contracts. */
    public void fill(int orders) {
        ExecutorService fillers = Executors.newFixedThreadPool(FILLERS);
        try {
            JsonCalls.await(CompletableFuture.allOf(IntStream.range(0, orders)
                    .mapToObj(n -> CompletableFuture.runAsync(() -> rest(n), fillers))
                    .toArray(CompletableFuture[]::new)));
        } finally {
            fillers.shutdownNow();
        }
    }

    @Override
    public void close() {
        host.close();
    }

    private void rest(int n) {
        http(n % traders.size())
                .submit(
                        "rest-" + n,
                        Scenario.contractName(n % cluster.scenario().contracts()));
    }

    private HttpDoor http(int trader) {
        return new HttpDoor(cluster.calls(), router.http(), traders.get(trader).key());
    }

    private List<String> time(Door door, int rounds) {
        Map<String, List<Long>> ns = new HashMap<>();
        for (int round = 0; round < rounds; round++) {
            String id = "timed-" + sent++;
            String[] orderId = {""};
            time(ns, "submit", () -> orderId[0] = door.submit(id));
            time(ns, "amend", () -> door.amend(id, orderId[0]));
            time(ns, "cancel", () -> door.cancel(id, orderId[0]));
            door.reads().forEach((name, read) -> time(ns, name, read));
        }
        return CALLS.stream()
                .map(name -> figures(ns.getOrDefault(name, List.of())))
                .toList();
    }

    private static void time(Map<String, List<Long>> ns, String name, Runnable call) {
        long start = System.nanoTime();
        call.run();
        ns.computeIfAbsent(name, first -> new ArrayList<>()).add(System.nanoTime() - start);
    }

    private static String figures(List<Long> ns) {
        List<Long> sorted = ns.stream().sorted().toList();
        return ns.isEmpty()
                ? "-"
                : "%.1f / %.1f".formatted(sorted.get(ns.size() / 2) / 1e6, sorted.get(ns.size() * 99 / 100) / 1e6);
    }

    private static String line(String desk, String door, List<String> cells) {
        StringBuilder line = new StringBuilder("%-6s %-8s".formatted(desk, door));
        cells.forEach(cell -> line.append("%17s".formatted(cell)));
        return line.toString();
    }
}
