package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.Keys;

@InBrowser
class BrokerPageTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String ODD = "<img src=x onerror=alert(1)>";

    BrokerPageTest() {
        super(CLUSTER);
    }

    @Test
    void aBrokerClosesForOneCustomerAndAnOperatorFindsAndClosesForAnother() {
        browser.viewport(1280, 800);
        offer("alder", "C3", "0.48 500", "0.52 500");
        operate("PUT", "/v1/admin/traders/T1", Map.of("role", "broker"));
        hold("ann", 100);
        hold(ODD, 30);

        browser.signIn(url(0) + "/#positions", CLUSTER.key(1));
        browser.sees("#own-positions tbody", ODD, "+30", "ann", "+100");
        browser.seesNo("#exposure");
        browser.type("#own-account", "ann");
        Browser.eventually(() -> assertThat(browser.texts("#own-positions tbody tr"))
                .singleElement()
                .asString()
                .contains("+100"));
        browser.click("#own-positions tbody button");
        browser.sees("dialog", "account ann's position in C3", "Lowest price to sell 100 YES");
        browser.type("dialog input", "0.40", Keys.ENTER);
        browser.seesNo("#own-positions tbody button");

        browser.signIn(url(1) + "/#positions", CLUSTER.info().operatorKey());
        browser.click("#find-customer");
        browser.type("dialog [name=account]", ODD, Keys.ENTER);
        browser.sees("dialog", "Positions of account " + ODD, "C3", "+30");
        browser.press(Keys.ESCAPE);
        browser.seesNo("dialog");
        browser.click("#close-for");
        browser.type("dialog [name=trader]", "T1");
        browser.type("dialog [name=contract]", "C3");
        browser.type("dialog [name=account]", ODD, Keys.ENTER);
        browser.sees("dialog", "Lowest price to sell 30 YES");
        browser.type("dialog [name=sell]", "0.40", Keys.ENTER);
        Browser.eventually(
                () -> assertThat(savedOrders(1).at("/0/filled").asInt()).isEqualTo(30));
        assertThat(savedOrders(1).findValuesAsText("account")).containsExactly(ODD, "ann");
    }

    @Test
    void dollarsInTheSizesFieldAreAnAmountToSpend() {
        offer("alder", "C2", "0.40 500", "0.50 500");
        openContract(0, CLUSTER.key(2), "C2");

        browser.type("#ticket [name=size]", "$20", Keys.TAB, "0.55");
        browser.sees("#send", "Buy $20 of YES of C2");
        browser.sees("#preview-body", "38", "19.67");
        browser.press(Keys.ENTER);

        Browser.eventually(
                () -> assertThat(savedOrders(2).at("/0/spent").asText()).isEqualTo("19.67"));
    }

    private void hold(String account, int size) {
        operate(
                "POST",
                "/v1/admin/adjustments",
                Map.of(
                        "id",
                        "a" + size,
                        "trader",
                        "T1",
                        "account",
                        account,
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
