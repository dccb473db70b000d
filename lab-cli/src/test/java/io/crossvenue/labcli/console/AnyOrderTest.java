package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.TAB;

import io.crossvenue.labcli.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An order can be reached from wherever it is named. */
@InBrowser
class AnyOrderTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    AnyOrderTest() {
        super(CLUSTER);
    }

    @BeforeEach
    void useALaptop() {
        browser.viewport(1280, 800);
    }

    @Test
    void aBustGivesItsTraderANoticeAndLeadsAnOperatorToTheOrder() {
        CLUSTER.setBook("birch", "C9", "", "0.50 40");
        openContract(0, CLUSTER.key(5), "C9");
        browser.sees("#asks tr", "birch");
        browser.click("#blotter-filter label:has([value=open])");
        CLUSTER.control("birch", "PUT", "/faults", Map.of("bust", 1));
        browser.press(ESCAPE, "b40", TAB, "0.55", ENTER);

        browser.sees("#correction-notice", "Bust: 40 on birch", "C9");
        CLUSTER.control("birch", "PUT", "/faults", Map.of("bust", 0));
        browser.seesNo(ORDER);
        browser.click("#correction-notice button");
        browser.sees("#opened", "Filled, corrected");
        browser.seesNo("#correction-notice");

        browser.signIn(url(1) + "/#operations", CLUSTER.info().operatorKey());
        browser.seesWhole("#alerts tbody tr");
        browser.click("#alerts .order-links button");
        browser.sees("#opened", "of T5", "Buy 40 YES of C9", "Bust birch", "Events");
        browser.seesNo("#opened-cancel");
    }

    @Test
    void anOperatorCancelsATradersOrderFromAChildsId() {
        openContract(0, CLUSTER.key(4), "C8");
        restBuy();
        browser.sees(ORDER, "Working");
        String orderId = savedOrders(4).at("/0/orderId").asText();
        browser.signIn(url(1) + "/#operations", CLUSTER.info().operatorKey());

        browser.type("#lookup-id", orderId + "-1", ENTER);
        browser.click("#opened-cancel");
        browser.sees("dialog", "Cancel order " + orderId + " of T4?", "Buy 50 YES of C8");
        browser.click("dialog .danger");

        browser.sees("#opened", "Cancelled", "An operator cancelled it.");
        browser.click("#opened-close");
        browser.type("#lookup-id", "NOSUCH1", ENTER);
        browser.sees("#opened .problem", "order");
        assertThat(browser.texts("#opened").get(0)).doesNotContain("T4", "Cancel order");
    }
}
