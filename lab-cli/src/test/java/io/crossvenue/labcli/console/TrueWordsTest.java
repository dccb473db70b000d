package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.TAB;

import io.crossvenue.labcli.Terminal;
import io.crossvenue.labcli.TestCluster;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The console says nothing untrue, and offers nothing that can only fail. */
@InBrowser
class TrueWordsTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("venues.cedar.finality=none");

    TrueWordsTest() {
        super(CLUSTER);
    }

    @Test
    void cancelAllGivesNoCountThatIsOutOfDate() {
        rest(CLUSTER.key(0), "C2");
        openContract(0, CLUSTER.key(0), "C2");
        browser.sees(ORDER, "C2");
        browser.click("#cancel-all");

        rest(CLUSTER.key(0), "C3");
        browser.sees(ORDER, "C3");

        String dialog = dialogThatSays("Cancel all your orders?");
        assertSoftly(promise -> promise.assertThat(dialog).doesNotContain("1 open order"));
        browser.sees("dialog", "2 open orders");
    }

    @Test
    void settleSaysWhatTheVenueLastAnswered() throws InterruptedException {
        CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 1));
        try {
            CLUSTER.setBook("cedar", "C18", "", "0.40 100");
            new Terminal(CLUSTER).await("book C18", "cedar 0.40");
            rest(CLUSTER.key(1), "C18");
            openOperations(0, CLUSTER.info().operatorKey());
            browser.sees("#settle-lost", "Settle");
        } finally {
            CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 0));
        }

        browser.click("#unknown tr button[aria-label^=Settle]");

        String dialog = dialogThatSays("C18 on cedar");
        assertSoftly(promise -> promise.assertThat(dialog).containsIgnoringCase("not found"));
    }

    @Test
    void anAuditorIsOfferedNoKill() {
        operate("PUT", "/v1/admin/traders/T2", Map.of("role", "auditor"));

        openOperations(0, CLUSTER.key(2));
        browser.sees("#venue-health tr", "birch", "In use");

        List<String> offered = browser.texts("button:enabled");
        assertSoftly(promise -> promise.assertThat(offered).doesNotContain("Kill"));
    }

    @Test
    void aChildThatWasNeverAnsweredMayBeLiveAndOnlyAnOperatorIsOfferedAnything() {
        offer("cedar", "C17", "", "0.40 10");
        Map<String, Integer> faults = Map.of("lostAck", 1, "lostAnswer", 1, "lostReport", 1);
        withFaults("cedar", faults, () -> {
            submit(1, "C17", "buy", 100, "0.30", "gtc", "cedar");
            operate("PUT", "/v1/admin/traders/T5", Map.of("role", "operator"));
            openOperations(0, CLUSTER.key(5));
            String child = savedOrders(1).get(0).get("orderId").asText() + "-1";
            browser.click("[aria-label='Settle " + child + "']");

            browser.sees("dialog", "C17 on cedar", "has given no answer", "may be live");
            browser.sees("dialog label:has([name=route]:disabled)", "cannot be routed");

            browser.press(ESCAPE);
            operate("PUT", "/v1/admin/traders/T5", Map.of("role", "auditor"));
            browser.seesNo("#unknown [aria-label^=Settle], #settle-lost");
            browser.type("#lookup-id", child, ENTER);
            browser.sees("#opened", "of T1");
            browser.seesNo("#opened-cancel");
        });
    }

    @Test
    void aPreviewGivesNoVenueLessThanItHas() {
        offer("cedar", "C4", "", "0.53 1000");
        openContract(0, CLUSTER.key(3), "C4");
        browser.press("b150", TAB, "0.60");

        browser.sees("#preview-body", "cedar alone", "it could fill 150");
    }

    @Test
    void aClosesPreviewRestsOnlyWhatIsHeld() {
        hold("T3", "C5", 50, "0.40");
        offer("alder", "C5", "0.50 10", "");
        openContract(0, CLUSTER.key(3), "C5");
        browser.click("#ticket [value=gtc]");
        browser.click("#ticket-options summary");
        browser.click("#ticket-reduce input");
        browser.press(ESCAPE, "s2000", TAB, "0.40");

        browser.sees("#preview-body", "The other 40 would rest", "Only 50 can be closed");
        hold("T3", "C5", -50, "0.40");
    }

    @Test
    void aPostOnlyPreviewGivesThePriceAtWhichItWouldRest() {
        offer("alder", "C6", "0.30 10", "0.40 10");
        openContract(0, CLUSTER.key(3), "C6");
        browser.click("#ticket [value=gtc]");
        browser.click("#ticket-options summary");
        browser.click("#ticket-post input");
        browser.click("#ticket-venues [value=alder]");
        browser.press(ESCAPE, "b100", TAB, "0.60");

        browser.sees("#preview-body", "It would rest on a venue, at 0.3900");
    }

    @Test
    void aStopSaysWhatItWaitsForAndThenHowMuchIsReleased() {
        offer("alder", "C15", "0.50 10", "0.70 10");
        openContract(0, CLUSTER.key(3), "C15");
        browser.click("#ticket [value=gtd]");
        browser.press(ESCAPE, "s");
        browser.click("#ticket-options summary");
        browser.click("#ticket-stop input");
        browser.press("0.45", TAB, "10", TAB, "30 s");
        browser.press(ESCAPE, "s100", TAB, "0.60");
        browser.sees("#preview-body", "Nothing trades until other firms' best bid is 0.45 or less");

        browser.click("#send");
        browser.sees("#ticket-result", "stop at 0.45; a slice every 30 s; showing 10");
        browser.sees(ORDER, "Stop: bid ≤ 0.45");

        offer("alder", "C15", "0.44 10", "0.70 10");
        browser.sees(ORDER, "50 released");
    }

    @Test
    void aBustOutlastsManyNewPricesAndTheAlertsSayThatTheyAreCut() {
        offer("birch", "C7", "", "0.40 2000");
        withFaults("birch", Map.of("bust", 1), () -> {
            submit(1, "C7", "buy", 2_000, "0.50", "ioc", "birch");
            awaitCorrections(1);
        });
        withFaults("birch", Map.of("priceCorrection", 1), () -> {
            for (int round = 0; round < 3; round++) {
                offer("birch", "C8", "", String.join(", ", Collections.nCopies(40, "0.40 10")));
                submit(1, "C8", "buy", 400, "0.60", "ioc", "birch");
                awaitCorrections(40);
            }
        });
        openOperations(0, CLUSTER.info().operatorKey());

        browser.sees("#alerts tr", "(T1, C7)");
        browser.sees("#alerts", "Older ones have been dropped");
        assertThat(browser.run("return getComputedStyle(document.querySelector('#alerts td button')).display"))
                .as("an id stays in its line")
                .isEqualTo("inline-block");

        browser.click("#to-reports");
        browser.sees("#execution", "goes to the venues that filled");
        browser.type("#search [name=contract]", "C7 ", ENTER);
        browser.sees("#search tbody tr", "C7", "Filled, corrected");
    }

    @Test
    void anExposureWithNoMarkIsABoundAndComesAfterThoseThatAreKnown() {
        offer("alder", "C10", "0.19 100", "0.21 100");
        hold("T3", "C9", 900, "0.10");
        hold("T4", "C10", -1_000, "0.20");
        browser.signIn(url(0) + "/#positions", CLUSTER.info().operatorKey());

        browser.sees("#exposure tbody tr:first-child", "C10 $800");
        browser.sees("#exposure tr", "C9 At most $900");
    }

    @Test
    void aDemotedOperatorKeepsTheTradersPagesAndHistoryNamesTheRole() {
        operate("PUT", "/v1/admin/traders/T4", Map.of("role", "operator"));
        openOperations(0, CLUSTER.key(4));
        // So many polls are in flight that some are admitted before the demotion, and answered after it.
        browser.run("""
                import("/net/api.js").then(({get}) => {
                    const poll = () => get("/v1/admin/health").then(poll, () => {});
                    Array.from({length: 5}, poll);
                });
                """);
        operate("PUT", "/v1/admin/traders/T4", Map.of("role", "trader"));

        browser.sees("#ticket", "Ticket");
        browser.click("#sign-out");
        browser.sees("#sign-in", "Your key");
        openOperations(1, CLUSTER.info().operatorKey());
        browser.sees("#history tr", "T4 (trader)");
    }

    @Test
    void aResolvedContractsRowsShowWhatItPays() {
        hold("T3", "C11", 10, "0.40");
        operate("POST", "/v1/admin/contracts/C11/resolution", Map.of("payout", "1"));
        openContract(0, CLUSTER.key(3), "C11");

        browser.sees("#contract-rows .row", "C11", "Resolved: YES pays 1");
    }

    @Test
    void noPlaceholderIsCutOnALaptop() {
        browser.viewport(1_280, 720);
        openContract(0, CLUSTER.info().operatorKey(), "C1");
        browser.click("#ticket-options summary");
        for (String page : List.of("trade", "operations", "reports")) {
            browser.click("#to-" + page);
            browser.sees("main#" + page, "");

            assertThat(browser.run("""
                    const pen = document.createElement("canvas").getContext("2d");
                    return [...document.querySelectorAll("[placeholder]")].filter(field => {
                        const {fontSize, fontFamily, paddingLeft, paddingRight} = getComputedStyle(field);
                        pen.font = `${fontSize} ${fontFamily}`;
                        const clearButton = field.type === "search" ? 14 : 0;
                        return field.checkVisibility() && pen.measureText(field.placeholder).width
                            > field.clientWidth - parseFloat(paddingLeft) - parseFloat(paddingRight) - clearButton;
                    }).map(field => `${field.placeholder} in ${field.clientWidth}`);
                    """)).isEqualTo(List.of());
        }
    }

    private void awaitCorrections(int count) {
        Browser.eventually(
                () -> assertThat(savedOrders(1).get(0).get("corrections")).hasSize(count));
    }

    private void hold(String trader, String contract, int size, String price) {
        operate(
                "POST",
                "/v1/admin/adjustments",
                Map.of(
                        "id",
                        contract + "-" + size,
                        "trader",
                        trader,
                        "contract",
                        contract,
                        "venue",
                        "alder",
                        "size",
                        size,
                        "price",
                        price));
    }

    private static void withFaults(String venue, Map<String, Integer> faults, Runnable steps) {
        CLUSTER.control(venue, "PUT", "/faults", faults);
        try {
            steps.run();
        } finally {
            faults.keySet().forEach(fault -> CLUSTER.control(venue, "PUT", "/faults", Map.of(fault, 0)));
        }
    }

    private String dialogThatSays(String words) {
        browser.sees("dialog", words);
        return browser.texts("dialog").get(0);
    }
}
