package io.crossvenue.lab.audit;

import static io.crossvenue.lab.audit.RunRecords.oneGoodOrder;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FiguresTest {
    @TempDir
    Path folder;

    @Test
    void aSmallRunsFiguresAreThoseWorkedOutByHand() {
        oneGoodOrder()
                .venue(13, "alder", "answered", "K-1", "")
                .submit(1, "warm", 7, "'timeInForce':'ioc','timed':false")
                .ack(2, "warm", "W")
                .report(3, "W", "cancelled", 0)
                // Its first child is unanswered for 150 ms and misses; the re-route fills half.
                .submit(100, "b", 300, "'timeInForce':'ioc','via':'fix','burst':true,'sent':100250")
                .ack(140, "b", "L")
                .child(150, "elm", "L-1", 300)
                .venue(200, "elm", "query", "L-1", "'reason':'rate-limit'")
                .done(290, "elm", "L-1", "cancelled")
                .venue(300, "elm", "answered", "L-1", "")
                .child(301, "fir", "L-2", 150)
                .fill(302, "fir", "L-2", 150, "0.52", "0")
                .venue(303, "fir", "cancel", "L-2", "'lostToFill':true")
                .report(310, "L", "cancelled", 150)
                .submit(400, "c", 10, "'timeInForce':'gtd'")
                .ack(401, "c", "M")
                .client(500, "cancel", "'key':'c'")
                .report(507, "M", "cancelled", 0)
                .line("venues/elm.jsonl", 1000, "stats", "'updates':9")
                .line("venues/elm.jsonl", 3000, "stats", "'updates':500")
                .writeTo(folder);

        Report report = Audit.of(folder);

        assertThat(report.violations()).isEmpty();
        assertThat(report.timeToDone()).isEqualTo(new Report.Times(5, 210, 210, 210));
        assertThat(report.timeToAck()).isEqualTo(new Report.Times(1, 40, 40, 40));
        assertThat(report.timeToVenue()).isEqualTo(new Report.Times(2, 50, 50, 50));
        assertThat(report.timeToCancel().max()).isEqualTo(7);
        assertThat(report.clientDelay().max()).isEqualTo(0.25);
        assertThat(report.fillShare()).isEqualTo(250.0 / 400);
        assertThat(report.orderFillShare()).isEqualTo(0.75);
        assertThat(report.restingFillShare()).isZero();
        assertThat(report.surplusCents()).isEqualTo((125.0 + 150) / 400);
        assertThat(report.childrenPerParent()).isEqualTo(1);
        assertThat(report.queriesPerChild()).isEqualTo(0.333333);
        assertThat(report.missShare()).isEqualTo(0.333333);
        assertThat(report.rateLimited()).isEqualTo(1);
        assertThat(report.cancelFillRaces()).isEqualTo(1);
        assertThat(report.peakUnknownChildren()).isEqualTo(1);
        assertThat(report.longestAckGapMs()).isEqualTo(40);
        assertThat(report.longestRouteGapMs()).isEqualTo(50);
        assertThat(report.parentsPerSec()).isEqualTo(0.3);
        assertThat(report.reroutesPerSec()).isEqualTo(0.1);
        assertThat(report.updatesPerSec()).isEqualTo(250);
        assertThat(report.byInterface().get("fix").timeToVenue().p50()).isEqualTo(50);
        assertThat(report.burstOrders().missShare()).isEqualTo(0.5);
        assertThat(Audit.of(folder, Audit.Options.STRICT, new Violations(), 300))
                .as("through scratch files")
                .isEqualTo(report);
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("client.jsonl", "venues");
    }

    @Test
    void aRefusedOrderLastsUntilTheRunsEndAndOpensAGap() {
        oneGoodOrder()
                .submit(100, "b", 100)
                .client(101, "unavailable", "'asked':100250")
                .client(101, "refused", "'key':'b'")
                .order(900, "L", 1)
                .report(1000, "L", "cancelled", 0)
                .writeTo(folder);

        Report report = Audit.of(folder);

        assertThat(report.refused()).isEqualTo(1);
        assertThat(report.timeToRefusal().max()).isEqualTo(0.75);
        assertThat(report.timeToDone().max()).isEqualTo(900);
        assertThat(report.longestAckGapMs()).isEqualTo(801);
    }
}
