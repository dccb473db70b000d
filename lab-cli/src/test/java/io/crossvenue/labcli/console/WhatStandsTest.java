package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.ESCAPE;
import static org.openqa.selenium.Keys.TAB;

import io.crossvenue.labcli.TestCluster;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The figures and states on show are those that stand now. */
@InBrowser
class WhatStandsTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    WhatStandsTest() {
        super(CLUSTER);
    }

    @AfterEach
    void undoFaults() {
        CLUSTER.info()
                .venues()
                .forEach(venue -> CLUSTER.control(venue.name(), "POST", "/events", Map.of("do", "undo")));
    }

    @Test
    void anOrderThatEndsWhileTheMouseIsDownInItsPanelIsShownAsEnded() {
        String id = rest(CLUSTER.key(0), "C1");
        openContract(0, CLUSTER.key(0), "C1");
        browser.click(ORDER);
        browser.sees("#detail-body", "Working", "resting");
        browser.pointAt("#detail .terms");
        browser.mouse(true);

        CLUSTER.call(0, "DELETE", "/v1/orders/" + id, CLUSTER.key(0), null);

        browser.sees("#detail-body", "Status Cancelled");
        browser.mouse(false);
    }

    @Test
    void theNoticeAndTheSavingCountEveryBust() {
        CLUSTER.setBook("alder", "C2", "", "0.40 50");
        CLUSTER.setBook("birch", "C2", "", "0.50 30, 0.51 20");
        openContract(0, CLUSTER.key(1), "C2");
        browser.sees("#asks tr", "alder");
        browser.sees("#asks tr", "0.5100");
        CLUSTER.control("birch", "PUT", "/faults", Map.of("bust", 1));
        try {
            browser.press("b100", TAB, "0.60", ENTER);
            browser.sees(ORDER, "Filled, corrected 50");
        } finally {
            CLUSTER.control("birch", "PUT", "/faults", Map.of("bust", 0));
        }

        browser.sees("#detail-body", "Traded 50", "Same as alder alone");
        browser.sees("#correction-notice", "Bust: 50 on birch");
    }

    @Test
    void aPausedOrderShowsItsAmendment() {
        String id = rest(CLUSTER.key(2), "C3");
        openContract(0, CLUSTER.key(2), "C3");
        browser.click(ORDER);
        browser.sees(".timeline", "resting");
        halt(restingVenue(2));

        CLUSTER.call(0, "PATCH", "/v1/orders/" + id, CLUSTER.key(2), Map.of("limit", "0.20"));

        browser.sees("#detail-body", "paused", "has halted", "Changing to 100 at 0.20");
        browser.sees(ORDER, "Amending");
        undoFaults();
        browser.sees(ORDER, "0.2000 GTC Working");
        // Queries about a resting child would keep its venue's round trip fresh for another test.
        CLUSTER.call(0, "DELETE", "/v1/orders/" + id, CLUSTER.key(2), null);
    }

    @Test
    void aHaltedVenueIsMarkedInTheBookAndNoOrderIsSaidToRestOnIt() {
        openContract(0, CLUSTER.key(3), "C4");
        browser.click("#ticket [value=gtc]");
        browser.click("#ticket-options summary");
        browser.click("#ticket-post input");
        browser.click("#ticket-venues [value=cedar]");
        browser.press(ESCAPE, "b10", TAB, "0.30");
        browser.sees("#preview-body", "It would rest on a venue");

        halt("cedar");

        browser.sees("#preview-body", "It would not rest now");
        browser.sees("#tops li", "cedar Halted");
        undoFaults();
        browser.sees("#preview-body", "It would rest on a venue");
        assertThat(savedOrders(3)).isEmpty();
    }

    @Test
    void norIsOneThatIsTooSmallOrWhoseVenueIsOutOfContact() {
        CLUSTER.control("birch", "PUT", "/listings/C5", Map.of("minSize", 20));
        openContract(0, CLUSTER.key(3), "C5");
        browser.click("#ticket [value=gtc]");
        browser.click("#ticket-options summary");
        browser.click("#ticket-post input");
        browser.click("#ticket-venues [value=birch]");
        browser.press(ESCAPE, "b10", TAB, "0.30");
        browser.sees("#preview-body", "so small a size");
        browser.press(ESCAPE, "b20", TAB, "0.30");
        browser.sees("#preview-body", "It would rest on a venue");

        CLUSTER.control("birch", "POST", "/events", Map.of("do", "venueCut"));

        browser.sees("#preview-body", "none of its venues is in contact");
        undoFaults();
        browser.sees("#preview-body", "It would rest on a venue");
    }

    @Test
    void aRoundTripLapsesOnceNothingIsSent() {
        openOperations(0, CLUSTER.info().operatorKey());
        AtomicInteger sent = new AtomicInteger();
        Browser.eventually(() -> {
            CLUSTER.setBook("alder", "C6", "", "0.40 100");
            Map<String, Object> order = Map.of(
                    "clientOrderId",
                    "trip-" + sent.incrementAndGet(),
                    "contract",
                    "C6",
                    "side",
                    "buy",
                    "size",
                    1,
                    "limit",
                    "0.50",
                    "timeInForce",
                    "ioc");
            CLUSTER.call(0, "POST", "/v1/orders", CLUSTER.key(5), order);
            assertThat(browser.texts("#venue-health tr")).anyMatch(row -> row.matches("alder .* m?s .*"));
        });

        browser.sees("#venue-health tr", "alder Logged on Live –");
    }

    @Test
    void signingOutAtAPausedRouterEndsAtAnotherOne() {
        int paused = CLUSTER.follower();
        openContract(paused, CLUSTER.key(4), "C5");
        browser.hold("undefined /v1/status");
        browser.awaitHeld();
        CLUSTER.pause(paused, true);
        try {
            browser.run("document.querySelector('#sign-out').click(); release()");

            browser.sees("#sign-in", "Your key");
            assertThat(browser.url()).doesNotStartWith(url(paused));
        } finally {
            CLUSTER.pause(paused, false);
        }
        CLUSTER.awaitReady();
    }

    private void halt(String venue) {
        CLUSTER.control(venue, "POST", "/events", Map.of("do", "venueHalt"));
        Browser.eventually(
                () -> assertThat(operate("GET", "/v1/admin/health", null).findValuesAsText("selfHalted"))
                        .contains("true"));
    }
}
