package io.crossvenue.lab.calls;

import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.lab.cluster.JsonCalls;
import io.crossvenue.lab.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Times one trader's acknowledgements, open loop and on every router in turn, beside each of the {@link Nuisances}.
 *
 * <p>The bystander sends 100 orders a second. The others amend 200 quotes 2,000 times a second, get 60,000 fills for
 * one order, rest 20,000 orders under a position limit, and list 50,000 in a loop.
 */
public final class Bystander {
    private static final int PER_SEC = 100;
    private static final String ROW = "%-28s %7s %7s %7s %8s  %s";

    /** Its own connections and thread, so that it waits behind nobody in the client. */
    private final JsonCalls calls = new JsonCalls();

    private final ClusterInfo cluster;
    private final Nuisances nuisances;
    private int sent;

    public Bystander(LocalCluster cluster) {
        this.cluster = cluster.info();
        nuisances = new Nuisances(cluster);
    }

    public void time(Consumer<String> report) {
        report.accept(ROW.formatted("beside", "p50", "p99", "max", "refused", "achieved"));
        report.accept(beside("a cold start", nuisances::warmUp));
        report.accept(beside("nothing", nuisances::idle));
        report.accept(beside("amendments", nuisances.quote()));
        report.accept(beside("one order's fills", nuisances.deepenBooks()));
        report.accept(beside("orders under a limit", () -> nuisances.rest(20_000)));
        nuisances.rest(30_000);
        report.accept(beside("lists of 50,000 orders", nuisances::list));
    }

    private String beside(String name, Supplier<String> nuisance) {
        CompletableFuture<String> achieved = CompletableFuture.supplyAsync(nuisance, task -> new Thread(task).start());
        List<CompletableFuture<Long>> answers = new ArrayList<>();
        Pace pace = new Pace(PER_SEC);
        do {
            answers.add(submit(pace.awaitNext()));
        } while (!achieved.isDone());
        long[] micros = answers.stream()
                .map(CompletableFuture::join)
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        if (micros.length == 0) {
            throw new IllegalStateException("beside " + name + ", no order of the bystander's was acknowledged");
        }
        Report.Times ms = Report.Times.of(micros);
        return ROW.formatted(
                name,
                "%.1f".formatted(ms.p50()),
                "%.1f".formatted(ms.p99()),
                "%.1f".formatted(ms.max()),
                answers.size() - micros.length,
                JsonCalls.await(achieved));
    }

    /** Completes with the microseconds from when it was due, or with null if it was not acknowledged. */
    private CompletableFuture<Long> submit(long dueNs) {
        String router = cluster.routers().get(sent % cluster.routers().size()).http();
        Map<String, Object> order = HttpDoor.order("by-" + sent++, Door.CONTRACT, "0.99", 1, "ioc");
        return calls.start(
                        "POST", router + "/v1/orders", cluster.traders().get(0).key(), order)
                .handle((answer, failure) -> failure == null ? (Long) ((System.nanoTime() - dueNs) / 1_000) : null);
    }
}
