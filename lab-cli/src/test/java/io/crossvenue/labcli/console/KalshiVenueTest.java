package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.TAB;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.Terminal;
import io.crossvenue.labcli.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster whose venue birch speaks Kalshi's protocol. */
@InBrowser
class KalshiVenueTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("venues.birch.protocol=kalshi");

    private final Terminal terminal = new Terminal(CLUSTER);

    KalshiVenueTest() {
        super(CLUSTER);
    }

    @Test
    void aFractionFillsAndTheRestIsCancelledByTheNextLeader() throws Exception {
        CLUSTER.control("birch", "PUT", "/book/C0", Map.of("asks", List.of(List.of("0.50", "2.37"))));
        terminal.await("book C0", "2.37");
        String id = terminal.json("buy C0 10.5 0.55 --tif gtc --venues birch")
                .path("orderId")
                .asText();
        terminal.await("explain " + id, "8.13");
        int leader = CLUSTER.leader();

        CLUSTER.kill(leader);
        CLUSTER.restart(leader);
        terminal.ok("cancel " + id);

        terminal.await("explain " + id, "finished");
        assertThat(terminal.json("explain " + id).findValue("filled").asText()).isEqualTo("2.37");
        Path record = CLUSTER.file().resolveSibling("venues/birch.jsonl");
        terminal.ok("admin reconcile --to " + Instant.now() + " birch=" + record);
    }

    @Test
    void theTicketSendsAFractionAtTheSecondEnterAndNeverALimitThatRanIntoTheSize() {
        openContract(0, CLUSTER.key(0), "C2");
        browser.press("b10", "0.25", ENTER);
        browser.sees("#ticket-problem", "The size has decimals");

        browser.press("10.25", TAB, "0.05", ENTER);
        browser.sees("#ticket-problem", "press Enter again");
        browser.press(ENTER);

        browser.sees("#ticket-result", "Buy 10.25 YES of C2", "Accepted");
    }

    @Test
    void lostChildrenAreShutOutAndThenSettledTogether() throws Exception {
        CLUSTER.setBook("birch", "C1", "", "0.50 100");
        terminal.await("book C1", "100");
        CLUSTER.control("birch", "PUT", "/faults", Map.of("lostOrder", 1));
        List<String> orders = new ArrayList<>();
        while (orders.size() < 4) {
            orders.add(terminal.json("buy C1 10 0.55 --venues birch --no-wait")
                    .path("orderId")
                    .asText());
        }
        Browser.eventually(() -> assertThat(terminal.json("admin settle-lost").findValuesAsText("lastAnswer"))
                .hasSize(4)
                .containsOnly("shut-out"));
        CLUSTER.control("birch", "PUT", "/faults", Map.of("lostOrder", 0));
        // A child that is made while its group is being replaced is not sent, so the lost one need not be its order's
        // first.
        List<String> lost = terminal.json("admin settle-lost").findValuesAsText("childId");
        assertThat(lost).map(child -> child.substring(0, child.indexOf('-'))).hasSameElementsAs(orders);
        Path record = CLUSTER.file().resolveSibling("venues/birch.jsonl");
        assertThat(Files.readAllLines(record))
                .filteredOn(line ->
                        line.contains("\"event\":\"order\"") && orders.stream().anyMatch(line::contains))
                .allMatch(line -> lost.stream().anyMatch(line::contains));

        openOperations(0, CLUSTER.info().operatorKey());
        browser.click("#settle-lost");
        browser.sees("dialog", lost.get(3), "not found, and shut out");
        browser.type("dialog [name=note]", "phoned");
        browser.click("dialog [aria-label='" + lost.get(0) + "']");
        browser.click("dialog [aria-label='" + lost.get(1) + "']");
        browser.click("dialog [type=submit]");
        browser.seesNo("dialog");

        assertThat(terminal.refused("admin settle-lost --all-on birch")).contains("--note");
        assertThat(terminal.refused("admin settle-lost --all-on brich --note phoned"))
                .contains("no venue brich");
        assertThat(terminal.refused("admin settle-lost --note phoned " + lost.get(2) + " " + lost.get(0)))
                .contains("nothing was settled");
        JsonNode settled = terminal.json("admin settle-lost --all-on birch --note phoned");
        assertThat(settled.findValuesAsText("childId")).containsExactlyInAnyOrderElementsOf(lost.subList(2, 4));
        assertThat(settled.findValuesAsText("outcome")).containsExactly("settled", "settled");
        assertThat(terminal.json("admin settle-lost").path("children")).isEmpty();
    }

    @Test
    void theVenuesMarketsComeAsASheetThatCanBeUploaded(@TempDir Path folder) throws Exception {
        String markets = "markets birch --config " + CLUSTER.file().resolveSibling("config/routers.yaml");

        String sheet = Terminal.execute(markets + " --only series=SIM").out();

        assertThat(sheet)
                .startsWith("name,title,event,closesAt,birch\nC0,Simulated C0,SIM-EVENT,2099-01-01T00:00:00Z,C0\n");
        terminal.ok("admin upload contracts " + Files.writeString(folder.resolve("sheet.csv"), sheet));
        terminal.await("contracts", "Simulated C1");
        assertThat(Terminal.execute(markets + " --only colour=red").err()).contains("only by series and event");
    }
}
