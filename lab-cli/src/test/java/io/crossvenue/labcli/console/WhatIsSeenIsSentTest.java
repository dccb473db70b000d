package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ARROW_DOWN;
import static org.openqa.selenium.Keys.DELETE;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.TAB;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;

/** Keys typed faster than the answers come. The judge is what the cluster saved for the test's own trader. */
@InBrowser
class WhatIsSeenIsSentTest extends ConsoleFixture {
    private static final AtomicInteger TRADERS = new AtomicInteger();
    private static final String SEARCHES = "GET /v1/contracts$";
    private static final String SUBMITS = "POST /v1/orders$";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("traders=40");

    private final int trader = TRADERS.getAndIncrement();
    private final String key = CLUSTER.key(trader);

    WhatIsSeenIsSentTest() {
        super(CLUSTER);
    }

    @Test
    void anOrderTypedBeforeItsContractIsFoundIsNotSentThenOrLater() {
        browser.open(url(0));
        browser.hold(SEARCHES);
        browser.type("#key", key, ENTER);
        browser.sees("#connection", "Live");

        browser.press("/C12", ENTER, "b100", TAB, "0.55", ENTER);
        browser.sees("#ticket-problem", "Not sent", "No contract is open");
        browser.release();
        browser.sees("#contract-count", "1 contract");
        browser.press(ENTER);
        browser.sees("#keys-banner", "keys are ignored");
        assertThat(saved()).isEmpty();

        browser.press("/C12", ENTER);
        browser.sees("#ticket-contract", "C12");
        browser.press("b100", TAB, "0.55", ENTER);
        browser.sees("#ticket-result", "Buy 100 YES of C12, limit 0.55", "Accepted");
        assertThat(saved()).containsExactly("buy 100 yes C12 0.55");
    }

    @Test
    void noContractIsOpenUntilOneIsPickedSoASearchLostInSigningInTradesNothing() {
        browser.open(url(0));
        browser.hold("GET /v1/venues$");
        browser.type("#key", key, ENTER);
        browser.awaitHeld();
        browser.press("/C12", ENTER);
        browser.release();
        browser.sees("#contract-rows .row", "C0");

        browser.press("b5000", TAB, "0.99", ENTER);
        browser.sees("#ticket-problem", "No contract is open");
        assertThat(saved()).isEmpty();
    }

    @Test
    void keysLostInADialogThatIsSendingStopTheKeyboardUntilAFreshStart() {
        rest(key, "C2");
        openContract(0, key, "C2");
        browser.click(ORDER);
        browser.hold("PATCH");
        browser.press("a200", ENTER, "/C12", ENTER);
        browser.release();
        browser.seesNo("dialog");
        browser.press("b5000", TAB, "0.99", ENTER, DELETE);
        browser.sees("#keys-banner", "keys are ignored");

        browser.press(ESCAPE, DELETE, ESCAPE, "b5000", TAB, "0.99", ENTER);
        browser.sees("#ticket-problem", "No contract is open");
        browser.press("/C12", ENTER);
        buyOnceOpen("C12", 1);
        assertThat(saved("contract", "size", "status"))
                .endsWith("C2 200 working")
                .hasSize(2);
    }

    @Test
    void aSearchWorksFromTheReferenceAndEnterThereAsksFirst() {
        openContract(0, key, "C3");
        browser.press("b7", TAB, "0.55", TAB, TAB, "/C12", ENTER);
        browser.sees("#ticket-contract", "C12");
        browser.press("b8", TAB, "0.56", TAB, TAB, "mine", ENTER);
        browser.sees("#ticket-problem", "Not sent yet");
        browser.sees("#send:focus", "Buy 8 YES of C12, limit 0.56");
        assertThat(saved()).isEmpty();

        browser.press(ENTER);
        browser.sees("#ticket-result", "Accepted");
        assertThat(saved("contract", "size", "clientOrderId")).containsExactly("C12 8 mine");
    }

    /** A browser's own list of options takes keys without the page hearing of them. */
    @Test
    void theTimeInForceKeepsNoKeysFromThePage() {
        openContract(0, key, "C4");
        browser.seesNo("#trade select");
        browser.press("b7", TAB, "0.15", TAB, ARROW_DOWN, TAB, TAB, "10 s");
        assertThat(browser.run("return document.querySelector('[name=life]').value"))
                .isEqualTo("10 s");
        browser.sees("#send", "Buy 7 YES of C4");

        browser.click("#ticket [value=ioc]");
        browser.press("5000", TAB, "0.99", ENTER);
        browser.sees("#keys-banner", "keys are ignored");
        browser.click("#ticket [value=ioc]");
        browser.press("/C12", ENTER);
        buyOnceOpen("C12", 1);
        assertThat(saved()).containsExactly("buy 1 yes C12 0.55");
    }

    @Test
    void theNextOrderIsTypedWholeWhileTheOneBeforeWaitsForItsAnswer() {
        openContract(0, key, "C11");
        browser.hold(SUBMITS);
        browser.press("b10", TAB, "0.55", ENTER);
        browser.sees("#ticket-result", "Buy 10 YES of C11", "Sending");

        browser.press("/C12", ENTER, "ns2");
        browser.sees("#book-name", "C12 NO");
        browser.press("5", TAB, "0.6", ENTER);
        browser.sees("#ticket-problem", "Not sent", "no answer yet");
        browser.release();
        browser.sees("#ticket-result", "Buy 10 YES of C11", "Accepted");
        // Meant as the next order's size, this would have lengthened the limit of the one that was not sent.
        browser.press("5", ENTER);
        browser.sees("#keys-banner", "keys are ignored");
        browser.press("/C12", ENTER);
        browser.sees("#ticket-contract", "C12");
        browser.press("ns25", TAB, "0.65", ENTER);

        browser.sees("#ticket-result", "Sell 25 NO of C12, limit 0.65", "Accepted");
        assertThat(saved()).containsExactly("sell 25 no C12 0.65", "buy 10 yes C11 0.55");
    }

    @Test
    void howeverTheSearchIsLeftOnlyTheContractTypedOrPickedIsTraded() {
        openContract(0, key, "C5");
        browser.press("/C12", ESCAPE);
        buyOnceOpen("C12", 1);
        browser.press("/C13", TAB, ENTER);
        buyOnceOpen("C13", 2);
        browser.press("/C1");
        browser.sees("#book-name", "C1 YES");
        browser.press(ARROW_DOWN, ARROW_DOWN, ARROW_DOWN, ENTER);
        browser.sees("#contract-rows [aria-selected=true]", "C11");
        buyOnceOpen("C11", 3);

        assertThat(saved()).containsExactly("buy 3 yes C11 0.55", "buy 2 yes C13 0.55", "buy 1 yes C12 0.55");
    }

    @Test
    void aNameThatIsMissingOrOnlyPartOfAnotherOrOfATitleOpensNothing() {
        operate("PUT", "/v1/admin/contracts/RAIN120", Map.of("title", "Wet in Oslo", "listings", listedAs("RAIN120")));
        openContract(0, key, "C5");
        for (String name : List.of("C99", "RAIN12", "oslo")) {
            browser.press("/", name, ENTER);
            browser.sees("#contract-count", name.equals("C99") ? "0 contracts" : "1 contract");
            browser.press("b100", TAB, "0.55", ENTER);
            browser.sees("#ticket-problem", "No contract is open");
        }
        assertThat(saved()).isEmpty();

        browser.click("#contract-rows .row");
        browser.sees("#book-name", "RAIN120 YES");
    }

    @Test
    void arrowsPickNothingFromTheRowsOfAnEarlierSearch() {
        openContract(0, key, "C5");
        browser.hold(SEARCHES);
        browser.press("/C1", ARROW_DOWN, ENTER, "b100", TAB, "0.55", ENTER);
        browser.release();
        browser.sees("#contract-count", "11 contracts");

        browser.sees("#ticket-contract", "No contract is open");
        assertThat(saved()).isEmpty();
    }

    @Test
    void anOrderInheritsNoLimitAndANewContractGetsANewTicket() {
        operate("PUT", "/v1/admin/contracts/C30", Map.of("title", "Thirty", "listings", listedAs("THIRTY")));
        openContract(0, key, "C2");
        browser.click("#ticket [value=gtc]");
        browser.press(ESCAPE, "nb5", TAB, "0.10");
        browser.sees("#send", "Buy 5 NO of C2, limit 0.10, GTC");
        browser.press(ENTER);
        browser.sees("#ticket-result", "Accepted");
        browser.press("b5000", ENTER);
        browser.sees("#ticket-problem", "Not sent. Limit is");

        browser.press("/C3");
        browser.sees("#book-name", "C3 YES");
        browser.press(ARROW_DOWN, ENTER);
        buyOnceOpen("C3", 6);

        assertThat(saved("contract", "size", "outcome", "timeInForce")).containsExactly("C3 6 yes ioc", "C2 5 no gtc");
    }

    @Test
    void anAmendmentToAnyPriceIsConfirmedTwice() {
        rest(key, "C3");
        openContract(0, key, "C3");
        browser.click(ORDER);
        browser.press("a", TAB, "1", ENTER, ENTER);
        browser.sees("dialog", "A limit of 1 buys at any price", "Not sent yet");
        assertThat(saved()).containsExactly("buy 100 yes C3 0.45");

        browser.press(TAB, TAB, ENTER);
        browser.sees(ORDER, "1.0000");
        browser.seesNo("dialog");
        browser.press(DELETE);
        browser.sees(ORDER, "Cancelled");
    }

    @Test
    void capitalsWorkAndTheNextOrdersKeysAreNotLostInTheTicket() {
        openContract(0, key, "C6");
        browser.press("NB7", TAB, "0.55", ENTER);
        browser.sees("#ticket-result", "Accepted");
        browser.press("YS8", TAB, "0", ENTER);
        browser.sees("#ticket-result", "Sell 8 YES of C6, limit 0 (any price)", "Accepted");
        browser.press("b9 lots");
        browser.sees("#preview-body", "Size is a whole number");
        browser.sees("#send", "Buy YES of C6");

        assertThat(saved()).containsExactly("sell 8 yes C6 0.00", "buy 7 no C6 0.55");
    }

    @Test
    void thePreviewNeverShowsTheSplitOfEarlierTerms() {
        CLUSTER.setBook("alder", "C7", "", "0.50 500");
        openContract(0, key, "C7");
        browser.press("b10", TAB, "0.55");
        browser.sees("#preview-body", "Fills now 10 ", "Worst price Fee Average net");
        browser.hold("POST /v1/quotes");
        browser.press(ESCAPE, "b400");

        assertThat(browser.texts("#preview-body")).containsExactly("Pricing…");
        browser.release();
        browser.sees("#preview-body", "Fills now 400");
    }

    @Test
    void anAmendmentReplacesWhatIsTypedOverAndLeavesTheRestAsItNowIs() {
        String id = rest(key, "C8");
        openContract(0, key, "C8");
        browser.click(ORDER);
        browser.press("a200", ENTER);
        browser.sees(ORDER, "Buy YES 200 0.4500", "Working");
        browser.seesNo("dialog");

        browser.press("a", TAB, "0.44");
        CLUSTER.call(0, "PATCH", "/v1/orders/" + id, key, Map.of("size", 30));
        Browser.eventually(() -> assertThat(browser.run("return document.querySelector('dialog input').value"))
                .isEqualTo("30"));
        browser.press(ENTER);

        browser.sees(ORDER, "Buy YES 30 0.4400", "Working");
        assertThat(saved()).containsExactly("buy 30 yes C8 0.44");
    }

    @Test
    void theFilterMatchesWholeWordsAndDeleteCancelsNothingThatItHides() {
        String shown = rest(key, "C1");
        String hidden = rest(key, "C14");
        openContract(0, key, "C1");
        browser.sees("#blotter-count", "2 orders");
        browser.awaitStill(ORDER);
        browser.press("o", ARROW_DOWN);
        browser.sees("#detail-name", hidden);

        browser.press("fC1", ESCAPE, DELETE);
        browser.sees("#blotter-count", "1 of 2 orders");
        browser.sees("#detail-body", "Select an order");
        browser.sees("#keys-banner", "keys are ignored");
        browser.press(ESCAPE, "o", ARROW_DOWN, DELETE);
        browser.sees(ORDER, "C1 Buy", "Cancelled");

        assertThat(status(shown)).isEqualTo("cancelled");
        assertThat(status(hidden)).isEqualTo("working");
        browser.press("f", hidden.substring(1, 5));
        browser.sees("#blotter-count", "0 of 2 orders");
        browser.press(ESCAPE, "fC1*");
        browser.sees(ORDER, "C14");
    }

    @Test
    void aLateAnswerDoesNotTakeTheSelectionFromAnOrderThatWasPickedMeanwhile() {
        String picked = rest(key, "C9");
        openContract(0, key, "C9");
        browser.hold(SUBMITS);
        restBuy();
        browser.sees("#blotter-count", "2 orders");
        browser.awaitStill(ORDER);
        browser.press(ESCAPE, "o", ARROW_DOWN, ARROW_DOWN);
        browser.release();
        browser.sees("#ticket-result", "Accepted");

        browser.press(DELETE);
        browser.sees("#blotter-count", "1 open");
        assertThat(status(picked)).isEqualTo("cancelled");
    }

    @Test
    void anOrderIsNotCalledCancelledWhileItCanStillFill() {
        openContract(0, key, "C15");
        restBuy();
        browser.sees(".timeline", "resting");
        String venue = restingVenue(trader);

        CLUSTER.control(venue, "POST", "/events", Map.of("do", "venueCut"));
        browser.click("#cancel");
        browser.sees("#detail-body", "A cancel was asked for", "has not ended: up to 50 more may fill");
        // It is paused once its venue has been silent for a second.
        assertThat(browser.texts("#detail-body").get(0))
                .containsPattern("Status (Cancelling|Paused)")
                .doesNotContain("Cancelled");
        CLUSTER.setBook(venue, "C15", "", "0.35 50");
        CLUSTER.control(venue, "POST", "/events", Map.of("do", "undo"));

        browser.sees(ORDER, "Filled 50");
        CLUSTER.awaitReady();
    }

    @Test
    void optionsAreShownWhileFoldedAndOnlyThoseThatApplyAreSent() {
        openContract(0, key, "C16");
        browser.click("#ticket-options summary");
        browser.click("#ticket-venues [value=alder]");
        browser.type("#ticket-work input", "0");
        browser.press(ESCAPE, "b5", TAB, "1", ENTER);
        browser.sees("#ticket-result", "limit 1 (any price), IOC; one round; only alder", "Accepted");

        browser.click("#ticket [value=gtc]");
        browser.click("#ticket-options summary");
        browser.click("#ticket-post input");
        browser.type("#ticket [name=account]", "fund-a");
        browser.click("#ticket-options summary");
        browser.sees("#ticket-options", "post only; only alder; account fund-a");
        restBuy();
        browser.sees("#detail .terms", "Buy 50 YES of C16, limit 0.45, GTC; post only; only alder; account fund-a");

        assertThat(saved("workForMs", "postOnly", "venues", "account"))
                .containsExactly("- true [\"alder\"] fund-a", "0 - [\"alder\"] -");
    }

    @ParameterizedTest
    @CsvSource({
        "sliceEvery, 10 s, gtc, Slices need GTD",
        "stopPrice, 0.90, ioc, A stop needs GTD or GTC",
        "displaySize, 5, ioc, A display size needs GTD or GTC",
        "postOnly, , ioc, Post only needs GTD or GTC"
    })
    void aTermThatTheTimeInForceDoesNotAllowStopsTheOrderUntilItIsCleared(
            String field, String typed, String timeInForce, String rule) {
        String input = "#ticket [name=" + field + "]";
        openContract(0, key, "C16");
        browser.click("#ticket [value=gtd]");
        browser.click("#ticket-options summary");
        if (typed == null) {
            browser.click(input);
        } else {
            browser.type(input, typed);
        }
        browser.click("#ticket [value=" + timeInForce + "]");
        browser.type("#ticket [name=size]", "30", TAB, "0.05", ENTER);
        browser.sees("#ticket-problem", "Not sent", rule);
        assertThat(saved()).isEmpty();

        browser.press(typed == null ? Keys.SPACE : Keys.BACK_SPACE);
        browser.type("#ticket [name=size]", "31", ENTER);
        browser.sees("#ticket-result", "Accepted");
        assertThat(saved("size", "timeInForce")).containsExactly("31 " + timeInForce);
    }

    @Test
    void aStopIsNamedOnTheButtonAndComesBackOnlyWithARefusal() {
        openContract(0, key, "C16");
        browser.press("s");
        browser.click("#ticket [value=gtc]");
        browser.click("#ticket-options summary");
        browser.type("#ticket-stop input", "0.05");
        browser.type("#ticket [name=size]", "10", TAB, "0.04");
        browser.sees("#send", "Sell 10 YES of C16, limit 0.04, GTC; stop at 0.05");
        Map<String, Object> kill = Map.of("scope", "trader", "name", "T" + trader, "on", true);
        operate("PUT", "/v1/admin/kills", kill);
        browser.press(ENTER);
        browser.sees("#ticket-result", "Refused");
        browser.sees("#send:enabled", "stop at 0.05");

        operate("PUT", "/v1/admin/kills", Map.of("scope", "trader", "name", "T" + trader, "on", false));
        browser.press(ENTER);
        browser.sees("#ticket-result", "stop at 0.05", "Accepted");
        browser.press("s20", TAB, "0.95", ENTER);
        browser.sees("#ticket-result", "Sell 20", "Accepted");
        assertThat(saved("size", "stopPrice")).containsExactly("20 -", "10 0.05");
    }

    @Test
    void anAccountIsSentAsTypedAndItsSpacesShow() {
        operate("PUT", "/v1/admin/traders/T" + trader, Map.of("role", "broker"));
        openContract(0, key, "C16");
        browser.click("#ticket [value=gtc]");
        browser.click("#ticket-options summary");
        browser.type("#ticket [name=account]", "ann ");
        browser.type("#ticket [name=size]", "7", TAB, "0.05", ENTER);

        browser.sees("#ticket-result", "account “ann␣”", "Accepted");
        assertThat(saved("account")).containsExactly("ann ");
        browser.sees(ORDER, "“ann␣”");
        browser.open(url(0) + "/#positions");
        browser.sees("#own-positions tbody", "“ann␣”");
    }

    @Test
    void aReduceOnlyOrderOpensNoPosition() {
        openContract(0, key, "C16");
        browser.click("#ticket-options summary");
        browser.click("#ticket-reduce input");
        browser.press(ESCAPE, "b5", TAB, "0.60");
        browser.sees("#preview-body", "is not short of C16");
        browser.press(ENTER);

        browser.sees("#ticket-result", "reduce only", "is not short of C16");
    }

    @Test
    void aPriceForSpeedIsCheckedAndSent() {
        openContract(0, key, "C16");
        browser.click("#ticket-options summary");
        browser.type("#ticket-speed input", "2");
        browser.sees("#preview", "Pay for speed is in dollars");
        browser.type("#ticket-speed input", ".02");
        browser.press(ESCAPE, "b5", TAB, "0.01", ENTER);

        browser.sees("#ticket-result", "pays up to 0.02 for speed", "Accepted");
        assertThat(saved("payForSpeed")).containsExactly("0.02");
    }

    @Test
    void aHeldOrderAndSizeThatIsPassedOverAreExplained() {
        openContract(0, key, "C10");
        browser.click("#ticket-options summary");
        browser.click("#ticket-venues [value=alder]");
        operate("PUT", "/v1/admin/kills", Map.of("scope", "venue", "name", "alder", "on", true));
        restBuy();
        browser.sees("#detail-body", "Paused", "Held, because its venues are out of reach, or switched off");
        operate("PUT", "/v1/admin/kills", Map.of("scope", "venue", "name", "alder", "on", false));
        browser.sees("#detail-body", "Working", "resting");

        CLUSTER.setBook("birch", "C19", "", "0.50 70");
        browser.press("/C19", ENTER);
        browser.click("#ticket-options summary");
        browser.click("#ticket-venues [value=alder]");
        browser.press(ESCAPE, "b10", TAB, "0.55");
        browser.sees("#preview-body", "Passed over: 70 from 0.50 on birch (not among the order's venues)");
    }

    @Test
    void aSlowClockInTheBrowserShortensNoOrdersLife() {
        browser.open(url(0));
        browser.run("const real = Date.now; Date.now = () => real() - 300_000;");
        browser.type("#key", key, ENTER);
        browser.sees("#connection", "Live");
        browser.press("/C0", ENTER);
        browser.sees("#book-name", "C0 YES");
        browser.click("#ticket [value=gtd]");
        browser.press(ESCAPE, "b5", TAB, "0.10", ENTER);

        browser.sees(ORDER, "GTD Working");
        JsonNode order = savedOrders(trader).get(0);
        assertThat(secondsAfterCreation(order, "expireAt")).isBetween(50L, 62L);
        assertThat(secondsAfterCreation(order, "enterBy")).isBetween(5L, 17L);
    }

    @Test
    void anOrderThatCameTooLateIsKnownNeverToHaveBeenEntered() {
        openContract(0, key, "C17");
        // The request reaches the router a minute after it was made.
        browser.run("""
                const real = fetch;
                window.fetch = (url, options) => {
                    if (options.method !== "POST" || !url.endsWith("/v1/orders")) return real(url, options);
                    const order = JSON.parse(options.body);
                    order.enterBy = new Date(Date.parse(order.enterBy) - 60_000).toISOString();
                    return real(url, {...options, body: JSON.stringify(order)});
                };
                """);
        browser.press("b5", TAB, "0.55", ENTER);

        browser.sees("#ticket-result", "Buy 5 YES of C17", "Never entered");
        browser.sees("#send:enabled", "Buy 5 YES of C17");
        browser.press("20");
        browser.sees("#send:enabled", "Buy 20 YES of C17");
        assertThat(saved()).isEmpty();
    }

    @Test
    void noPriceInTheBookIsCutShortOnASmallScreen() {
        CLUSTER.setBook("alder", "C18", "0.48 250000", "0.50 250000");
        openContract(0, key, "C18");
        browser.sees("#asks tr", "0.5175");
        for (int width : List.of(1024, 1200, 1280, 1366, 1440)) {
            browser.resize(width, 800);
            assertThat(browser.run("""
                    return [...document.querySelectorAll("#book td.number")]
                        .filter(cell => cell.scrollWidth > cell.clientWidth).map(cell => cell.innerText)
                    """)).as("at %d px", width).isEqualTo(List.of());
        }
    }

    private void buyOnceOpen(String contract, int size) {
        browser.sees("#ticket-contract", contract);
        browser.press("b" + size, TAB, "0.55", ENTER);
        browser.sees("#ticket-result", "Buy " + size + " YES of " + contract, "Accepted");
    }

    private String status(String orderId) {
        return CLUSTER.call(0, "GET", "/v1/orders/" + orderId, key, null)
                .get("status")
                .asText();
    }

    private List<String> saved() {
        return saved("side", "size", "outcome", "contract", "limit");
    }

    /** These fields of each order, newest first, with a dash for one that is absent. */
    private List<String> saved(String... fields) {
        List<String> lines = new ArrayList<>();
        for (JsonNode order : savedOrders(trader)) {
            lines.add(Stream.of(fields)
                    .map(order::path)
                    .map(value -> value.isMissingNode() ? "-" : value.isArray() ? value.toString() : value.asText())
                    .collect(Collectors.joining(" ")));
        }
        return lines;
    }

    private static long secondsAfterCreation(JsonNode order, String field) {
        return Duration.between(
                        Instant.parse(order.get("createdAt").asText()),
                        Instant.parse(order.get(field).asText()))
                .toSeconds();
    }

    private static List<Map<String, String>> listedAs(String symbol) {
        return List.of(Map.of("venue", "alder", "symbol", symbol));
    }
}
