package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class PositionCommandsTest {
    /** A deadline would have cedar reject a child that a slow machine sends late. */
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster("cluster.shards=2", "venues.cedar.finality=ordered", "venues.cedar.sizeStep='0.01'");

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void aHedgeIsShownAndClosedOnBothVenuesThroughALeadersKill() throws Exception {
        CLUSTER.setBook("alder", "C0", "0.40 500", "0.50 500");
        CLUSTER.setBook("birch", "C0", "0.44 500", "0.56 500");
        terminal.await("book C0", "alder 0.50");
        terminal.await("book C0", "birch 0.56");
        terminal.ok("buy C0 100 0.60");
        terminal.ok("buy C0 100 0.70 --no");
        int leader = CLUSTER.leader();
        CLUSTER.kill(leader);

        JsonNode hedged = terminal.json("positions C0").at("/positions/0");
        assertThat(hedged.path("byVenue").toString()).isEqualTo("{\"alder\":100,\"birch\":-100}");
        assertThat(hedged.path("mark").asText()).isEqualTo("0.47");
        assertThat(money(hedged, "cash").add(money(hedged, "fees"))).isEqualByComparingTo("-6");
        assertThat(terminal.ok("admin positions --by venue --contract C0").replaceAll(" +", " "))
                .containsSubsequence("birch 53.00 -100", "alder 47.00 100");

        terminal.ok("admin kill trader T0");
        assertThat(terminal.refused("close C0")).contains("kill switch");
        assertThat(terminal.ok("close C0 --trader T0")).contains("reduce only");
        terminal.ok("admin unkill trader T0");
        CLUSTER.restart(leader);

        JsonNode flat = terminal.json("positions C0").at("/positions/0");
        assertThat(flat.path("byVenue").toString()).isEqualTo("{\"alder\":0,\"birch\":0}");
        assertThat(money(flat, "realized").add(money(flat, "fees"))).isEqualByComparingTo("-22");
        assertThat(terminal.refused("sell C0 1 0.10 --reduce-only")).contains("not long");
        terminal.ok("admin retire C0");
        assertThat(terminal.json("positions").at("/retired/realized")).isEqualTo(flat.path("realized"));
    }

    @Test
    void oppositePartsOverThePositionLimitCloseInTurnsAndNeitherClosesAlone() throws Exception {
        CLUSTER.setBook("alder", "C8", "0.49 5000", "0.51 5000");
        CLUSTER.setBook("birch", "C8", "0.48 5000", "");
        terminal.await("book C8", "alder 0.51");
        terminal.await("book C8", "birch 0.48");
        terminal.ok("admin trader hedged");
        terminal.ok("admin limits --trader hedged --position 300");
        terminal.ok("admin adjust hedged C8 alder 850 0.25 --id hedged-long");
        terminal.ok("admin adjust hedged C8 birch -800 0.25 --id hedged-short");

        assertThat(terminal.refused("close C8 --trader hedged")).contains(" 800 on alder", "-800 on birch");

        CLUSTER.setBook("birch", "C8", "0.48 5000", "0.53 10");
        terminal.await("book C8", "birch 0.53");
        assertThat(terminal.refused("close C8 --trader hedged --no-wait")).contains(" 720 on alder", "-790 on birch");

        CLUSTER.setBook("birch", "C8", "0.48 5000", "0.52 5000");
        terminal.await("book C8", "birch 0.52");
        terminal.ok("close C8 --trader hedged");
        assertThat(terminal.json("admin positions --trader hedged").at("/positions/0/byVenue"))
                .hasToString("{\"alder\":0,\"birch\":0}");
    }

    @Test
    void besideAnOppositePartTheNetPositionClosesAtTheBestPrice() throws Exception {
        CLUSTER.setBook("alder", "C12", "0.42 500", "");
        CLUSTER.setBook("birch", "C12", "0.49 500", "");
        terminal.await("book C12", "alder 0.42");
        terminal.await("book C12", "birch 0.49");
        terminal.ok("admin trader three");
        terminal.ok("admin adjust three C12 alder 100 0.25 --id three-alder");
        terminal.ok("admin adjust three C12 birch 100 0.25 --id three-birch");
        terminal.ok("admin adjust three C12 cedar -100 0.25 --id three-cedar");

        assertThat(terminal.refused("close C12 --trader three"))
                .contains(" 100 on alder", "-100 on cedar")
                .doesNotContain("100 on birch");
    }

    @Test
    void oppositePartsCloseThoughTheNetPositionHasAFraction() throws Exception {
        CLUSTER.setBook("alder", "C17", "0.49 500", "");
        CLUSTER.setBook("cedar", "C17", "", "0.52 500");
        terminal.await("book C17", "alder 0.49");
        terminal.await("book C17", "cedar 0.52");
        terminal.ok("admin trader halves");
        terminal.ok("admin adjust halves C17 alder 20 0.25 --id halves-long");
        terminal.ok("admin adjust halves C17 cedar -10.5 0.25 --id halves-short");

        terminal.ok("close C17 --trader halves");

        assertThat(terminal.json("admin positions --trader halves").at("/positions/0/byVenue"))
                .hasToString("{\"alder\":0,\"cedar\":0}");
    }

    @Test
    void aHedgeGoesPastFlatByNoMoreThanItsVenuesLeastSize() throws Exception {
        CLUSTER.control("alder", "PUT", "/listings/C11", Map.of("minSize", 30));
        CLUSTER.setBook("alder", "C11", "0.49 5000", "");
        CLUSTER.setBook("birch", "C11", "", "0.53 1");
        terminal.await("book C11 --json", "\"minSize\":30");
        terminal.await("book C11", "alder 0.49");
        terminal.await("book C11", "birch 0.53");
        terminal.ok("admin trader small");
        terminal.ok("admin adjust small C11 alder 58 0.25 --id small-long");
        terminal.ok("admin adjust small C11 birch -58 0.25 --id small-short");

        assertThat(terminal.refused("close C11 --trader small")).contains(" 28 on alder", "-57 on birch");
    }

    @Test
    void aCloseWithNoPriceGoesAsFarAsTheLimitOnDistanceAllows() throws Exception {
        CLUSTER.setBook("alder", "C3", "0.40 500", "0.50 500");
        terminal.await("book C3", "alder 0.50");
        terminal.ok("admin limits --trader T1 --distance 0.05");

        terminal.ok("admin adjust T1 C3 alder 30 0.25 --id long");
        assertThat(terminal.json("close C3 --as T1").path("limit").asText()).isEqualTo("0.35");
        terminal.ok("admin adjust T1 C3 alder -30 0.25 --id short");
        assertThat(terminal.json("close C3 --trader T1").path("limit").asText()).isEqualTo("0.55");
    }

    @Test
    void aCloseWithNoPriceAndNoLimitOnDistanceStopsTenCentsPastItsOwnVenues() throws Exception {
        CLUSTER.setBook("alder", "C5", "0.59 5, 0.02 1000", "0.62 5, 0.97 1000");
        terminal.await("book C5", "alder 0.62");
        terminal.ok("admin trader careful");

        terminal.ok("admin adjust careful C5 alder 100 0.25 --id careful-long");
        assertThat(terminal.refused("close C5 --trader careful")).contains("95 on alder", "close C5 LIMIT");
        terminal.ok("admin adjust careful C5 alder -195 0.25 --id careful-short");
        assertThat(terminal.refused("close C5 --trader careful")).contains("-95 on alder");
        CLUSTER.setBook("alder", "C5", "0.11 5", "");
        terminal.await("book C5", "0.11");
        assertThat(terminal.refused("close C5 --trader careful")).contains("no price");

        assertThat(terminal.json("admin orders --trader careful --status filled,cancelled")
                        .path("orders"))
                .extracting(order -> order.path("limit").asText())
                .containsExactly("0.72", "0.49");
    }

    @Test
    void aPositionOverTheLimitOnSizeClosesInSeveralOrdersAtOnePrice() throws Exception {
        CLUSTER.setBook("alder", "C6", "0.40 120, 0.38 30, 0.33 500", "0.50 500");
        terminal.await("book C6", "alder 0.50");
        terminal.ok("admin trader large");
        terminal.ok("admin limits --trader large --order-size 50 --distance 0.05");
        terminal.ok("admin adjust large C6 alder 270 0.25 --id large");

        assertThat(terminal.refused("close C6 --trader large")).contains("still held");
        terminal.ok("close C6 0.30 --trader large");

        assertThat(terminal.json("admin orders --trader large --status filled,cancelled")
                        .path("orders"))
                .extracting(order ->
                        order.path("filled") + " at " + order.path("limit").asText())
                .containsExactly(
                        "20 at 0.30",
                        "50 at 0.30",
                        "50 at 0.30",
                        "0 at 0.35",
                        "50 at 0.35",
                        "50 at 0.35",
                        "50 at 0.35");
        assertThat(terminal.ok("admin orders --trader large")).contains("Finished orders are left out");
    }

    @Test
    void sizeThatWasNeverCarriedCannotBeGivenAVenue() throws Exception {
        assertThat(terminal.refused("admin adjust T0 C4 alder 100 0.50 --carried --id slip"))
                .contains("T0 has no carried size in C4");
        assertThat(terminal.json("positions C4").path("positions")).isEmpty();
    }

    @Test
    void anAdjustmentsTimeOfTradeIsPartOfItsTerms() throws Exception {
        String dated = "admin adjust T0 C7 alder 10 0.40 --id dated --traded-at 2024-05-01T12:00:00Z";
        assertThat(terminal.json(dated).path("tradedAt").asText()).startsWith("2024-05-01T12:00:00");
        terminal.ok(dated);
        terminal.ok("admin adjust T0 C7 alder -10 0.40 --id undated");

        assertThat(terminal.refused("admin adjust T0 C7 alder -10 0.40 --id undated --traded-at 2024-05-01T12:00:00Z"))
                .contains("booked with other terms");
    }

    @Test
    void undoingAnAdjustmentRestoresTheCostAndTheProfitOnce() throws Exception {
        terminal.ok("admin adjust T0 C5 alder 10 0.385 --fee 0.06 --id right");
        String before = terminal.ok("positions C5");
        terminal.ok("admin adjust T0 C5 alder 100 0.05 --fee 1 --id wrong");

        String undone = terminal.ok("admin unadjust wrong");

        assertThat(terminal.ok("admin unadjust wrong")).isEqualTo(undone);
        assertThat(terminal.refused("admin adjust T0 C5 alder 100 0.05 --fee 1 --id wrong"))
                .contains("has been undone");
        assertThat(terminal.ok("positions C5")).isEqualTo(before);
        assertThat(terminal.refused("admin unadjust wrong~undo")).contains("book it again under a new id");
        assertThat(terminal.refused("admin adjust T0 C5 alder 1 0.05 --id right~undo"))
                .contains("letters, digits");
        assertThat(terminal.refused("admin adjustments --trader ZZ")).contains("unknown trader");
        assertThat(terminal.refused("admin adjustments --contract ZZ")).contains("unknown contract");
        assertThat(terminal.refused("admin unadjust other")).contains("unknown adjustment 'other'");
    }

    @Test
    void anOrderTakesOnlyWhatAVenuesCashCovers() throws Exception {
        CLUSTER.control("cedar", "PUT", "/settings", Map.of("cash", 10));
        CLUSTER.setBook("cedar", "C1", "", "0.40 500");
        CLUSTER.setBook("birch", "C1", "", "0.50 500");
        terminal.await("book C1", "cedar 0.40");
        terminal.await("book C1", "birch 0.50");
        terminal.await("admin balances", "cedar 10.00");
        terminal.await("quote buy C1 100 0.60 --json", "no-funds");

        JsonNode order = terminal.json("buy C1 100 0.60");

        assertThat(order.path("children").findValuesAsText("state")).containsExactly("filled", "filled");
        assertThat(order.path("filled").asInt()).isEqualTo(100);
        terminal.await("admin balances", "cedar 0.");
        terminal.await("admin health", "too little cash");
    }

    @Test
    void aStatementIsCutByTheTimeOfBooking() throws Exception {
        CLUSTER.setBook("alder", "C2", "", "0.50 500");
        terminal.await("book C2", "alder 0.50");
        terminal.ok("admin adjust T0 C2 alder 40 0.25 --id opening");
        var cut = Instant.parse(
                        terminal.json("buy C2 100 0.60").path("createdAt").asText())
                .atZone(ZoneId.of("UTC"));
        terminal.ok("admin resolve C2 --payout 1");
        String command = "admin statement --cut-off " + cut.toLocalTime() + " --date ";

        assertThat(terminal.ok(command + cut.toLocalDate()))
                .contains("T0,C2,alder,0,1,40,0,0.00,0.00,-10.00,40,10.00,0.00");
        assertThat(terminal.ok(command + cut.toLocalDate().plusDays(1)))
                .contains("T0,C2,alder,40,1,100,0,1.75,140.00,88.25,0,0.00,78.25");
        assertThat(terminal.ok(command + cut.toLocalDate().plusDays(2))).doesNotContain("C2");
        assertThat(terminal.ok("admin statement --date 2020-01-01"))
                .contains("trader,contract")
                .doesNotContain("T0");
    }

    @Test
    void reconcilingACsvFindsAPositionThatDiffersAndLeavesAFillOfNoLostChildToTheOperator(@TempDir Path folder)
            throws Exception {
        terminal.ok("admin contract DRY --opposite-on alder=WET");
        Instant traded = Instant.now().minusSeconds(7_200);
        Path record = Files.writeString(folder.resolve("alder.csv"), """
    event,t,id,execId,symbol,side,price,size,fee
    ,%d000000,UNKNOWN-1,e1,WET,buy,0.30,50,0.74
    position,,,,WET,,,50,
    """.formatted(traded.getEpochSecond()));
        String command = "admin reconcile --json --partial alder=%s --from %s --to %s"
                .formatted(record, traded.minusSeconds(60), traded.plusSeconds(60));

        assertThat(terminal.run(command).out()).contains("\"contract\":\"DRY\",\"atDesk\":\"0\",\"atVenue\":\"-50\"");
        JsonNode report =
                ApiClient.JSON.readTree(terminal.run(command + " --book T0").out());
        assertThat(report.path("booked").asInt()).isZero();
        terminal.ok("admin adjust T0 DRY alder -50 0.70 --fee 0.74 --id "
                + report.at("/notBooked/0/adjustmentId").asText());
        assertThat(terminal.run(command + " --book T0").out())
                .contains("\"booked\":1")
                .doesNotContain("DRY");

        JsonNode booked = terminal.json("positions DRY").at("/positions/0");
        assertThat(booked.path("size").asInt()).isEqualTo(-50);
        assertThat(booked.path("cash").asText()).isEqualTo("34.26");
    }

    private static BigDecimal money(JsonNode row, String name) {
        return new BigDecimal(row.path(name).asText());
    }
}
