package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ARROW_DOWN;
import static org.openqa.selenium.Keys.DELETE;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.HOME;
import static org.openqa.selenium.Keys.TAB;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The page moves, and the click or key that was already coming does nothing. */
@InBrowser
class MovedTargetTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("traders=18", "venues.cedar.finality=none");

    MovedTargetTest() {
        super(CLUSTER);
    }

    @AfterEach
    void resumeAll() {
        operate("GET", "/v1/me", null)
                .get("kills")
                .forEach(kill ->
                        turn(kill.get("scope").asText(), kill.get("name").asText(), false));
    }

    @Test
    void aBannerDoesNotTurnAClickOnOneVenueIntoAnother() {
        openOperations(0, CLUSTER.info().operatorKey());
        aimAt("[aria-label='Kill cedar']");

        turn("contract", "C1", true);
        browser.sees("#kill-banner", "C1");

        assertClickDoesNothing();
    }

    @Test
    void anotherOperatorsKillDoesNotTurnKillIntoResume() {
        turn("contract", "C1", true);
        openOperations(0, CLUSTER.info().operatorKey());
        browser.sees("#kill-banner", "C1");
        aimAt("[aria-label='Kill birch']");

        turn("venue", "birch", true);
        browser.sees("[aria-label='Resume birch']", "Resume");

        assertClickDoesNothing();
    }

    @Test
    void aSwitchThatGoesDoesNotHandItsClickToTheNext() {
        turn("trader", "T2", true);
        turn("trader", "T3", true);
        openOperations(0, CLUSTER.info().operatorKey());
        browser.sees("#kills-body", "T2", "T3");
        aimAt("[aria-label='Resume trader T2']");

        turn("trader", "T2", false);
        browser.seesNo("[aria-label='Resume trader T2']");

        assertClickDoesNothing();
        browser.run("delete performance.now");
        browser.click("[aria-label='Resume trader T3']");
        browser.sees("dialog", "Resume trading for trader T3?");
    }

    @Test
    void aChildThatAnotherOperatorSettlesDoesNotHandItsClickToTheNext() {
        CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 1));
        openOperations(0, CLUSTER.info().operatorKey());
        List<String> children = Stream.of("C18", "C19").map(this::loseAChildOn).toList();
        CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 0));
        String first = "[aria-label='Settle " + children.get(0) + "']";
        aimAt(first);
        settle(children.get(0));
        browser.seesNo(first);
        assertClickDoesNothing();

        // The alert of the second settlement does not push down that of the first while the pointer is on it.
        browser.run("delete performance.now");
        browser.press(ESCAPE);
        aimAt("#alerts .order-links button");
        String pointedAt = browser.texts("#alerts .order-links button").get(0);
        settle(children.get(1));
        browser.seesNo("#unknown button");
        browser.mouse(true);
        browser.mouse(false);
        browser.sees("#opened-name", pointedAt.substring(0, pointedAt.indexOf('-')));
    }

    @Test
    void aNewOrderDoesNotTakeTheClickAndTheDeleteOfTheOneBelow() {
        rest(CLUSTER.key(0), "C2");
        openContract(0, CLUSTER.key(0), "C2");
        aimAt(ORDER);

        rest(CLUSTER.key(0), "C3");
        browser.sees(ORDER, "C3");

        assertClickDoesNothing();
        browser.sees("#ticket-contract", "C2");
        browser.press(DELETE);
        browser.sees("#detail-body", "Select an order");
        assertThat(savedOrders(0).findValuesAsText("status")).containsOnly("working");
    }

    @Test
    void aListThatShrinksWhileScrolledToItsEndDoesNotHandItsClickToAnotherOrder() {
        String key = CLUSTER.key(15);
        List<String> ids = IntStream.range(0, 40)
                .mapToObj(n -> rest(key, "C2", "long-" + n))
                .toList();
        openContract(0, key, "C2");
        browser.click("#blotter-filter label:has([value=open])");
        browser.sees(ORDER, "C2");
        browser.wheel(ORDER, 5_000);
        aimAt(row(ids.get(2)));

        CLUSTER.call(0, "DELETE", "/v1/orders/" + ids.get(0), key, null);
        browser.seesNo(row(ids.get(0)));

        assertClickDoesNothing();
    }

    @Test
    void aPriceThatChangesUnderThePointerDoesNotBecomeTheLimit() {
        CLUSTER.setBook("alder", "C4", "", "0.50 100");
        openContract(0, CLUSTER.key(1), "C4");
        browser.press("b5", TAB, "0.99");
        aimAt("#asks tr");
        // The pointer has rested for so long that the book is no longer held.
        browser.run("const later = performance.now() + 5000; performance.now = () => later;");

        CLUSTER.setBook("alder", "C4", "", "0.70 100");
        browser.sees("#asks tr", "0.7000");

        browser.mouse(true);
        browser.mouse(false);
        browser.sees("#ticket-problem", "That price had just moved");
        browser.press("100", ENTER);
        assertThat(browser.texts("#ticket [name=limit]:focus")).hasSize(1);
        browser.sees("#ticket-contract", "C4");
        browser.seesNo("#ticket-result");
        assertThat(savedOrders(1)).isEmpty();
    }

    @Test
    void theBookIsHeldStillUnderThePointerSoAClickGetsThePriceThatWasSeen() {
        CLUSTER.setBook("alder", "C0", "", "0.50 100");
        openContract(0, CLUSTER.key(11), "C0");
        aimAt("#asks tr");

        browser.run("""
                const parse = JSON.parse;
                window.newBooks = 0;
                JSON.parse = text => {
                    const value = parse(text);
                    if (value?.t && value.asks?.[0]?.price === "0.70") newBooks++;
                    return value;
                };
                """);
        CLUSTER.setBook("alder", "C0", "", "0.70 100");
        Browser.eventually(
                () -> assertThat((Long) browser.run("return newBooks")).isGreaterThan(3));
        browser.mouse(true);
        browser.mouse(false);
        browser.press("7");

        browser.sees("#send", "Buy 7 YES of C0, limit 0.52");
        browser.sees("#book.held #asks tr", "0.5000");
        browser.run("delete performance.now");
        browser.sees("#book:not(.held) #asks tr", "0.7000");
    }

    @Test
    void aBannerThatGoesDoesNotTurnAClickOnOptionsIntoAnOrder() {
        turn("venue", "birch", true);
        openContract(0, CLUSTER.key(4), "C5");
        browser.sees("#kill-banner", "birch");
        browser.press("b5000", TAB, "0.55");
        browser.sees("#send:enabled", "Buy 5,000");
        aimAt("#ticket-options summary");

        turn("venue", "birch", false);
        browser.seesNo("#kill-banner");

        assertClickDoesNothing();
        browser.seesNo("#ticket-result");
        assertThat(savedOrders(4)).isEmpty();
    }

    @Test
    void aBannerThatCoversAControlDoesNotSwallowItsClickSilently() {
        openContract(0, CLUSTER.key(13), "C5");
        browser.resize(960, 500);
        try {
            browser.run("document.querySelector('#ticket-options summary').scrollIntoView()");
            aimAt("#ticket-options summary");

            turn("venue", "birch", true);
            browser.sees("#kill-banner", "birch");

            assertClickDoesNothing();
        } finally {
            browser.resize(1600, 1000);
        }
    }

    @Test
    void aButtonDoesNotTakeAClickThatWasAimedAtNothing() {
        openContract(0, CLUSTER.key(5), "C6");
        browser.press("b5000", TAB, "0.55");
        aimAt("#ticket h2");

        moveUnderThePointer("#send", "#ticket h2");

        assertClickDoesNothing();
        assertThat(savedOrders(5)).isEmpty();
    }

    @Test
    void aDialogsButtonDoesNotTakeTheClickOfAnother() {
        openOperations(0, CLUSTER.info().operatorKey());
        browser.click("[aria-label='Kill cedar']");
        aimAt("dialog[open] [type=button]");

        moveUnderThePointer("dialog[open] [type=submit]", "dialog[open] [type=button]");
        browser.mouse(true);
        browser.mouse(false);

        browser.sees("#keys-banner", "The click did nothing");
        browser.sees("dialog", "cedar");
        assertThat(operate("GET", "/v1/me", null).get("kills")).isEmpty();
    }

    @Test
    void aClickThatMissesSellDoesNotLeaveABuyToBeSent() {
        openContract(0, CLUSTER.key(6), "C7");
        aimAt("#ticket label.sell");

        turn("venue", "birch", true);
        browser.sees("#kill-banner", "birch");

        assertClickDoesNothing();
        browser.run("delete performance.now");
        browser.click("#ticket [name=size]");
        browser.press("5000", TAB, "0.55", ENTER);
        browser.seesNo("#ticket-result");
        assertThat(savedOrders(6)).isEmpty();
    }

    @Test
    void sellThatMovesAwayBetweenThePressAndTheReleaseStopsTheKeyboard() {
        openContract(0, CLUSTER.key(7), "C8");
        aimAt("#ticket label.sell");
        browser.mouse(true);

        turn("venue", "birch", true);
        browser.sees("#kill-banner", "birch");
        browser.mouse(false);

        browser.sees("#keys-banner", "The click did nothing");
        browser.sees("#ticket-contract", "No contract is open");
    }

    @Test
    void aClickThatMissesItsRowDoesNotLeaveAnotherToBeCancelled() {
        String key = CLUSTER.key(8);
        String meant = rest(key, "C9");
        String other = rest(key, "C10");
        String top = rest(key, "C11");
        openContract(0, key, "C9");
        browser.click("#blotter-filter label:has([value=open])");
        browser.click(row(other));
        aimAt(row(meant));

        CLUSTER.call(0, "DELETE", "/v1/orders/" + top, key, null);
        browser.seesNo(row(top));

        assertClickDoesNothing();
        browser.press(DELETE);
        browser.sees("#detail-body", "Select an order");
        assertThat(savedOrders(8).findValuesAsText("status")).containsOnlyOnce("cancelled");
    }

    @Test
    void noKeyPicksAnOrderThatHasJustArrivedOnTop() {
        String key = CLUSTER.key(9);
        String meant = rest(key, "C12");
        openContract(0, key, "C12");
        aimAt(ORDER);

        String other = rest(key, "C13");
        browser.sees(row(other), "C13");

        assertPicksNothing(ESCAPE, "o", ARROW_DOWN);
        assertPicksNothing(ESCAPE, "o", HOME);
        assertThat(savedOrders(9).findValuesAsText("status")).containsOnly("working");
        browser.run("delete performance.now");
        browser.awaitStill(row(other));
        browser.press(ESCAPE, "o", ARROW_DOWN, ARROW_DOWN);
        browser.sees("#detail-name", meant);
    }

    @Test
    void anArrowIsRefusedOnlyIfTheNextRowHasJustChanged() {
        String key = CLUSTER.key(10);
        rest(key, "C14");
        String ending = rest(key, "C15");
        String second = rest(key, "C16");
        String first = rest(key, "C17");
        openContract(0, key, "C14");
        browser.click("#blotter-filter label:has([value=open])");
        browser.click(row(first));
        aimAt(row(first));

        CLUSTER.call(0, "DELETE", "/v1/orders/" + ending, key, null);
        browser.seesNo(row(ending));

        browser.press("o", ARROW_DOWN);
        browser.sees("#detail-name", second);
        assertPicksNothing(ARROW_DOWN);
        assertThat(savedOrders(10).findValuesAsText("status")).containsOnlyOnce("cancelled");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anArrowFromARowThatHasLeftTheListPicksNoOther(boolean filteredByStatus) {
        int trader = filteredByStatus ? 16 : 14;
        String key = CLUSTER.key(trader);
        rest(key, "C14");
        String ending = rest(key, "C15");
        rest(key, "C16");
        openContract(0, key, "C14");
        if (!filteredByStatus) {
            browser.click("#blotter-filter label:has([value=open])");
        } else {
            browser.type("#blotter-filter input:not([type=radio])", "working");
        }
        browser.click(row(ending));
        browser.press(DELETE);
        browser.seesNo(row(ending));
        browser.run("const later = performance.now() + 5000; performance.now = () => later;");

        assertPicksNothing(ARROW_DOWN);

        assertThat(savedOrders(trader).findValuesAsText("status")).containsOnlyOnce("cancelled");
    }

    /** Returns the child's id, once the page offers to settle it. */
    private String loseAChildOn(String contract) {
        offer("cedar", contract, "", "0.40 100");
        String key = CLUSTER.key(17);
        String order = rest(key, contract);
        browser.sees("#unknown tr:has(button):last-child", contract);
        JsonNode children =
                CLUSTER.call(0, "GET", "/v1/orders/" + order, key, null).path("children");
        return children.get(children.size() - 1).path("id").asText();
    }

    private void settle(String childId) {
        operate("POST", "/v1/admin/children/" + childId + "/settlement", Map.of("fills", List.of(), "note", "lost"));
    }

    private static String row(String orderId) {
        return ORDER + "[data-aim='" + orderId + "']";
    }

    private void assertPicksNothing(CharSequence... keys) {
        browser.press(keys);
        assertThat(browser.texts("#keys-banner")).hasSize(1);
        browser.press(DELETE);
        browser.sees("#detail-body", "Select an order");
    }

    private void moveUnderThePointer(String selector, String pointedAt) {
        browser.run("""
                const [node, other] = [...arguments].map(selector => document.querySelector(selector));
                const [from, to] = [node, other].map(one => one.getBoundingClientRect());
                const [x, y] = [to.left + to.right - from.left - from.right, to.top + to.bottom - from.top - from.bottom];
                node.style.translate = `${x / 2}px ${y / 2}px`;
                """, selector, pointedAt);
    }

    /** The page's clock stops, so that the click comes straight after the change however slow this machine is. */
    private void aimAt(String selector) {
        browser.sees("#connection", "Live");
        browser.pointAt(selector);
        browser.run("const stoppedAt = performance.now(); performance.now = () => stoppedAt;");
    }

    private void assertClickDoesNothing() {
        browser.mouse(true);
        browser.mouse(false);
        assertThat(browser.texts("dialog")).isEmpty();
        browser.sees("#keys-banner", "The click did nothing");
    }

    private void turn(String scope, String name, boolean on) {
        operate("PUT", "/v1/admin/kills", Map.of("scope", scope, "name", name, "on", on));
    }
}
