package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a new leader has yet to learn of a venue does not pass for good news. */
@InBrowser
class NewLeaderTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("venues.birch.cash=1098");

    NewLeaderTest() {
        super(CLUSTER);
    }

    @Test
    void aRejectingVenueDoesNotTurnGreenAndOneThatIsCutOffIsNotSaidToReportNoCash() {
        offer("alder", "C0", "", "0.40 1000");
        CLUSTER.control("alder", "PUT", "/faults", Map.of("reject", 1));
        openOperations(CLUSTER.follower(), CLUSTER.info().operatorKey());
        // Only the leader that saw the rejects says this, and a busy machine may elect another at any time.
        Browser.eventually(() -> {
            submit(0, "C0", "buy", 10, "0.50", "ioc", "alder");
            assertThat(browser.texts("#venue-health tr"))
                    .anySatisfy(row -> assertThat(row).contains("alder", "Rejecting every child"));
        });
        browser.sees("#alerts tr", "alder has rejected");
        CLUSTER.control("birch", "POST", "/events", Map.of("do", "venueCut", "forSec", 600));
        int old = CLUSTER.leader();
        CLUSTER.kill(old);

        browser.sees("#venue-health tr", "alder", "Was rejecting");
        browser.click("#to-positions");
        browser.sees("#balances tr", "birch", "Disconnected");
        browser.sees("#balances tr", "cedar", "Reports none");

        CLUSTER.control("birch", "POST", "/events", Map.of("do", "undo"));
        CLUSTER.control("alder", "PUT", "/faults", Map.of("reject", 0));
        CLUSTER.restart(old);
        submit(0, "C0", "buy", 10, "0.50", "gtc", "alder");
        browser.click("#to-operations");
        browser.sees("#venue-health tr", "alder", "In use");
    }
}
