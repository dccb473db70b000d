package io.crossvenue.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Answers the calls that {@code admin reconcile}, {@code copies} and {@code pick} make, in February 2030. Its JSON is written with single quotes. */
final class StubRouter implements AutoCloseable {
    final List<JsonNode> adjustments = new CopyOnWriteArrayList<>();

    /** By its id: an order, or the code of a 504. Any other order is not found. */
    final Map<String, String> orders = new ConcurrentHashMap<>();

    /** By a lost child's id: how much of RAIN alder has listed as bought. */
    final Map<String, Integer> lostPurchases = new ConcurrentHashMap<>();

    volatile String whyNotListed = "alder has not listed such a child";

    volatile String export;
    volatile String keptSince = "";
    volatile String alerts = "";
    volatile String copies = "";
    volatile String picked = "";
    volatile String positions = "";
    volatile String removedListings = "";
    volatile String contracts = "{'name':'RAIN'},{'name':'SNOW'}";

    private final HttpServer server;

    StubRouter(String export) {
        this.export = export;
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.createContext("/", this::answer);
        server.start();
    }

    CommandRun admin(String command) {
        return CommandRun.of("admin " + command + " --key k --url http://localhost:"
                + server.getAddress().getPort());
    }

    /** Each record is named after its venue. */
    CommandRun reconcile(String options, Path... records) {
        return CommandRun.of(
                "admin reconcile --key k --url http://localhost:"
                        + server.getAddress().getPort() + " " + options,
                Stream.of(records)
                        .map(file -> file.getFileName().toString().replaceFirst("\\..*", "=") + file)
                        .toArray(String[]::new));
    }

    private void answer(HttpExchange call) throws IOException {
        String path = call.getRequestURI().getPath();
        switch (path) {
            case "/v1/status" -> json(call, 200, "{'time':'2030-02-02T00:00:00Z','serving':true}");
            case "/v1/venues" -> json(call, 200, "{'venues':[{'name':'alder'},{'name':'birch'}]}");
            case "/v1/contracts" -> json(call, 200, "{'contracts':[" + contracts + "]}");
            case "/v1/admin/health" -> json(call, 200, "{'shards':[{'alerts':[" + alerts + "]}]}");
            case "/v1/admin/positions" -> json(call, 200, "{'positions':[" + positions + "]}");
            case "/v1/admin/removed-listings" -> json(call, 200, "{'listings':[" + removedListings + "]}");
            case "/v1/admin/fills" -> export(call);
            case "/v1/admin/adjustments" -> adjustments(call);
            case "/v1/admin/copies" -> json(call, 200, "{'forked':true,'copies':[" + copies + "]}");
            case "/v1/admin/copies/pick" -> {
                picked = new String(call.getRequestBody().readAllBytes(), UTF_8);
                json(call, 200, "{'forked':false,'copies':[" + copies + "]}");
            }
            default -> {
                if (path.endsWith("/lost-fills")) {
                    lostFills(call, path.split("/", -1)[4]);
                } else {
                    order(call, orders.get(path.replace("/v1/orders/", "")));
                }
            }
        }
    }

    private void export(HttpExchange call) throws IOException {
        if (!keptSince.isEmpty() && call.getRequestURI().getQuery().compareTo("from=" + keptSince) < 0) {
            json(call, 400, "{'code':'invalid','detail':'orders from then are no longer kept'}");
        } else {
            send(call, 200, export);
        }
    }

    private void adjustments(HttpExchange call) throws IOException {
        if (call.getRequestMethod().equals("POST")) {
            adjustments.add(ApiClient.JSON.readTree(call.getRequestBody()));
            json(call, 200, "{}");
        } else {
            send(call, 200, "{\"adjustments\":" + adjustments + "}");
        }
    }

    private void lostFills(HttpExchange call, String childId) throws IOException {
        if (call.getRequestURI()
                .getQuery()
                .equals("venue=alder&symbol=RAIN&side=buy&size=" + lostPurchases.get(childId))) {
            json(call, 200, "{}");
        } else {
            json(call, 409, "{'code':'conflict','detail':'" + whyNotListed + "'}");
        }
    }

    private static void order(HttpExchange call, String order) throws IOException {
        if (order == null) {
            json(call, 404, "{'code':'not-found','detail':'unknown order'}");
        } else if (order.startsWith("{")) {
            json(call, 200, order);
        } else {
            json(call, 504, "{'code':'" + order + "','lost':true,'detail':'ask an operator to reconcile'}");
        }
    }

    private static void json(HttpExchange call, int status, String body) throws IOException {
        call.getResponseHeaders().add("Content-Type", status == 200 ? "application/json" : "application/problem+json");
        send(call, status, body.replace('\'', '"'));
    }

    private static void send(HttpExchange call, int status, String body) throws IOException {
        // On a kept connection, each answer would wait 40 ms for an acknowledgement.
        call.getResponseHeaders().add("Connection", "close");
        call.sendResponseHeaders(status, 0);
        call.getResponseBody().write(body.getBytes(UTF_8));
        call.close();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
