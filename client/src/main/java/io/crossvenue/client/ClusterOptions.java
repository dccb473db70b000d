package io.crossvenue.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.config.Text;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which routers to call, and with whose key. */
final class ClusterOptions {
    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            defaultValue = "${env:CROSSVENUE_URL}",
            description = "Routers to try in turn. Default: CROSSVENUE_URL.")
    @Nullable
    List<String> urls;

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
            defaultValue = "${env:CROSSVENUE_CLUSTER}",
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

    ApiClient connect(boolean operator) throws IOException {
        JsonNode described = described();
        List<String> routers = urls != null ? urls : described.path("routers").findValuesAsText("http");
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

    /** What cluster.json holds; nothing if there is none. */
    JsonNode described() throws IOException {
        if (cluster == null) {
            return ApiClient.JSON.createObjectNode();
        }
        Path file = Files.isDirectory(cluster) ? cluster.resolve("cluster.json") : cluster;
        try {
            return ApiClient.JSON.readTree(Files.readAllBytes(file));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(file + " is not a cluster.json", e);
        }
    }

    private String key(JsonNode described, boolean operator) throws IOException {
        String fromEnvironment = System.getenv("CROSSVENUE_KEY");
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
