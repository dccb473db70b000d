package io.crossvenue.labcli.console;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.labcli.Terminal;
import io.crossvenue.labcli.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What the console says or offers that it should not, and what it leaves out. */
@InBrowser
class KnownFaultsTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("venues.cedar.finality=none");

    KnownFaultsTest() {
        super(CLUSTER);
    }

    @Test
    @ExpectedToFail(
            value = "the dialog counts the orders only when it opens",
            withExceptions = MultipleFailuresError.class)
    void cancelAllGivesNoCountThatIsOutOfDate() {
        rest(CLUSTER.key(0), "C2");
        openContract(0, CLUSTER.key(0), "C2");
        browser.sees(ORDER, "C2");
        browser.click("#cancel-all");

        rest(CLUSTER.key(0), "C3");
        browser.sees(ORDER, "C3");

        String dialog = dialogThatSays("Cancel all your orders?");
        assertSoftly(promise -> promise.assertThat(dialog).doesNotContain("1 open order"));
    }

    @Test
    @ExpectedToFail(
            value = "the dialog for one child leaves out the venue's last answer",
            withExceptions = MultipleFailuresError.class)
    void settleSaysWhatTheVenueLastAnswered() throws InterruptedException {
        CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 1));
        try {
            CLUSTER.setBook("cedar", "C18", "", "0.40 100");
            new Terminal(CLUSTER).await("book C18", "cedar 0.40");
            rest(CLUSTER.key(1), "C18");
            openOperations(0, CLUSTER.info().operatorKey());
            browser.sees("#settle-lost", "Settle");
        } finally {
            CLUSTER.control("cedar", "PUT", "/faults", Map.of("lostOrder", 0));
        }

        browser.click("#unknown tr button[aria-label^=Settle]");

        String dialog = dialogThatSays("C18 on cedar");
        assertSoftly(promise -> promise.assertThat(dialog).containsIgnoringCase("not found"));
    }

    @Test
    @ExpectedToFail(
            value = "the list of what is hidden from auditors lacks the venues' buttons",
            withExceptions = MultipleFailuresError.class)
    void anAuditorIsOfferedNoKill() {
        operate("PUT", "/v1/admin/traders/T2", Map.of("role", "auditor"));

        openOperations(0, CLUSTER.key(2));
        browser.sees("#venue-health tr", "birch", "In use");

        List<String> offered = browser.texts("button:enabled");
        assertSoftly(promise -> promise.assertThat(offered).doesNotContain("Kill"));
    }

    private String dialogThatSays(String words) {
        browser.sees("dialog", words);
        return browser.texts("dialog").get(0);
    }
}
