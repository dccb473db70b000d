package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.DELETE;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.TAB;

import io.crossvenue.labcli.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The console in a real browser, on a real cluster. Each test has a trader and a contract of its own. */
@InBrowser
class ConsoleTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("venues.cedar.finality=none");

    ConsoleTest() {
        super(CLUSTER);
    }

    @Test
    void aTraderPreviewsASplitSendsItOnceAndSeesWhereItWent() {
        CLUSTER.setBook("alder", "C11", "0.40 10", "0.50 60");
        CLUSTER.setBook("birch", "C11", "", "0.51 70");
        browser.signIn(url(0), "not-a-key");
        browser.sees("#sign-in-problem", "not known");
        openContract(0, CLUSTER.key(0), "C11");
        browser.sees("#asks tr", "0.5175 0.5000 60 60 alder");
        browser.press("n");
        browser.sees("#bids tr", "alder 60 60 0.5000 0.4825");

        browser.press("yb100", TAB, "0.55");
        browser.sees("#preview-body", "alder 60 0.5000 $1.05", "birch 40 0.5100 $0.69", "You pay $52.14", "Saves $");
        browser.doubleClick("#send");

        browser.sees(ORDER, "C11 Buy YES 100 0.5500 IOC Filled 100 0.5214 $1.74");
        browser.sees(".timeline", "alder 0.5000 60 60 filled", "birch 0.5100 40 40 filled");
        assertThat(savedOrders(0)).hasSize(1);
        assertThat(browser.url()).doesNotContain(CLUSTER.key(0));

        browser.click("#export");
        Browser.eventually(() -> assertThat(downloaded()).hasSize(3));
    }

    @Test
    void aRestingOrderIsAmendedAndCancelledAndItsMarkupStaysText() {
        String markup = "<img/src=x><b>bold</b>";
        CLUSTER.setBook("alder", "C12", "0.30 10", "0.60 10");
        openContract(0, CLUSTER.key(1), "C12");
        // Pasted, since the slash is a shortcut.
        browser.run("document.querySelector('#ticket [name=clientOrderId]').value = arguments[0]", markup);
        restBuy();
        browser.sees(ORDER, "Working", markup);
        browser.sees("#detail-body", "resting", markup);
        assertThat(browser.run("return document.querySelector('img')")).isNull();

        browser.press(ESCAPE, "a");
        browser.type("dialog [name=size]", "70", ENTER);
        browser.sees(ORDER, "Buy YES 70", "Working");
        browser.seesNo("dialog");
        browser.press(DELETE);
        browser.sees(ORDER, "Buy YES 70", "Cancelled");
    }

    @Test
    void anOrderWhoseAnswersAreLostIsSavedOnceEvenAcrossAReload() {
        CLUSTER.setBook("alder", "C13", "", "0.50 500");
        openContract(0, CLUSTER.key(2), "C13");
        browser.sees("#asks tr", "alder");
        browser.run("""
                const real = fetch;
                window.lost = 0;
                window.fetch = async (url, options) => {
                    const answer = await real(url, options);
                    if (options.method !== "POST" || !url.endsWith("/v1/orders")) return answer;
                    window.lost++;
                    return Response.json({detail: "unknown"}, {status: 504});
                };
                """);
        browser.press("b100", TAB, "0.55", ENTER);
        browser.sees("#ticket-result", "Repeating the same order");
        Browser.eventually(() -> assertThat((Long) browser.run("return lost")).isGreaterThan(2));

        browser.reload();
        browser.sees("#ticket-result", "Accepted as order");
        assertThat(savedOrders(2)).hasSize(1);
    }

    @Test
    void itMovesToAnotherRouterCatchesUpAndSaysWhenItIsStale() {
        CLUSTER.setBook("alder", "C14", "0.30 10", "0.60 10");
        int first = CLUSTER.leader();
        int second = (first + 1) % 3;
        openContract(first, CLUSTER.key(3), "C14");
        restBuy();
        browser.sees(".timeline", "resting");

        browser.run(
                "WebSocket = class extends WebSocket { constructor(...all) { super(...all); window.opened = this.url; } }");

        CLUSTER.kill(first);
        Browser.eventually(() ->
                assertThat(browser.texts("#connection.good")).singleElement().isNotEqualTo("Live on router " + first));
        // The page can name its next router before its stream has noticed the kill.
        Browser.eventually(() -> assertThat(browser.run("return opened"))
                .asString()
                .contains("cursor=")
                .doesNotContain(CLUSTER.key(3)));

        CLUSTER.kill(second);
        browser.sees("#stale-banner", "no leader", "stale since");
        browser.sees("#book header", "Stale since");
        for (String venue : List.of("alder", "birch", "cedar")) {
            CLUSTER.setBook(venue, "C14", "", "0.35 50");
        }

        CLUSTER.restart(first, second);
        browser.sees(ORDER, "Filled 50");
        browser.seesNo("#stale-banner, .stale-mark");
    }

    @Test
    void theKillSwitchAsksFirstThenCancelsAndRefusesUntilResumed() {
        CLUSTER.setBook("alder", "C15", "0.30 10", "0.60 10");
        openContract(0, CLUSTER.info().operatorKey(), "C15");
        restBuy();
        browser.sees(ORDER, "Working");

        browser.click("#to-operations");
        browser.sees("#replicas", "Leader", "Follower");
        browser.click("#kill-desk");
        browser.sees("dialog", "Kill trading for the whole desk?");
        browser.press(ENTER);
        browser.seesNo("dialog");
        assertThat(CLUSTER.call(0, "GET", "/v1/me", CLUSTER.key(0), null).get("kills"))
                .isEmpty();

        browser.click("#kill-desk");
        browser.click("dialog[open] [type=submit]");
        browser.sees("#kill-banner", "the whole desk");
        browser.sees("#history", "operator", "kill");
        browser.click("#to-trade");
        browser.sees(ORDER, "Cancelled");
        browser.type("#ticket [name=size]", "5", TAB, "0.45", ENTER);
        browser.sees("#ticket-result", "Refused", "kill switch");

        browser.click("#to-operations");
        browser.click("#kills-body button");
        browser.click("dialog[open] [type=submit]");
        browser.seesNo("#kill-banner");
    }

    @Test
    void anOperatorSettlesAChildThatItsVenueNeverAnswersFor() {
        CLUSTER.setBook("cedar", "C16", "", "0.50 20");
        CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 1));
        openContract(0, CLUSTER.info().operatorKey(), "C16");
        browser.sees("#asks tr", "cedar");
        browser.press("b20", TAB, "0.55", ENTER);
        browser.click("#to-operations");
        browser.click("#unknown [aria-label^=Settle]");
        CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 0));

        browser.sees("dialog", "Buy 20 of C16 on cedar, YES at 0.5", "already known: none");
        browser.press("confirmed by phone", TAB, ENTER, "E1", TAB, "0.50", TAB, "20", TAB, "0.25", ENTER);
        browser.sees("#alerts", "confirmed by phone");
        browser.click("#to-trade");
        browser.sees(ORDER, "C16", "Filled 20 0.5125");
    }

    @Test
    void theRestOfASettledChildsOrderIsRoutedOnlyIfTheOperatorAsks() {
        CLUSTER.setBook("cedar", "C10", "", "0.50 500");
        openContract(0, CLUSTER.info().operatorKey(), "C10");
        browser.sees("#asks tr", "cedar");
        for (boolean route : List.of(false, true)) {
            CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 1));
            browser.click("#ticket [value=gtc]");
            browser.press(ESCAPE, route ? "b31" : "b30", TAB, "0.55", ENTER);
            browser.click("#to-operations");
            browser.click("#unknown [aria-label^=Settle]");
            CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 0));
            browser.sees("dialog", "of C10 on cedar");
            if (route) {
                browser.click("dialog [name=route]");
            }
            browser.type("dialog [name=note]", "never arrived", ENTER);
            browser.seesNo("dialog, #unknown button");
            browser.click("#to-trade");
            browser.sees(ORDER, route ? "31 0.5500 GTC Filled 31" : "30 0.5500 GTC Cancelled 0");
        }
    }

    @Test
    void routingIsNotOfferedForAnImmediateOrderWhoseTimeIsUp() {
        CLUSTER.setBook("cedar", "C8", "", "0.50 500");
        openContract(0, CLUSTER.info().operatorKey(), "C8");
        browser.sees("#asks tr", "cedar");
        CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 1));
        browser.press("b32", TAB, "0.55", ENTER);
        browser.click("#to-operations");
        browser.click("#unknown [aria-label^=Settle]");
        CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 0));

        browser.sees("dialog", "of C8 on cedar");
        List<String> offer = browser.texts("dialog label:has([name=route]:disabled)");
        browser.type("dialog [name=note]", "never arrived", ENTER);
        browser.seesNo("dialog, #unknown button");
        assertThat(offer).singleElement().asString().contains("cannot be routed", "time for sending children is up");
    }

    @Test
    void aBustShowsOnAnOrderThatHasAlreadyEnded() {
        CLUSTER.setBook("birch", "C9", "", "0.50 40");
        openContract(0, CLUSTER.key(5), "C9");
        browser.sees("#asks tr", "birch");
        CLUSTER.control("birch", "PUT", "/faults", Map.of("bust", 1));
        browser.press("b40", TAB, "0.55", ENTER);
        browser.sees(ORDER, "Filled");
        CLUSTER.control("birch", "PUT", "/faults", Map.of("bust", 0));

        browser.sees(ORDER, "Filled, corrected 0 – –");
        browser.sees("#detail-body", "Traded 0 Average net – Fees $0.00");
        browser.sees(".corrections", "Before corrections, 40 filled at 0.5", "Bust birch", "40 0.5000");
        browser.click("#blotter-filter label:has([value=traded])");
        browser.sees("#blotter-count", "0 of 1 order");
    }

    @Test
    void afterSignOutNoRouterThatTheTabHasUsedIsStillSignedIn() {
        openContract(0, CLUSTER.key(5), "C18");
        openContract(1, CLUSTER.key(5), "C18");
        browser.reload();
        awaitLiveOn(1);

        browser.click("#sign-out");
        browser.sees("#sign-in", "Your key");
        browser.back();
        Browser.eventually(() -> assertThat(browser.url()).startsWith(url(0)));
        browser.sees("#sign-in", "Your key");
        browser.reload();
        browser.sees("#sign-in", "Your key");
        browser.seesNo("#app");
    }

    @Test
    void aRevokedKeyIsSignedOut() {
        openContract(0, CLUSTER.key(4), "C17");
        assertThat(browser.texts("#top a")).containsExactly("Trade", "Positions");
        CLUSTER.call(0, "DELETE", "/v1/admin/traders/T4/keys", CLUSTER.info().operatorKey(), null);
        browser.sees("#sign-in", "Your key was revoked");
    }
}
