package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.api.CutOff;
import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.ledger.SessionCommand;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SessionTest {
    private static final String LOGON = "98=0|108=30|554=alice-key-for-tests";
    private static final Terms ONE = new Terms(Side.BUY, Outcome.YES, 1_00, 5_000, TimeInForce.GTC, 0);

    private final Bench bench = new Bench();

    @ParameterizedTest
    @CsvSource({
        "554=alice-key-for-tests, 554=guess, is not a key of the trader",
        "554=alice-key-for-tests, 554=bob-key-for-tests, is not a key of the trader",
        "554=alice-key-for-tests, 553=alice, Password(554) must be",
        "108=30, 108=0, tag 108 must be from 1 to 120",
        "98=0, 98=1, EncryptMethod(98) must be 0",
        "98=0, 98=0|95=1|96=?, cursor is not one"
    })
    void aBadLogonIsToldWhyAndWhatFollowsItIsIgnored(String good, String bad, String cause) {
        RawTrader alice = bench.connect("alice");
        alice.queue("A", LOGON.replace(good, bad));
        alice.queue("D", "11=a|" + BUY_100);

        assertThat(alice.heard(35, 58))
                .singleElement()
                .asString()
                .startsWith("35=5")
                .contains(cause)
                .doesNotContain("-key-for-tests");
        assertThat(alice.closed).isTrue();
        assertThat(bench.cluster.all()).isEmpty();
    }

    @Test
    void aUsernameLetsATraderChooseAnySenderCompId() {
        RawTrader desk = bench.connect("OMS-2");
        desk.send("A", LOGON + "|553=alice");
        desk.send("D", "11=a|" + BUY_100);

        assertThat(bench.cluster.named("a").key().trader()).isEqualTo("alice");
    }

    @Test
    void aRouterThatStaysCutOffSendsItsTradersElsewhere() {
        RawTrader alice = bench.logOn("alice");
        bench.cluster.cutOff = true;
        bench.pass(8);
        bench.cluster.cutOff = false;
        bench.pass(2);
        bench.cluster.cutOff = true;
        bench.pass(8);
        assertThat(alice.closed).isFalse();

        bench.pass(3);

        assertThat(alice.heard(35, 58)).containsExactly("35=5 58=" + CutOff.WHY);
        assertThat(alice.closed).isTrue();
    }

    @Test
    void soDoesOneThatIsCutOffFromAShardButItTakesThemBackForEverLonger() {
        RawTrader alice = bench.logOn("alice");
        bench.cluster.outOfReach = List.of(1);
        bench.cluster.anotherRouterIsBetter = true;
        bench.pass(9);
        assertThat(alice.closed).isFalse();
        bench.pass(3);
        assertThat(alice.heard(35, 58)).containsExactly("35=5 58=" + CutOff.why(List.of(1)));
        assertThat(bench.connect("alice").closed).isTrue();

        bench.pass(3);
        RawTrader back = bench.logOn("alice");
        bench.pass(14);
        assertThat(back.closed).isFalse();
        bench.pass(3);
        assertThat(back.closed).isTrue();
    }

    @Test
    void aSessionThatItTakesBackIsToldOfTheShardAndOfItsReturn() {
        RawTrader alice = bench.logOn("alice");
        bench.cluster.outOfReach = List.of(1);
        bench.cluster.anotherRouterIsBetter = true;
        bench.pass(37);
        assertThat(alice.closed).isTrue();
        RawTrader back = bench.logOn("alice");

        bench.pass(2);
        assertThat(back.heard(35, 148)).containsExactly("35=B 148=away");

        bench.cluster.outOfReach = List.of();
        bench.pass(2);
        assertThat(back.heard(35, 148)).containsExactly("35=B 148=back");
    }

    @Test
    void soIsTheFirstSessionOfARouterThatHadNoneToSendAway() {
        bench.cluster.outOfReach = List.of(1);
        bench.cluster.anotherRouterIsBetter = true;
        bench.pass(37);
        RawTrader alice = bench.logOn("alice");

        bench.pass(2);

        assertThat(alice.heard(35, 148)).containsExactly("35=B 148=away");
    }

    @Test
    void sessionsStayWhileShard0IsDownSinceNoOtherCouldOpen() {
        RawTrader alice = bench.logOn("alice");
        bench.cluster.outOfReach = List.of(0);
        bench.cluster.sessionsDown = true;

        bench.pass(40);

        assertThat(alice.closed).isFalse();
    }

    @Test
    void aSessionIsKeptWhileAnotherShardIsAwayAndShard0HasItsReplicasButNoLeader() {
        RawTrader kept = bench.logOn("bob");
        bench.cluster.outOfReach = List.of(2);
        bench.cluster.leaderless = List.of(0);

        bench.pass(15);

        assertThat(kept.closed).isFalse();
    }

    @Test
    void theyAlsoStayIfAnotherShardWasLostFirst() {
        RawTrader alice = bench.logOn("alice");
        bench.cluster.outOfReach = List.of(2);
        bench.pass(4);
        bench.cluster.outOfReach = List.of(0, 2);
        bench.cluster.sessionsDown = true;

        bench.pass(100);

        assertThat(alice.closed).isFalse();
    }

    @Test
    void sessionsThatCanHearNoFillsOfShard0AreEndedIfOtherRoutersReachIt() {
        RawTrader alice = bench.logOn("alice");
        bench.cluster.outOfReach = List.of(0);
        bench.cluster.anotherRouterIsBetter = true;

        bench.pass(40);

        assertThat(alice.heard(35, 58)).containsExactly("35=5 58=" + CutOff.why(List.of(0)));
        assertThat(alice.closed).isTrue();
    }

    @Test
    void theyAreToldOfItIfNoOtherRouterReachesItEither() {
        RawTrader alice = bench.logOn("alice");
        assertThat(alice.take()).isEmpty();
        bench.cluster.outOfReach = List.of(0);
        bench.cluster.anotherRouterIsBetter = false;

        bench.pass(40);

        List<String> heard = alice.heard(35, 58);
        assertSoftly(promise -> promise.assertThat(heard).isNotEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aShardThatIsDownForAllShutsNoPortAndEverySessionIsToldOnceAndOfItsReturn(int shard) {
        RawTrader alice = bench.logOn("alice");
        bench.cluster.outOfReach = List.of(shard);
        for (int second = 0; second < 35; second++) {
            bench.pass(1);
            assertThat(bench.connect("bob").closed).isFalse();
        }
        RawTrader late = bench.logOn("bob");
        bench.pass(2);

        bench.cluster.outOfReach = List.of();
        bench.pass(2);

        assertThat(alice.heard(35, 148)).containsExactly("35=B 148=away", "35=B 148=back");
        assertThat(late.heard(35, 148)).containsExactly("35=B 148=away", "35=B 148=back");
    }

    @ParameterizedTest
    @CsvSource({
        "108=1, 108=1|20101=3000, false",
        "108=1|20101=3000, 108=1, false",
        "108=1|20101=9000, 108=1|20101=3000, false",
        "108=1|20101=3000, 108=2|20101=3000, false",
        "108=1, 108=1|553=bob, false",
        "108=1|20101=9000, 108=3|553=alice|20101=9000, true"
    })
    void aLogonInsideASessionMustKeepItsTraderAndLease(String first, String second, boolean taken) {
        RawTrader engine = bench.connect("alice");
        engine.send("A", "98=0|141=Y|554=alice-key-for-tests|" + first);
        assertThat(engine.closed).isFalse();

        engine.nextOut = 1;
        engine.send("A", "98=0|141=Y|554=alice-key-for-tests|" + second);

        assertThat(engine.closed).isNotEqualTo(taken);
    }

    @Test
    void theyAreEndedAsSoonAsItIsBackForOthersHoweverLongItWasDown() {
        RawTrader alice = bench.logOn("alice");
        bench.cluster.outOfReach = List.of(0);
        bench.cluster.sessionsDown = true;
        bench.pass(35);
        assertThat(alice.closed).isFalse();

        bench.cluster.anotherRouterIsBetter = true;
        bench.pass(3);

        assertThat(alice.closed).isTrue();
        assertThat(bench.connect("alice").closed).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRouterThatCanOpenNoSessionTakesNoConnectionUntilItCan(boolean cutOff) {
        bench.cluster.sessionsDown = true;
        bench.cluster.cutOff = cutOff;
        if (cutOff) {
            bench.pass(11);
        } else {
            assertThat(bench.logOn("alice").heard(35)).containsExactly("35=5");
        }
        assertThat(bench.connect("alice").closed).isTrue();

        bench.cluster.sessionsDown = false;
        bench.cluster.cutOff = false;
        bench.pass(1);

        assertThat(bench.logOn("alice").closed).isFalse();
        assertThat(bench.acceptor.sessions()).isOne();
    }

    @Test
    void aSessionThatAShardRefusesForALaterLogonHasShard0RemindedOfThatLogon() {
        RawTrader alice = bench.logOn("alice");
        SessionEpoch forgotten = new SessionEpoch(new FixSession.Id("alice", "alice"), Long.MAX_VALUE / 2, 0);
        bench.cluster.apply(new SessionCommand.RaiseEpoch(forgotten));

        alice.send("D", "11=a|" + Bench.BUY_100);

        assertThat(alice.closed).isTrue();
        assertThat(bench.cluster.epochsRecalled).isOne();
    }

    @Test
    void revokingAKeyEndsItsSessionsAndNoOthers() {
        RawTrader alice = bench.logOn("alice");
        RawTrader bob = bench.logOn("bob");

        bench.cluster.revise(new DeskChange.RevokeKey("alice", ""));

        assertThat(alice.heard(35, 58)).containsExactly("35=5 58=the key has been revoked");
        assertThat(alice.closed).isTrue();
        assertThat(bob.closed).isFalse();
        assertThat(bench.cluster.followers()).isEqualTo(1);
    }

    @Test
    void aSessionThatNoRouterRemembersGoesOnFromAboveAnyNumberItHasSeen() {
        bench.cluster.enter("a", ONE);
        RawTrader alice = bench.connect("alice");
        alice.nextOut = 57;

        alice.send("A", LOGON);
        assertThat(alice.all)
                .extracting(message -> RawTrader.show(message, 35, 34))
                .containsExactly("35=A 34=5700");
        alice.send("2", "7=83|16=0");

        assertThat(alice.heard(35, 34, 43, 123, 36, 7, 148))
                .containsExactly(
                        "35=4 34=83 43=Y 123=Y 36=5701", "35=2 34=5701 7=1", "35=B 34=5703 148=gap", "35=8 34=5704");
    }

    @Test
    void anEngineThatSaysWhatItExpectsSeesNoGap() {
        RawTrader alice = bench.connect("alice");
        alice.nextOut = 57;

        alice.send("A", LOGON + "|789=83");

        assertThat(RawTrader.show(alice.all.get(0), 35, 34, 789)).isEqualTo("35=A 34=83 789=1");
    }

    @Test
    void whereverAFloodOfReportsIsCutOffTheNextLogonIsAnsweredAboveIt() {
        RawTrader alice = bench.logOn("alice");
        alice.answersTestRequests = false;
        long spent = alice.nextOut - 1;
        int first = alice.all.size();
        for (int i = 0; i < 1_000; i++) {
            bench.cluster.enter("n" + i, ONE);
        }
        assertThat(alice.take()).hasSize(1_000);

        for (Map<Integer, String> message : alice.all.subList(first, alice.all.size())) {
            spent += message.get(35).equals("1") ? 1 : 0;
            assertThat(Long.parseLong(message.get(34)) + 1).isLessThan((spent + 1) * 100);
        }
    }

    @Test
    void aKeyThatIsTooShortLogsNobodyOn() {
        String key = "k".repeat(15);
        bench.cluster.revise(new DeskChange.PutTraders(
                List.of(new Trader("carol", Role.TRADER, List.of(Keys.hash(key)), Limits.UNSET))));
        RawTrader carol = bench.connect("carol");

        carol.send("A", "98=0|108=30|141=Y|554=" + key);

        assertThat(carol.heard(35, 58)).singleElement().asString().startsWith("35=5 58=Password(554) is not a key");
    }

    @Test
    void aGapInWhatTheTraderSendsIsAskedForOnceAndNothingIsTakenOutOfOrder() {
        RawTrader alice = bench.logOn("alice");
        long missing = alice.nextOut++;
        alice.send("D", "11=b|" + BUY_100);
        alice.send("0", "");
        assertThat(alice.heard(35, 7, 16)).containsExactly("35=2 7=" + missing + " 16=0");

        alice.nextOut = missing;
        alice.send("D", "43=Y|122=" + alice.time(-1) + "|11=a|" + BUY_100);
        alice.send("D", "43=Y|122=" + alice.time(-1) + "|11=b|" + BUY_100);
        alice.send("4", "43=Y|123=Y|36=" + (missing + 3));
        alice.send("D", "11=c|" + BUY_100);

        assertThat(alice.heard(11)).containsExactly("11=a", "11=b", "11=c");
    }

    @Test
    void aNumberUsedTwiceEndsTheSessionUnlessItIsMarkedAsARepeat() {
        RawTrader alice = bench.logOn("alice");
        alice.nextOut--;
        alice.send("D", "43=Y|122=" + alice.time(-1) + "|11=a|" + BUY_100);
        assertThat(alice.take()).isEmpty();

        alice.nextOut--;
        alice.send("D", "11=a|" + BUY_100);

        assertThat(alice.heard(35, 58)).containsExactly("35=5 58=MsgSeqNum too low, expecting 4 but received 3");
    }

    @Test
    void reportsAreResentByNumberAndOnlySessionMessagesAreGapFilled() {
        RawTrader alice = bench.logOn("alice");
        alice.send("D", "11=a|" + BUY_100);
        alice.send("1", "112=x");
        alice.send("D", "11=b|" + BUY_100);
        String firstSent = alice.take().get(0).get(52);

        alice.send("2", "7=1|16=0");

        List<Map<Integer, String>> resent = alice.take();
        assertThat(resent)
                .extracting(message -> RawTrader.show(message, 35, 34, 43, 36, 11))
                .containsExactly(
                        "35=4 34=1 43=Y 36=4", "35=8 34=4 43=Y 11=a", "35=4 34=5 43=Y 36=6", "35=8 34=6 43=Y 11=b");
        assertThat(resent.get(1)).containsEntry(122, firstSent);
    }

    @Test
    void aReportThatIsNoLongerKeptIsNeverHiddenBehindAGapFill() {
        RawTrader alice = bench.logOn("alice");
        for (int i = 0; i < 1_000; i++) {
            bench.cluster.enter("n" + i, ONE);
        }

        alice.send("2", "7=" + alice.take().get(0).get(34) + "|16=0");

        assertThat(alice.heard(35, 58)).singleElement().asString().startsWith("35=5 58=reports from 4 are no longer");
    }

    @Test
    void anUnknownTypeIsRejectedButARejectIsNot() {
        RawTrader alice = bench.logOn("alice");

        alice.send("R", "131=quote");
        alice.send("j", "372=8|380=3");

        assertThat(alice.heard(35, 372, 380)).containsExactly("35=j 372=R 380=3");
    }

    @Test
    void silenceEndsAConnectionBeforeLogonAndAfterIt() {
        RawTrader mute = bench.connect("bob");
        RawTrader gone = bench.logOn("alice");
        RawTrader idle = bench.logOn("alice");
        gone.answersTestRequests = false;

        bench.pass(6);
        assertThat(mute.closed).isTrue();
        assertThat(gone.closed).isFalse();
        bench.pass(100);

        assertThat(gone.closed).isTrue();
        assertThat(idle.closed).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"8=FIX.4.4|9=999999|, over the limit", "8=FIX.4.2|9=5|, Incorrect BeginString"})
    void whatCannotBeFramedEndsTheSessionWithTheCause(String bytes, String cause) {
        RawTrader alice = bench.logOn("alice");

        alice.write(bytes.replace('|', '\u0001'));

        assertThat(alice.heard(35, 58)).singleElement().asString().contains("35=5", cause);
        assertThat(alice.closed).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"8=FIX.4.4|9=-20|", "GET / HTTP/1.1", "8=FIX.4.4|9=5|35=0|10=000|", "8=FIX.4.4|9=3|35=0|10=000|"
            })
    void garbledBytesEndAConnectionBeforeLogonAndAreAskedForAgainAfterIt(String bytes) {
        RawTrader stranger = bench.connect("bob");
        RawTrader alice = bench.logOn("alice");
        long lost = alice.nextOut++;

        stranger.write(bytes.replace('|', '\u0001'));
        alice.write(bytes.replace('|', '\u0001'));
        alice.send("D", "11=a|" + BUY_100);

        assertThat(alice.heard(35, 7)).containsExactly("35=2 7=" + lost);
        assertThat(stranger.heard(35)).containsExactly("35=5");
        assertThat(stranger.closed).isTrue();
    }

    @Test
    void aTrailerThatIsTooShortDoesNotTakeTheNextMessageWithIt() {
        RawTrader alice = bench.logOn("alice");

        alice.write("8=FIX.4.4|9=5|35=0|10=0|".replace('|', '\u0001'));
        alice.send("D", "11=a|" + BUY_100);

        assertThat(alice.heard(11, 150)).containsExactly("11=a 150=0");
    }

    @Test
    void aGapFillOfNothingSpendsNoNumber() {
        RawTrader alice = bench.logOn("alice");

        alice.send("4", "43=Y|123=Y|36=" + alice.nextOut);
        alice.nextOut--;
        alice.send("D", "11=a|" + BUY_100);

        assertThat(alice.heard(35, 11)).containsExactly("35=8 11=a");
    }

    @Test
    void silentConnectionsGiveWayToATraderButTradersDoNotGiveWayToThem() {
        RawTrader alice = bench.logOn("alice");
        List<RawTrader> silent =
                Stream.generate(() -> bench.connect("nobody")).limit(150).toList();

        RawTrader bob = bench.logOn("bob");
        bob.send("D", "11=a|" + BUY_100);

        assertThat(bob.heard(150)).containsExactly("150=0");
        assertThat(alice.closed).isFalse();
        assertThat(silent).filteredOn(connection -> !connection.closed).hasSize(98);
    }

    @ParameterizedTest
    @ValueSource(longs = {-600, -121, 121})
    void aMessageWhoseSendingTimeIsFarOffIsRejectedAndEndsTheSession(long offsetSec) {
        RawTrader alice = bench.logOn("alice");

        alice.clockOffsetSec = offsetSec;
        alice.send("D", "11=a|" + BUY_100.replace("59=1", "59=3"));

        assertThat(alice.heard(35, 371, 373)).containsExactly("35=3 371=52 373=10", "35=5");
        assertThat(bench.cluster.all()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 999=x, 371=999 373=0",
        "0, 55=RAIN, 371=55 373=2",
        "*, '', 371=35 373=11",
        "D, 43=Y|11=a, 371=122 373=1",
        "4, 36=1, 371=36 373=5"
    })
    void aMessageThatBreaksTheSessionRulesIsRejected(String type, String fields, String expected) {
        RawTrader alice = bench.logOn("alice");

        alice.send(type, fields);

        assertThat(alice.heard(35, 371, 373)).containsExactly("35=3 " + expected);
        assertThat(alice.closed).isFalse();
    }

    @Test
    void aLogonDuringTheSessionResetsBothNumbersAndRepeatsWhatMayHaveCrossedIt() {
        RawTrader alice = bench.logOn("alice");
        alice.send("D", "11=read|" + BUY_100);
        bench.pass(5);
        alice.send("D", "11=unread|" + BUY_100);
        int before = alice.all.size();

        alice.nextOut = 1;
        alice.send("A", "98=0|108=30|141=Y");
        alice.send("D", "11=after|" + BUY_100);

        assertThat(alice.all.subList(before, alice.all.size()))
                .extracting(message -> RawTrader.show(message, 35, 34, 141, 97, 11))
                .containsExactly("35=A 34=1 141=Y", "35=8 34=2 97=Y 11=unread", "35=8 34=3 11=after");
    }

    @Test
    void aTraderWhoLeavesAGapUnfilledIsToldSo() {
        RawTrader alice = bench.logOn("alice");
        alice.nextOut++;
        alice.send("D", "11=a|" + BUY_100);

        bench.pass(11);

        assertThat(alice.heard(35, 58)).last().asString().startsWith("35=5 58=the ResendRequest from 4 was not");
    }

    @Test
    void aTradersSessionsAreLimitedAndALeaverMakesRoom() {
        RawTrader last = null;
        for (int i = 0; i < ConnectionCounts.SESSIONS_PER_TRADER_MAX; i++) {
            last = bench.logOn("alice");
        }
        assertThat(bench.logOn("alice").heard(58)).containsExactly("58=a trader may have 16 sessions on one router");
        assertThat(bench.logOn("bob").closed).isFalse();

        last.send("5", "");

        assertThat(bench.logOn("alice").closed).isFalse();
    }

    @Test
    void aTraderWhoStopsReadingIsCutOffAndHoldsUpNobody() {
        RawTrader slow = bench.logOn("alice");
        RawTrader bob = bench.logOn("bob");
        slow.stopReading(true);

        for (int i = 0; i < 80_000 && bench.acceptor.sessions() == 2; i++) {
            bench.cluster.enter("a-long-client-order-id-that-fills-the-backlog-sooner-" + i, ONE);
            if (i % 10_000 == 0) {
                bob.send("D", "11=b" + i + "|" + BUY_100);
                assertThat(bob.heard(150)).containsExactly("150=0");
            }
        }
        bench.settle();

        assertThat(bench.acceptor.sessions()).isEqualTo(1);
        assertThat(bob.closed).isFalse();
    }

    @Test
    void aRouterThatStopsLogsItsTradersOut() {
        RawTrader alice = bench.logOn("alice");

        bench.acceptor.close();

        assertThat(alice.heard(35, 58)).containsExactly("35=5 58=this router is stopping; connect to another");
    }
}
