package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.DELETE;
import static org.openqa.selenium.Keys.ENTER;

import io.crossvenue.labcli.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Something else takes the place of what the pointer is on, and the click that was already coming does nothing. */
@InBrowser
class MovedTargetTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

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
    void aNewOrderDoesNotTakeTheClickAndTheDeleteOfTheOneBelow() {
        rest(CLUSTER.key(0), "C2");
        openContract(0, CLUSTER.key(0), "C2");
        aimAt(ORDER);

        rest(CLUSTER.key(0), "C3");
        browser.sees(ORDER, "C3");

        assertClickDoesNothing();
        browser.press(DELETE);
        browser.sees("#detail-body", "Select an order");
        assertThat(savedOrders(0).findValuesAsText("status")).containsOnly("working");
    }

    @Test
    void aPriceThatChangesUnderThePointerDoesNotBecomeTheLimit() {
        CLUSTER.setBook("alder", "C4", "", "0.50 100");
        openContract(0, CLUSTER.key(1), "C4");
        aimAt("#asks tr");

        CLUSTER.setBook("alder", "C4", "", "0.70 100");
        browser.sees("#asks tr", "0.7000");

        assertClickDoesNothing();
        browser.press("100", ENTER);
        browser.seesNo("#ticket-result");
        assertThat(savedOrders(1)).isEmpty();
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
