package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.TAB;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change that is held up on its way undoes no later one, and is never called refused while it may yet be saved. */
@InBrowser
class HeldChangeTest extends ConsoleFixture {
    private static final String CONFIRM = "dialog[open] [type=submit]";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    HeldChangeTest() {
        super(CLUSTER);
    }

    @Test
    void anAmendmentLeftInAPausedRouterStaysInDoubtAndUndoesNoLaterOne() {
        String id = rest(CLUSTER.key(0), "C1");
        int paused = CLUSTER.follower();
        openContract(paused, CLUSTER.key(0), "C1");
        // The page must not find out about the pause before its amendment has left.
        browser.hold("undefined /v1/status");
        browser.awaitHeld();
        browser.click(ORDER);
        browser.press("a900", TAB, "0.51");
        operate("PATCH", "/v1/admin/traders/T0/limits", Map.of("orderSize", 500));

        CLUSTER.pause(paused, true);
        try {
            browser.press(ENTER);
            browser.release();
            browser.sees("dialog", "may or may not have been saved", "A repeat was refused");
            browser.click(CONFIRM);
            browser.sees("dialog", "An earlier attempt got no answer");

            browser.press(ESCAPE);
            browser.click(ORDER);
            browser.press("a200", TAB, "0.25", ENTER);
            browser.sees(ORDER, "Buy YES 200 0.2500");
            CLUSTER.call(
                    (paused + 1) % 3,
                    "PATCH",
                    "/v1/admin/traders/T0/limits",
                    CLUSTER.info().operatorKey(),
                    Map.of("orderSize", 5000));
        } finally {
            CLUSTER.pause(paused, false);
        }
        CLUSTER.awaitReady();

        JsonNode order = CLUSTER.call(paused, "GET", "/v1/orders/" + id, CLUSTER.key(0), null);
        assertThat(order.get("size").asInt()).isEqualTo(200);
        assertThat(order.has("amending")).isFalse();
    }

    @Test
    void anAmendmentWithNoAnswerStaysInDoubtAcrossAReloadUntilItIsSettled() {
        String id = rest(CLUSTER.key(3), "C5");
        openContract(0, CLUSTER.key(3), "C5");
        browser.click(ORDER);
        // The amendment reaches the leader, and no router's answer reaches the page.
        browser.press("a900");
        browser.run("""
                const real = fetch;
                window.fetch = (url, options) => real(url, options).then(
                    answer => options.method === "PATCH" ? Promise.reject(new TypeError("no answer")) : answer);
                """);
        browser.press(ENTER);
        browser.sees("dialog", "may or may not have been saved");
        browser.sees("#keys-banner", "The outcome is not known yet");
        browser.press(ESCAPE);
        browser.sees("#doubts", "In doubt: Amend order " + id, "size 900");

        browser.reload();

        browser.sees("#doubts", "No longer in doubt: Amend order " + id, "It was saved.");
        browser.click("#doubts button");
        browser.reload();
        browser.sees(ORDER, "Buy YES 900");
        browser.seesNo("#doubts p");
    }

    /** The cluster seems a minute ahead of the browser, and each reading of its clock takes a second to come back. */
    @Test
    void aCancelAllIsNotDatedEarlyBySlowAnswers() {
        rest(CLUSTER.key(5), "C9");
        openContract(0, CLUSTER.key(5), "C9");
        browser.run("""
                const real = fetch;
                window.slowReadings = 0;
                window.fetch = async (url, options) => {
                    if (options.method === "DELETE") {
                        window.earlyByMs = Date.now() + 60000 - Date.parse(new Headers(options.headers).get("Crossvenue-Decided"));
                        window.sequence = new Headers(options.headers).get("Crossvenue-Sequence");
                    }
                    const answer = await real(url, options);
                    if (!String(url).endsWith("/v1/status")) return answer;
                    const status = { ...await answer.json(), time: new Date(Date.now() + 60000).toISOString() };
                    await new Promise(resolve => setTimeout(resolve, 1000));
                    slowReadings++;
                    return Response.json(status);
                };
                """);
        Browser.eventually(
                () -> assertThat((Long) browser.run("return slowReadings")).isPositive());

        browser.click("#cancel-all");
        browser.click(CONFIRM);

        browser.seesNo("dialog[open]");
        assertThat((Long) browser.run("return earlyByMs")).isLessThan(500);
        assertThat((String) browser.run("return sequence")).matches("[0-9]+\\.1");
    }

    @Test
    void anAmendmentThatNeverArrivedIsNotMadeByAskingAboutIt() {
        String id = rest(CLUSTER.key(4), "C6");
        openContract(0, CLUSTER.key(4), "C6");
        browser.click(ORDER);
        browser.stall("PATCH", Integer.MAX_VALUE);
        browser.press("a900", ENTER);
        browser.sees("dialog", "Not confirmed yet");

        browser.reload();

        browser.sees("#doubts", "Amend order " + id, "It is not in force, and never will be.");
        browser.sees(ORDER, "Buy YES 100");
    }

    @ParameterizedTest
    @CsvSource({"503, no-leader", "503, no-capacity", "429, flooded", "403, forbidden"})
    void aSavedOrderIsNotCalledRefusedForItsSecondCopy(int status, String code) {
        int before = savedOrders(1).size();
        openContract(0, CLUSTER.key(1), "C7");
        answerSecondCopy("POST /v1/orders$", status, Map.of("code", code, "detail", "not now"));

        browser.press("b50", TAB, "0.45", ENTER);

        browser.sees("#ticket-result", "Accepted as order");
        assertThat(savedOrders(1)).hasSize(before + 1);
    }

    @Test
    void aSavedAmendmentIsNotCalledRefusedForItsSecondCopy() {
        rest(CLUSTER.key(2), "C8");
        openContract(0, CLUSTER.key(2), "C8");
        browser.click(ORDER);
        answerSecondCopy("PATCH", 503, Map.of("code", "no-capacity", "detail", "not now"));

        browser.press("a7", ENTER);

        browser.sees(ORDER, "Buy YES 7");
        browser.seesNo("dialog, #doubts p");
    }

    @Test
    void a503ThatIsNotARoutersLeavesADoubt() {
        openContract(0, CLUSTER.key(0), "C9");
        answerSecondCopy("POST /v1/orders$", 503, Map.of("message", "no healthy upstream"));

        browser.press("b50", TAB, "0.45", ENTER);

        browser.sees("#ticket-result", "Accepted as order");
    }

    @ParameterizedTest
    @CsvSource({"400, invalid", "422, size-limit", "429, too-fast", "503, no-venue", "503, awaits-reopen"})
    void aVerdictOnAnOrderIsToldWithoutARepeat(int status, String code) {
        openContract(0, CLUSTER.key(0), "C10");
        browser.run("""
                const [real, status, code] = [fetch, ...arguments];
                window.sent = 0;
                window.fetch = async (url, options) => {
                    if (options.method !== "POST" || !url.endsWith("/v1/orders")) return real(url, options);
                    sent++;
                    return Response.json({code, detail: "its cause"}, {status});
                };
                """, status, code);

        browser.press("b50", TAB, "0.45", ENTER);

        browser.sees("#ticket-result", "Refused: its cause.");
        assertThat(browser.run("return sent")).isEqualTo(1L);
    }

    @Test
    void onlyTheFirstUseOfAnIdThatThePageMadeIsCalledNew() {
        openContract(0, CLUSTER.key(0), "C1");

        assertThat(browser.run("""
        const marks = [];
        const real = window.fetch;
        window.fetch = async (url, options) => {
          if (!options?.body?.includes("clientOrderId")) return real(url, options);
          marks.push(options.headers["Crossvenue-May-Repeat"]);
          return Response.json({});
        };
        return import("/net/api.js").then(async api => {
          const made = api.newId();
          for (const clientOrderId of [made, made, "typed"]) await api.deliver("POST", "/v1/orders", {clientOrderId});
          return marks.join();
        });
        """)).isEqualTo("false,true,true");
    }

    /** The router cannot date this one, so the page must. */
    @Test
    void anAmendmentHeldInAProxyUndoesNoLaterOne() {
        String id = rest(CLUSTER.key(1), "C2");
        openContract(0, CLUSTER.key(1), "C2");
        browser.click(ORDER);
        browser.stall("PATCH", Integer.MAX_VALUE);
        browser.press("a900", ENTER);
        browser.sees("dialog", "may or may not have been saved");

        CLUSTER.call(0, "PATCH", "/v1/orders/" + id, CLUSTER.key(1), Map.of("size", 200));

        assertThat(browser.sendStalled()).isEqualTo(409);
        browser.sees(ORDER, "Buy YES 200", "Working");
    }

    @Test
    void anOrderIsNotCalledRefusedWhileAnEarlierAttemptMayArrive() {
        operate("PATCH", "/v1/admin/traders/T2/limits", Map.of("orderSize", 10));
        openContract(0, CLUSTER.key(2), "C3");
        browser.stall("POST /v1/orders$", 1);

        browser.press("b50", TAB, "0.45", ENTER);

        browser.sees("#ticket-result", "Never entered", "A repeat was refused", "size");
        operate("PATCH", "/v1/admin/traders/T2/limits", Map.of("orderSize", 100));
        assertThat(browser.sendStalled()).isEqualTo(410);
    }

    @Test
    void aResumeDialogThatWasLeftOpenLiftsNoNewerKill() {
        Map<String, Object> kill = Map.of("scope", "contract", "name", "C4", "on", true);
        operate("PUT", "/v1/admin/kills", kill);
        operate("PUT", "/v1/admin/traders/T5", Map.of("role", "operator"));
        openOperations(0, CLUSTER.info().operatorKey());
        browser.click("[aria-label='Resume contract C4']");

        CLUSTER.call(1, "PUT", "/v1/admin/kills", CLUSTER.key(5), kill);
        browser.sees("#history tr", "T5", "C4");
        browser.click(CONFIRM);

        browser.sees("dialog", "T5 changed this", "look again");
        assertThat(operate("GET", "/v1/me", null).get("kills")).hasSize(1);
        browser.press(ESCAPE);
        browser.click("[aria-label='Resume contract C4']");
        browser.click(CONFIRM);
        browser.sees("#kills-body", "No switch is on");
    }

    @Test
    void aKillThatAResumeHasOvertakenSaysSo() {
        operate("PUT", "/v1/admin/traders/T5", Map.of("role", "operator"));
        openOperations(0, CLUSTER.info().operatorKey());
        browser.run("window.direct = fetch");
        browser.stall("PUT /v1/admin/kills", 1_000);
        browser.type("#kill-name", "T4", ENTER);
        browser.click(CONFIRM);
        browser.sees("dialog", "The kill is not confirmed");
        for (boolean on : List.of(true, false)) {
            CLUSTER.call(
                    1, "PUT", "/v1/admin/kills", CLUSTER.key(5), Map.of("scope", "trader", "name", "T4", "on", on));
        }
        browser.sees("#history tr", "turned off", "T4");
        CLUSTER.call(1, "PUT", "/v1/admin/kills", CLUSTER.key(5), Map.of("scope", "trader", "name", "T4", "on", false));
        browser.run("window.fetch = direct");

        browser.sees("dialog", "A later resume has overtaken this kill");
        assertThat(browser.texts("dialog[open]").get(0)).doesNotContain("may or may not", "pull");
    }

    /**
     * The next such request is saved, but the page gets this answer. A browser sends any request again by itself if a kept
     * connection breaks, and shows only the second answer.
     */
    private void answerSecondCopy(String requests, int status, Map<String, String> problem) {
        browser.run("""
                const [real, requests, status, problem] = [fetch, ...arguments];
                window.fetch = async (url, options) => {
                    const answer = await real(url, options);
                    if (!new RegExp(requests).test(`${options.method} ${new URL(url).pathname}`)) return answer;
                    window.fetch = real;
                    return Response.json(problem, {status});
                };
                """, requests, status, problem);
    }
}
