package io.crossvenue.lab.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Occasional JSON calls to routers and venues. Any answer but a 2xx is an {@link IllegalStateException}. */
public final class JsonCalls {
    static final ObjectMapper JSON = new ObjectMapper();

    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final HttpClient client;

    /** A body that is sent as it is. */
    record Csv(String text) {}

    public JsonCalls() {
        client = builder().build();
    }

    /** For routers whose certificates this authority signed. */
    JsonCalls(Path authority) throws SSLException {
        JdkSslContext trusting = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .build();
        client = builder().sslContext(trusting.context()).build();
    }

    private static HttpClient.Builder builder() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
    }

    public JsonNode call(String method, String url, @Nullable String key, @Nullable Object body) {
        return await(start(method, url, key, body));
    }

    public CompletableFuture<JsonNode> start(String method, String url, @Nullable String key, @Nullable Object body) {
        return send(method, url, key, body).thenApply(answer -> read(method + " " + url, answer));
    }

    /** Leaves the answer unparsed. */
    public CompletableFuture<String> send(String method, String url, @Nullable String key, @Nullable Object body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url)).timeout(PATIENCE);
        if (key != null) {
            request.header("Authorization", "Bearer " + key);
        }
        if (body == null) {
            request.method(method, HttpRequest.BodyPublishers.noBody());
        } else if (body instanceof Csv csv) {
            request.header("Content-Type", "text/csv").method(method, HttpRequest.BodyPublishers.ofString(csv.text()));
        } else {
            request.header("Content-Type", "application/json")
                    .method(
                            method,
                            HttpRequest.BodyPublishers.ofString(
                                    JSON.valueToTree(body).toString()));
        }
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .handle((response, failure) -> {
                    if (failure != null) {
                        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                        throw new UncheckedIOException(
                                method + " " + url + " failed: " + cause, new IOException(cause));
                    }
                    return bodyOf(method + " " + url, response);
                });
    }

    /** Like {@code join}, but throws the failure itself. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static String bodyOf(String call, HttpResponse<String> response) {
        if (response.statusCode() / 100 != 2) {
            throw new IllegalStateException(call + " answered " + response.statusCode() + " " + response.body());
        }
        return response.body();
    }

    private static JsonNode read(String call, String answer) {
        try {
            return JSON.readTree(answer);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(call + " did not answer in JSON", e);
        }
    }
}
