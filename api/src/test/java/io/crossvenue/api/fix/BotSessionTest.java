package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.api.CutOff;
import io.crossvenue.core.Refusal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Mass cancels and leases in the cases that a healthy cluster seldom shows. */
@Tag("slow")
class BotSessionTest {
    private final Bench bench = new Bench();
    private final LedgerFront cluster = bench.cluster;

    @Test
    void aMassCancelThatMustBeRepeatedSparesTheOrderRightBehindIt() {
        RawTrader alice = bench.logOn("alice");
        RawTrader other = bench.logOn("alice", "alice-2", "");
        other.send("D", "11=elsewhere|" + BUY_100);
        alice.send("D", "11=before|" + BUY_100);

        bench.failNext(1, Refusal.Kind.UNAVAILABLE, false);
        alice.queue("q", "11=all|530=7|60=" + alice.time(0));
        alice.send("D", "11=behind|" + BUY_100);
        assertThat(cluster.all()).hasSize(3).allMatch(order -> order.stop() == null);
        bench.pass(1);

        assertThat(cluster.all())
                .filteredOn(order -> order.stop() == null)
                .extracting(order -> order.key().clientOrderId())
                .containsExactly("behind");
    }

    @Test
    void aContractThatIsNamedOnlyBySecurityIdDoesNotWidenTheCancel() {
        RawTrader alice = bench.logOn("alice");
        alice.send("D", "11=a|" + BUY_100);
        alice.take();

        alice.send("q", "11=one|530=7|55=[N/A]|48=SNOW|22=8|60=" + alice.time(0));

        assertThat(alice.heard(35, 531)).containsExactly("35=r 531=0");
        assertThat(cluster.named("a").stop()).isNull();
    }

    @Test
    void noNumberOfMassCancelsIsRefusedWhileThereIsNoLeader() {
        RawTrader alice = bench.logOn("alice");
        alice.send("D", "11=a|" + BUY_100);
        alice.take();
        cluster.down = true;
        for (int n = 0; n < MassCancels.OF_SESSION_MAX; n++) {
            alice.queue("q", "11=q" + n + "|530=7|1=account" + n + "|60=" + alice.time(0));
        }
        alice.send("q", "11=last|530=7|60=" + alice.time(0));
        bench.pass(1);
        alice.send("q", "11=unread|530=2|60=" + alice.time(0));
        assertThat(alice.heard(35)).isEmpty();

        cluster.down = false;
        bench.pass(1);

        List<String> answers = alice.heard(35, 531);
        assertThat(answers).filteredOn("35=r 531=7"::equals).hasSize(MassCancels.OF_SESSION_MAX + 1);
        assertThat(answers)
                .as("reading goes on, and only the unsupported cancel is refused")
                .filteredOn(answer -> !answer.equals("35=r 531=7"))
                .containsExactlyInAnyOrder("35=r 531=0", "35=8");
        assertThat(cluster.named("a").stop()).isNotNull();
    }

    @Test
    void massCancelsThatALaterOneCoversMakeRoomForIt() {
        RawTrader alice = bench.logOn("alice");
        cluster.down = true;
        for (int n = 0; n < MassCancels.COVERED_MAX; n++) {
            alice.queue("q", "11=q" + n + "|530=7|60=" + alice.time(0));
        }
        alice.send("q", "11=last|530=7|60=" + alice.time(0));
        alice.send("q", "97=Y|11=copy|530=7|60=" + alice.time(0));
        bench.pass(1);
        assertThat(alice.heard(35, 380, 58))
                .hasSize(2)
                .allMatch(answer -> answer.startsWith("35=j 380=0") && answer.contains("later one, last,"));

        cluster.down = false;
        bench.pass(1);

        assertThat(alice.heard(35, 11, 531))
                .hasSize(MassCancels.COVERED_MAX)
                .doesNotHaveDuplicates()
                .allMatch(answer -> answer.matches("35=r 11=\\w+ 531=7"))
                .contains("35=r 11=last 531=7");

        alice.send("q", "11=again|530=7|60=" + alice.time(0));
        assertThat(alice.heard(35, 531)).containsExactly("35=r 531=7");
    }

    @Test
    void whileShard0IsDownForAllARefusedLogonIsStillHeardAndRenewsItsLease() {
        cluster.sessionsDown = true;
        cluster.outOfReach = List.of(0);
        bench.logOn("bob");
        assertThat(bench.connect("alice").closed)
                .as("engines first try the other routers")
                .isTrue();
        bench.pass(3);

        RawTrader engine = bench.connect("alice");
        engine.send("A", "98=0|108=1|141=Y|554=alice-key-for-tests|20101=6000");

        assertThat(engine.heard(35)).containsExactly("35=5");
        assertThat(cluster.renewals).isOne();
        assertThat(bench.connect("alice").closed).isFalse();
    }

    @Test
    void anOpenContractIsNotCalledUnknownForWantOfALeader() {
        RawTrader alice = bench.logOn("alice");
        cluster.outOfReach = List.of(0);
        alice.send("e", "324=first|55=RAIN|263=0");
        bench.pass(1);
        assertThat(alice.heard(35, 379, 380)).containsExactly("35=j 379=first 380=4");

        cluster.outOfReach = List.of();
        alice.send("e", "324=again|55=RAIN|263=0");
        assertThat(alice.heard(35, 326)).containsExactly("35=f 326=17");
    }

    @Test
    void butARouterStaysShutWhileAnotherCanTakeTheLogon() {
        cluster.sessionsDown = true;
        cluster.outOfReach = List.of(0);
        cluster.anotherRouterIsBetter = true;
        bench.logOn("bob");

        for (int second = 0; second < 15; second++) {
            bench.pass(1);
            assertThat(bench.connect("alice").closed).isTrue();
        }
    }

    @Test
    void aRouterThatIsOnlyTooBusyForALogonKeepsItsPortOpen() {
        cluster.whySessionsAreDown = new Refusal(Refusal.Kind.OUTCOME_UNKNOWN, "no answer in time");
        cluster.sessionsDown = true;
        assertThat(bench.logOn("bob").closed).isTrue();

        for (int second = 0; second < 15; second++) {
            bench.pass(1);
            assertThat(bench.connect("alice").closed).isFalse();
        }
    }

    @Test
    void aRouterThatIsCutOffSendsAnEngineAwayWhileItsLeaseHasTimeLeft() {
        RawTrader leased = logOnWithLease();
        RawTrader plain = bench.logOn("bob");
        loseEveryLeader();
        cluster.outOfReach = List.of(0);

        heartbeat(leased, 1);
        assertThat(leased.closed).isFalse();
        heartbeat(leased, 2);

        assertThat(leased.heard(35, 58)).containsExactly("35=5 58=" + CutOff.WHY);
        assertThat(bench.connect("alice").closed).as("the port is shut").isTrue();
        assertThat(plain.closed).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesOneThatHasLostAShardIfAnotherRouterHasIt(boolean anotherHasIt) {
        RawTrader leased = logOnWithLease();
        cluster.down = true;
        cluster.outOfReach = List.of(1);
        cluster.anotherRouterIsBetter = anotherHasIt;

        heartbeat(leased, 4);

        assertThat(leased.heard(35, 58))
                .isEqualTo(anotherHasIt ? List.of("35=5 58=" + CutOff.why(List.of(1))) : List.of());
    }

    @Test
    void renewalsThatFailAreHandedToTheOtherRoutersAFewTimesInALease() {
        RawTrader leased = logOnWithLease();
        heartbeat(leased, 2);
        assertThat(cluster.renewalsElsewhere).isZero();
        loseEveryLeader();

        heartbeat(leased, 6);

        assertThat(cluster.renewalsElsewhere).isBetween(2, 4);
    }

    @Test
    void anElectionSendsNoEngineAway() {
        RawTrader leased = logOnWithLease();
        loseEveryLeader();

        heartbeat(leased, 6);

        assertThat(leased.closed).isFalse();
    }

    @Test
    void heartbeatsRenewALeaseWhileThousandsOfCancelsWait() {
        assertThat(renewalsBehindCancels(TradingSession.CANCELS_MAX - 1)).isPositive();
    }

    @Test
    void alsoOnceTheSessionIsFullOfThem() {
        assertThat(renewalsBehindCancels(TradingSession.CANCELS_MAX)).isGreaterThanOrEqualTo(7);
    }

    @Test
    void orFullOfMassCancels() {
        RawTrader leased = logOnWithLease();
        cluster.answers.shut();
        for (int n = 0; n < MassCancels.OF_SESSION_MAX; n++) {
            leased.queue("q", "11=q" + n + "|530=7|1=account" + n + "|60=" + leased.time(0));
        }
        heartbeat(leased, 1);

        assertThat(renewalsDuring(() -> heartbeat(leased, 7))).isGreaterThanOrEqualTo(7);
        assertThat(leased.heard(35)).doesNotContain("35=r");
    }

    @Test
    void anEngineThatFallsSilentBehindThemRenewsNothing() {
        RawTrader leased = leaveUnanswered(TradingSession.CANCELS_MAX + 1_000);

        assertThat(renewalsDuring(() -> bench.pass(7))).isZero();
        assertThat(leased.closed).isFalse();
    }

    @Test
    void norDoItsHeldMessagesWhenTheirTurnComes() {
        RawTrader leased = leaveUnanswered(TradingSession.CANCELS_MAX + 5_000);

        leased.answersTestRequests = false;
        cluster.answers.open();

        assertThat(renewalsDuring(() -> bench.pass(1))).isZero();
        assertThat(leased.heard(35)).filteredOn("35=9"::equals).hasSize(TradingSession.CANCELS_MAX + 5_000);
    }

    @Test
    @ExpectedToFail(
            value = "bytes that wait in the socket count from when they are read",
            withExceptions = MultipleFailuresError.class)
    void norDoThoseThatWaitedInTheSocket() {
        RawTrader leased = leaveUnanswered(4 * TradingSession.CANCELS_MAX);
        long silentSinceMicros = bench.world.wallMicros() - 500_000;

        leased.answersTestRequests = false;
        cluster.answers.open();
        bench.pass(1);

        assertThat(leased.heard(35)).filteredOn("35=9"::equals).hasSize(4 * TradingSession.CANCELS_MAX);
        assertSoftly(softly ->
                softly.assertThat(cluster.lastRenewal.wantedAtMicros()).isLessThan(silentSinceMicros));
    }

    @Test
    void cancelsThatWaitedInMemoryOrInTheSocketAreAllAnswered() {
        int cancels = 4 * TradingSession.CANCELS_MAX;
        RawTrader leased = leaveUnanswered(cancels);

        cluster.answers.open();
        heartbeat(leased, 2);

        assertThat(leased.heard(35)).filteredOn("35=9"::equals).hasSize(cancels);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 9_000})
    void cancelsThatWaitForAShardCostTheSameHoweverManyTheyAre(int cancels) {
        RawTrader leased = logOnWithLease();
        cluster.down = true;
        for (int n = 0; n < cancels; n++) {
            leased.queue("F", "97=Y|11=c" + n + "|41=none|37=K777|55=SNOW|54=1");
        }
        heartbeat(leased, 2);
        int before = cluster.calls;
        heartbeat(leased, 1);
        assertThat(cluster.calls - before).isBetween(2 * Repeats.TIMED_MAX, 6 * Repeats.TIMED_MAX);

        cluster.down = false;
        heartbeat(leased, 2);

        assertThat(leased.heard(35)).filteredOn("35=9"::equals).hasSize(cancels);
    }

    @Test
    void anEngineThatCanNoLongerBeHeardIsSentAwayWhileItsLeaseHasTimeLeft() {
        RawTrader leased = leaveUnanswered(4 * TradingSession.CANCELS_MAX);

        heartbeat(leased, 2);

        assertThat(leased.heard(35, 58)).anyMatch(heard -> heard.matches("35=5 58=.*log on again to keep the lease"));
        assertThat(renewalsDuring(this::logOnWithLease)).isPositive();
    }

    /** Counts them for longer than the lease lasts, while none of the cancels is answered. */
    private int renewalsBehindCancels(int cancels) {
        RawTrader leased = leaveUnanswered(cancels);
        int renewals = renewalsDuring(() -> heartbeat(leased, 7));
        assertThat(leased.closed).isFalse();
        return renewals;
    }

    private int renewalsDuring(Runnable time) {
        int before = cluster.renewals;
        time.run();
        return cluster.renewals - before;
    }

    private RawTrader leaveUnanswered(int cancels) {
        RawTrader leased = logOnWithLease();
        cluster.answers.shut();
        for (int n = 0; n < cancels; n++) {
            leased.queue("F", "11=c" + n + "|41=none|37=K777|55=SNOW|54=1");
        }
        heartbeat(leased, 1);
        return leased;
    }

    @Test
    void afterEachStallTheLeaseIsRenewedAsOfTheEnginesLastMessage() {
        RawTrader engine = logOnWithLease();

        for (int stall = 0; stall < 4; stall++) {
            bench.router.pause();
            bench.world.runFor(Duration.ofSeconds(1));
            long sentMicros = bench.world.wallMicros();
            engine.send("0", "");
            bench.world.runFor(Duration.ofMillis(300));
            bench.router.resume();
            bench.world.runFor(Duration.ofMillis(20));

            assertThat(cluster.lastRenewal.wantedAtMicros()).isBetween(sentMicros, sentMicros + 20_000);
            engine.send("0", "");
        }
    }

    private RawTrader logOnWithLease() {
        RawTrader engine = bench.connect("alice");
        engine.send("A", "98=0|108=1|141=Y|554=alice-key-for-tests|20101=6000");
        heartbeat(engine, 3);
        return engine;
    }

    private void loseEveryLeader() {
        cluster.down = true;
        cluster.sessionsDown = true;
        cluster.cutOff = true;
    }

    private void heartbeat(RawTrader engine, int seconds) {
        for (int n = 0; n < seconds; n++) {
            engine.queue("0", "");
            bench.pass(1);
        }
    }
}
