package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.DELETE;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.TAB;

import io.crossvenue.labcli.TestCluster;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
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
    void aBustWhileSignedOutIsToldUntilDismissedAndAnAmendmentCountsIt() {
        String key = CLUSTER.key(3);
        CLUSTER.setBook("alder", "C7", "", "0.40 30");
        CLUSTER.control("alder", "PUT", "/faults", Map.of("bust", 1));
        rest(key, "C7");
        Browser.eventually(() -> assertThat(savedOrders(3).at("/0/corrections")).isNotEmpty());
        CLUSTER.control("alder", "PUT", "/faults", Map.of("bust", 0));

        browser.signIn(url(0), key);
        browser.sees("#correction-notice", "Bust: 30 on alder");
        browser.reload();
        browser.sees("#correction-notice", "Bust: 30 on alder");
        browser.click("#correction-notice button:last-child");
        browser.reload();
        browser.click(ORDER);
        browser.press("a");

        browser.sees("dialog", "with the 0 traded and the 30 busted");
        assertThat(browser.texts("#correction-notice")).isEmpty();
    }

    @Test
    void changesThatWaitSaySoAndCancelAllEndsOnlyTheTradersOwnOrders() {
        String key = CLUSTER.key(1);
        List.of("C1", "C2", "C3").forEach(contract -> rest(key, contract));
        rest(CLUSTER.key(2), "C1");
        openContract(0, key, "C1");
        browser.click(ORDER);
        browser.hold("PATCH");
        browser.press("a70", ENTER);
        browser.sees("dialog", "Sending…");
        browser.release();
        browser.seesNo("dialog");
        browser.hold("DELETE");
        browser.press(DELETE);
        browser.sees("#detail", "Sending 1 cancel…");
        browser.seesWhole("#detail-waiting");
        browser.release();
        browser.sees("#blotter-count", "2 open");

        browser.seesWhole("#blotter header button");
        browser.click("#cancel-all");
        browser.sees("dialog", "You have 2 open orders");
        browser.click("dialog .danger");

        browser.sees("#blotter-count", "3 orders, 0 open");
        assertThat(savedOrders(2).findValuesAsText("status")).containsExactly("working");
    }

    @Test
    void expiriesRefusalsAndContractsThatHaveEndedAreInPlainWords() {
        rest(CLUSTER.key(0), "C4", "used");
        operate("POST", "/v1/admin/contracts/C6/resolution", Map.of("payout", "1"));
        openContract(0, CLUSTER.key(0), "C4");
        browser.click("#ticket [value=gtd]");
        browser.type("#ticket-life input", "365 d");
        browser.press(ESCAPE, "b5", TAB, "0.10", TAB, TAB, "used", ENTER);
        browser.sees("#send:focus", "GTD for 365 d");
        browser.press(ENTER);
        browser.sees("#ticket-result", "Refused: the reference is already used by order");

        browser.type("#ticket [name=clientOrderId]", "fresh");
        browser.press(ESCAPE, "b", ENTER);
        browser.sees(
                "#detail .terms",
                "GTD until",
                " " + LocalDate.now(ZoneId.systemDefault()).plusDays(365).getYear() + " ");

        browser.press("/C6", ENTER);
        browser.sees("#book header", "C6 YES", "Resolved: YES pays 1");
        browser.sees("#contract-rows .row", "C6 Resolved");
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
