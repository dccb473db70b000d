package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ARROW_DOWN;
import static org.openqa.selenium.Keys.ARROW_LEFT;
import static org.openqa.selenium.Keys.BACK_SPACE;
import static org.openqa.selenium.Keys.END;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.TAB;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A trader who never looks up leaves the page in some state, and types a whole order over a link of uneven speed. The
 * order may be stopped, but no other may be saved.
 */
@InBrowser
class RandomKeysTest extends ConsoleFixture {
    private static final int ORDERS = 16;
    private static final int ANSWER_MS_MAX = 150;
    private static final int PAUSE_MS_MAX = 120;
    private static final String AMENDED_SIZE = "200";
    /** None of these sends an order or presses a button. */
    private static final String STRAY_KEYS = "/bsynofa?C1207." + TAB + TAB + ESCAPE + ARROW_DOWN + ARROW_LEFT;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    RandomKeysTest() {
        super(CLUSTER);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2})
    void onlyOrdersThatWereTypedWholeAreSaved(int seed) {
        Random random = new Random(seed * 7_919L);
        browser.delayAnswers(seed, ANSWER_MS_MAX);
        openContract(0, CLUSTER.key(seed), "C0");
        restBuy();
        browser.sees(ORDER, "Working");

        List<String> typed = new ArrayList<>(List.of("buy 50 yes C0 0.45"));
        List<String> lookedAt = new ArrayList<>();
        for (int n = 1; n <= ORDERS; n++) {
            String contract = "C" + (1 + random.nextInt(19));
            String side = random.nextBoolean() ? "buy" : "sell";
            String outcome = random.nextBoolean() ? "yes" : "no";
            String size = String.valueOf(1_000 + n);
            String limit = "0." + (501 + 10 * n);
            String terms = "" + outcome.charAt(0) + side.charAt(0) + size + TAB + limit + ENTER;
            String order = String.join(" ", side, size, outcome, contract, limit);
            typed.add(order);
            if (n % 8 == 0) {
                openAndLook(contract);
                typeUnevenly(random, terms);
                browser.sees("#ticket-result", "limit " + limit, "Accepted");
                lookedAt.add(order);
            } else {
                typeUnevenly(random, distraction(random) + "/" + contract + ENTER + terms);
            }
        }

        List<String> saved = new ArrayList<>();
        for (JsonNode order : savedOrders(seed)) {
            saved.add(String.join(
                    " ",
                    order.get("side").asText(),
                    order.get("size").asText().replaceFirst("^" + AMENDED_SIZE + "$", "50"),
                    order.get("outcome").asText(),
                    order.get("contract").asText(),
                    order.get("limit").asText()));
        }
        assertThat(saved).isSubsetOf(typed).containsAll(lookedAt).doesNotHaveDuplicates();
    }

    /** Does what needs the mouse or the browser, and returns the keys that follow. */
    private String distraction(Random random) {
        return switch (random.nextInt(7)) {
            case 0 -> {
                browser.reload();
                yield "";
            }
            case 1 -> {
                settle();
                browser.press("f", BACK_SPACE, ESCAPE);
                browser.sees(ORDER, "C0 Buy");
                yield "o" + END + "a" + AMENDED_SIZE + ENTER;
            }
            case 2 -> {
                settle();
                browser.click("#ticket [name=clientOrderId]");
                yield "";
            }
            case 3 -> {
                settle();
                browser.click("#ticket [name=timeInForce]");
                yield random.nextBoolean() ? ARROW_LEFT.toString() : "";
            }
            case 4 -> ESCAPE + "?";
            default ->
                random.ints(random.nextInt(8), 0, STRAY_KEYS.length())
                        .mapToObj(at -> STRAY_KEYS.substring(at, at + 1))
                        .reduce("", String::concat);
        };
    }

    private void typeUnevenly(Random random, String keys) {
        browser.press(keys, () -> random.nextInt(4) == 0 ? random.nextInt(PAUSE_MS_MAX) : 0);
    }

    /** Waits until the page has started, with nothing open over it. */
    private void settle() {
        browser.sees("#connection", "Live");
        Browser.eventually(() -> {
            browser.press(ESCAPE);
            assertThat(browser.texts("dialog, #keys-banner")).isEmpty();
        });
    }

    private void openAndLook(String contract) {
        settle();
        Browser.eventually(() -> {
            if (!browser.texts("#ticket-result button").isEmpty()) {
                browser.click("#ticket-result button:last-child"); // Repeats an order that a reload interrupted.
            }
            assertThat(browser.texts("#ticket-result")).noneMatch(text -> text.matches(".*(Sending|Repeat).*"));
        });
        browser.press(ESCAPE, "/", contract, ENTER);
        browser.sees("#book-name", contract + " ");
    }
}
