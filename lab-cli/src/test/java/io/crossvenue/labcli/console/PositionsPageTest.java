package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.Terminal;
import io.crossvenue.labcli.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.Keys;

@InBrowser
class PositionsPageTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    PositionsPageTest() {
        super(CLUSTER);
    }

    @Test
    void aTraderClosesAPositionAndAnOperatorSeesWhatIsLeftOfTheDesks() {
        browser.viewport(1280, 800);
        CLUSTER.setBook("alder", "C3", "0.48 500", "0.52 500");
        CLUSTER.control("birch", "PUT", "/settings", Map.of("cash", 1234));
        browser.signIn(url(0) + "/#positions", CLUSTER.key(1));
        browser.sees("#own-positions", "You have no positions");
        browser.seesNo("#exposure");
        hold("T1", 100);
        hold("T2", -30);
        browser.sees("#own-positions tbody tr", "C3", "+100", "0.4000", "0.5000", "10.00");

        browser.click("#own-positions tbody button");
        browser.sees("dialog", "Lowest price to sell 100 YES");
        browser.type("dialog input", "0.40", Keys.ENTER);

        browser.seesNo("#own-positions tbody button");
        assertThat(savedOrders(1).at("/0/filled").asInt()).isEqualTo(100);
        browser.signIn(url(1) + "/#positions", CLUSTER.info().operatorKey());
        browser.sees("#exposure tbody tr", "C3", "15.00", "−30");
        browser.sees("#balances", "birch", "1,234.00");

        browser.click("#close-for");
        browser.type("dialog [name=trader]", "T2");
        browser.type("dialog [name=contract]", "C3", Keys.ENTER);
        browser.sees("dialog", "T2's position in C3", "Highest price to buy 30 YES");
        browser.type("dialog [name=buy]", "0.60", Keys.ENTER);
        Browser.eventually(
                () -> assertThat(savedOrders(2).at("/0/filled").asInt()).isEqualTo(30));
        browser.seesNo("dialog");

        browser.click("#statement");
        browser.click("dialog button.primary");
        Browser.eventually(() -> assertThat(downloaded()).anyMatch(row -> row.startsWith("T2,C3,alder,0,2,30,30,")));
    }

    @Test
    void positionsAreInNaturalOrderAndHaveATotal() {
        for (String contract : List.of("C1", "C10", "C9")) {
            operate(
                    "POST",
                    "/v1/admin/adjustments",
                    Map.of(
                            "id",
                            "sorted-" + contract,
                            "trader",
                            "T5",
                            "contract",
                            contract,
                            "venue",
                            "alder",
                            "size",
                            1,
                            "price",
                            "0.40",
                            "fee",
                            "0.10"));
        }

        browser.signIn(url(0) + "/#positions", CLUSTER.key(5));

        browser.sees("#own-positions tfoot", "Total, where known", "−$0.30 $0.30");
        assertThat(browser.texts("#own-positions tbody td:first-child")).containsExactly("C1", "C9", "C10");
    }

    @Test
    void aPositionOverTheLimitOnSizeClosesInSeveralOrders() throws Exception {
        Terminal terminal = new Terminal(CLUSTER);
        CLUSTER.setBook("alder", "C2", "0.48 500", "0.52 500");
        terminal.ok("admin limits --trader T0 --order-size 50");
        terminal.ok("admin adjust T0 C2 alder 120 0.40 --id large");
        browser.signIn(url(0) + "/#positions", CLUSTER.key(0));
        browser.sees("#own-positions tbody tr", "C2", "+120", "0.5000");

        browser.click("#own-positions tbody button");
        browser.type("dialog input", "0.40", Keys.ENTER);

        browser.seesNo("#own-positions tbody button");
        assertThat(savedOrders(0))
                .extracting(order -> order.path("filled").asInt())
                .containsExactlyInAnyOrder(50, 50, 20);
    }

    @Test
    void anOperatorAdjustsAPositionAndTakesItsContractToRetirement() {
        browser.viewport(1024, 768);
        browser.signIn(url(0) + "/#positions", CLUSTER.info().operatorKey());
        browser.seesWhole("#statement");
        book("100");
        book("-7.5");
        showPosition("+92.5");
        browser.click("dialog tbody tr:first-child button");
        browser.sees("dialog", "Undo this adjustment", "−7.5 at 0.4000 on alder");
        confirm();
        showPosition("+100");
        browser.press(Keys.ESCAPE);

        choose("C4 is open", "Retire");
        browser.click("dialog button[type=submit]");
        browser.sees("dialog .problem", "T3 holds 100");
        browser.press(Keys.ESCAPE);
        choose("C4 is open", "Set close");
        browser.run("document.querySelector('dialog [name=closesAt]').value = '2020-01-01T00:00'");
        confirm();
        resolve("C4 is closed", "0");
        choose("C4 is resolved", "Withdraw results");
        confirm();
        resolve("C4 is closed", "1");
        choose("C4 is resolved", "Retire");
        confirm();

        browser.signIn(url(1) + "/#positions", CLUSTER.key(3));
        browser.sees("#retired-total", "$60.00");
    }

    private void showPosition(String held) {
        browser.click("#adjust");
        browser.type("dialog [name=trader]", "T3");
        browser.type("dialog [name=contract]", "C4", Keys.ENTER);
        browser.sees("dialog", "T3's position in C4", "YES held: " + held);
    }

    private void book(String size) {
        showPosition("");
        browser.run("document.querySelector('dialog [name=venue]').value = 'alder'");
        browser.type("dialog [name=size]", size);
        browser.type("dialog [name=price]", "0.40");
        confirm();
    }

    private void resolve(String state, String payout) {
        choose(state, "Resolve");
        browser.type("dialog [name=payout]", payout);
        confirm();
    }

    private void choose(String state, String step) {
        browser.click("#contract-life");
        browser.type("dialog [name=contract]", "C4", Keys.ENTER);
        browser.sees("dialog", state);
        browser.click("dialog [aria-label='" + step + "']");
        browser.sees("dialog button[type=submit]", step);
    }

    private void confirm() {
        browser.click("dialog button[type=submit]");
        browser.seesNo("dialog");
    }

    private void hold(String trader, int size) {
        CLUSTER.call(
                0,
                "POST",
                "/v1/admin/adjustments",
                CLUSTER.info().operatorKey(),
                Map.of(
                        "id",
                        trader,
                        "trader",
                        trader,
                        "contract",
                        "C3",
                        "venue",
                        "alder",
                        "size",
                        size,
                        "price",
                        "0.40"));
    }
}
