package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ARROW_DOWN;
import static org.openqa.selenium.Keys.ARROW_UP;
import static org.openqa.selenium.Keys.BACK_SPACE;
import static org.openqa.selenium.Keys.DELETE;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.HOME;
import static org.openqa.selenium.Keys.TAB;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded keys are typed at the trading page, over a link of uneven speed, while the market fills the trader's orders. */
@InBrowser
class KeysWhileOrdersFillTest extends ConsoleFixture {
    private static final int ROUNDS = 10;
    private static final int ANSWER_MS_MAX = 100;
    private static final int PAUSE_MS_MAX = 80;
    private static final String ANY_KEYS = "bsynoaf/?C0125. " + ENTER + ENTER + ENTER + ENTER + TAB + TAB + ESCAPE
            + BACK_SPACE + DELETE + ARROW_DOWN + ARROW_UP;

    /** Notes what the ticket shows after each key, and so before the next, and pairs that with each order that leaves. */
    private static final String WATCH = """
            const [real, form] = [fetch, document.querySelector("#ticket-form")];
            const text = id => document.getElementById(id).textContent;
            let shown = "";
            const look = () => {
                if (!form.send.disabled) shown = `${text("send")} ${form.timeInForce.value} in ${text("ticket-contract")}`;
            };
            new MutationObserver(look).observe(form, {subtree: true, childList: true, attributes: true});
            addEventListener("keyup", look, true);
            window.sent = {};
            window.fetch = (url, options) => {
                if (options.method === "POST" && url.endsWith("/v1/orders")) {
                    const order = JSON.parse(options.body);
                    const side = order.side === "buy" ? "Buy" : "Sell";
                    const terms = `${order.size.toLocaleString("en-US")} ${order.outcome.toUpperCase()} of ${order.contract}`;
                    sent[order.clientOrderId + order.enterBy] ??= {
                        id: order.clientOrderId,
                        shown: shown.replace(" (any price)", "").replace(/ for [\\d,]+ \\w+/, ""),
                        asked: `${side} ${terms}, limit ${order.limit}, ${order.timeInForce.toUpperCase()} ${order.timeInForce} in ${order.contract}`,
                        typed: [order.side, order.size, order.outcome, order.contract, order.limit].join(" "),
                    };
                }
                return real(url, options);
            };
            """;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    KeysWhileOrdersFillTest() {
        super(CLUSTER);
    }

    /** The typist never looks up, so each amendment or cancel may meet an order that has filled. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2})
    void onlyOrdersThatWereMeantAreSent(int seed) {
        Random random = start(seed);
        List<String> meant = new ArrayList<>();
        List<String> lookedAt = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            String contract = "C" + (10 + round);
            lookedAt.add(restAndMaybeFill(random, contract, 10 + round));
            // A sent limit is not kept, so it is put back. That leaves a ticket which a stray Enter could send.
            browser.run("document.querySelector('#ticket [name=limit]').value = '0.45'");
            type(random, "5000" + TAB.toString().repeat(random.nextBoolean() ? 0 : random.nextInt(6)));
            String order = "yb" + (100 + round) + TAB + "0.31" + ENTER;
            type(
                    random,
                    switch (random.nextInt(6)) {
                        case 0, 1 -> ESCAPE + "a" + TAB + "0.44" + ENTER;
                        case 2 -> ESCAPE + "a70" + ENTER + ENTER;
                        case 3 -> "" + ESCAPE + DELETE + ESCAPE + "o" + HOME + "a" + TAB + "0.43" + ENTER;
                        case 4 -> {
                            meant.add("buy " + (100 + round) + " yes C12 0.31");
                            yield ESCAPE + "/C13" + ENTER + BACK_SPACE + "2" + ENTER + order;
                        }
                        default -> {
                            meant.add("buy " + (100 + round) + " yes C3 0.31");
                            yield ESCAPE + "/C3" + ENTER + order + ENTER;
                        }
                    });
        }
        meant.addAll(lookedAt);

        assertThat(sentAsShown(seed)).isSubsetOf(meant).containsAll(lookedAt).doesNotHaveDuplicates();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {3, 4})
    void whateverIsTypedEachOrderIsTheOneThatTheTicketShowed(int seed) {
        Random random = start(seed);
        for (int round = 0; round < ROUNDS; round++) {
            restAndMaybeFill(random, "C" + round, 10 + round);
            browser.run("document.querySelector('#ticket [name=limit]').value = '0.45'");
            StringBuilder keys = new StringBuilder("7");
            random.ints(25, 0, ANY_KEYS.length()).forEach(at -> keys.append(ANY_KEYS.charAt(at)));
            type(random, keys.toString());
        }

        assertThat(sentAsShown(seed)).hasSizeGreaterThanOrEqualTo(ROUNDS);
    }

    private Random start(int seed) {
        browser.delayAnswers(seed, ANSWER_MS_MAX);
        openContract(0, CLUSTER.key(seed), "C0");
        browser.run(WATCH);
        // Keys that wander must not end the session, or wait for a download.
        browser.run("document.querySelectorAll('#top, #export').forEach(node => node.inert = true)");
        return new Random(seed * 7_919L);
    }

    /** Enters an order with care, which leaves it selected. Its fill comes before the next keys, among them or never. */
    private String restAndMaybeFill(Random random, String contract, int size) {
        settle();
        browser.run("document.querySelector('#ticket-form').reset()"); // Stray keys may have set options.
        browser.press("f", BACK_SPACE, ESCAPE, "/", contract, ENTER);
        browser.sees("#book-name", contract + " ");
        browser.click("#blotter-filter [value=all]");
        browser.click("#ticket [value=gtc]");
        browser.press(ESCAPE, "yb" + size, TAB, "0.45", ENTER);
        browser.sees("#ticket-result", "Buy " + size + " YES of " + contract, "Accepted");
        int fill = random.nextInt(3);
        if (fill > 0) {
            List.of("alder", "birch", "cedar").forEach(venue -> CLUSTER.setBook(venue, contract, "", "0.35 9000"));
        }
        if (fill > 1) {
            browser.sees("#detail-body", "Filled");
        }
        return "buy " + size + " yes " + contract + " 0.45";
    }

    /** Waits until nothing is open over the page, and no order is on its way. */
    private void settle() {
        Browser.eventually(() -> {
            browser.press(ESCAPE);
            assertThat(browser.texts("dialog, #keys-banner")).isEmpty();
            assertThat(browser.texts("#ticket-result")).noneMatch(text -> text.matches(".*(Sending|Repeat).*"));
        });
    }

    private void type(Random random, String keys) {
        browser.press(keys, () -> random.nextInt(4) == 0 ? random.nextInt(PAUSE_MS_MAX) : 0);
    }

    /** Checks that each order left as the ticket showed it, and that no other was saved. */
    private List<String> sentAsShown(int trader) {
        settle();
        List<String> typed = new ArrayList<>();
        List<Object> ids = new ArrayList<>();
        for (Object one : (List<?>) browser.run("return Object.values(sent)")) {
            Map<?, ?> order = (Map<?, ?>) one;
            assertThat(order.get("asked")).isEqualTo(order.get("shown"));
            typed.add(String.valueOf(order.get("typed")));
            ids.add(order.get("id"));
        }
        for (JsonNode order : savedOrders(trader)) {
            assertThat(ids).contains(order.get("clientOrderId").asText());
        }
        return typed;
    }
}
