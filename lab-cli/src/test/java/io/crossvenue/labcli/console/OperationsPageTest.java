package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The operations page says only what is known, and stays usable while it changes. */
@InBrowser
class OperationsPageTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    OperationsPageTest() {
        super(CLUSTER);
    }

    @Test
    void withItsRouterDeadAndNoQuorumItShowsWhatTheSurvivorSays() {
        int leader = CLUSTER.leader();
        int other = (leader + 1) % 3;
        int survivor = (leader + 2) % 3;
        openOperations(leader, CLUSTER.info().operatorKey());
        browser.sees("#replicas tr", "0 " + leader + " Leader");

        CLUSTER.kill(other);
        CLUSTER.kill(leader);
        try {
            browser.sees("#replicas tr", leader + " Unreachable");
            browser.sees("#replicas tr", other + " Unreachable");
            browser.sees("#replicas:not(.stale) tr", "0 " + survivor, "not ready");
            browser.sees(".waiting-for", "Router " + survivor, "a majority", "(Connection refused)", "Next: start");
            browser.sees("#unknown-note", "Not known");
        } finally {
            CLUSTER.restart(leader, other);
        }
        browser.sees("#replicas-note", "open");
    }

    @Test
    void aRoundTripThatWasNeverMeasuredIsNotShown() {
        openOperations(0, CLUSTER.info().operatorKey());
        browser.sees("#venue-health tr", "cedar Logged on Live – 0 In use");
    }

    @Test
    void aVenuesOwnHaltIsNamedAndCannotBeResumedFromHere() {
        openOperations(0, CLUSTER.info().operatorKey());
        CLUSTER.control("cedar", "POST", "/events", Map.of("do", "venueHalt", "forSec", 6));

        browser.sees("#venue-health tr", "cedar", "Halted by the venue Kill");
        browser.sees("#venue-health tr", "cedar", "In use");
    }

    @Test
    void aQuarantinedVenueIsNotSaidToHaveBeenKilled() {
        openOperations(0, CLUSTER.info().operatorKey());
        // The desk expects no fee, so the venue's usual one breaks the limit.
        operate("PUT", "/v1/admin/venues/birch/fee", Map.of("taker", Map.of(), "maker", Map.of()));
        CLUSTER.setBook("birch", "C3", "", "0.50 100");
        operate(
                "POST",
                "/v1/orders",
                Map.of(
                        "clientOrderId",
                        "tight",
                        "contract",
                        "C3",
                        "side",
                        "buy",
                        "size",
                        100,
                        "limit",
                        "0.50",
                        "timeInForce",
                        "gtc",
                        "venues",
                        List.of("birch")));

        browser.sees("#kills-body", "Venue birch");
        browser.sees("#venue-health tr", "birch", "Halted", "limit", "Resume");
        operate("PUT", "/v1/admin/kills", Map.of("scope", "venue", "name", "alder", "on", true));
        browser.sees("#venue-health tr", "alder", "Killed");
    }

    @Test
    void lostHistoryIsShownOnThePageAndAgainBeforeTradingResumes() {
        openOperations(0, CLUSTER.info().operatorKey());
        // Only the page is under test, so the loss is put into the routers' answers.
        browser.run("""
                const real = fetch;
                window.fetch = async (url, options) => {
                    const answer = await real(url, options);
                    if (!url.endsWith("/v1/admin/health")) return answer;
                    const health = await answer.json();
                    Object.assign(health.shards[0], {lostHistory: "fills may be missing", uncheckedVenues: ["cedar"]});
                    return Response.json({...health, kills: [{scope: "desk"}]});
                };
                """);

        browser.sees("#loss-banner", "Shard 0: fills may be missing");
        browser.sees("#unchecked-banner", "cedar");
        browser.click("#kills-body button");
        browser.sees("dialog", "Resume trading for the whole desk?", "fills may be missing");
    }

    @Test
    void aDemotedOperatorLosesThePage() {
        operate("PUT", "/v1/admin/traders/T0", Map.of("role", "operator"));
        openOperations(0, CLUSTER.key(0));

        operate("PUT", "/v1/admin/traders/T0", Map.of("role", "trader"));
        browser.seesNo("#operations, #to-operations");
        browser.sees("#trade", "Ticket");
    }

    @Test
    void aLongNameLeavesItsButtonInViewAndSelectedTextOutlivesRedraws() {
        String name = "W".repeat(64);
        operate("PUT", "/v1/admin/traders/" + name, Map.of("role", "trader"));
        operate("PUT", "/v1/admin/kills", Map.of("scope", "trader", "name", name, "on", true));
        openOperations(0, CLUSTER.info().operatorKey());
        browser.sees("#kills-body", name, "Resume");
        assertThat(browser.run("""
                return [...document.querySelectorAll("#operations .body")]
                    .filter(body => body.scrollWidth > body.clientWidth).map(body => body.id)
                """)).isEqualTo(List.of());

        browser.sees("#history td.prose", name);
        Object selected = browser.run("""
                getSelection().selectAllChildren(document.querySelector("#history td.prose"));
                return String(getSelection());
                """);
        operate("PUT", "/v1/admin/kills", Map.of("scope", "contract", "name", "C19", "on", true));
        browser.sees("#history", "C19");
        assertThat(browser.run("return String(getSelection())"))
                .isEqualTo(selected)
                .asString()
                .contains(name);
    }
}
