package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.labcli.TestCluster;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kill switch is shown as on or off only where a leader has just said so. Shard N is on router N alone. */
@InBrowser
class ShardDownTest extends ConsoleFixture {
    private static final String CONFIRM = "dialog[open] [type=submit]";
    private static final int SPECTATOR = 2;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2", "cluster.replicas=1");

    private int[] killed = {};

    ShardDownTest() {
        super(CLUSTER);
    }

    @AfterEach
    void restartAndResume() {
        CLUSTER.restart(killed);
        // A kill that a shard took alone reaches the others a moment later.
        Browser.eventually(
                () -> assertThat(operate("GET", "/v1/admin/health", null).findValues("kills"))
                        .hasSize(3)
                        .containsOnly(operate("GET", "/v1/me", null).get("kills")));
        switchDesk(CLUSTER.info().operatorKey(), false);
        switchTrader(false);
    }

    @ParameterizedTest(name = "shard {0} is down")
    @ValueSource(ints = {0, 1})
    void aKillSaysWhichShardsHaveIt(int down) {
        int up = 1 - down;
        openOperations(up, CLUSTER.info().operatorKey());
        browser.sees("#kills-body", "No switch is on.");
        kill(down);
        browser.sees("#kills-body", "No switch is on for shard " + up, "Not known for shard " + down);
        browser.sees("#stale-banner", "stops no other shard");

        browser.click("#kill-desk");
        browser.click(CONFIRM);

        browser.sees("dialog", "in force on shard " + up, "not yet on shard " + down);
        browser.press(ESCAPE);
        browser.sees("#kills-body tr", "The whole desk", "Not confirmed on shard " + down);
        browser.sees("#kill-banner", "the whole desk", "not confirmed on every shard");
        browser.sees("#venue-health tr", "alder", "Killed, but not confirmed on every shard");

        CLUSTER.restart(down);
        killed = new int[0];
        Browser.eventually(() -> assertThat(browser.texts("#kill-banner, #kills-body td.prose"))
                .containsExactly("Kill switch on for the whole desk.", "The whole desk"));
    }

    @Test
    void withNoLeaderOldSwitchesAreNotShownAsCurrent() {
        switchDesk(CLUSTER.info().operatorKey(), true);
        openOperations(SPECTATOR, CLUSTER.info().operatorKey());
        browser.sees("#kill-banner", "Kill switch on for the whole desk.");

        kill(0, 1);

        browser.sees("#kill-banner", "are not known", "one was on for the whole desk");
        browser.sees("#kills-body", "Not known for shards 0, 1");
        browser.seesNo("#kills-body tr");
    }

    @Test
    void anOperatorIsToldOfAnotherTradersSwitchWhenTheLeadersGo() {
        switchTrader(true);
        openOperations(SPECTATOR, CLUSTER.info().operatorKey());
        browser.sees("#kill-banner", "Kill switch on for trader T3.");

        kill(0, 1);

        browser.sees("#kill-banner", "are not known", "one was on for trader T3");
    }

    @Test
    void aKillWithNoLeaderSaysThatItIsNotConfirmedAndWhatIsLeftToDo() {
        openOperations(SPECTATOR, CLUSTER.info().operatorKey());
        browser.sees("#kills-body", "No switch is on.");
        kill(0, 1);
        browser.sees("#kills-body", "Not known for shards 0, 1");
        browser.hold("GET /v1/admin/health");
        browser.sees("#kills .stale-mark", "Stale since");
        assertThat(browser.run("const {scrollWidth, clientWidth} = document.querySelector('#kills'); "
                        + "return scrollWidth - clientWidth"))
                .isEqualTo(0L);
        browser.seesWhole("#kill-desk, #kills .stale-mark");

        browser.click("#kill-desk");
        browser.click(CONFIRM);

        String[] advice = {"has no leader in reach", "may still be filling", "admin pull " + SPECTATOR};
        browser.sees("dialog[aria-busy]", "The kill is not confirmed");
        browser.sees("dialog[aria-busy]", advice);
        browser.sees("#doubts", "In doubt: Kill trading for the whole desk");
        browser.sees("dialog", advice);
    }

    @Test
    void withoutShard0AResumeAndThePositionsSayWhatTheyWaitFor() {
        switchTrader(true);
        openOperations(1, CLUSTER.info().operatorKey());
        // Only a list that has been live can go stale.
        awaitLiveOn(1);
        kill(0);
        browser.sees("#kills-body", "Not known for shard 0");
        browser.click("[aria-label='Resume trader T3']");
        browser.click(CONFIRM);

        browser.sees("dialog", "once shard 0 has a leader");
        assertThat(browser.texts("dialog[open]").get(0)).doesNotContain("rescue");
        browser.sees("dialog", "may or may not have been saved", "once shard 0 has a leader");
        assertThat(browser.texts("dialog[open]").get(0)).doesNotContain("rescue");

        browser.press(ESCAPE);
        browser.click("#to-positions");
        browser.sees("#own-positions-body", "Not known", "shard 0");
        browser.sees("#exposure-body", "Not known", "shard 0");
        browser.sees("#stale-banner", "Your list of orders is stale");
    }

    @Test
    void aResumeIsSavedOnceAndOverridesNoLaterKill() {
        operate("PUT", "/v1/admin/traders/T5", Map.of("role", "operator"));
        switchDesk(CLUSTER.info().operatorKey(), true);
        openOperations(0, CLUSTER.info().operatorKey());
        kill(1);
        browser.sees("#stale-banner", "no leader");
        int before = history().size();
        // The first answers are lost, so the page repeats its resume until the other operator's kill is saved.
        browser.run("""
                const real = fetch;
                window.answersLost = true;
                window.fetch = async (url, options) => {
                    const lose = answersLost && options.method === "PUT";
                    const answer = await real(url, options);
                    return lose ? Response.json({detail: "unknown"}, {status: 504}) : answer;
                };
                """);

        browser.click("[aria-label='Resume the whole desk']");
        browser.click(CONFIRM);
        Browser.eventually(() -> assertThat(history().size()).isGreaterThan(before));
        assertThatThrownBy(() -> switchDesk(CLUSTER.key(5), true)).hasMessageContaining("504");
        browser.run("answersLost = false");
        browser.seesNo("dialog[aria-busy]");

        assertThat(IntStream.range(0, history().size() - before)
                        .mapToObj(at -> history().get(at).get("summary").asText()))
                .hasSize(2)
                .satisfiesExactly(
                        last -> assertThat(last).contains("turned on"),
                        first -> assertThat(first).contains("turned off"));
        browser.sees("#kill-banner", "the whole desk");
    }

    @Test
    void aPageThatOpensWithAShardDownClaimsNoCountOfOpenOrders() {
        kill(1);
        browser.signIn(url(SPECTATOR), CLUSTER.key(0));
        browser.sees("#stale-banner", "may still be filling");

        browser.click("#cancel-all");

        browser.sees("dialog", "an unknown number of open orders");
    }

    @Test
    void cancelAllGivesUpItsCountWhenThePageGoesStale() {
        browser.signIn(url(SPECTATOR), CLUSTER.key(1));
        browser.sees("#connection", "Live");
        browser.click("#cancel-all");
        browser.sees("dialog", "0 open orders");

        kill(1);

        browser.sees("dialog", "an unknown number of open orders");
    }

    @Test
    void aPositionOnASoundShardCloses() {
        String contract = contractOnShard0();
        offer("alder", contract, "0.40 500", "");
        operate(
                "POST",
                "/v1/admin/adjustments",
                Map.of(
                        "id",
                        "held",
                        "trader",
                        "T2",
                        "contract",
                        contract,
                        "venue",
                        "alder",
                        "size",
                        100,
                        "price",
                        "0.40"));
        browser.signIn(url(SPECTATOR) + "/#positions", CLUSTER.key(2));
        browser.sees("#own-positions tbody tr", contract);
        kill(1);
        browser.sees("#connection", "No leader");

        browser.click("#own-positions tbody button");
        browser.sees("dialog", "100 of 100 would close");
        browser.type("dialog [name=sell]", "0.35", ENTER);

        browser.sees("#close-result", "Closed 100 of 100");
        JsonNode page = CLUSTER.call(SPECTATOR, "GET", "/v1/positions?contract=" + contract, CLUSTER.key(2), null);
        assertThat(page.get("retired").isNull()).isTrue();
        assertThat(page.get("streamCursor").isNull()).isTrue();
    }

    @Test
    void aStreamThatHasHadOnlyHeartbeatsMissesNoOrderWhenItReconnects() {
        kill(1);
        browser.signIn(url(SPECTATOR), CLUSTER.key(0));
        browser.sees("#connection", "No leader");
        reconnect("""
                class extends RealSocket {
                    constructor(...given) {
                        super(...given);
                        this.addEventListener("message", () => document.body.dataset.heard = "yes");
                    }
                }""");
        Browser.eventually(() -> assertThat(browser.texts("body[data-heard]")).isNotEmpty());
        reconnect("class { close() {} }");

        String contract = contractOnShard0();
        String order = "/v1/orders/" + rest(CLUSTER.key(0), contract);
        CLUSTER.call(0, "DELETE", order, CLUSTER.key(0), null);
        Browser.eventually(() -> assertThat(CLUSTER.call(SPECTATOR, "GET", order, CLUSTER.key(0), null)
                        .get("status")
                        .asText())
                .isEqualTo("cancelled"));
        // A stream with no cursor may begin a moment back, so the page first has to give up on one more socket.
        reconnect("class { close() { document.body.dataset.gaveUp = 'yes'; } }");
        Browser.eventually(() -> assertThat(browser.texts("body[data-gave-up]")).isNotEmpty());
        reconnect("RealSocket");

        browser.sees(ORDER, contract, "Cancelled");
    }

    /** The page's stream starts again, with this class in place of WebSocket. */
    private void reconnect(String socketClass) {
        browser.run("window.RealSocket ??= WebSocket; window.WebSocket = " + socketClass + ";"
                + "return import(new URL('net/routers.js', document.querySelector('script[type=module]').src))"
                + ".then(({routers}) => routers.dispatchEvent(new Event('moved')));");
    }

    private static String contractOnShard0() {
        return IntStream.range(0, 20)
                .mapToObj(n -> "C" + n)
                .filter(name -> OrderIds.shardOfContract(name, 2) == 0)
                .findFirst()
                .orElseThrow();
    }

    private void kill(int... routers) {
        killed = routers;
        IntStream.of(routers).forEach(CLUSTER::kill);
    }

    private JsonNode history() {
        return operate("GET", "/v1/admin/history", null).get("changes");
    }

    private void switchTrader(boolean on) {
        operate("PUT", "/v1/admin/kills", Map.of("scope", "trader", "name", "T3", "on", on));
    }

    private static void switchDesk(String key, boolean on) {
        CLUSTER.call(0, "PUT", "/v1/admin/kills", key, Map.of("scope", "desk", "on", on));
    }
}
