package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.TAB;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A fresh browser for each test, on a real cluster. A script error on the page fails the test. */
abstract class ConsoleFixture {
    static final String ORDER = "#blotter-rows .row";

    @TempDir
    Path downloads;

    Browser browser;

    private final TestCluster cluster;

    ConsoleFixture(TestCluster cluster) {
        this.cluster = cluster;
    }

    @BeforeEach
    void openBrowser() throws IOException {
        browser = new Browser(downloads);
    }

    @AfterEach
    void pageRaisedNoError() {
        try (Browser closing = browser) {
            assertThat(closing.errors()).isEmpty();
        }
    }

    void openContract(int router, String key, String contract) {
        browser.signIn(url(router), key);
        awaitLiveOn(router);
        browser.press("/", contract, ENTER);
        browser.sees("#book-name", contract + " YES");
    }

    /** On a busy machine that router may fail a probe. The console then moves, and only a reload brings it back. It must never leave a sound router. */
    void awaitLiveOn(int router) {
        List<String> wanted = List.of("Live on router " + router);
        Browser.eventually(() -> {
            List<String> shown = browser.texts("#connection.good");
            if (!shown.isEmpty() && !shown.equals(wanted)) {
                if (!browser.ownRouterFailed()) {
                    throw new IllegalStateException("The console left router " + router + " for no cause: " + shown);
                }
                browser.reload();
            }
            assertThat(shown).isEqualTo(wanted);
        });
    }

    void openOperations(int router, String key) {
        browser.signIn(url(router) + "/#operations", key);
        browser.sees("#replicas", "Leader");
    }

    /** Enters a buy of 100 at 0.45 through the API, and returns its id. */
    String rest(String key, String contract) {
        return rest(key, contract, "rest-" + contract);
    }

    String rest(String key, String contract, String clientOrderId) {
        Map<String, Object> order = Map.of(
                "clientOrderId",
                clientOrderId,
                "contract",
                contract,
                "side",
                "buy",
                "size",
                100,
                "limit",
                "0.45",
                "timeInForce",
                "gtc");
        return cluster.call(0, "POST", "/v1/orders", key, order).get("orderId").asText();
    }

    void restBuy() {
        browser.click("#ticket [value=gtc]");
        browser.type("#ticket [name=size]", "50", TAB, "0.45", ENTER);
    }

    /** Sets a venue's book, and waits until the routers show it. */
    void offer(String venue, String contract, String bids, String asks) {
        cluster.setBook(venue, contract, bids, asks);
        Browser.eventually(() -> assertThat(operate("GET", "/v1/books/" + contract, null)
                        .get(asks.isEmpty() ? "bids" : "asks")
                        .findValuesAsText("venue"))
                .contains(venue));
    }

    void submit(int trader, String contract, String side, int size, String limit, String timeInForce, String venue) {
        cluster.call(
                0,
                "POST",
                "/v1/orders",
                cluster.key(trader),
                Map.of(
                        "clientOrderId",
                        UUID.randomUUID().toString(),
                        "contract",
                        contract,
                        "side",
                        side,
                        "size",
                        size,
                        "limit",
                        limit,
                        "timeInForce",
                        timeInForce,
                        "venues",
                        List.of(venue)));
    }

    /** Newest first. */
    JsonNode savedOrders(int trader) {
        return cluster.call(0, "GET", "/v1/orders", cluster.key(trader), null).get("orders");
    }

    /** Waits until a child of the trader's newest order rests, and names its venue. On a slow machine, that child may not be the first. */
    String restingVenue(int trader) {
        List<String> venues = new ArrayList<>();
        Browser.eventually(() -> {
            savedOrders(trader)
                    .at("/0/children")
                    .valueStream()
                    .filter(child -> child.path("state").asText().equals("working"))
                    .forEach(child -> venues.add(child.path("venue").asText()));
            assertThat(venues).isNotEmpty();
        });
        return venues.get(0);
    }

    JsonNode operate(String method, String path, Object body) {
        return cluster.call(0, method, path, cluster.info().operatorKey(), body);
    }

    String url(int router) {
        return cluster.info().routers().get(router).http();
    }

    List<String> downloaded() throws IOException {
        try (Stream<Path> files = Files.list(downloads)) {
            Path csv = files.filter(file -> file.toString().endsWith(".csv"))
                    .findAny()
                    .orElse(null);
            return csv == null ? List.of() : Files.readAllLines(csv);
        }
    }
}
