package io.crossvenue.api.http;

import io.crossvenue.api.http.Problem.HttpCode;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a request's key. It is never in a URL, where proxies and browsers would record it. */
final class BearerKey {
    /** Browsers cannot set a WebSocket's headers, so they offer this subprotocol, and the key as a second one. */
    static final String SUBPROTOCOL = "crossvenue";

    private static final String KEY_SUBPROTOCOL = "bearer.";
    private static final String SCHEME = "Bearer ";

    private BearerKey() {}

    /** The Authorization header, if it holds a key. */
    static @Nullable String header(HttpServerRequest request) {
        String header = request.getHeader(HttpHeaders.AUTHORIZATION);
        return header != null && holdsKey(header) ? header : null;
    }

    static boolean holdsKey(String header) {
        return header.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    }

    /** The key in a header that holds one. */
    static String in(String header) {
        return header.substring(SCHEME.length()).strip();
    }

    /** Its time does not tell where they differ, because behind a proxy traders share connections. */
    static boolean same(String header, String other) {
        if (header.length() != other.length()) {
            return false;
        }
        int difference = 0;
        for (int i = 0; i < header.length(); i++) {
            difference |= header.charAt(i) ^ other.charAt(i);
        }
        return difference == 0;
    }

    static String of(HttpServerRequest request) {
        String header = header(request);
        if (header != null) {
            return in(header);
        }
        return request.headers().getAll("sec-websocket-protocol").stream()
                .flatMap(offers -> Stream.of(offers.split(",")))
                .map(String::strip)
                .filter(offer -> offer.startsWith(KEY_SUBPROTOCOL))
                .map(offer -> decode(offer.substring(KEY_SUBPROTOCOL.length())))
                .findFirst()
                .orElseThrow(() -> new Problem(
                        HttpCode.BAD_KEY, "the key is missing: send the header 'Authorization: Bearer KEY'"));
    }

    private static String decode(String encoded) {
        try {
            return new String(Base64.getUrlDecoder().decode(encoded), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException e) {
            throw new Problem(HttpCode.BAD_KEY, "the key in the bearer subprotocol is not base64url");
        }
    }
}
