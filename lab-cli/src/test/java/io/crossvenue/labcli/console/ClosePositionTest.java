package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.Terminal;
import io.crossvenue.labcli.TestCluster;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.Keys;

@InBrowser
class ClosePositionTest extends ConsoleFixture {
    private static final String CONFIRM = "dialog button[type=submit]";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);

    ClosePositionTest() {
        super(CLUSTER);
    }

    @Test
    void itShowsWhatWouldCloseWhereThePositionIsHeldAndSaysWhatDid() throws Exception {
        CLUSTER.setBook("birch", "C0", "0.48 500", "");
        open(0, "C0", "0.40 30, 0.20 50", "", "alder 100");
        browser.sees("dialog", "alder", "80 of 100 would close");
        assertThat(browser.texts("dialog").toString()).doesNotContain("birch");

        browser.type("dialog [name=sell]", "0.45", Keys.ENTER);
        browser.sees("dialog .problem", "Nothing traded", "No venue showed more free size within the limit");
        browser.press("0.35");
        browser.sees("dialog", "30 of 100 would close");
        browser.press(Keys.ENTER);

        browser.sees("dialog", "Closed 30 of 100", "Sold 30 at 0.38", "to sell 70 YES");
    }

    @Test
    void aFractionThatItsVenueCannotTradeWouldNotClose() throws Exception {
        terminal.ok("admin trader T12");
        CLUSTER.setBook("alder", "C12", "0.40 500", "");
        terminal.ok("admin adjust T12 C12 alder 10.5 0.40 --id fraction");
        browser.signIn(url(0) + "/#positions", CLUSTER.info().operatorKey());
        browser.click("#close-for");
        browser.type("dialog [name=trader]", "T12");
        browser.type("dialog [name=contract]", "C12", Keys.ENTER);

        browser.sees("dialog", "10 of 10.5 would close");
    }

    @Test
    void enterAloneNeverClosesAtAnyPrice() throws Exception {
        open(1, "C1", "0.40 50, 0.02 1000", "", "alder 100");

        browser.type("dialog [name=sell]", "0", Keys.ENTER, Keys.ENTER);
        browser.sees("dialog", "sells at any price", "Not sent yet");
        assertThat(savedOrders(1)).isEmpty();
        browser.click("dialog button[type=submit]");

        browser.seesNo("dialog");
        browser.sees("#close-result", "C1", "Closed 100 of 100", "Sold 100 at 0.20");
        assertThat(savedOrders(1).at("/0/filled").asInt()).isEqualTo(100);
    }

    @Test
    void neitherSideGoesWhileTheOtherWouldBeRefused() throws Exception {
        terminal.ok("admin limits --trader T2 --distance 0.10");
        CLUSTER.setBook("birch", "C2", "", "0.50 500");
        open(2, "C2", "0.40 500", "0.52 500", "alder 100", "birch -100");

        browser.type("dialog [name=sell]", "0.35");
        browser.type("dialog [name=buy]", "60", Keys.ENTER);
        browser.sees("dialog .problem", "Limit is in dollars");
        browser.press("0.90", Keys.ENTER);
        browser.sees("dialog .problem", "market");

        browser.sees("dialog", "selling NO at 0.1000");
        assertThat(savedOrders(2)).isEmpty();
    }

    @Test
    void itFollowsThePositionAndOutlastsFailedReads() throws Exception {
        open(3, "C3", "0.40 500", "", "alder 100");
        terminal.ok("admin adjust T3 C3 alder 50 0.40 --id more");
        browser.sees("dialog", "to sell 150 YES");
        browser.run("""
                const real = fetch;
                let failures = 3;
                window.fetch = (url, options) => url.endsWith("/v1/me") && failures-- > 0 ? Promise.reject(new Error("lost")) : real(url, options);
                """);

        browser.type("dialog [name=sell]", "0.35", Keys.ENTER);

        browser.seesNo("dialog");
        assertThat(savedOrders(3))
                .extracting(order -> order.path("filled").asInt())
                .containsExactly(150);
    }

    @Test
    void aHedgeClosesInTurnsSoASideThatFailsLeavesATenthOfItOpen() throws Exception {
        CLUSTER.setBook("birch", "C4", "", "0.50 5000");
        open(4, "C4", "0.40 5000", "", "alder 800", "birch -800");
        String bid = terminal.json("buy C4 800 0.10 --tif gtc --venues birch --as T4")
                .path("orderId")
                .asText();
        browser.sees("dialog", "open orders to buy 800");

        browser.type("dialog [name=sell]", "0.35");
        browser.type("dialog [name=buy]", "0.60", Keys.ENTER);
        browser.sees("dialog", "Closed 80 of 1,600", "to sell 720 YES");

        terminal.ok("cancel " + bid + " --as T4");
        browser.click("dialog button[type=submit]");
        browser.seesNo("dialog");
        assertThat(savedOrders(4))
                .filteredOn(order -> order.path("filled").asInt() > 0)
                .allMatch(order -> order.path("size").asInt() <= 160);
    }

    @Test
    void aCloseThatMayStillTradeHoldsBackTheNextEvenAfterAReload() throws Exception {
        open(5, "C5", "0.40 100", "", "alder 300");
        browser.sees("dialog", "100 of 300 would close");
        CLUSTER.control("alder", "POST", "/events", Map.of("do", "venueStall"));
        try {
            browser.type("dialog [name=sell]", "0.35", Keys.ENTER);
            browser.sees("dialog .problem", "may still trade");
            browser.click(CONFIRM);
            browser.sees("dialog .problem", "No new order was sent", "may still trade");

            browser.reload();
            browser.sees("#doubts", "In doubt: Close your position in C5", "may still trade");
            browser.click("#own-positions tbody button");
            browser.type("dialog [name=sell]", "0.35", Keys.ENTER);
            browser.sees("dialog .problem", "No new order was sent", "may still trade");
        } finally {
            CLUSTER.control("alder", "POST", "/events", Map.of("do", "undo"));
        }

        browser.sees("dialog", "closed 100 of 300", "to sell 200 YES");
        browser.click(CONFIRM);
        browser.sees("dialog .problem", "No new order was sent", "closed 100 of 300");
        assertThat(savedOrders(5)).hasSize(1);

        CLUSTER.setBook("alder", "C5", "0.40 500", "");
        browser.sees("dialog", "200 of 200 would close");
        browser.click(CONFIRM);
        browser.seesNo("dialog, #doubts p");
    }

    @Test
    void aCloseThatAReloadCutsShortSaysWhatItNeverSent() throws Exception {
        CLUSTER.setBook("birch", "C8", "", "0.50 5000");
        terminal.ok("admin trader T7");
        CLUSTER.setBook("alder", "C8", "0.40 5000", "");
        terminal.ok("admin adjust T7 C8 alder 800 0.40 --id long");
        terminal.ok("admin adjust T7 C8 birch -800 0.40 --id short");
        browser.signIn(url(0) + "/#positions", CLUSTER.info().operatorKey());
        browser.click("#close-for");
        browser.type("dialog [name=trader]", "T7");
        browser.type("dialog [name=contract]", "C8", Keys.ENTER);
        Browser.eventually(() -> assertThat(browser.texts("dialog p.faint"))
                .filteredOn(preview -> preview.contains("800 of 800 would close"))
                .hasSize(2));
        browser.hold("POST /v1/admin/traders/T7/orders");
        browser.type("dialog [name=sell]", "0.35");
        browser.type("dialog [name=buy]", "0.60", Keys.ENTER);
        browser.awaitHeld();

        browser.reload();

        browser.sees("#doubts", "closed 80 of 80", "The close stopped there, and sent no order for the other 1,520.");
    }

    @Test
    void whatCannotBeTradedIsNeitherPreviewedNorInTheBook() throws Exception {
        terminal.ok("admin trader T6");
        CLUSTER.setBook("alder", "C6", "0.40 500", "");
        terminal.ok("admin adjust T6 C6 alder 100 0.40 --id six");
        browser.signIn(url(0) + "/#positions", CLUSTER.info().operatorKey());
        browser.click("#close-for");
        browser.type("dialog [name=trader]", "T6");
        browser.type("dialog [name=contract]", "C6", Keys.ENTER);
        browser.sees("dialog", "100 of 100 would close");

        terminal.ok("admin kill contract C6");
        browser.sees("dialog", "Nothing can close while the kill switch is on for contract C6");
        terminal.ok("admin unkill contract C6");
        terminal.ok("admin kill venue alder");
        try {
            browser.sees("dialog", ", 0 of 100 would close");
            operate(
                    "PATCH",
                    "/v1/admin/contracts/C6",
                    Map.of("closesAt", Instant.now().toString()));
            browser.sees("dialog", "Nothing can close, because C6 is closed");

            CLUSTER.setBook("alder", "C7", "0.40 500", "");
            openContract(1, CLUSTER.key(0), "C7");
            browser.sees("#tops li", "alder", "Killed");
            browser.seesNo("#bids tr");
        } finally {
            terminal.ok("admin unkill venue alder");
        }
        browser.sees("#bids tr", "alder", "0.4000");
    }

    @Test
    void theWaitForAReopeningIsShownOnEveryPageAndInPlaceOfPreviews() throws Exception {
        CLUSTER.setBook("alder", "C9", "0.40 500", "");
        terminal.ok("admin adjust operator C9 alder 100 0.40 --id nine");
        openContract(0, CLUSTER.info().operatorKey(), "C9");
        browser.press("s10", Keys.TAB, "0.35");
        browser.sees("#preview-body", "Fills now");
        browser.run("""
                const real = fetch;
                window.waiting = true;
                window.fetch = async (url, options) => {
                    const answer = await real(url, options);
                    return url.endsWith("/v1/status") ? Response.json({...await answer.json(), awaitsReopen: waiting}) : answer;
                };
                """);

        browser.sees("#reopen-banner", "crossvenue admin reopen");
        browser.sees("#preview-body", "crossvenue admin reopen");
        browser.click("#to-positions");
        browser.click("#own-positions tbody button");
        browser.sees("dialog", "crossvenue admin reopen");

        browser.run("waiting = false");
        browser.seesNo("#reopen-banner");
        browser.sees("dialog", "would close");
    }

    private void open(int trader, String contract, String bids, String asks, String... parts) throws Exception {
        CLUSTER.setBook("alder", contract, bids, asks);
        terminal.await("book " + contract, "alder");
        for (String part : parts) {
            terminal.ok(
                    "admin adjust T%d %s %s 0.40 --id %s".formatted(trader, contract, part, contract + part.charAt(0)));
        }
        browser.signIn(url(0) + "/#positions", CLUSTER.key(trader));
        browser.click("#own-positions tbody button");
    }
}
