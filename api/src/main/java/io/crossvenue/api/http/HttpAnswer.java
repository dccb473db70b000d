package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonOut;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.util.concurrent.CompletableFuture;

/** A whole response. */
record HttpAnswer(int status, String contentType, Buffer body) {
    static final String JSON = "application/json";
    private static final CharSequence NO_STORE = HttpHeaders.createOptimized("no-store");
    private static final CharSequence CONTENT_TYPE_OPTIONS = HttpHeaders.createOptimized("x-content-type-options");
    private static final CharSequence NO_SNIFF = HttpHeaders.createOptimized("nosniff");

    static <T> HttpAnswer json(int status, T value, JsonOut.Shape<T> shape) {
        return new HttpAnswer(status, JSON, JsonOut.render(value, shape));
    }

    static <T> HttpAnswer ok(T value, JsonOut.Shape<T> shape) {
        return json(200, value, shape);
    }

    static HttpAnswer text(String text) {
        return new HttpAnswer(200, "text/plain; charset=utf-8", Buffer.buffer(text));
    }

    static HttpAnswer empty(int status) {
        return new HttpAnswer(status, "", Buffer.buffer(0));
    }

    CompletableFuture<HttpAnswer> now() {
        return CompletableFuture.completedFuture(this);
    }

    void writeHead(HttpServerResponse response) {
        MultiMap headers = response.setStatusCode(status).headers();
        headers.set(HttpHeaders.CACHE_CONTROL, NO_STORE).set(CONTENT_TYPE_OPTIONS, NO_SNIFF);
        if (!contentType.isEmpty()) {
            headers.set(HttpHeaders.CONTENT_TYPE, contentType);
        }
        switch (status) {
            case 401 -> headers.set("www-authenticate", "Bearer");
            case 429, 503 -> headers.set("retry-after", "1");
            default -> {}
        }
    }

    /** Does nothing if the client has gone, or a stream or export has already answered. */
    void send(HttpServerResponse response) {
        if (!response.closed() && !response.headWritten()) {
            writeHead(response);
            response.end(body);
        }
    }
}
