package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static io.crossvenue.core.Refusal.Kind.OUTCOME_UNKNOWN;
import static io.crossvenue.core.Refusal.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.ChildState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeTest {
    private static final String CANCEL = "11=c|41=a|55=RAIN|54=1";

    private final Bench bench = new Bench();
    private final LedgerFront cluster = bench.cluster;
    private final RawTrader alice = bench.logOn("alice");

    @BeforeEach
    void restAnOrderAtAVenue() {
        alice.send("D", "11=a|" + BUY_100);
        cluster.route("a", "alder", 5_000, 100);
        alice.take();
    }

    @Test
    void aCancelIsPendingUntilTheVenueConfirmsIt() {
        alice.send("F", CANCEL);
        cluster.report("a", ChildState.WORKING, 30, 0);
        cluster.report("a", ChildState.CANCELLED, 0, 0);

        assertThat(alice.heard(11, 41, 150, 39, 14, 151))
                .containsExactly(
                        "11=c 41=a 150=6 39=6 14=0 151=100",
                        "11=a 150=F 39=6 14=30 151=70",
                        "11=c 41=a 150=4 39=4 14=30 151=0");
    }

    @Test
    void aCancelsClOrdIdNamesItsOrderInEverySession() {
        alice.send("F", CANCEL);
        cluster.report("a", ChildState.CANCELLED, 30, 0);
        RawTrader later = bench.logOn("alice", alice.cursor);
        later.take();

        later.send("H", "11=c|55=RAIN|54=1");
        later.send("F", "97=Y|" + CANCEL);
        later.send("F", "11=d|41=c|55=RAIN|54=1");
        later.send("G", "11=r|41=c|" + BUY_100);

        assertThat(later.heard(35, 11, 41, 150, 39, 14, 102))
                .containsExactly(
                        "35=8 11=c 41=a 150=I 39=4 14=30",
                        "35=8 11=c 41=a 150=I 39=4 14=30",
                        "35=9 11=d 41=a 39=4 102=0",
                        "35=9 11=r 41=a 39=4 102=0");
    }

    @Test
    void aSessionGoesOnThroughATrimAndOneThatMissedItGetsOneReplacedForAllThatWasDropped() {
        String before = alice.cursor;
        for (int n = 1; n <= 5; n++) {
            alice.send(
                    "G",
                    "11=r" + n + "|41=" + (n == 1 ? "a" : "r" + (n - 1)) + "|"
                            + BUY_100.replace("38=100", "38=10" + n));
            cluster.trim("a");
            assertThat(alice.heard(11, 150, 38)).containsExactly("11=r" + n + " 150=5 38=10" + n);
        }

        RawTrader later = bench.logOn("alice", before);

        assertThat(later.heard(11, 41, 150, 38))
                .endsWith("11=r5 41=a 150=5 38=105")
                .noneMatch(report -> report.startsWith("11=r4"));
    }

    @Test
    void aFillIsToldUnderItsOwnTermsAfterTheyWereTrimmed() {
        String before = alice.cursor;
        cluster.report("a", ChildState.CANCELLED, 0, 0);
        alice.send("G", "11=r1|41=a|" + BUY_100.replace("38=100", "38=500").replace("0.55", "0.71"));
        cluster.fill("a", "alder", 6_500, 300, 0);
        for (int n = 2; n <= 5; n++) {
            alice.send("G", "11=r" + n + "|41=r" + (n - 1) + "|" + BUY_100.replace("38=100", "38=40" + n));
            cluster.trim("a");
        }
        String fill = "150=F 38=500 44=0.71 14=300 151=200";
        assertThat(alice.heard(150, 38, 44, 14, 151)).contains(fill);

        RawTrader later = bench.logOn("alice", before);

        assertThat(later.heard(150, 38, 44, 14, 151))
                .endsWith("150=D 38=500 44=0.71 14=0 151=500", fill, "150=5 38=405 44=0.55 14=300 151=105");
    }

    @Test
    void anIdThatLatin1CannotHoldStillNamesItsOrderInASessionThatUsesIt() {
        RawTrader latin = bench.connect("alice");
        latin.send("A", "98=0|108=30|141=Y|347=ISO-8859-1|554=alice-key-for-tests");
        latin.take();
        for (String id : List.of("甲1", "乙1")) {
            cluster.enter(id, cluster.named("a").submitted());
        }
        latin.send("F", "11=c|41=乙1|55=RAIN|54=1");

        assertThat(latin.heard(11, 41, 150)).containsExactly("11=甲1 150=0", "11=乙1 150=0", "11=c 41=乙1 150=4");
    }

    @Test
    void anOrderWithTheClOrdIdOfACancelIsADuplicate() {
        alice.send("F", CANCEL);
        alice.send("D", "11=c|" + BUY_100);
        alice.send("H", "11=c|55=RAIN|54=1");

        assertThat(alice.heard(37, 150, 39, 103))
                .containsExactly("37=K001 150=6 39=6", "37=K001 150=8 39=6 103=6", "37=K001 150=I 39=6");
    }

    @Test
    void aCancelThatLosesToAFillIsTooLate() {
        alice.send("F", CANCEL);
        cluster.report("a", ChildState.FILLED, 100, 0);

        assertThat(alice.heard(35, 11, 150, 39, 102))
                .containsExactly("35=8 11=c 150=6 39=6", "35=8 11=a 150=F 39=2", "35=9 11=c 39=2 102=0");
    }

    @Test
    void aCancelOfAFinishedOrderIsTooLateAndRepeatsNothing() {
        cluster.report("a", ChildState.FILLED, 100, 0);
        alice.take();

        alice.send("F", CANCEL);

        assertThat(alice.heard(35, 37, 39, 102)).containsExactly("35=9 37=K001 39=2 102=0");
    }

    @Test
    void aSecondCancelIsRefusedAndARepeatedOneGetsTheStatus() {
        alice.send("F", CANCEL);
        alice.take();

        alice.send("F", CANCEL);
        alice.send("F", CANCEL.replace("11=c", "11=d|37=K001"));

        assertThat(alice.heard(35, 150, 39, 102)).containsExactly("35=8 150=I 39=6", "35=9 39=6 102=3");
    }

    @Test
    void nobodyCanCancelAnotherTradersOrderNotEvenAnOperator() {
        RawTrader olga = bench.logOn("olga");

        olga.send("F", "37=K001|" + CANCEL);
        olga.send("H", "37=K001|11=a|55=RAIN|54=1");

        assertThat(olga.heard(35, 37, 102, 103)).containsExactly("35=9 37=NONE 102=1", "35=8 37=NONE 103=5");
        assertThat(cluster.named("a").stop()).isNull();
    }

    @Test
    void aRefusedCancelLeavesTheOrderLookingAlive() {
        bench.failNext(1, UNAVAILABLE, false);
        alice.send("F", CANCEL);
        alice.send("H", "11=a|55=RAIN|54=1");

        assertThat(alice.heard(35, 39, 380, 58)).containsExactly("35=j 380=4 58=the shard has no leader", "35=8 39=0");
    }

    @Test
    void aCancelOfUnknownOutcomeIsRepeatedUntilItIsSaved() {
        bench.failNext(1, OUTCOME_UNKNOWN, false);
        bench.failNext(3, UNAVAILABLE, false);
        alice.send("F", CANCEL);
        bench.pass(2);

        assertThat(alice.heard(35, 150)).containsExactly("35=8 150=6");
    }

    @Test
    void aCancelWaitsForItsOrderThroughAFailover() {
        bench.failNext(1, OUTCOME_UNKNOWN, false);
        alice.queue("D", "11=b|" + BUY_100);
        alice.queue("F", "11=c|41=b|55=RAIN|54=1");
        bench.pass(1);

        assertThat(alice.heard(11, 150)).containsExactly("11=b 150=A", "11=b 150=0", "11=c 150=4");
    }

    @Test
    void aNewLimitIsPendingUntilNoChildCouldBreakIt() {
        alice.send("G", "11=r|41=a|" + BUY_100.replace("0.55", "0.45"));
        cluster.report("a", ChildState.CANCELLED, 30, 0);
        cluster.fill("a", "birch", 4_400, 70, 0);

        assertThat(alice.heard(11, 41, 150, 39, 44, 14))
                .containsExactly(
                        "11=r 41=a 150=E 39=E 44=0.55 14=0",
                        "11=a 150=F 39=E 44=0.55 14=30",
                        "11=r 41=a 150=5 39=1 44=0.45 14=30",
                        "11=r 150=F 39=2 44=0.45 14=100");
    }

    @Test
    void aFillUnderTheOldLimitIsToldBeforeALargerSizeWithATighterOne() {
        alice.send("G", "11=r|41=a|" + BUY_100.replace("0.55", "0.30").replace("38=100", "38=200"));
        cluster.report("a", ChildState.FILLED, 100, 0);

        assertThat(alice.heard(150, 38, 44, 14))
                .containsExactly(
                        "150=E 38=100 44=0.55 14=0", "150=F 38=100 44=0.55 14=100", "150=5 38=200 44=0.30 14=100");
    }

    @Test
    void aLargerSizeTakesEffectAtOnceAndTheNewClOrdIdNamesTheOrder() {
        alice.send("G", "11=r|41=a|" + BUY_100.replace("38=100", "38=150"));
        alice.send("G", "11=r|41=a|" + BUY_100.replace("38=100", "38=150"));
        alice.send("F", "11=c|41=r|55=RAIN|54=1");

        assertThat(alice.heard(11, 41, 150, 38, 151))
                .containsExactly(
                        "11=r 41=a 150=5 38=150 151=150",
                        "11=r 150=I 38=150 151=150",
                        "11=c 41=r 150=6 38=150 151=150");
        assertThat(cluster.named("a").amendments()).hasSize(1);
    }

    @Test
    void fillsThatBeatASmallerSizeStand() {
        alice.send("G", "11=r|41=a|" + BUY_100.replace("38=100", "38=20"));
        cluster.report("a", ChildState.CANCELLED, 60, 0);

        assertThat(alice.heard(150, 39, 38, 14, 151))
                .containsExactly(
                        "150=E 39=E 38=100 14=0 151=100",
                        "150=F 39=E 38=100 14=60 151=40",
                        "150=5 39=2 38=60 14=60 151=0");
    }

    @ParameterizedTest
    @CsvSource({
        "54=1, 54=2, Side(54) differs",
        "59=1, 59=3, TimeInForce(59) differs",
        "59=1, 59=1|762=NO, SecuritySubType(762) differs",
        "44=0.55, 44=2, Price(44) must be",
        "11=r, 11=a, already in use"
    })
    void aReplacementMayChangeOnlySizeAndLimit(String good, String bad, String cause) {
        alice.send("G", ("11=r|41=a|" + BUY_100).replace(good, bad));

        assertThat(alice.heard(35, 434, 39, 58))
                .singleElement()
                .asString()
                .startsWith("35=9 434=2 39=0")
                .contains(cause);
    }
}
