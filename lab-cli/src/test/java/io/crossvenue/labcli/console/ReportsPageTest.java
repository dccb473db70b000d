package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;

import io.crossvenue.labcli.Terminal;
import io.crossvenue.labcli.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@InBrowser
class ReportsPageTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    ReportsPageTest() {
        super(CLUSTER);
    }

    @Test
    void anAuditorSeesWhichVenueRejectsAndFindsAFinishedOrder() throws Exception {
        Terminal terminal = new Terminal(CLUSTER);
        CLUSTER.control("alder", "PUT", "/faults", Map.of("reject", 1));
        CLUSTER.setBook("alder", "C0", "", "0.45 100");
        CLUSTER.setBook("birch", "C0", "", "0.50 100");
        terminal.await("book C0", "alder 0.45");
        terminal.await("book C0", "birch 0.50");
        terminal.ok("buy C0 100 0.60 --as T1 --id <b>mine</b>");
        rest(CLUSTER.key(2), "C1");
        operate("PUT", "/v1/admin/traders/audit", Map.of("role", "auditor"));

        browser.signIn(
                url(0),
                operate("POST", "/v1/admin/traders/audit/keys", Map.of())
                        .path("key")
                        .asText());

        browser.sees("#execution figure", "Filled, of the size asked", "alder 0.0%", "birch");
        browser.sees("#execution figure", "rejected", "birch 0.0%");
        browser.sees("#execution .figures", "200");
        browser.seesNo("#to-trade");
        browser.type("#search [name=trader]", "T1", ENTER);
        browser.sees("#search tbody tr", "T1", "<b>mine</b>", "Filled");
        assertThat(browser.texts("#search tbody tr")).hasSize(1);
        browser.click("#search tbody button");
        browser.sees("dialog[open]", "birch");
        browser.press(ESCAPE);
        browser.click("#to-operations");
        browser.sees("#replicas", "Leader");
        browser.seesNo("#kill-desk");
    }
}
