package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.SessionCommand;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.FixSessions;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A trader who keeps its sequence numbers from one connection to the next, and knows nothing of cursors. */
@Tag("slow")
class StockEngineTest {
    private static final String LOGON = "98=0|108=30|554=alice-key-for-tests";

    private final Bench bench = new Bench();
    private final LedgerFront cluster = bench.cluster;
    private RawTrader alice;
    /** The first of the router's numbers that Alice has not read. */
    private long nextIn;

    private long nextOut;

    @BeforeEach
    void restAnOrder() {
        alice = bench.connect("alice");
        alice.send("A", LOGON);
        alice.send("D", "11=a|" + BUY_100);
        cluster.fill("a", "alder", 5_000, 10, 0);
        bench.pass(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatEndedLongBeforeTheNextLogonIsReportedAndNothingIsRepeated(boolean crash) {
        disconnect(crash);
        cluster.fill("a", "birch", 5_100, 90, 0);
        bench.pass(600);

        logOnAgain();

        assertThat(reports(97, 17, 39, 14)).containsExactly("97=Y 17=K001-2:e2 39=2 14=100");
    }

    @Test
    void nothingThatWasReadBeforeALogoutComesAgain() {
        alice.send("D", "11=b|" + BUY_100);
        alice.send("G", "11=r1|41=b|" + BUY_100.replace("38=100", "38=90"));
        alice.send("G", "11=r2|41=r1|" + BUY_100.replace("38=100", "38=80"));
        alice.send("5", "");
        remember();
        cluster.fill("b", "alder", 5_000, 30, 0);

        logOnAgain();

        assertThat(reports(11, 150, 38, 14)).containsExactly("11=r2 150=F 38=80 14=30");
    }

    @Test
    void anEndingThatWasReadBeforeALogoutDoesNotComeAgainAfterAReset() {
        alice.hangUp();
        alice = bench.logOn("alice");
        alice.send("F", "11=c|41=a|55=RAIN|54=1");
        alice.send("5", "");

        assertThat(bench.logOn("alice").take()).isEmpty();
    }

    @Test
    void anOrderFromALogWithoutTimelinesIsStillToldWhole() {
        Terms terms = cluster.named("a").submitted();
        Command.Checked checked = new Command.Checked(0, Holding.NONE);
        disconnect(false);
        cluster.apply(new Command.Submit(
                new OrderKey("alice", "RAIN", "old"), terms, checked, Arrival.UNSEEN, false, false, 0, null));
        cluster.apply(new Command.Amend(2, new Amendment("r", 200_00, 0), checked, ""));
        cluster.fill("old", "alder", 5_000, 150, 0);
        cluster.route("old", "alder", 5_000, 50);

        logOnAgain();
        alice.send("F", "11=c|41=r|55=RAIN|54=1");
        cluster.report("old", ChildState.CANCELLED, 0, 0);

        assertThat(reports(11, 150, 38, 14))
                .containsExactly(
                        "11=old 150=0 38=100 14=0",
                        "11=r 150=5 38=200 14=0",
                        "11=r 150=F 38=200 14=150",
                        "11=c 150=6 38=200 14=150",
                        "11=c 150=4 38=200 14=150");
        assertThat(cluster.named("old").timeline().steps()).isEmpty();
    }

    @Test
    void anOrderFromALogWithoutTimelinesNeverHasTwoSetsOfFiguresUnderOneExecId() {
        Terms terms = cluster.named("a").submitted();
        Command.Checked checked = new Command.Checked(0, Holding.NONE);
        cluster.apply(new Command.Submit(
                new OrderKey("alice", "RAIN", "old"), terms, checked, Arrival.UNSEEN, false, false, 0, null));
        alice.take();
        alice.send("G", "11=r1|41=old|" + BUY_100.replace("38=100", "38=90"));
        alice.send("G", "11=r2|41=r1|" + BUY_100.replace("38=100", "38=80"));
        List<String> told = alice.heard(17);
        alice.send("5", "");
        remember();
        cluster.fill("old", "alder", 5_000, 30, 0);

        logOnAgain();

        assertThat(told).hasSize(2);
        List<Map<Integer, String>> again =
                alice.take().stream().filter(message -> message.containsKey(17)).toList();
        assertThat(again.stream().map(report -> RawTrader.show(report, 11, 150, 38, 14)))
                .containsExactly("11=old 150=0 38=100 14=0", "11=r2 150=5 38=80 14=0", "11=r2 150=F 38=80 14=30");
        assertThat(RawTrader.show(again.get(1), 17)).isNotIn(told);
    }

    @Test
    void aLogoutWaitsForALostCancelAndItsAnswer() {
        long cancel = alice.nextOut++;
        alice.take();
        alice.send("5", "");
        assertThat(alice.heard(35, 7)).containsExactly("35=2 7=" + cancel);

        bench.failNext(1, Refusal.Kind.OUTCOME_UNKNOWN, false);
        replay(cancel, 0, "F", "11=c|41=a|55=RAIN|54=1");
        bench.pass(1);

        assertThat(alice.heard(35, 150)).containsExactly("35=8 150=4", "35=5");
    }

    @Test
    void aLogoutIsAnsweredEvenIfARequestCannotBe() {
        cluster.answers.shut();
        alice.send("H", "11=a|55=RAIN|54=1");
        alice.take();

        alice.send("5", "");
        bench.pass(2);

        assertThat(alice.heard(35, 58)).containsExactly("35=5 58=logged out");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancelMayNameAReplacementWhoseRefusalWasLostWithTheConnection(boolean crash) {
        String refused = "11=r|41=a|" + BUY_100.replace("54=1", "54=2");
        long number = alice.nextOut;
        alice.stopReading(true);
        alice.send("G", refused);
        bench.pass(5);
        disconnect(crash);

        logOnAgain();
        alice.send("F", "11=c|41=r|55=RAIN|54=1");
        replay(number, 5, "G", refused);

        assertThat(reports(35, 11, 39)).containsExactly("35=9 11=r 39=1", "35=8 11=c 39=4");
    }

    @Test
    void aRefusedCancelIsRefusedAgainWhenALaterOrderHasItsOrigClOrdId() {
        long cancel = alice.nextOut;
        alice.send("F", "11=c|41=b|55=RAIN|54=1");
        cluster.enter("b", cluster.named("a").submitted().with(OrderOptions.NONE));
        disconnect(true);

        logOnAgain();
        replay(cancel, 0, "F", "11=c|41=b|55=RAIN|54=1");

        assertThat(reports(35, 11, 39)).endsWith("35=9 11=c 39=0");
        assertThat(cluster.named("b").stop()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "false, 60", "false, -60"})
    void withNoCheckpointAReplayChangesOnlyOrdersThatAreOlderThanIt(boolean overFix, int skewSec) {
        alice.clockOffsetSec = skewSec;
        for (String id : List.of("older", "later")) {
            if (overFix) {
                alice.send("D", "11=" + id + "|" + BUY_100);
            } else {
                cluster.enter(id, cluster.named("a").submitted().with(OrderOptions.NONE));
            }
            bench.pass(10);
        }
        disconnect(false);
        alice = bench.connect("an-engine-of-the-first-release");
        alice.clockOffsetSec = skewSec;
        alice.nextOut = nextOut;
        alice.send("A", LOGON + "|553=alice");
        bench.pass(2);
        alice.take();

        alice.nextOut = 1;
        String then = "43=Y|122=" + alice.time(skewSec - 17);
        alice.send("G", then + "|11=r|41=later|" + BUY_100.replace("38=100", "38=50"));
        alice.send("F", then + "|11=c|41=later|55=RAIN|54=1");
        alice.send("F", then + "|11=d|41=older|55=RAIN|54=1");

        assertThat(reports(35, 11, 39)).containsExactly("35=9 11=r 39=0", "35=9 11=c 39=0", "35=8 11=d 39=4");
    }

    @Test
    void aReportThatWasSentAndNeverReadIsReportedAgain() {
        remember();
        cluster.fill("a", "birch", 5_100, 90, 0);
        bench.settle();
        alice.hangUp();

        logOnAgain();

        assertThat(reports(97, 17)).containsExactly("97=Y 17=K001-2:e2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEngineWhoseCheckpointWasDroppedStillHearsOfItsFill(boolean resets) {
        disconnect(false);
        cluster.fill("a", "birch", 5_100, 90, 0);
        for (int n = 0; n < 2 * FixSessions.PER_TRADER_MAX; n++) {
            RawTrader other = bench.connect("engine-" + n);
            other.send("A", LOGON + "|553=alice");
            other.send("5", "");
        }

        if (resets) {
            alice = bench.logOn("alice");
        } else {
            logOnAgain();
        }

        assertThat(reports(97, 17)).contains("97=Y 17=K001-2:e2");
    }

    @Test
    void aLogonThatIsCutShortDoesNotPassOverWhatWasMissed() {
        remember();
        cluster.fill("a", "birch", 5_100, 90, 0);
        bench.settle();
        alice.hangUp();
        cluster.stream.shut();
        logOnAgain();
        disconnect(true);
        cluster.stream.open();

        logOnAgain();

        assertThat(reports(17)).containsExactly("17=K001-2:e2");
    }

    @Test
    void anEngineThatHasLostWhatItConfirmedIsToldItAllAgain() {
        disconnect(false);
        nextIn = 2;

        logOnAgain();

        assertThat(reports(97, 17)).containsExactly("97=Y 17=K001:new", "97=Y 17=K001-1:e1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancelStoredWhileDisconnectedIsAskedForAndTakesEffectHoweverOld(boolean crash) {
        disconnect(crash);
        long cancel = nextOut++;
        bench.pass(600);

        logOnAgain();
        replay(cancel, 600, "F", "11=c|41=a|55=RAIN|54=1");

        assertThat(reports(11, 150)).containsExactly("11=c 150=4");
    }

    @Test
    void aReplayedOrderIsARepeatOrFreshOrStale() {
        disconnect(false);
        long first = nextOut;
        nextOut += 3;
        bench.pass(600);

        logOnAgain();
        replay(first, 600, "D", "11=a|" + BUY_100, "11=stale|" + BUY_100);
        alice.nextOut = first + 2;
        alice.send("D", "43=Y|122=" + alice.time(-5) + "|11=fresh|" + BUY_100);

        assertThat(reports(11, 150, 39, 103))
                .containsExactly("11=a 150=I 39=1", "11=stale 150=8 39=8 103=8", "11=fresh 150=0 39=0");
        assertThat(cluster.all()).hasSize(2);
    }

    @Test
    void aSessionThatNoRouterRemembersIsToldTheFillsOfEachOrderThatItReplays() {
        cluster.fill("a", "birch", 5_100, 90, 0);
        disconnect(false);

        alice = bench.connect("an-engine-of-the-last-release");
        alice.nextOut = nextOut;
        alice.send("A", LOGON + "|553=alice");
        alice.send("2", "7=" + nextIn + "|16=0");
        replay(2, 600, "D", "11=a|" + BUY_100);

        assertThat(reports(97, 17, 148))
                .containsExactly("148=gap", "97=Y 17=K001:new", "97=Y 17=K001-1:e1", "97=Y 17=K001-2:e2", "17=0");
    }

    @Test
    void whatIsSentAfterTheLogonWaitsForTheGapBeforeIt() {
        disconnect(false);
        long order = nextOut++;
        logOnAgain();

        alice.send("F", "11=c|41=b|55=RAIN|54=1");
        replay(order, 1, "D", "11=b|" + BUY_100);

        assertThat(reports(11, 150)).containsExactly("11=b 150=0", "11=c 150=4");
    }

    @Test
    void anOrderThatWasPendingWhenTheConnectionEndedIsAskedForAgain() {
        bench.failNext(1_000, Refusal.Kind.OUTCOME_UNKNOWN, false);
        long order = alice.nextOut;
        alice.send("D", "11=b|" + BUY_100);
        bench.pass(5);
        disconnect(false);
        cluster.failures.clear();

        logOnAgain();
        replay(order, 6, "D", "11=b|" + BUY_100);

        assertThat(reports(11, 150)).containsExactly("11=b 150=0");
    }

    /** The kill cancels another order. That report comes again unless there was time to confirm it. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOrderThatWasRejectedJustBeforeACrashIsNotEnteredByItsReplay(boolean confirmed) {
        kill(true);
        if (confirmed) {
            bench.pass(3);
        }
        long order = alice.nextOut;
        alice.send("D", "11=b|" + BUY_100);
        assertThat(alice.heard(11, 150)).endsWith("11=b 150=8");
        disconnect(true);
        kill(false);

        logOnAgain();
        replay(order, 1, "D", "11=b|" + BUY_100);

        assertThat(reports(97, 11, 150, 103))
                .isEqualTo(confirmed ? List.of("11=b 150=8 103=8") : List.of("97=Y 11=a 150=4", "11=b 150=8 103=8"));
        assertNoCopyCanEnter("b");
        bench.pass(3);
        disconnect(true);
        logOnAgain();
        assertThat(alice.all)
                .as("nothing is asked for again")
                .noneMatch(message -> message.get(35).equals("2"));
    }

    @Test
    void aSessionThatAnAbandonedLogonHasTakenOverTellsNoRefusalThatItCannotSave() {
        cluster.apply(new SessionCommand.OpenSession(new FixSession.Id("alice", "alice"), 2, false));
        alice.take();
        bench.failNext(1, Refusal.Kind.NOT_ALLOWED, false);

        alice.send("D", "11=b|" + BUY_100);

        assertThat(alice.heard(35, 58))
                .containsExactly("35=5 58=another Logon has taken over this SenderCompID; log on again");
    }

    @Test
    void onlyTheRefusedOrderOfAReplayIsRejected() {
        long first = alice.nextOut;
        bench.failNext(1, Refusal.Kind.OUTCOME_UNKNOWN, false);
        alice.send("D", "11=pending|" + BUY_100);
        bench.failNext(1, Refusal.Kind.TOO_FAST, false);
        alice.send("D", "11=refused|" + BUY_100);
        assertThat(alice.heard(35, 150)).endsWith("35=8 150=A", "35=j");
        disconnect(true);
        nextOut++;

        logOnAgain();
        replay(first, 1, "D", "11=pending|" + BUY_100, "11=refused|" + BUY_100, "11=stored|" + BUY_100);

        assertThat(reports(11, 150)).containsExactly("11=pending 150=0", "11=refused 150=8", "11=stored 150=0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOrderThatWasPendingOnARouterThatWasCutOffIsEnteredByItsReplay(boolean heals) {
        cluster.sessionsDown = true;
        bench.failNext(1_000, Refusal.Kind.UNAVAILABLE, false);
        long order = alice.nextOut;
        alice.send("D", "11=b|" + BUY_100);
        assertThat(alice.heard(11, 150)).endsWith("11=b 150=A");
        cluster.sessionsDown = !heals;
        bench.pass(1);
        disconnect(true);
        cluster.failures.clear();

        logOnAgain();
        replay(order, 2, "D", "11=b|" + BUY_100);

        assertThat(reports(11, 150)).containsExactly("11=b 150=0");
    }

    @Test
    void noOrderOfARunOfRefusalsTooLongToListIsEnteredByItsReplay() {
        remember();
        long unread = nextIn;
        long first = alice.nextOut;
        String[] orders = IntStream.range(0, RefusedNumbers.LISTED_MAX + 10)
                .mapToObj(i -> "11=n" + i + "|" + BUY_100)
                .toArray(String[]::new);
        bench.failNext(orders.length, Refusal.Kind.TOO_FAST, false);
        alice.answersTestRequests = false;
        Stream.of(orders).forEach(order -> alice.queue("D", order));
        bench.settle();
        disconnect(true);
        assertThat(reports(35)).filteredOn("35=j"::equals).hasSize(orders.length);
        nextIn = unread;

        logOnAgain();
        replay(first, 1, "D", orders);

        assertThat(reports(150)).hasSize(orders.length).containsOnly("150=8");
    }

    @Test
    void aLogonThatWasNeverAnsweredLeavesNoDoubt() {
        bench.pass(40);
        disconnect(false);
        long order = nextOut++;
        cluster.apply(new SessionCommand.OpenSession(new FixSession.Id("alice", "alice"), 2, false));
        nextIn++;

        logOnAgain();
        replay(order, 1, "D", "11=b|" + BUY_100);

        assertThat(reports(11, 150)).containsExactly("11=b 150=0");
    }

    @Test
    void aRefusedOrderWhoseShardHasNoLeaderIsPendingUntilItCanBeRejected() {
        bench.failNext(1, Refusal.Kind.TOO_FAST, false);
        long order = alice.nextOut;
        alice.send("D", "11=b|" + BUY_100);
        disconnect(true);
        bench.failNext(3, Refusal.Kind.UNAVAILABLE, false);

        logOnAgain();
        replay(order, 1, "D", "11=b|" + BUY_100);
        assertThat(reports(11, 150)).containsExactly("11=b 150=A");
        bench.pass(1);

        assertThat(reports(11, 150)).containsExactly("11=b 150=8");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyThatAnotherRouterStillHoldsCannotEnterAnOrderThatWasRejected(boolean replayed) {
        bench.failNext(1, Refusal.Kind.OUTCOME_UNKNOWN, false);
        long order = alice.nextOut;
        alice.send("D", "11=b|" + BUY_100);
        disconnect(true);
        kill(true);

        logOnAgain();
        if (replayed) {
            replay(order, 0, "D", "11=b|" + BUY_100);
        } else {
            replay(order, 0, "0", "");
            alice.send("D", "97=Y|11=b|" + BUY_100);
        }
        assertThat(reports(11, 150)).endsWith("11=b 150=8");
        kill(false);

        assertNoCopyCanEnter("b");
        alice.send("D", "11=b|" + BUY_100);
        assertThat(reports(11, 150)).as("a later message may use the id").containsExactly("11=b 150=0");
    }

    @Test
    void aRefusalThatCannotBeSavedIsNotToldAndTheOrderIsPending() {
        alice.take();
        cluster.sessionsDown = true;
        bench.failNext(2, Refusal.Kind.UNAVAILABLE, false);

        alice.send("D", "11=b|" + BUY_100);
        bench.pass(1);

        assertThat(alice.heard(35, 150)).containsExactly("35=8 150=A", "35=8 150=0");
    }

    @Test
    void aStaleReplacementIsTakenOnlyIfItAsksForLess() {
        disconnect(false);
        long first = nextOut;
        nextOut += 2;
        bench.pass(600);

        logOnAgain();
        replay(
                first,
                600,
                "G",
                "11=more|41=a|" + BUY_100.replace("38=100", "38=200"),
                "11=less|41=a|" + BUY_100.replace("38=100", "38=50"));

        assertThat(reports(35, 11, 150)).containsExactly("35=9 11=more", "35=8 11=less 150=5");
    }

    @Test
    void aLongReplayIsSlowedAndNeverRefused() {
        disconnect(false);
        long first = nextOut;
        int orders = TradingSession.REQUESTS_MAX + 500;
        nextOut += orders;
        logOnAgain();
        cluster.answers.shut();

        alice.nextOut = first;
        for (int i = 0; i < orders; i++) {
            alice.queue("D", "43=Y|122=" + alice.time(0) + "|11=n" + i + "|" + BUY_100);
        }
        bench.pass(15);
        cluster.answers.open();
        bench.pass(1);

        assertThat(reports(35, 150)).hasSize(orders).containsOnly("35=8 150=0");
    }

    @Test
    void anEngineThatSaysWhatItExpectsIsToldWhatWeExpect() {
        disconnect(false);
        long cancel = nextOut++;
        cluster.fill("a", "birch", 5_100, 20, 0);

        alice = bench.connect("alice");
        alice.nextOut = nextOut;
        alice.send("A", LOGON + "|789=" + nextIn);
        assertThat(RawTrader.show(alice.all.get(0), 34, 789)).isEqualTo("34=" + nextIn + " 789=" + cancel);
        alice.nextOut = cancel;
        alice.send("F", "43=Y|122=" + alice.time(0) + "|11=c|41=a|55=RAIN|54=1");

        assertThat(alice.heard(35, 150, 14)).containsExactly("35=8 150=F 14=30", "35=8 150=4 14=30");
        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void aLogonIsRefusedWhileItsSessionCannotBeRead() {
        disconnect(false);
        cluster.sessionsDown = true;

        alice = bench.connect("alice");
        alice.nextOut = nextOut;
        alice.send("A", LOGON + "|789=" + nextIn);

        assertThat(alice.heard(35, 34, 58))
                .containsExactly(
                        "35=5 34=" + 100 * nextOut + " 58=this router cannot open the session; try another: no leader");
    }

    private void assertNoCopyCanEnter(String clOrdId) {
        assertThatThrownBy(() -> cluster.deliverLate(clOrdId))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(RefusalCode.SUPERSEDED));
        assertThat(cluster.all()).hasSize(1);
    }

    private void kill(boolean on) {
        cluster.revise(new DeskChange.SetKill(new Kill(Kill.Scope.DESK, ""), on));
        bench.settle();
    }

    private void remember() {
        bench.settle();
        nextIn = Long.parseLong(alice.all.get(alice.all.size() - 1).get(34)) + 1;
        nextOut = alice.nextOut;
    }

    /** A router that crashes saves nothing more. Its late tries are dropped once another connection has the session. */
    private void disconnect(boolean crash) {
        cluster.sessionsDown = crash;
        remember();
        alice.hangUp();
    }

    /** Logs on with the numbers that she has kept, and asks for her gap. */
    private void logOnAgain() {
        alice = bench.connect("alice");
        cluster.sessionsDown = false;
        alice.nextOut = nextOut;
        alice.answersTestRequests = false;
        alice.send("A", LOGON);
        alice.send("2", "7=" + nextIn + "|16=0");
    }

    /** Answers the router's ResendRequest with these messages, from this number, and gap fills around them. */
    private void replay(long first, long ageSec, String type, String... messages) {
        Map<Integer, String> request = alice.all.stream()
                .filter(message -> message.get(35).equals("2"))
                .findFirst()
                .orElseThrow();
        long live = alice.nextOut;
        alice.nextOut = Long.parseLong(request.get(7));
        assertThat(alice.nextOut).isLessThanOrEqualTo(first);
        if (alice.nextOut < first) {
            alice.send("4", "43=Y|123=Y|36=" + first);
        }
        alice.nextOut = first;
        for (String fields : messages) {
            alice.send(type, "43=Y|122=" + alice.time(-ageSec) + "|" + fields);
        }
        if (alice.nextOut < nextOut - 1) {
            alice.send("4", "43=Y|123=Y|36=" + nextOut);
        }
        alice.nextOut = live;
        alice.answersTestRequests = true;
    }

    private List<String> reports(int... tags) {
        return alice.take().stream()
                .filter(message -> !List.of("2", "4").contains(message.get(35)))
                .map(message -> RawTrader.show(message, tags))
                .toList();
    }
}
