package io.crossvenue.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Scripted routers for the command line to call. Each publishes the address of a balancer that is down. */
final class StandInRouters implements AutoCloseable {
    static final Instant TIME = Instant.parse("2040-01-01T00:00:00Z");

    private final List<HttpServer> routers = new ArrayList<>();
    final List<String> urls = new ArrayList<>();

    /** It has a leader in reach, and its clock stands at {@link #TIME}. */
    StandInRouters add(HttpHandler calls) throws IOException {
        return add(status(routers.size(), true, TIME), calls);
    }

    StandInRouters add(HttpHandler status, HttpHandler calls) throws IOException {
        HttpServer router = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        router.createContext("/v1/status", status);
        router.createContext("/balancer", exchange -> answer(exchange, 503, ""));
        router.createContext("/", calls);
        router.start();
        routers.add(router);
        urls.add("http://localhost:" + router.getAddress().getPort());
        return this;
    }

    /** It takes connections, and answers nothing. */
    StandInRouters addFrozen() throws IOException {
        return add(exchange -> {}, exchange -> {});
    }

    static HttpHandler status(int id, boolean leaderInReach, Instant time) {
        return exchange -> answer(
                exchange,
                200,
                "{'id':%d,'leaderInReach':%s,'time':'%s','routers':[{'id':0,'http':'B'},{'id':1,'http':'B'}]}"
                        .formatted(id, leaderInReach, time)
                        .replace(
                                "B",
                                "http://localhost:" + exchange.getLocalAddress().getPort() + "/balancer")
                        .replace('\'', '"'));
    }

    String options() {
        return " --key k --url " + String.join(",", urls);
    }

    CommandRun run(String command) {
        return CommandRun.of(command + options());
    }

    static void answer(HttpExchange exchange, int status, String body) throws IOException {
        if (status >= 400 && body.contains("detail")) {
            exchange.getResponseHeaders().set("Content-Type", "application/problem+json");
        }
        exchange.sendResponseHeaders(status, body.length());
        exchange.getResponseBody().write(body.getBytes(UTF_8));
        exchange.close();
    }

    @Override
    public void close() {
        routers.forEach(router -> router.stop(0));
    }
}
