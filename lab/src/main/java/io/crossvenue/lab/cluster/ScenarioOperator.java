package io.crossvenue.lab.cluster;

import io.crossvenue.config.Text;
import io.crossvenue.lab.load.LoadConfig;
import io.crossvenue.lab.scenario.Scenario;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** An operator's calls to a running cluster, which are repeated for about a minute if they fail. */
public record ScenarioOperator(JsonCalls calls, List<String> urls, String key) {
    static final int TRIES = 600;

    private static final long RETRY_MS = 100;

    /** Null if the load's file names no operator's key. */
    public static @Nullable ScenarioOperator of(LoadConfig config, Path file) throws SSLException {
        if (config.operatorKeyFile() == null) {
            return null;
        }
        return new ScenarioOperator(
                config.authority() == null ? new JsonCalls() : new JsonCalls(file.resolveSibling(config.authority())),
                config.routers().stream()
                        .map(router -> router.http().toString())
                        .toList(),
                new String(
                                Text.parse(file.resolveSibling(config.operatorKeyFile()), bytes -> bytes),
                                StandardCharsets.UTF_8)
                        .strip());
    }

    /** Gives each of the scenario's {@code ownShards} a reserved shard. A cluster that is resumed has them already. */
    public void listOnOwnShards(Scenario scenario) {
        for (String contract : scenario.cluster().ownShards()) {
            int shard = scenario.shardOf(contract);
            JsonCalls.await(
                    insist("POST", "placement", Map.of("shards", Map.of("total", shard + 1, "reserved", true))));
            JsonCalls.await(insist("PATCH", "contracts/" + contract, Map.of("shard", shard)));
        }
    }

    /** Asks the routers in turn, until one has an answer. */
    CompletableFuture<Void> insist(String method, String path, Object body) {
        return insist(method, path, body, TRIES);
    }

    private CompletableFuture<Void> insist(String method, String path, Object body, int triesLeft) {
        String url = urls.get(triesLeft % urls.size()) + "/v1/admin/" + path;
        return retried(calls.start(method, url, key, body), triesLeft, () -> insist(method, path, body, triesLeft - 1));
    }

    static CompletableFuture<Void> retried(
            CompletableFuture<?> call, int triesLeft, Supplier<CompletableFuture<Void>> again) {
        return call.thenAccept(answer -> {})
                .exceptionallyComposeAsync(
                        failure -> triesLeft == 1 ? CompletableFuture.failedFuture(failure) : again.get(),
                        CompletableFuture.delayedExecutor(RETRY_MS, TimeUnit.MILLISECONDS));
    }
}
