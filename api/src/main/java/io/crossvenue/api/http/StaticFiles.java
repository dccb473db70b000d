package io.crossvenue.api.http;

import io.crossvenue.core.RefusalCode;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The console and the OpenAPI document, from the class path. Vert.x's own handler would unpack them into a folder. */
final class StaticFiles {
    /** No part can be "..", so no path leaves the console's folder. */
    static final String CONSOLE_PATHS = "/|(?:/[\\w-]{1,64}){1,4}\\.(?:html|js|css|svg|png)";

    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml",
            "png", "image/png",
            "json", HttpAnswer.JSON);

    private final String policy;

    StaticFiles(String contentSecurityPolicy) {
        this.policy = contentSecurityPolicy;
    }

    CompletableFuture<HttpAnswer> openApi(HttpCall call) {
        return call.offLoop(() -> read("/openapi.json"));
    }

    CompletableFuture<HttpAnswer> console(HttpCall call) {
        String path = call.normalizedPath();
        call.request()
                .response()
                .putHeader("content-security-policy", policy)
                .putHeader("referrer-policy", "no-referrer");
        return call.offLoop(() -> read("/console" + (path.equals("/") ? "/index.html" : path)));
    }

    private static HttpAnswer read(String resource) throws IOException {
        String type = TYPES.get(resource.substring(resource.lastIndexOf('.') + 1));
        try (InputStream in = StaticFiles.class.getResourceAsStream(resource)) {
            if (in == null || type == null) {
                throw new Problem(RefusalCode.NOT_FOUND, "the console has no such file");
            }
            return new HttpAnswer(200, type, Buffer.buffer(in.readAllBytes()));
        }
    }
}
