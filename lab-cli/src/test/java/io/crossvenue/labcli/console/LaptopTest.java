package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.TAB;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a desk needs is on show at 1280 by 800. */
@InBrowser
class LaptopTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    LaptopTest() {
        super(CLUSTER);
    }

    @BeforeEach
    void useALaptop() {
        browser.viewport(1280, 800);
    }

    @Test
    void anyTimeCanBeTypedAndOneWithoutItsUnitSendsNothing() {
        openContract(0, CLUSTER.key(1), "C1");
        browser.click("#ticket-options summary");
        for (String wrong : List.of("250", "11 min", "0.5 ms", "-1 s")) {
            browser.type("#ticket-work input", wrong);
            browser.press(ESCAPE, "b5", TAB, "0.10", ENTER);
            browser.sees("#preview", "Work for is a time with its unit");
            browser.sees("#ticket-problem", "Not sent. Work for");
            browser.press("/C1", ENTER);
            browser.sees("#book-name", "C1 YES");
        }
        assertThat(savedOrders(1)).isEmpty();
        browser.type("#ticket-work input", "1.25s");
        browser.press(ESCAPE, "b5", TAB, "0.10", ENTER);
        browser.sees("#ticket-result", "works for 1,250 ms", "Accepted");
        assertThat(savedOrders(1).at("/0/workForMs").asInt()).isEqualTo(1250);

        browser.click("#ticket [value=gtd]");
        browser.type("#ticket-life input", "2.5 h");
        browser.press(ESCAPE, "b6", TAB, "0.10", ENTER);
        browser.sees(ORDER, "GTD");
        JsonNode order = savedOrders(1).get(0);
        assertThat(Duration.between(
                        Instant.parse(order.path("createdAt").asText()),
                        Instant.parse(order.path("expireAt").asText())))
                .isBetween(Duration.ofMinutes(149), Duration.ofMinutes(151));
    }

    @Test
    void largeFiguresAndThePreviewBesideOpenOptionsAreWhole() {
        for (String venue : List.of("alder", "birch", "cedar")) {
            CLUSTER.setBook(venue, "C2", "0.40 10000000", "0.50 4000000, 0.51 4000000");
        }
        openContract(0, CLUSTER.key(2), "C2");
        browser.sees("#asks tr", "cedar");
        browser.press("b10000000", TAB, "0.60", ENTER);
        browser.sees(ORDER, "Filled 10,000,000");
        browser.press("b10000000", TAB, "0.60");
        browser.sees("#preview", "Fills now 10,000,000");
        String figures = ORDER + " .number, #book td.number, #preview dd, #detail dd, #send";
        browser.seesWhole(figures);

        browser.click("#ticket-options summary");
        browser.seesWhole(figures + ", #preview p, #preview td");
    }

    @Test
    void aStopPriceADisplayAndASliceAreShownWhole() {
        openContract(0, CLUSTER.key(3), "C3");
        browser.click("#ticket-options summary");
        browser.click("#ticket [value=gtd]");

        browser.type("#ticket-stop input", "0.6525");
        browser.type("#ticket-display input", "25000");
        browser.type("#ticket-slice input", "1.5 min");

        browser.seesWhole("#ticket-options .fields input, #ticket-options .fields span, #send");
    }

    @Test
    void everyKillSwitchAndTheAlertsAreInView() {
        for (int contract = 10; contract < 16; contract++) {
            operate("PUT", "/v1/admin/kills", Map.of("scope", "contract", "name", "C" + contract, "on", true));
        }
        browser.signIn(url(0) + "/#operations", CLUSTER.info().operatorKey());

        browser.sees("#kills-count", "6 on");
        browser.seesWhole("#kills-body tr, #alerts, #replicas tr, #venue-health tr");
    }

    @Test
    void aReloadWithoutAQuorumShowsTheNextStepAndThenSignsInByItself() {
        browser.signIn(url(0) + "/#operations", CLUSTER.info().operatorKey());
        browser.sees("#replicas", "Leader");
        CLUSTER.kill(1);
        CLUSTER.kill(2);
        try {
            browser.seesWhole("#replicas .waiting-for b");
            browser.reload();

            browser.sees("#sign-in-replicas", "Next: start", "1 Unreachable", "not ready");
            browser.sees("#sign-in-problem", "Still trying");
        } finally {
            CLUSTER.restart(1, 2);
        }
        browser.sees("#replicas-note", "open");
    }
}
