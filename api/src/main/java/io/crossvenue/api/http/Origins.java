package io.crossvenue.api.http;

import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Lets a console that one router served carry on with another. No other site's pages may read an answer. */
final class Origins {
    private static final CharSequence ORIGIN = HttpHeaders.createOptimized("origin");

    private final Set<String> origins = new TreeSet<>();

    Origins(Collection<String> routerUrls) {
        for (String url : routerUrls) {
            String origin = url.replaceFirst("^(https://.*):443$|^(http://.*):80$", "$1$2");
            origins.add(origin);
            origins.add(origin.replace("//127.0.0.1", "//localhost"));
        }
    }

    /** Scripts, styles and images come only from the router that served the page, and data only from the cluster. */
    String contentSecurityPolicy() {
        // A policy has no way to write an IPv6 address.
        String cluster = origins.stream()
                .filter(origin -> !origin.contains("["))
                .map(origin -> " " + origin + " " + origin.replaceFirst("http", "ws"))
                .collect(Collectors.joining());
        return "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; font-src 'self'; "
                + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self'" + cluster;
    }

    /** Marks the response for a page of this cluster. Returns true if that was all that the browser asked for. */
    boolean answersPreflight(HttpServerRequest request) {
        String origin = request.getHeader(ORIGIN);
        if (origin == null || !origins.contains(origin)) {
            return false;
        }
        HttpServerResponse response = request.response()
                .putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
                .putHeader(
                        HttpHeaders.ACCESS_CONTROL_EXPOSE_HEADERS,
                        TimingHeaders.REVISION + ", " + TimingHeaders.CURSOR);
        if (!request.method().equals(HttpMethod.OPTIONS)) {
            return false;
        }
        response.putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, PATCH, DELETE")
                .putHeader(
                        HttpHeaders.ACCESS_CONTROL_ALLOW_HEADERS,
                        String.join(
                                ", ",
                                "authorization",
                                "content-type",
                                TimingHeaders.DECIDED,
                                TimingHeaders.MAY_REPEAT,
                                TimingHeaders.SEQUENCE,
                                TimingHeaders.SEEN))
                .putHeader(HttpHeaders.ACCESS_CONTROL_MAX_AGE, "600");
        HttpAnswer.empty(204).send(response);
        return true;
    }
}
