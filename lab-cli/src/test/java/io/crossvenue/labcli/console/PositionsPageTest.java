package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.TestCluster;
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
