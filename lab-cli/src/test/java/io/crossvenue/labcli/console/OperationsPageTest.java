package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ESCAPE;

import io.crossvenue.labcli.TestCluster;
import java.util.HashMap;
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
        // Starting a browser can cost a busy machine an election.
        Browser.eventually(() -> {
            String row = "0 " + CLUSTER.leader() + " Leader";
            assertThat(browser.texts("#replicas tr")).anyMatch(shown -> shown.contains(row));
        });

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
        CLUSTER.control("cedar", "POST", "/events", Map.of("do", "venueHalt"));

        browser.sees("#venue-health tr", "cedar", "Halted by the venue Kill");
        CLUSTER.control("cedar", "POST", "/events", Map.of("do", "undo"));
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
        editHealth("""
                Object.assign(health.shards[0], {lostHistory: "fills may be missing", uncheckedVenues: ["cedar"]});
                health.kills = [{scope: "desk"}];
                """);

        browser.sees("#loss-banner", "Shard 0: fills may be missing");
        browser.sees("#unchecked-banner", "cedar");
        browser.click("#kills-body button");
        browser.sees("dialog", "Resume trading for the whole desk?", "fills may be missing");
    }

    @Test
    void aResumePromisesNothingThatAnotherStopPrevents() {
        turn(Map.of("scope", "venue", "name", "cedar"), true);
        turn(Map.of("scope", "desk"), true);
        try {
            openOperations(0, CLUSTER.info().operatorKey());
            browser.sees("#kills-body", "The whole desk", "Venue cedar");
            assertThat(resumeDialog("venue cedar")).contains("nothing trades while the one for the whole desk is on");
            assertThat(resumeDialog("the whole desk")).contains("Trading stays stopped for");
            turn(Map.of("scope", "desk"), false);
            browser.seesNo("[aria-label='Resume the whole desk']");

            editHealth("health.shards[0].venues.find(venue => venue.name === 'cedar').selfHalted = true");
            browser.sees("#venue-health tr", "cedar", "halted by the venue");
            assertThat(resumeDialog("venue cedar")).contains("cedar has halted trading");
        } finally {
            turn(Map.of("scope", "desk"), false);
            turn(Map.of("scope", "venue", "name", "cedar"), false);
        }
    }

    @Test
    void theCountOfPausedOrdersLeadsToEach() {
        turn(Map.of("scope", "venue", "name", "alder"), true);
        Map<String, Object> order = new HashMap<>(Map.of("clientOrderId", "held", "contract", "C7", "side", "buy"));
        order.putAll(Map.of("size", 5, "limit", "0.10", "timeInForce", "gtc", "venues", List.of("alder")));
        String id = CLUSTER.call(0, "POST", "/v1/orders", CLUSTER.key(1), order)
                .get("orderId")
                .asText();
        openOperations(0, CLUSTER.info().operatorKey());

        browser.click("#replicas-note button");
        browser.sees("#paused tr", id + " T1 C7");
        browser.click("#paused tr[data-key='" + id + "'] button");
        browser.sees("#opened", "of T1", "Held, because");

        CLUSTER.call(0, "DELETE", "/v1/orders/" + id, CLUSTER.key(1), null);
        browser.seesNo("#paused tr[data-key='" + id + "']");
    }

    @Test
    void troubleWithAVenueOrAListingIsNamedWhileItLasts() {
        openOperations(0, CLUSTER.info().operatorKey());
        editHealth("""
                const [shard] = health.shards;
                const cedar = shard.venues.find(venue => venue.name === "cedar");
                health.replicas[0].logonsFailedAt.push("cedar");
                Object.assign(cedar, window.mended ? {trouble: "rejecting"} : {loggedOn: false});
                shard.crossedListings.push({contract: "C17", venue: "birch", symbol: "X"});
                """);
        browser.sees("#replicas", "No logon: cedar");
        browser.sees("#alerts", "Crossed listings", "C17 on birch", "admin confirm");

        browser.run("window.mended = true");
        browser.sees("#venue-health .bad", "Rejecting every child");
        assertThat(browser.texts("#replicas").get(0)).doesNotContain("No logon");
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

    /** Where only the page is under test, this script puts a trouble into each {@code health} that the routers answer. */
    private void editHealth(String script) {
        browser.run("""
                const real = fetch;
                window.fetch = async (url, options) => {
                    const answer = await real(url, options);
                    if (!url.endsWith("/v1/admin/health")) return answer;
                    const health = await answer.json();
                    %s
                    return Response.json(health);
                };
                """.formatted(script));
    }

    private String resumeDialog(String switchName) {
        browser.click("#kills [aria-label='Resume " + switchName + "']");
        String text = browser.texts("dialog").get(0);
        browser.press(ESCAPE);
        browser.seesNo("dialog");
        return text;
    }

    private void turn(Map<String, String> kill, boolean on) {
        Map<String, Object> body = new HashMap<>(kill);
        body.put("on", on);
        operate("PUT", "/v1/admin/kills", body);
    }
}
