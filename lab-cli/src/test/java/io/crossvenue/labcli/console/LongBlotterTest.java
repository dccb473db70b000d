package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Times a long blotter, and prints the figures. It takes a minute or two, so it runs only when asked for. */
@InBrowser
@EnabledIfSystemProperty(named = "blotter.orders", matches = "\\d+")
class LongBlotterTest {
    /** Scrolls five rows in each of 600 frames, and returns the times between them, sorted. */
    private static final String SCROLL = """
            const rows = document.getElementById("blotter-rows");
            const gaps = [];
            for (let last = await new Promise(requestAnimationFrame); gaps.length < 600; last += gaps.at(-1)) {
                rows.scrollTop += 120;
                gaps.push(await new Promise(requestAnimationFrame) - last);
            }
            return gaps.sort((a, b) => a - b).map(gap => gap.toFixed(1));
            """;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void everyOrderIsListedButOnlyThoseInViewAreDrawn(@TempDir Path downloads) throws IOException {
        int orders = Integer.getInteger("blotter.orders");
        CLUSTER.call(0, "PATCH", "/v1/admin/limits", CLUSTER.info().operatorKey(), Map.of("messagesPerSec", "none"));
        CLUSTER.setBook("alder", "C0", "", "0.50 1000000");
        IntStream.range(0, orders).parallel().forEach(LongBlotterTest::buy);

        try (Browser browser = new Browser(downloads)) {
            long start = System.nanoTime();
            browser.signIn(CLUSTER.info().routers().get(0).http(), CLUSTER.key(0));
            browser.sees("#blotter-rows .row", "Filled");
            long firstRowsMs = (System.nanoTime() - start) / 1_000_000;
            Browser.eventually(() -> {
                browser.run("document.querySelector('#load-older:not([hidden])')?.click()");
                assertThat(browser.texts("#blotter-count"))
                        .containsExactly(String.format(Locale.ROOT, "%,d orders, 0 open", orders));
            });
            long allRowsMs = (System.nanoTime() - start) / 1_000_000;

            AtomicBoolean scrolling = new AtomicBoolean(true);
            CompletableFuture<Integer> arrivals = CompletableFuture.supplyAsync(() -> {
                int sent = 0;
                while (scrolling.get()) {
                    buy(orders + sent++);
                }
                return sent;
            });
            List<?> frames = (List<?>) browser.run(SCROLL);
            scrolling.set(false);

            System.out.printf(
                    "%,d orders: first rows in %d ms, all in %d ms; frames p50 %s, p99 %s, max %s ms as %d more arrived%n",
                    orders, firstRowsMs, allRowsMs, frames.get(299), frames.get(593), frames.get(599), arrivals.join());
            assertThat(browser.texts("#blotter-rows .row")).hasSizeBetween(10, 50);
        }
    }

    private static void buy(int number) {
        Map<String, Object> order = Map.of(
                "clientOrderId", "order-" + number,
                "contract", "C0",
                "side", "buy",
                "size", 1,
                "limit", "0.55",
                "timeInForce", "ioc");
        CLUSTER.call(0, "POST", "/v1/orders", CLUSTER.key(0), order);
    }
}
