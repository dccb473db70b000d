package io.crossvenue.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.config.Text;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which routers to call, and with whose key. */
final class ClusterOptions {
    @Option(
            names = "--url",
            paramLabel = "URL[,URL...]",
            description = "Routers to try in turn. Default: those of --cluster, or CROSSVENUE_URL.")
    List<String> urls = List.of();

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "Other users of this machine can see it; prefer --key-file or CROSSVENUE_KEY.")
    @Nullable
    String key;

    @Option(names = "--key-file", paramLabel = "FILE", description = "A file that holds only the key.")
    @Nullable
    Path keyFile;

    @Option(
            names = "--ca",
            paramLabel = "PEM",
            defaultValue = "${env:CROSSVENUE_CA}",
            description = "The authority that signed the routers' certificates. Default: CROSSVENUE_CA.")
    @Nullable
    Path authority;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description =
                    "The cluster.json that 'up' wrote, or its folder, for URLs and keys. Default: CROSSVENUE_CLUSTER.")
    @Nullable
    Path cluster;

    @Option(
            names = "--as",
            paramLabel = "TRADER",
            description =
                    "Whose key to take from cluster.json. Default: the first trader's, or the operator's for admin.")
    @Nullable
    String trader;

    private final Map<String, String> environment;

    ClusterOptions() {
        this(System.getenv());
    }

    ClusterOptions(Map<String, String> environment) {
        this.environment = environment;
    }

    ApiClient connect(boolean operator) throws IOException {
        JsonNode described = described();
        List<String> routers = routers(described);
        if (routers.isEmpty()) {
            throw new IllegalArgumentException(
                    "name the routers with --url or CROSSVENUE_URL, or give --cluster cluster.json");
        }
        String chosen = key(described, operator);
        ApiClient client = new ApiClient(routers, chosen, authority);
        if (chosen.equals(described.path("operatorKey").asText())) {
            client.rescueFrom(described
                    .path("routers")
                    .valueStream()
                    .filter(router -> router.has("dataDir"))
                    .collect(Collectors.toMap(
                            router -> router.path("id").asInt(),
                            router -> Path.of(router.path("dataDir").asText()))));
        }
        return client;
    }

    /** An option beats the environment, which may name another cluster. */
    List<String> routers(JsonNode described) {
        String inherited = cluster == null ? environment.get("CROSSVENUE_URL") : null;
        List<String> given = urls.isEmpty() && inherited != null ? List.of(inherited) : urls;
        return given.isEmpty()
                ? described.path("routers").findValuesAsText("http")
                : given.stream()
                        .flatMap(list ->
                                Stream.of(list.replaceFirst("(?<=[^,]),+$", "").split(",", -1)))
                        .toList();
    }

    /** What cluster.json holds; nothing if there is none. */
    JsonNode described() throws IOException {
        String inherited = environment.get("CROSSVENUE_CLUSTER");
        Path named = cluster == null && inherited != null ? Path.of(inherited) : cluster;
        if (named == null) {
            return ApiClient.JSON.createObjectNode();
        }
        Path file = Files.isDirectory(named) ? named.resolve("cluster.json") : named;
        try {
            return ApiClient.JSON.readTree(Files.readAllBytes(file));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(file + " is not a cluster.json", e);
        }
    }

    private String key(JsonNode described, boolean operator) throws IOException {
        String fromEnvironment = environment.get("CROSSVENUE_KEY");
        Refusal.require(
                Stream.of(key, keyFile, trader).filter(Objects::nonNull).count() <= 1,
                "give only one of --key, --key-file and --as");
        if (key != null) {
            return key;
        } else if (keyFile != null) {
            return Text.read(keyFile).strip();
        } else if (trader == null && fromEnvironment != null) {
            return fromEnvironment;
        } else if ((trader == null ? operator : trader.equals("operator")) && described.has("operatorKey")) {
            return described.get("operatorKey").asText();
        }
        for (JsonNode known : described.path("traders")) {
            if (trader == null || trader.equals(known.path("name").asText())) {
                return known.path("key").asText();
            }
        }
        throw new IllegalArgumentException(
                trader == null
                        ? "give a key with CROSSVENUE_KEY or --key-file, or give --cluster cluster.json"
                        : "--as needs a cluster.json that lists the trader '" + trader + "'");
    }
}
