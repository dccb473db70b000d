package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Prices on real processes, with the desk's own orders in the books. Here cedar has no fee and a tick of a cent. */
@Timeout(120)
@Tag("slow")
class BestPriceTest {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster("venues.cedar.fee.taker.quadratic=0", "venues.cedar.tick='0.01'");

    private final Terminal terminal = new Terminal(CLUSTER);

    private String rest(String order, String venue) throws Exception {
        String id = terminal.json(order + " --tif gtc --venues " + venue)
                .path("orderId")
                .asText();
        terminal.await("explain " + id + " --as operator", "acknowledged " + id);
        return id;
    }

    /** A slow commit or an election can abandon a child before it leaves. */
    private List<String> statesOfSentChildren(String id) throws Exception {
        return terminal.json("explain " + id).at("/order/children").findValuesAsText("state").stream()
                .filter(state -> !state.equals("abandoned"))
                .toList();
    }

    @Test
    void aColleaguesOneLotDoesNotHideAVenue() throws Exception {
        CLUSTER.setBook("cedar", "C0", "", "0.55 10000");
        CLUSTER.setBook("alder", "C0", "", "0.55 10, 0.62 10000");
        String colleague = rest("sell C0 1 0.54 --as T1", "cedar");
        int first = terminal.awaitRestingChild(colleague, 0);
        terminal.await("book C0", "cedar 0.54");
        terminal.await("book C0", "alder 0.62");

        JsonNode buy = terminal.json("buy C0 5000 0.75");

        assertThat(buy.path("filled").asLong()).isEqualTo(5_000);
        assertThat(buy.path("averageNetPrice").asText()).isEqualTo("0.55");
        assertThat(terminal.ok("explain " + buy.path("orderId").asText())).contains("stepping aside: 431.");
        terminal.awaitRestingChild(colleague, first + 1);
        assertThat(terminal.ok("explain " + colleague + " --as T1")).contains("filled 0 of 1");
    }

    @Test
    void crossingOrdersRestApartAndStillTakeOutsideSize() throws Exception {
        rest("buy C1 100 0.60 --as T1", "cedar");
        String offer =
                terminal.json("sell C1 100 0.40 --tif gtc").path("orderId").asText();
        terminal.await("explain " + offer, "rest 100 at 0.61");

        CLUSTER.setBook("cedar", "C1", "0.50 100", "");

        terminal.await("explain " + offer, "filled 100 of 100 at 0.50 net");
    }

    @Test
    void theLastTickCanBeBoughtAndSold() throws Exception {
        CLUSTER.setBook("alder", "C2", "0.01 10", "0.99 10");
        terminal.await("book C2", "alder 0.99");

        assertThat(terminal.ok("buy C2 10 1")).contains("filled 10 of 10");
        assertThat(terminal.ok("sell C2 10 0")).contains("filled 10 of 10");
    }

    @Test
    void aListingsTermsComeFromItsVenueAndFromOperators() throws Exception {
        CLUSTER.control("cedar", "PUT", "/listings/C3", Map.of("tick", "0.001", "minSize", 5));
        CLUSTER.setBook("cedar", "C3", "", "0.965 100");
        terminal.await("book C3", "cedar 0.965");
        assertThat(terminal.ok("admin listing C3 alder --min-size 4"))
                .containsIgnoringWhitespaces("TICK MIN SIZE SIZE STEP TAKER MAKER alder - 4 - - -");

        assertThat(terminal.ok("buy C3 100 0.99")).contains("filled 100 of 100 at 0.965 net");
        String small = terminal.json("buy C3 3 0.50 --tif gtc --venues alder,cedar")
                .path("orderId")
                .asText();
        terminal.await("explain " + small, "paused (below-min-size)");
        assertThat(terminal.json("explain " + small).at("/order/children")).isEmpty();

        terminal.ok("admin listing C3 alder --clear");
        terminal.await("explain " + small, "alder has it");
        assertThat(statesOfSentChildren(small)).containsExactly("working");
    }

    @Test
    void aSymbolThatItsVenueDoesNotKnowIsSavedWithAWarning() throws Exception {
        terminal.ok("admin contract TYPO --on alder=C4/YES --on birch=NOPE");

        terminal.await("admin health", "TYPO alder C4/YES");
        assertThat(terminal.run("admin contract TYPO --title again").err())
                .contains("warning: birch does not know the symbol NOPE");
    }

    @Test
    void aStandingOrderWaitsOutAHaltOfItsVenue() throws Exception {
        CLUSTER.setBook("birch", "C5", "", "0.50 10");
        CLUSTER.control("birch", "POST", "/events", Map.of("do", "venueHalt"));
        terminal.await("book C5", "birch C5 open true");
        String id = terminal.json("buy C5 10 0.60 --tif gtc --venues birch")
                .path("orderId")
                .asText();
        terminal.await("explain " + id, "paused (venues-halted)");
        assertThat(terminal.json("explain " + id).at("/order/children")).isEmpty();

        CLUSTER.control("birch", "POST", "/events", Map.of("do", "undo"));

        terminal.await("explain " + id, "filled 10 of 10");
        assertThat(statesOfSentChildren(id)).containsExactly("filled");
    }

    @Test
    void anImmediateOrderWaitsForSizeForAsLongAsItsTraderSays() throws Exception {
        String id = terminal.json("buy C6 10 0.60 --work-for-ms 100000 --no-wait")
                .path("orderId")
                .asText();

        CLUSTER.setBook("cedar", "C6", "", "0.50 10");

        terminal.await("explain " + id, "filled 10 of 10");
        assertThat(terminal.json("buy C6 10 0.60 --work-for-ms 50")
                        .path("reason")
                        .asText())
                .isEqualTo("time-up");
    }

    @Test
    void aTradersDefaultPaysToAvoidASlowVenueUnderANewLeaderToo() throws Exception {
        CLUSTER.setBook("cedar", "C12", "", "0.50 1000");
        CLUSTER.setBook("alder", "C12", "", "0.55 1000");
        assertThat(terminal.ok("admin trader T1 --pay-for-speed 0.1")).contains("0.10");
        int leader = CLUSTER.leader();
        CLUSTER.kill(leader);
        CLUSTER.restart(leader);
        CLUSTER.control("cedar", "PUT", "/settings", Map.of("latencyMs", Map.of("median", 300, "p99", 300)));
        try {
            terminal.await("quote buy C12 100 0.70", "cedar 0.50 100");
            terminal.await("quote buy C12 100 0.70 --venues alder", "alder 0.55 100");
            assertThat(terminal.ok("buy C12 100 0.70 --as T1 --pay-for-speed 0"))
                    .contains("at 0.50 net");

            // Cedar may first count as busy, while its late answers come in.
            terminal.await("quote buy C12 100 0.70 --as T1 --json", "too-slow");
            String id =
                    terminal.json("buy C12 100 0.70 --as T1").path("orderId").asText();

            assertThat(terminal.ok("explain " + id + " --as T1")).contains("Paid for speed: 6.7325", "too-slow");
        } finally {
            terminal.ok("admin trader T1 --pay-for-speed 0");
            CLUSTER.control("cedar", "PUT", "/settings", Map.of("latencyMs", Map.of("median", 11, "p99", 25)));
        }
    }
}
