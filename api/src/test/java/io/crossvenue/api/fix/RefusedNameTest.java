package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static io.crossvenue.core.Refusal.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A refused request's ClOrdID names its order until its engine has read the refusal, and is not called unknown after that. */
class RefusedNameTest extends OneOrderFixture {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRefusedReplacementNamesItsOrderUntilTheRefusalIsRead(boolean backToBack) {
        enterAndReplace();
        alice.answersTestRequests = false;
        alice.queue("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        if (!backToBack) {
            bench.settle();
        }
        alice.queue("H", "11=g1|55=RAIN|54=1");
        alice.send("F", "11=x|41=g1|55=RAIN|54=1");

        assertThat(alice.heard(35, 37, 39))
                .containsExactly("35=9 37=K001 39=0", "35=8 37=K001 39=0", "35=8 37=K001 39=4");
    }

    @Test
    void fromThenOnItNamesNone() {
        enterAndReplace();
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));

        assertMustNameItsOrder(alice, "g1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"F", "G"})
    void norIsARequestThatWasRefusedForUsingItCalledUnknown(String type) {
        enterAndReplace();
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        alice.send(type, replace("g2", "41=g1", 500));

        assertMustNameItsOrder(bench.logOn("alice"), "g2");
    }

    @Test
    void norIsOneThatWasRefusedWhileShard0WasAway() {
        enterAndReplace();
        cluster.sessionsDown = true;
        alice.send("G", replace("g1", "41=g0", 500) + "|1=");
        cluster.sessionsDown = false;

        assertMustNameItsOrder(alice, "g1");
    }

    @ParameterizedTest
    @CsvSource({"G, 39=0", "F, 39=4"})
    void aRequestThatUsedItInTimeGetsItsStatusWhenItIsResent(String type, String status) {
        enterAndReplace();
        alice.queue("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        alice.send(type, replace("g2", "41=g1", 50));

        alice = bench.logOn("alice");
        alice.take();
        alice.send(type, "97=Y|" + replace("g2", "41=g1", 50));

        assertThat(alice.heard(11, 150, 39)).containsExactly("11=g2 150=I " + status);
    }

    @Test
    void aRefusalThatWasLostInAResetNamesItsOrderOnceItsRequestIsResent() {
        enterAndReplace();
        String refused = replace("g1", "41=g0", 500).replace("54=1", "54=2");
        alice.stopReading(true);
        alice.send("G", refused);

        alice = bench.logOn("alice");
        alice.queue("G", "97=Y|" + refused);
        alice.send("F", "11=x|41=g1|55=RAIN|54=1");

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({"TOO_FAST, 41=g0", "TOO_FAST, 37=K001|41=other", "UNAVAILABLE, 41=a"})
    void aLaterSessionDoesNotCallARefusedReplacementUnknown(Refusal.Kind why, String names) {
        enterAndReplace();
        bench.failNext(1, why, false);
        alice.send("G", replace("g1", names, 500));
        assertThat(alice.heard(35)).containsExactly(why == UNAVAILABLE ? "35=j" : "35=9");
        assertMustNameItsOrder(bench.logOn("alice", alice.cursor), "g1");
    }

    @Test
    void norTheLastOfAChainOfRefusalsThatNoLeaderCouldTrace() {
        enterAndReplace();
        for (int n = 1; n <= 3; n++) {
            alice = bench.logOn("alice", alice.cursor);
            cluster.down = true;
            alice.send("G", replace("g" + n, "41=g" + (n - 1), 500));
            assertThat(alice.heard(35, 380)).containsExactly("35=j 380=4");
            cluster.down = false;
        }
        assertMustNameItsOrder(bench.logOn("alice"), "g3");
    }

    @Test
    void noNameIsRuledOutWhileThatCannotBeSaved() {
        enterAndReplace();
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        alice = bench.logOn("alice", alice.cursor);
        alice.take();
        cluster.sessionsDown = true;

        alice.send("F", "11=x|41=g1|55=RAIN|54=1");

        assertThat(alice.heard(35, 380)).containsExactly("35=j 380=4");
    }

    @ParameterizedTest
    @CsvSource({"41=nosuch, 35=j 379=g2 380=1", "41=g1, 35=j 379=g2 380=1"})
    void aNameThatWaitsForShard0HoldsUpNoOtherRequestAndUndoesNone(String name, String answer) {
        enterAndReplace();
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        alice = bench.logOn("alice", alice.cursor);
        alice.take();
        cluster.sessionsDown = true;

        alice.queue("G", replace("g2", name, 500));
        alice.queue("G", replace("g3", "41=g0", 10));
        alice.send("D", "11=b|" + BUY_100);
        assertThat(alice.heard(11, 150)).contains("11=g3 150=5", "11=b 150=0");

        cluster.sessionsDown = false;
        bench.pass(1);
        assertThat(alice.heard(35, 11, 379, 380)).containsExactly(answer);
        assertThat(size()).isEqualTo(10_00);
    }

    @Test
    void aHeldOrderThatWasGivenARefusedNameDoesNotOutliveItsCancel() {
        enterAndReplace();
        alice.send("G", replace("b", "41=g0", 500).replace("54=1", "54=2"));
        cluster.holdNextChange();
        alice.send("D", "11=b|" + BUY_100);
        bench.logOn("alice").send("F", "11=x|41=b|55=RAIN|54=1");

        cluster.release();
        bench.settle();

        assertThat(cluster.submitted).containsKey("b");
        assertThat(cluster.all()).containsExactly(cluster.named("a")).noneMatch(Order::isFinal);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancelByARefusedNameEndsTheOldOrderOnlyUntilTheRefusalIsRead(boolean read) {
        enterAndReplace();
        alice.answersTestRequests = read;
        alice.send("G", replace("b", "41=g0", 500).replace("54=1", "54=2"));
        cluster.holdNextChange();
        secondEngine().send("D", "11=b|" + BUY_100);
        alice.send("F", "11=x|41=b|55=RAIN|54=1");

        assertThat(alice.heard(35, 37, 39, 380)).endsWith(read ? "35=j 380=1" : "35=8 37=K001 39=4");

        cluster.release();
        bench.settle();

        assertThat(cluster.named("a").isFinal()).isEqualTo(!read);
        assertThat(cluster.all())
                .as("another engine's order, unless its name was ruled out")
                .filteredOn(order -> order.key().clientOrderId().equals("b"))
                .hasSize(read ? 0 : 1)
                .noneMatch(Order::isFinal);
    }

    @Test
    void aHeldOrderWithTheNameOfACancelWhichSucceededNeverEnters() {
        enterAndReplace();
        alice.send("F", "11=b|41=g0|55=RAIN|54=1");
        cluster.holdNextChange();
        alice.send("D", "11=b|" + BUY_100);
        RawTrader other = secondEngine();
        other.send("F", "11=x|41=b|55=RAIN|54=1");
        cluster.release();
        bench.settle();

        assertThat(other.heard(35, 37, 39)).containsExactly("35=9 37=K001 39=4");
        assertThat(cluster.submitted).containsKey("b");
        assertThat(cluster.all()).containsExactly(cluster.named("a"));
    }

    @Test
    void aMalformedCancelStillNamesItsOrder() {
        enterAndReplace();
        alice.answersTestRequests = false;
        alice.send("F", "11=c|41=a|55=RAIN|54=1|1=");
        assertThat(alice.heard(35)).containsExactly("35=3");

        alice.send("F", "11=d|41=c|55=RAIN|54=1");

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({"|1=, false", "|1=, true", "|44=3.1E-1, false", "|44=3.1E-1, true"})
    void aMalformedReplacementStillNamesItsOrderInItsOwnSession(String fault, boolean inALaterSession) {
        enterAndReplace();
        alice.answersTestRequests = false;
        alice.send(
                "G", replace("g1", "41=g0", 500).replace("|44=0.55", fault.contains("44") ? "" : "|44=0.55") + fault);
        assertThat(alice.heard(35)).containsExactly("35=3");

        assertServesOnlyItsOwnSession("g1", inALaterSession);
    }

    @Test
    void aReplacementIsNotRefusedUntilItsReplayWouldBeToo() {
        keepNumbers();
        enterAndReplace();
        cluster.sessionsDown = true;
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        bench.pass(1);
        assertThat(alice.take()).isEmpty();

        cluster.sessionsDown = false;
        bench.pass(1);

        assertThat(alice.heard(35, 11)).containsExactly("35=9 11=g1");
    }

    @ParameterizedTest
    @CsvSource({"F, 11=x|41=b|55=RAIN|54=1", "G, 11=x|41=b|" + BUY_100, "H, 11=b|55=RAIN|54=1"})
    void anotherEnginesRequestForAHeldOrderThatWasGivenARefusedNameSparesTheOldOrder(String type, String fields) {
        enterAndReplace();
        RawTrader other = secondEngine();
        alice.send("G", replace("b", "41=g0", 500).replace("54=1", "54=2"));
        String held = RawTrader.frame(alice.body("D", "11=b|" + BUY_100));

        other.send(type, fields);
        assertThat(other.heard(35, 380, 58)).singleElement().asString().contains("35=j 380=1", "OrderID(37)");
        alice.write(held);
        bench.settle();

        assertThat(cluster.submitted).containsKey("b");
        assertThat(cluster.all()).containsExactly(cluster.named("a")).noneMatch(Order::isFinal);
        assertThat(size()).isEqualTo(200_00);
    }

    @Test
    void anotherEngineCannotKnowThatARefusalWasNotRead() {
        enterAndReplace();
        alice.stopReading(true);
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        bench.pass(1);

        assertMustNameItsOrder(secondEngine(), "g1");
    }

    @Test
    void anAnswerToAnEarlierTestRequestDoesNotShowThatARefusalWasRead() {
        enterAndReplace();
        alice.answersTestRequests = false;
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        String asked = alice.all.get(alice.all.size() - 1).get(112);
        alice.send("G", replace("g2", "41=g0", 500).replace("54=1", "54=2"));
        alice.send("0", "112=" + asked);
        alice.take();

        alice.send("H", "11=g1|55=RAIN|54=1");
        alice.send("H", "11=g2|55=RAIN|54=1");

        assertThat(alice.heard(35, 37)).containsExactly("35=j", "35=8 37=K001");
    }

    @Test
    void aCancelThatFindsItsSessionFullWaitsAndIsThenCarriedOut() {
        enterAndReplace();
        cluster.answers.shut();
        for (int n = 0; n < TradingSession.CANCELS_MAX; n++) {
            alice.queue("F", "11=y" + n + "|41=none|37=K777|55=SNOW|54=1");
        }
        alice.send("F", "11=c|41=a|55=RAIN|54=1");
        bench.pass(1);
        assertThat(alice.heard(35)).isEmpty();
        cluster.answers.open();
        bench.pass(2);

        assertThat(alice.heard(35, 11, 150)).contains("35=8 11=c 150=4").noneMatch(heard -> heard.startsWith("35=j"));
    }

    @Test
    void aCancelThatFoundNoLeaderIsNotCalledUnknownInTheNextSession() {
        enterAndReplace();
        bench.failNext(1, UNAVAILABLE, false);
        alice.send("F", "11=c|41=a|55=RAIN|54=1");
        assertThat(alice.heard(35, 380)).containsExactly("35=j 380=4");

        assertMustNameItsOrder(bench.logOn("alice"), "c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIsOneThatCameBehindAnotherUnlessItsOrderHasEnded(boolean filled) {
        alice.send("D", "11=a|" + BUY_100);
        if (filled) {
            cluster.fill("a", "alder", 5_000, 100, 0);
        } else {
            cluster.route("a", "alder", 5_000, 100);
            alice.send("F", "11=first|41=a|55=RAIN|54=1");
        }
        alice.send("F", "11=c|41=a|55=RAIN|54=1");
        assertThat(alice.heard(35, 11)).endsWith("35=9 11=c");
        alice = bench.logOn("alice");
        alice.take();

        alice.send("H", "11=c|55=RAIN|54=1");

        assertThat(alice.heard(35, 39, 380)).containsExactly(filled ? "35=8 39=8" : "35=j 380=1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"g1", "a"})
    void aHeldOrderThatWasCalledUnknownByAnyNameNeverEnters(String name) {
        String held = RawTrader.frame(alice.body("D", "11=a|" + BUY_100));
        RawTrader other = bench.logOn("alice");
        cluster.down = true;
        other.send("G", replace("g1", "41=a", 500));
        cluster.down = false;
        other = bench.logOn("alice");

        other.send("F", "11=x|41=" + name + "|55=RAIN|54=1");
        assertThat(other.heard(35, 39)).containsExactly("35=9 39=8");
        alice.write(held);
        bench.settle();

        assertThat(cluster.submitted).containsKey("a");
        assertThat(cluster.all()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"F, 11=x|41=g1|55=RAIN|54=1", "G, 11=x|41=g1|" + BUY_100, "H, 11=g1|55=RAIN|54=1"})
    void aLostOrderIsNotCalledUnknownByTheNameOfItsRefusedReplacement(String type, String fields) {
        enterAndReplace();
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        alice = bench.logOn("alice", alice.cursor);
        alice.take();
        cluster.lostId = "K001";
        cluster.historyLost = true;

        alice.send(type, fields);

        assertThat(alice.heard(35, 39, 380)).containsExactly("35=j 380=0");
    }

    @Test
    void afterALossOfHistoryARefusedNameStillServesAndNoNameIsCalledUnknown() {
        enterAndReplace();
        alice.answersTestRequests = false;
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        alice.take();
        cluster.historyLost = true;

        alice.send("F", "11=x|41=other|55=RAIN|54=1");
        alice.send("F", "11=y|41=g1|55=RAIN|54=1");

        assertThat(alice.heard(35, 39, 380)).containsExactly("35=j 380=0", "35=8 39=4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"41=a", "41=g0", "41=g1"})
    void aRefusalThatWaitsForShard0HoldsUpNoLaterReplacement(String name) {
        keepNumbers();
        enterAndReplace();
        cluster.sessionsDown = true;
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        alice.send("G", replace("g2", name, 10));
        assertThat(alice.heard(11, 150)).containsExactly("11=g2 150=5");

        cluster.sessionsDown = false;
        bench.pass(1);

        assertThat(alice.heard(35, 11, 41)).containsExactly("35=9 11=g1 41=g2");
        assertThat(size()).isEqualTo(10_00);
    }

    @Test
    void butOneWithTheSameClOrdIdWaitsSoThatTheRefusalIsTrueWhenItIsTold() {
        keepNumbers();
        enterAndReplace();
        cluster.sessionsDown = true;
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        alice.send("G", replace("g1", "41=g0", 10));
        bench.pass(1);
        cluster.sessionsDown = false;
        bench.pass(1);

        assertThat(alice.heard(35, 11)).containsExactly("35=9 11=g1", "35=8 11=g1");
    }

    @Test
    void aCancelByARefusedNameRulesNothingOutFirst() {
        enterAndReplace();
        alice.answersTestRequests = false;
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        cluster.cannotRuleOut = true;

        assertServesOnlyItsOwnSession("g1", false);
    }

    @ParameterizedTest
    @CsvSource({"G, true", "G, false", "F, true", "F, false"})
    void aRejectedRequestsNameIsNotCalledUnknownInTheNextSession(String type, boolean sessionLasts) {
        enterAndReplace();
        cluster.sessionsDown = true;
        alice.send(type, replace("b", "41=g0", 500) + "|1=");
        assertThat(alice.heard(35)).containsExactly("35=3");
        if (!sessionLasts) {
            alice.hangUp();
        }
        bench.pass(5);
        cluster.sessionsDown = false;
        bench.pass(2);

        assertMustNameItsOrder(bench.logOn("alice"), "b");
    }

    /** Only an engine that keeps its numbers replays, so only its refusals wait for shard 0. */
    private void keepNumbers() {
        alice = bench.connect("alice");
        alice.send("A", "98=0|108=30|554=alice-key-for-tests");
    }

    private void assertServesOnlyItsOwnSession(String name, boolean inALaterSession) {
        if (inALaterSession) {
            assertMustNameItsOrder(bench.logOn("alice"), name);
        } else {
            alice.send("F", "11=x|41=" + name + "|55=RAIN|54=1");
            assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
        }
    }
}
