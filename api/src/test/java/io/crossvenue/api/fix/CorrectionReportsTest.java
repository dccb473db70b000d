package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Stop;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CorrectionReportsTest {
    private static final int[] SHOWN = {150, 17, 19, 39, 32, 31, 14, 151, 6};

    private final Bench bench = new Bench();
    private final LedgerFront cluster = bench.cluster;
    private final RawTrader alice = bench.logOn("alice");

    @BeforeEach
    void fillAPart() {
        alice.send("D", "11=a|" + BUY_100);
        cluster.fill("a", "alder", 5_000, 40, 0);
        alice.take();
    }

    @Test
    void aBustComesOffCumQtyAndIsNotOfferedAgain() {
        restate("c1", true, 5_000);
        cluster.fill("a", "birch", 5_200, 60, 0);

        assertThat(alice.heard(SHOWN))
                .containsExactly(
                        "150=H 17=K001-1:c1 19=K001-1:e1 39=0 32=40 31=0.50 14=0 151=60 6=0.00",
                        "150=D 17=K001:resized:1 39=0 14=0 151=60 6=0.00",
                        "150=F 17=K001-2:e2 39=2 32=60 31=0.52 14=60 151=0 6=0.52");
    }

    @Test
    void aBustRestatesOrderQtySoThatTheSumsHold() {
        cluster.fill("a", "birch", 5_200, 60, 0);
        alice.take();

        restate("c1", true, 5_000);

        assertThat(alice.heard(150, 378, 39, 38, 14, 151))
                .containsExactly("150=H 39=2 38=60 14=60 151=0", "150=D 378=5 39=2 38=60 14=60 151=0");
    }

    @Test
    void aReplacementAfterABustGetsTheOrderQtyThatItAsksFor() {
        String replace = "11=r|41=a|" + BUY_100.replace("38=100", "38=30");
        restate("c1", true, 5_000);
        alice.take();

        alice.send("G", replace);
        cluster.fill("a", "birch", 5_200, 10, 0);
        correct(
                "K001-2",
                10,
                new Execution("e2", 5_200, 10_00, 0, 0, LiquidityFlag.UNKNOWN, new Restatement("c2", true, 0)));
        bench.settle();
        alice.send("G", "97=Y|" + replace);

        assertThat(alice.heard(150, 38, 14, 151))
                .containsExactly(
                        "150=5 38=30 14=0 151=30",
                        "150=F 38=30 14=10 151=20",
                        "150=H 38=20 14=0 151=20",
                        "150=D 38=20 14=0 151=20",
                        "150=I 38=20 14=0 151=20");
        assertThat(cluster.named("a").free()).isEqualTo(20_00);
    }

    @Test
    void correctionsOfAnOrderThatEndedLongAgoComeAloneAndEachRefersToTheLast() {
        cluster.stop("a", Stop.TRADER);
        bench.pass(60);
        alice.take();

        restate("c1", false, 4_900);
        bench.pass(60);
        restate("c2", true, 4_900);

        assertThat(alice.heard(SHOWN))
                .containsExactly(
                        "150=G 17=K001-1:c1 19=K001-1:e1 39=4 32=40 31=0.49 14=40 151=0 6=0.49",
                        "150=H 17=K001-1:c2 19=K001-1:c1 39=4 32=40 31=0.49 14=0 151=0 6=0.00");
    }

    @Test
    void aBustThatWasMissedIsReportedAtTheNextLogonAndInATradeCapture() {
        cluster.stop("a", Stop.TRADER);
        alice.hangUp();
        bench.settle();
        String cursor = bench.logOn("alice").cursor;
        restate("c1", true, 5_000);

        RawTrader again = bench.logOn("alice", cursor);
        again.send("AD", "568=t|569=0");

        assertThat(again.heard(35, 97, 150, 17, 487, 572))
                .containsExactly(
                        "35=8 97=Y 150=H 17=K001-1:c1",
                        "35=AQ",
                        "35=AE 150=F 17=K001-1:e1",
                        "35=AE 150=H 17=K001-1:c1 487=1 572=K001-1:e1",
                        "35=AQ");
    }

    @Test
    void aLateFillIsATradeThatLeavesTheOrderEnded() {
        cluster.route("a", "birch", 5_000, 60);
        cluster.apply(new CorrectionCommand.SettleByHand(
                new OrderEdit.Settle(1, "K001-2", List.of(), "olga", "by phone"), false));
        alice.take();

        correct("K001-2", 25, new Execution("late", 5_000, 25_00, 0));

        assertThat(alice.heard(150, 17, 39, 32, 14, 151, 58))
                .containsExactly("150=F 17=K001-2:late 39=4 32=25 14=65 151=0 58=late fill");
    }

    @Test
    void aFillThatTheVenueEnlargesKeepsItsExecIdToItselfAndIsBustedWhole() {
        cluster.route("a", "birch", 5_000, 60);
        List<Execution> given = List.of(new Execution("x", 5_000, 10_00, 0));
        cluster.apply(new CorrectionCommand.SettleByHand(
                new OrderEdit.Settle(1, "K001-2", given, "olga", "by phone"), false));

        correct("K001-2", 25, new Execution("x", 5_000, 25_00, 0));
        correct(
                "K001-2",
                25,
                new Execution("x", 5_000, 25_00, 0, 0, LiquidityFlag.UNKNOWN, new Restatement("c1", true, 0)));

        List<Map<Integer, String>> reports = alice.take();
        assertThat(reports).extracting(report -> report.get(17)).doesNotHaveDuplicates();
        assertThat(reports).extracting(report -> report.get(14)).contains("65").endsWith("40");
        assertThat(RawTrader.show(reports.get(reports.size() - 1), 150, 32)).isEqualTo("150=H 32=25");
    }

    @Test
    void aHeldOrderIsSuspendedWithEachNewReason() {
        cluster.apply(new OrderEdit.MarkHeld(1, Hold.VENUES_HALTED));
        cluster.apply(new OrderEdit.MarkHeld(1, Hold.NO_VENUE));
        cluster.apply(new OrderEdit.MarkHeld(1, null));

        assertThat(alice.heard(150, 378, 39, 58))
                .containsExactly(
                        "150=9 39=9 58=held: its venues have halted trading",
                        "150=9 39=9 58=held: its venues are out of reach, or switched off",
                        "150=D 378=99 39=1 58=resumed");
    }

    @Test
    void anOrderThatWentOnWhileItsTraderWasAwayIsSaidToHaveResumed() {
        cluster.apply(new OrderEdit.MarkHeld(1, Hold.VENUES_HALTED));
        bench.settle();
        alice.hangUp();
        for (int i = 0; i < 100; i++) {
            cluster.apply(new OrderEdit.MarkHeld(1, Hold.NO_VENUE));
            cluster.apply(new OrderEdit.MarkHeld(1, null));
        }

        assertThat(bench.logOn("alice", alice.cursor).heard(150, 39, 58)).containsExactly("150=D 39=1 58=resumed");
        assertThat(cluster.named("a").timeline().steps()).hasSize(1);
    }

    private void restate(String id, boolean bust, int price) {
        correct(
                "K001-1",
                40,
                new Execution("e1", price, 40_00, 0, 0, LiquidityFlag.UNKNOWN, new Restatement(id, bust, 0)));
    }

    @Test
    void aMassStatusThatWaitsForItsReaderDoesNotTakeBackABust() {
        cluster.stop("a", Stop.EXPIRY);
        // The oldest order then ends a page, and its status waits for the next.
        for (int n = 0; n < 99; n++) {
            alice.send("D", "11=n" + n + "|" + BUY_100);
            cluster.stop("n" + n, Stop.EXPIRY);
        }
        alice.take();
        alice.stopReading(true);
        for (int n = 0; n < 100; n++) {
            alice.queue("AF", "584=m" + n + "|585=7");
        }
        bench.pass(1);

        restate("c1", true, 5_000);
        bench.settle();
        alice.stopReading(false);
        bench.pass(5);

        assertThat(alice.heard(11, 150, 14).stream()
                        .filter(report -> report.startsWith("11=a "))
                        .dropWhile(report -> !report.contains("150=H")))
                .contains("11=a 150=I 14=0")
                .allMatch(report -> report.endsWith(" 14=0"));
    }

    private void correct(String childId, long filled, Execution execution) {
        Command.Report report =
                new Command.Report(1, childId, ChildState.FILLED, Sizes.of(filled), List.of(execution), 0, "");
        cluster.apply(cluster.named("a").isFinal() ? new CorrectionCommand.Correct(report, null, 0) : report);
    }
}
