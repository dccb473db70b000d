package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Recorder;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster's addresses. Calls go to any router, sick ones included, since those are the likeliest to answer wrongly. */
record Routers(List<URI> urls, HttpClient http, Recorder recorder) {
    static final Duration TIMEOUT = Duration.ofSeconds(4);

    static Routers of(List<URI> urls, @Nullable Trust trust, Recorder recorder) {
        HttpClient.Builder http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
        if (trust != null) {
            http.sslContext(trust.context());
        }
        return new Routers(urls, http.build(), recorder);
    }

    int any() {
        return Chance.between(0, urls.size() - 1);
    }
}
