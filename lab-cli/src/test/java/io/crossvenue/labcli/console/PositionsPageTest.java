package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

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
        browser.type("dialog input", "0.40", org.openqa.selenium.Keys.ENTER);

        browser.seesNo("#own-positions tbody button");
        assertThat(savedOrders(1).at("/0/filled").asInt()).isEqualTo(100);
        browser.signIn(url(1) + "/#positions", CLUSTER.info().operatorKey());
        browser.sees("#exposure tbody tr", "C3", "15.00", "−30");
        browser.sees("#balances", "birch", "1,234.00");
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
