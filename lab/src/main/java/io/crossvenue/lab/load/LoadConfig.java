package io.crossvenue.lab.load;

import io.crossvenue.platform.Address;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The file that {@code load} reads. Paths are relative to its folder.
 *
 * @param tradersFile CSV with the columns {@code name} and {@code key}, for T0 onward
 * @param venues each venue's control URL, by which its fair prices are started and its events played
 * @param authority the certificate to trust, if the routers use TLS
 * @param operatorKeyFile holds the key with which the scenario's shards are added
 */
public record LoadConfig(
        String scenario,
        List<Router> routers,
        String tradersFile,
        Map<String, URI> venues,
        String record,
        @Nullable String authority,
        @Nullable String operatorKeyFile) {
    public LoadConfig {
        required("scenario", scenario);
        required("routers", routers == null || routers.isEmpty() ? null : routers);
        required("tradersFile", tradersFile);
        required("venues", venues);
        record = Objects.requireNonNullElse(record, "client.jsonl");
        if (routers.stream().anyMatch(Router::secure)) {
            required("authority", authority);
        }
    }

    private static void required(String key, @Nullable Object value) {
        if (value == null) {
            throw new IllegalArgumentException(key + " is missing");
        }
    }

    /** Where traders reach one router. FIX is inside TLS if HTTP is. */
    public record Router(URI http, Address fix) {
        public Router {
            required("http", http);
            required("fix", fix);
            if (!String.valueOf(http.getScheme()).matches("https?") || http.getHost() == null || http.getPort() < 0) {
                throw new IllegalArgumentException("http must be like https://host:8100, not " + http);
            }
        }

        boolean secure() {
            return http.getScheme().equals("https");
        }
    }
}
