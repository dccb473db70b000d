package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ARROW_DOWN;
import static org.openqa.selenium.Keys.ARROW_LEFT;
import static org.openqa.selenium.Keys.ARROW_UP;
import static org.openqa.selenium.Keys.BACK_SPACE;
import static org.openqa.selenium.Keys.DELETE;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.PAGE_DOWN;
import static org.openqa.selenium.Keys.TAB;

import io.crossvenue.labcli.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A key that does not do what it was aimed at stops the keyboard, so the keys after it send nothing. */
@InBrowser
class LostKeyTest extends ConsoleFixture {
    private static final AtomicInteger TRADERS = new AtomicInteger();

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("traders=16");

    private final int trader = TRADERS.getAndIncrement();
    private final String key = CLUSTER.key(trader);

    LostKeyTest() {
        super(CLUSTER);
    }

    @Test
    void amendingAnOrderThatHasJustFilledDoesNotSendTheTicket() {
        openContract(0, key, "C1");
        restBuy();
        browser.sees("#detail-body", "resting");
        browser.press("5000", TAB, "0.45");
        CLUSTER.setBook(restingVenue(trader), "C1", "", "0.35 50");
        browser.sees("#detail-body", "Filled");

        browser.press(ESCAPE, "a", TAB, "0.55", ENTER);

        assertStoppedWith(1);
    }

    @Test
    void aNameThatIsCorrectedAfterEnterDoesNotTradeTheFirstOne() {
        openContract(0, key, "C13");

        browser.press(BACK_SPACE, "2", ENTER, "b100", TAB, "0.55", ENTER);

        assertStoppedWith(0);
    }

    @Test
    void aNameWithoutItsSlashIsNoSlipInAFigure() {
        openContract(0, key, "C7");
        // A sent order leaves the focus in the size, and an abandoned one may leave it in the limit.
        for (String before : List.of("", ".", "100", "100" + TAB + "0.45")) {
            reopenWithAReadyTicket("C7");
            browser.press(before, "C12", ENTER, "b100", TAB, "0.55", ENTER);
            assertStoppedWith(0);
        }
    }

    @Test
    void aLostKeyThatChoosesClosesTheContractBeforeEscLiftsTheStop() {
        openContract(0, key, "C5");
        for (String lost : List.of(ESCAPE + "?n", ESCAPE + "/C5" + ENTER + ARROW_UP, "C12" + ENTER)) {
            reopenWithAReadyTicket("C5");
            browser.press(lost, ESCAPE, "b9", TAB, "0.55", ENTER);
            assertStoppedWith(0);
        }
    }

    @Test
    void aNameOrAnArrowThatMissedTheContractsDoesNotTradeTheOneBefore() {
        openContract(0, key, "C10");
        for (String missed : List.of("S12" + ENTER, "C12" + ESCAPE, "" + ESCAPE + ARROW_DOWN + ESCAPE)) {
            reopenWithAReadyTicket("C10");
            browser.press(missed, "b9", TAB, "0.55", ENTER);
            assertStoppedWith(0);
        }
    }

    @Test
    void deleteAfterARefusedAmendmentIsNotTakenForACancel() {
        rest(key, "C14");
        openContract(0, key, "C14");
        browser.click(ORDER);

        browser.press("a0", ENTER);
        browser.sees("dialog", "Size is a whole number");
        browser.press(DELETE);

        assertStoppedWith(1);
    }

    @Test
    void sizesThatAreTypedBlindDoNotTradeAtAnyPrice() {
        operate("PATCH", "/v1/admin/traders/T" + trader + "/limits", Map.of("orderSize", 500));
        openContract(0, key, "C8");
        browser.press("b900", TAB, "1", ENTER);
        browser.sees("#ticket-result", "Refused");

        browser.press("b400", ENTER);
        browser.sees("#ticket-problem", "Not sent. Limit is");
        browser.press("1", ENTER);
        browser.sees("#ticket-problem", "Not sent yet");
        assertThat(savedOrders(trader)).isEmpty();

        browser.press(ENTER);
        browser.sees("#ticket-result", "Buy 400 YES of C8, limit 1 (any price)", "Accepted");
    }

    @Test
    void anAmendmentOfAnOrderThatWasNotSentDoesNotChangeTheOneBeforeIt() {
        openContract(0, key, "C9");
        browser.hold("POST /v1/orders");
        restBuy();
        browser.press("s20", TAB, "0.70", ENTER);
        browser.sees("#ticket-problem", "has no answer yet");
        browser.release();
        browser.sees("#ticket-result", "Accepted");

        browser.press(ESCAPE, "a", TAB, "0.65", ENTER);

        assertStoppedWith(1);
        assertThat(savedOrders(trader).at("/0/limit").asText()).isEqualTo("0.45");
    }

    @Test
    void aDoubledEnterInAnAmendmentDoesNotSendAReadyTicket() {
        openContract(0, key, "C2");
        restBuy();
        browser.sees("#detail-body", "resting");
        browser.press("5000", TAB, "0.45", TAB, TAB, TAB, TAB);
        browser.sees("#send:focus", "Buy 5,000");

        browser.press("a60", ENTER);
        browser.seesNo("dialog");
        browser.press(ENTER);

        assertStoppedWith(1);
        browser.sees(ORDER, "Buy YES 60");
    }

    @Test
    void aTicketThatTheFocusOnlyDriftedIntoIsNotSent() {
        openContract(0, key, "C3");
        for (String drift : List.of("" + ESCAPE + TAB + "0.55", "" + TAB + TAB + TAB + TAB + TAB + "?" + ENTER)) {
            reopenWithAReadyTicket("C3");
            browser.press(drift, ENTER);
            assertStoppedWith(0);
        }
    }

    @Test
    void aRefusedAmendmentStopsTheKeysThatWereMeantForAfterIt() {
        rest(key, "C4");
        openContract(0, key, "C4");
        browser.click(ORDER);

        browser.press("a0", ENTER);
        browser.sees("dialog", "Size is a whole number");
        browser.press("b500", TAB, "0.55", ENTER, "600", TAB, "0.56", ENTER);

        assertStoppedWith(1);
        assertThat(savedOrders(trader).at("/0/size").asInt()).isEqualTo(100);
    }

    @Test
    void everyKindOfKeyThatHasNoEffectStopsTheKeyboard() {
        openContract(0, key, "C5");
        List<List<CharSequence>> lost = List.of(
                List.of(ESCAPE, "a"),
                List.of(ESCAPE, DELETE),
                List.of(ESCAPE, "1"),
                List.of(ESCAPE, "2"),
                List.of(ESCAPE, ENTER),
                List.of(ESCAPE, BACK_SPACE),
                List.of(ESCAPE, " "),
                List.of(ESCAPE, ARROW_DOWN),
                List.of(ESCAPE, "o", ARROW_DOWN),
                List.of(ESCAPE, "o", ENTER),
                List.of(ESCAPE, "/C5", ENTER, ARROW_UP),
                List.of(ARROW_DOWN),
                List.of(PAGE_DOWN),
                List.of(ARROW_LEFT, BACK_SPACE),
                List.of(BACK_SPACE, DELETE));
        for (List<CharSequence> keys : lost) {
            reopenWithAReadyTicket("C5");
            browser.press(keys.toArray(CharSequence[]::new));
            assertThat(browser.texts("#keys-banner"))
                    .as("after %s", keys.stream().map(LostKeyTest::nameOf).toList())
                    .hasSize(1);
        }
        assertStoppedWith(0);
    }

    @Test
    void aSlipKeepsTheTicketAndARefusedFieldIsRetyped() {
        openContract(0, key, "C6");
        browser.click("#ticket [value=gtc]");
        browser.press(ESCAPE, "nb5o", TAB, "0,45", ENTER);
        browser.sees("#ticket-problem", "Not sent. Size is");
        browser.press("5", BACK_SPACE, BACK_SPACE, "50", ENTER);
        browser.sees("#ticket-problem", "Not sent. Limit is");
        browser.press("0.45", PAGE_DOWN);
        browser.sees("#keys-banner", "The ticket is kept");
        browser.press(ESCAPE, "b", ENTER);
        browser.sees("#detail-body", "Buy 50 NO of C6, limit 0.45, GTC", "resting");

        operate("PATCH", "/v1/admin/traders/T" + trader + "/limits", Map.of("orderSize", 500));
        browser.press(ESCAPE, "a7o", ENTER);
        browser.sees("dialog", "Size is a whole number");
        browser.press("700", ENTER);
        browser.sees("dialog", "over the limit of 500");
        browser.press("70", ENTER);
        browser.sees(ORDER, "Buy NO 70");
        browser.sees("#ticket-contract", "C6");

        // This Delete is meant for the order that was refused, and not for the one before it.
        browser.seesNo("dialog");
        browser.press("b8o", TAB, "0.45", ENTER, ESCAPE, DELETE);
        assertStoppedWith(1);
        assertThat(savedOrders(trader).findValuesAsText("status")).containsExactly("working");
    }

    /** Leaves the size selected. */
    private void reopenWithAReadyTicket(String contract) {
        browser.press(ESCAPE, "/", contract, ENTER);
        browser.sees("#book-name", contract + " YES");
        browser.press("b5000", TAB, "0.45", ESCAPE, "b");
        browser.sees("#send:enabled", "Buy 5,000");
    }

    /** The typist goes on, blind, with a whole order. One that had left would be on its way, or saved. */
    private void assertStoppedWith(int orders) {
        browser.sees("#keys-banner", "keys are ignored");
        browser.press("b9", TAB, "0.55", ENTER);
        assertThat(browser.texts("#ticket-result")).noneMatch(text -> text.contains("Sending"));
        assertThat(savedOrders(trader)).hasSize(orders);
        browser.sees("#ticket-contract", "No contract is open");
    }

    private static String nameOf(CharSequence key) {
        return key instanceof Enum<?> named ? named.name() : key.toString();
    }
}
