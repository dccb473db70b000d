package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static io.crossvenue.core.Refusal.Kind.FLOODED;
import static io.crossvenue.core.Refusal.Kind.OUTCOME_UNKNOWN;
import static io.crossvenue.core.Refusal.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.cancel.DismissedIds;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.ledger.CancelCommand;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.virtual.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderEntryTest {
    private final Bench bench = new Bench();
    private final LedgerFront cluster = bench.cluster;
    private final RawTrader alice = bench.logOn("alice");

    @Test
    void eachFillHasItsOwnReportWithPriceFeeAndVenue() {
        alice.send("D", "11=a|" + BUY_100);
        cluster.fill("a", "alder", 5_000, 60, 1_050_000);
        cluster.fill("a", "birch", 5_225, 40, -20_000);

        assertThat(alice.heard(97, 37, 11, 17, 150, 39, 32, 31, 12, 30, 14, 151, 6))
                .containsExactly(
                        "37=K001 11=a 17=K001:new 150=0 39=0 14=0 151=100 6=0.00",
                        "37=K001 11=a 17=K001-1:e1 150=F 39=1 32=60 31=0.50 12=1.05 30=alder 14=60 151=40 6=0.50",
                        "37=K001 11=a 17=K001-2:e2 150=F 39=2 32=40 31=0.5225 12=-0.02 30=birch 14=100 151=0 6=0.509");
    }

    @Test
    void anOrderToSellNoUntilATimeKeepsItsTerms() {
        alice.send("D", "11=a|55=RAIN|762=NO|54=2|38=7.0|40=2|44=.4500|59=6|126=20300101-00:01:00.250");
        cluster.stop("a", Stop.EXPIRY);

        assertThat(cluster.named("a").terms().with(OrderOptions.NONE))
                .isEqualTo(new Terms(
                        Side.SELL, Outcome.NO, 7_00, 4_500, TimeInForce.GTD, World.EPOCH_MICROS + 60_250_000));
        assertThat(alice.heard(150, 39, 762, 54, 44, 126, 151))
                .containsExactly(
                        "150=0 39=0 762=NO 54=2 44=0.45 126=20300101-00:01:00.250 151=7",
                        "150=C 39=C 762=NO 54=2 44=0.45 126=20300101-00:01:00.250 151=0");
    }

    @ParameterizedTest
    @CsvSource({
        "354=5|355=note||762=NO, NO",
        "354=11|355=note|762=NO, YES",
        "348=8|349=a|762=NO|762=YES, YES",
        "354=6|58=apart|355=|38=7||762=NO, NO"
    })
    void aDataFieldEndsWhereItsLengthSays(String fields, Outcome outcome) {
        alice.send("D", "11=a|" + fields + "|" + BUY_100);

        assertThat(alice.heard(150, 762, 38)).containsExactly("150=0 762=" + outcome + " 38=100");
    }

    @Test
    void longTextAndManyPartiesAreTaken() {
        String parties = "453=40" + "|448=party|447=D|452=3".repeat(40);
        alice.send("D", "11=a|58=" + "x".repeat(3_000) + "|" + parties + "|" + BUY_100);

        assertThat(alice.heard(11, 150)).containsExactly("11=a 150=0");
    }

    @Test
    void theRestOfAnImmediateOrderIsCancelledWithTheReason() {
        alice.send("D", "11=a|" + BUY_100.replace("59=1", "59=3"));
        cluster.fill("a", "alder", 5_000, 60, 0);
        cluster.stop("a", Stop.NO_LIQUIDITY);

        assertThat(alice.heard(150, 39, 14, 151, 58))
                .endsWith("150=4 39=4 14=60 151=0 58=no more size within the limit");
    }

    @Test
    void aPausedOrderIsSuspendedUntilItsVenueAnswers() {
        alice.send("D", "11=a|" + BUY_100);
        cluster.route("a", "alder", 5_000, 60);
        cluster.apply(new OrderEdit.MarkUnanswered(1, true));
        cluster.report("a", ChildState.LOST, 0, 0);

        assertThat(alice.heard(150, 39)).containsExactly("150=0 39=0", "150=9 39=9", "150=D 39=0");
    }

    @ParameterizedTest
    @CsvSource({
        "44=0.55, 44=1.0001, Price(44) must be",
        "44=0.55, 44=0, must be above 0",
        "59=1, 59=1|18=G, ExecInst(18) is not supported",
        "59=1, 59=3|18=6, only for gtd and gtc",
        "59=1, 59=3|20100=-1, WorkForMs(20100) must be",
        "59=1, 59=3|20110=1.01, PayForSpeed(20110) must be",
        "59=1, 59=1|62=20291231-23:59:59, ValidUntilTime(62) has passed",
        "44=0.55, 44=0.12345, Price(44) may have at most 4 decimals",
        "44=0.55, 1=desk, Price(44) is required",
        "38=100, 38=0, OrderQty(38) must be from 0.01",
        "38=100, 38=1.505, OrderQty(38) may have at most 2 decimals",
        "38=100, 38=99999999999999999999999, OrderQty(38) must be from 0.01",
        "40=2, 40=1, OrdType(40) must be 2",
        "54=1, 54=5, Side(54) must be 1 or 2",
        "59=1, 59=0, TimeInForce(59) must be",
        "59=1, 1=desk, TimeInForce(59) must be",
        "59=1, 59=6, ExpireTime(126) is required",
        "59=1, 59=6|126=20291231-00:00:00, in the past",
        "59=1, 59=1|762=MAYBE, SecuritySubType(762) must be YES or NO",
        "40=2, 40=4, StopPx(99) is required",
        "40=2, 40=2|99=0.5, StopPx(99) is required",
        "40=2, 40=4|99=1, stopPrice must be above 0 and below 1",
        "59=1, 59=3|111=5, displaySize is only for gtd and gtc",
        "59=1, 59=1|20120=5000, sliceMs is only for gtd",
        "59=1, 59=1|20120=999, sliceMs must be from 1000",
        "59=1, 59=3|152=20, 'give OrderQty(38) or CashOrderQty(152), not both'",
        "38=100, 152=20, amount is only for an ioc buy",
        "38=100, 152=0.001, amount must be from 0.01",
        "59=1, 59=1|110=50, MinQty(110) is not supported",
        "55=RAIN, 55=HAIL, unknown contract 'HAIL'",
        "11=a, 11=aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa, ClOrdID must have 1 to 64"
    })
    void anOrderThatWeDoNotOfferIsRejectedWithTheCause(String good, String bad, String cause) {
        alice.send("D", ("11=a|" + BUY_100).replace(good, bad));

        assertThat(alice.heard(150, 39, 58))
                .singleElement()
                .asString()
                .startsWith("150=8 39=8")
                .contains(cause);
        assertThat(cluster.all()).isEmpty();
    }

    @Test
    void aPendingOrderThatAFloodDismissesIsRejectedWithThatCause() {
        cluster.down = true;
        alice.send("D", "97=Y|11=a|" + BUY_100);
        assertThat(alice.heard(150)).containsExactly("150=A");

        long dismissed = DismissedIds.fingerprint(new OrderKey("alice", "RAIN", "a"));
        cluster.apply(new CancelCommand.DismissIds(List.of(dismissed), 60_000_000));
        cluster.down = false;
        bench.pass(1);

        assertThat(alice.heard(39, 103, 58)).singleElement().asString().startsWith("39=8 103=8 58=an overloaded shard");
        assertThat(cluster.all()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "55=RAIN, 1=desk, 371=55 373=1",
        "54=1, 54=Z, 371=54 373=5",
        "38=100, 2B=3, 373=0",
        "38=100, 038=100, 373=0",
        "38=100, 4294967334=100, 373=0",
        "59=1, 59=1|note|762=NO, 373=0",
        "59=1, 59=1|762=, 371=762 373=4",
        "59=1, 59=1|354=3|355=note|762=NO, 371=354 373=6",
        "59=1, 59=1|354=999|355=note|762=NO, 371=354 373=6",
        "44=0.55, 44=5e-1, 371=44 373=6",
        "44=0.55, 44=0.55|44=0.95, 371=44 373=13",
        "59=1, 59=6|126=20300231-00:00:00, 371=126 373=6"
    })
    void brokenFixEarnsASessionRejectAndTheSessionGoesOn(String good, String bad, String expected) {
        alice.send("D", "11=a|" + BUY_100.replace(good, bad));
        alice.send("D", "11=b|" + BUY_100);

        assertThat(alice.heard(35, 371, 373, 11)).containsExactly("35=3 " + expected, "35=8 11=b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"97=Y|", "43=Y|122=20300101-00:00:00|"})
    void aResentOrderIsAnsweredWithItsStatusAndIsNoSecondOrder(String flags) {
        alice.send("D", "11=a|" + BUY_100);
        cluster.fill("a", "alder", 5_000, 100, 0);
        alice.take();

        alice.send("D", flags + "11=a|" + BUY_100);

        assertThat(alice.heard(37, 150, 39, 14)).containsExactly("37=K001 150=I 39=2 14=100");
        assertThat(cluster.all()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"44=0.55", "44=0.60", "44=7"})
    void aClOrdIdUsedAgainIsRejectedAsADuplicateWithTheFirstOrdersStatus(String price) {
        alice.send("D", "11=a|" + BUY_100);
        cluster.fill("a", "alder", 5_000, 60, 0);
        alice.take();

        alice.send("D", "11=a|" + BUY_100.replace("44=0.55", price));

        assertThat(alice.heard(37, 11, 150, 103, 39, 44, 14, 151))
                .containsExactly("37=K001 11=a 150=8 103=6 39=1 44=0.55 14=60 151=40");
    }

    @ParameterizedTest
    @ValueSource(strings = {"44=0.60", "44=7"})
    void aResentOrderWithOtherTermsIsRefusedAndTheFirstOrderStaysAlive(String otherPrice) {
        alice.send("D", "11=a|" + BUY_100);
        alice.take();

        alice.send("D", "97=Y|11=a|" + BUY_100.replace("44=0.55", otherPrice));

        assertThat(alice.heard(35, 379, 150, 39, 44)).containsExactly("35=j 379=a", "35=8 150=I 39=0 44=0.55");
    }

    @Test
    void aResentOrderThatEndedLongAgoIsNeverPendingNew() {
        for (int n = 0; n < 300; n++) {
            alice.send("D", "11=a" + n + "|" + BUY_100);
            cluster.fill("a" + n, "alder", 5_000, 100, 0);
        }
        alice.take();
        bench.failNext(3, UNAVAILABLE, false);
        alice.send("D", "97=Y|11=a0|" + BUY_100);
        bench.pass(2);

        assertThat(alice.heard(11, 39)).containsExactly("11=a0 39=2");
    }

    @Test
    void withoutALeaderOnlyTheMessageIsRejected() {
        bench.failNext(1, UNAVAILABLE, false);
        alice.send("D", "11=a|" + BUY_100);

        assertThat(alice.heard(35, 379, 380, 58)).containsExactly("35=j 379=a 380=4 58=the shard has no leader");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUnknownOutcomeIsPendingUntilALeaderAnswers(boolean saved) {
        cluster.stream.shut();
        bench.failNext(1, OUTCOME_UNKNOWN, saved);
        bench.failNext(5, UNAVAILABLE, false);

        alice.send("D", "11=a|" + BUY_100);
        assertThat(alice.heard(11, 150, 39)).containsExactly("11=a 150=A 39=A");
        bench.pass(3);

        assertThat(alice.heard(11, 150, 39)).startsWith("11=a 150=0 39=0").noneMatch(text -> text.contains("=8"));
        assertThat(cluster.all()).hasSize(1);
    }

    @Test
    void aResentOrderIsNeverRefusedForWantOfALeader() {
        bench.failNext(3, UNAVAILABLE, false);
        alice.send("D", "97=Y|11=a|" + BUY_100);
        bench.pass(2);

        assertThat(alice.heard(150)).containsExactly("150=A", "150=0");
    }

    @Test
    void aPendingOrderIsSeldomRepeatedInAFloodAndEntersSoonAfterIt() {
        bench.failNext(100, FLOODED, false);
        alice.send("D", "97=Y|11=a|" + BUY_100);
        bench.pass(20);
        assertThat(100 - cluster.failures.size()).as("attempts").isBetween(10, 13);

        cluster.failures.clear();
        bench.pass(2);

        assertThat(alice.heard(150)).containsExactly("150=A", "150=0");
    }

    @Test
    void theCancelOfAnOrderThatIsPendingInAFloodDoesNotWaitForItsNextRepeat() {
        bench.failNext(4, FLOODED, false);
        alice.send("D", "97=Y|11=a|" + BUY_100);
        bench.pass(4);
        assertThat(cluster.failures).isEmpty();

        alice.send("F", "11=x|41=a|55=RAIN|54=1");
        bench.pass(1);
        assertThat(alice.heard(35, 11, 39)).containsExactly("35=8 11=a 39=A", "35=8 11=a 39=8", "35=9 11=x 39=8");

        bench.pass(5);
        assertThat(alice.heard(35)).isEmpty();
        assertThat(cluster.all()).isEmpty();
    }

    @Test
    void aPendingOrderIsRejectedOnceALeaderConfirmsThatItWasNeverSaved() {
        bench.failNext(1, OUTCOME_UNKNOWN, false);
        alice.send("D", "11=a|" + BUY_100);
        cluster.revise(new DeskChange.SetKill(new Kill(Kill.Scope.DESK, ""), true));
        bench.pass(1);

        assertThat(alice.heard(150)).containsExactly("150=A", "150=8");
    }

    @Test
    void anOrderAlreadyToldOfIsNeverCalledPending() {
        alice.send("D", "11=a|" + BUY_100);
        cluster.fill("a", "alder", 5_000, 100, 0);
        alice.take();

        bench.failNext(1, OUTCOME_UNKNOWN, false);
        alice.send("D", "97=Y|11=a|" + BUY_100);
        bench.pass(1);

        assertThat(alice.heard(150, 39)).containsExactly("150=I 39=2");
    }

    @Test
    void aLateAnswerDoesNotTakeAnOrderBackwards() {
        cluster.answers.shut();
        alice.send("D", "11=a|" + BUY_100);
        alice.send("D", "11=b|" + BUY_100);
        cluster.fill("a", "alder", 5_000, 100, 0);
        bench.pass(4);
        cluster.answers.open();

        assertThat(alice.heard(11, 150, 39)).containsExactly("11=a 150=0 39=0", "11=b 150=0 39=0", "11=a 150=F 39=2");
    }

    @Test
    void aLateStreamDoesNotRepeatWhatAnAnswerTold() {
        cluster.stream.shut();
        alice.send("D", "11=a|" + BUY_100);
        cluster.fill("a", "alder", 5_000, 100, 0);
        alice.send("H", "11=a|55=RAIN|54=1|790=q");
        cluster.stream.open();

        assertThat(alice.heard(150, 39, 790)).containsExactly("150=0 39=0", "150=F 39=2", "150=I 39=2 790=q");
    }

    @Test
    void aTradersTextComesBackAsItWasSent() {
        String id = "=注文 <b>é\"39=8";
        alice.send("D", "11=" + id + "|" + BUY_100);

        assertThat(alice.take())
                .singleElement()
                .satisfies(report -> assertThat(report).containsEntry(11, id).containsEntry(39, "0"));
    }

    @Test
    void pastTheLimitOnRequestsOrdersAreRefusedButCancelsAreTaken() {
        alice.send("D", "11=a|" + BUY_100);
        cluster.answers.shut();
        for (int i = 0; i < TradingSession.REQUESTS_MAX; i++) {
            alice.queue("H", "11=q" + i + "|55=RAIN|54=1");
        }
        alice.take();

        alice.send("D", "11=b|" + BUY_100);
        alice.send("F", "11=c|41=a|55=RAIN|54=1");

        assertThat(alice.heard(35, 379, 380, 150)).containsExactly("35=j 379=b 380=4", "35=8 150=4");
    }
}
