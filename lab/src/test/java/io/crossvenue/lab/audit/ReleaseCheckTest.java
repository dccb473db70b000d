package io.crossvenue.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Order W buys 100 from 1 s until 11 s. The tests look only at the violations of its working terms. */
class ReleaseCheckTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "6, fill, false",
        "7, fill, true",
        "6, reduce, false",
        "7, reduce, true",
        "10, done, false",
        "1, query, true"
    })
    void anIcebergShowsOnlyWhatItsFirstChildHasGivenUp(long refill, String event, boolean broken) {
        RunRecords run = order("'displaySize':10");
        rest(run, 1_010, "alder", "W-1", 10);
        switch (event) {
            case "fill" -> run.fill(1_500, "alder", "W-1", 6, "0.50", "0");
            case "reduce" -> run.venue(1_500, "alder", "reduce", "W-1", "'size':4");
            case "done" -> run.done(1_500, "alder", "W-1", "cancelled");
            default -> run.venue(1_500, "alder", event, "W-1", "");
        }
        rest(run, 1_510, "birch", "W-2", refill);
        run.child(1_600, "birch", "W-3", 50).done(1_600, "birch", "W-3", "cancelled");

        assertThat(kinds(run)).isEqualTo(broken ? List.of("display-exceeded") : List.of());
    }

    @ParameterizedTest
    @CsvSource({"3510, 25, false, false", "3450, 25, false, true", "3510, 26, false, true", "3450, 25, true, false"})
    void theSecondOfFourSlicesIsDueAfterAQuarterOfTheTime(long atMs, long size, boolean wrongClocks, boolean broken) {
        RunRecords run = order("'sliceMs':3000")
                .child(1_010, "alder", "W-1", 25)
                .fill(1_011, "alder", "W-1", 25, "0.50", "0")
                .child(atMs, "alder", "W-2", size);
        run.fault(2_000, "clocksInDoubt", wrongClocks ? "'shard':0" : "'shard':1");

        assertThat(kinds(run)).isEqualTo(broken ? List.of("slice-early") : List.of());
    }

    @ParameterizedTest
    @CsvSource({"W-1, 25, false", "W-1, 26, true", "W-3, 1, true"})
    void aRejectedChildCountsBesideTheFillsOfOlderOnes(String rejected, long size, boolean broken) {
        RunRecords run = order("'sliceMs':3000")
                .child(1_500, "alder", "W-2", 25)
                .fill(1_501, "alder", "W-2", 25, "0.50", "0")
                .child(2_000, "birch", rejected, size)
                .done(2_000, "birch", rejected, "rejected");

        assertThat(kinds(run)).isEqualTo(broken ? List.of("slice-early") : List.of());
    }

    @ParameterizedTest
    @CsvSource({"4000, 10, false", "6000, 10, true", "6000, 0, false"})
    void aStopWaitsWhileAnyVenueHasAnotherFirmsOfferShortOfIt(long birchUntilMs, long others, boolean broken) {
        RunRecords run = order("'stopPrice':'0.52'").child(5_000, "alder", "W-1", 100);
        offer(run, "alder", 0, 3_000, "0.50", 10);
        offer(run, "alder", 3_000, 6_000, "0.52", 10);
        offer(run, "birch", 2_000, birchUntilMs, "0.51", others);

        assertThat(kinds(run)).isEqualTo(broken ? List.of("stop-early") : List.of());
    }

    @ParameterizedTest
    @CsvSource({"0.52, false", "0.51, true"})
    void aPriceThatNeverStandsStillHoldsAStopBackToo(String once, boolean broken) {
        RunRecords run = order("'stopPrice':'0.52'").child(5_000, "alder", "W-1", 100);
        for (long ms = 0; ms < 6_000; ms += 20) {
            offer(run, "alder", ms, ms + 20, ms == 4_000 ? once : ms % 40 == 0 ? "0.50" : "0.51", 10);
        }

        assertThat(kinds(run)).isEqualTo(broken ? List.of("stop-early") : List.of());
    }

    /** No other firm offers after that time. The submit is at 1 s, and the stop sends no child. */
    @ParameterizedTest
    @CsvSource({"500, true", "1500, false"})
    void aTriggerNeedsSomeOtherFirmsPrice(long untilMs, boolean broken) {
        RunRecords run = order("'stopPrice':'0.52'")
                .line("client.jsonl", 5_000, "report", "'orderId':'W','status':'working','filled':0,'triggered':true");
        offer(run, "alder", 0, untilMs, "0.55", 10);

        assertThat(kinds(run)).isEqualTo(broken ? List.of("stop-early") : List.of());
    }

    /** The offer is past the stop until that time, and then short of it. The submit is at 1 s. */
    @ParameterizedTest
    @CsvSource({
        "feedHeld, 0, 700, false",
        "feedHeld, 0, 300, true",
        "feedHeld, 1, 700, true",
        "ordersHeld, 0, 700, true",
        "wireStalled, 0, 700, true"
    })
    void aHeldFeedExcusesAStopOnlyByAPriceThatItsShardHadSeen(String event, int shard, long pastMs, boolean broken) {
        RunRecords run = order("'stopPrice':'0.52'")
                .child(2_001, "alder", "W-1", 100)
                .fault(2_000, event, "'venue':'alder','shard':%d,'from':600000".formatted(shard));
        offer(run, "alder", 0, pastMs, "0.52", 10);
        offer(run, "alder", pastMs, 6_000, "0.50", 10);

        assertThat(kinds(run)).isEqualTo(broken ? List.of("stop-early") : List.of());
    }

    private static RunRecords order(String terms) {
        return RunRecords.oneGoodOrder()
                .simulated()
                .submit(1_000, "W", 100, "'timeInForce':'gtd','expireAt':11000000," + terms)
                .ack(1_005, "W", "W");
    }

    private static void rest(RunRecords run, long ms, String venue, String id, long size) {
        run.venue(
                        ms,
                        venue,
                        "order",
                        id,
                        "'contract':'C0','side':'buy','price':'0.50','timeInForce':'gtc','size':" + size)
                .venue(ms, venue, "rest", id, "");
    }

    private static void offer(RunRecords run, String venue, long fromMs, long untilMs, String price, long others) {
        String line = "'contract':'C0','side':'sell','price':'%s'";
        run.line("venues/" + venue + ".jsonl", fromMs, "market", line.formatted(others > 0 ? price : "0"))
                .line("venues/" + venue + ".jsonl", untilMs, "market", line.formatted("0"));
    }

    private List<String> kinds(RunRecords run) {
        return run.kinds(folder, Audit.Options.STRICT).stream()
                .filter(kind -> kind.matches("display-exceeded|slice-early|stop-early|bad-record"))
                .toList();
    }
}
