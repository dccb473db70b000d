package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonOut;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** A whole response. */
record HttpAnswer(int status, String contentType, Buffer body) {
    static final String JSON = "application/json";
    private static final CharSequence NO_STORE = HttpHeaders.createOptimized("no-store");
    private static final CharSequence CONTENT_TYPE_OPTIONS = HttpHeaders.createOptimized("x-content-type-options");
    private static final CharSequence NO_SNIFF = HttpHeaders.createOptimized("nosniff");
    private static final int LENGTH_BYTES_MAX = 14;
    private static final Map<Kind, byte[]> HEADS = new ConcurrentHashMap<>();

    private record Kind(int status, String contentType, boolean last) {}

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
        headers(response.setStatusCode(status).headers()::set);
    }

    /** As {@link #send} would put it on the wire. The last answer of a connection says so. */
    ByteBuf encode(ByteBufAllocator buffers, boolean last) {
        byte[] head = HEADS.computeIfAbsent(new Kind(status, contentType, last), unused -> headUpToLength(last));
        ByteBuf out = buffers.directBuffer(head.length + LENGTH_BYTES_MAX + body.length())
                .writeBytes(head);
        ByteBufUtil.writeAscii(out, body.length() + "\r\n\r\n");
        return out.writeBytes(((BufferInternal) body).getByteBuf());
    }

    private byte[] headUpToLength(boolean last) {
        StringBuilder head = new StringBuilder("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n");
        headers((name, value) -> head.append(name).append(": ").append(value).append("\r\n"));
        return head.append(last ? "connection: close\r\n" : "")
                .append("content-length: ")
                .toString()
                .getBytes(StandardCharsets.US_ASCII);
    }

    private void headers(BiConsumer<CharSequence, CharSequence> header) {
        header.accept(HttpHeaders.CACHE_CONTROL, NO_STORE);
        header.accept(CONTENT_TYPE_OPTIONS, NO_SNIFF);
        if (!contentType.isEmpty()) {
            header.accept(HttpHeaders.CONTENT_TYPE, contentType);
        }
        switch (status) {
            case 401 -> header.accept("www-authenticate", "Bearer");
            case 429, 503 -> header.accept("retry-after", "1");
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
