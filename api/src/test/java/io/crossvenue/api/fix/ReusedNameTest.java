package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static io.crossvenue.core.Refusal.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ClOrdID {@code b} is both that of a refused replacement of {@code a}, and that of a new order. */
class ReusedNameTest extends OneOrderFixture {
    private static final String ORDER_B = "11=b|" + BUY_100;
    private static final String REJECTED_B = ORDER_B.replace("40=2", "40=1");

    @BeforeEach
    void enter() {
        enterAndReplace();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void theNewOrdersOwnRefusedNamesReachNeitherOrder(boolean orderFirst, boolean traced) {
        if (orderFirst) {
            alice.send("D", ORDER_B);
        }
        refuse("b", "a");
        if (!orderFirst) {
            alice = bench.logOn("alice");
            alice.send("D", ORDER_B);
        }
        if (traced) {
            refuse("d", "b");
        } else {
            refuseUntraced("d", "b");
        }

        assertMustNameItsOrder(bench.logOn("alice"), "d");
        assertThat(cluster.named("b").isFinal()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aCancelOfARejectedOrderSparesTheOldOne(boolean sameSession, boolean readFirst) {
        alice.answersTestRequests = readFirst;
        refuse("b", "a");
        RawTrader refused = alice;
        if (!sameSession) {
            alice = bench.logOn("alice");
        }
        alice.send("D", REJECTED_B);
        assertThat(alice.heard(11, 39)).endsWith("11=b 39=8");
        answerReadRequests(refused);

        assertUnknownOnlyHere("b");
    }

    @Test
    void soDoesThatOfOneThatFoundNoLeader() {
        refuse("b", "a");
        bench.failNext(1, UNAVAILABLE, false);
        alice.send("D", ORDER_B);
        assertThat(alice.heard(35, 380)).containsExactly("35=j 380=4");

        assertUnknownOnlyHere("b");
    }

    @Test
    void soDoesThatOfOneThatTookTheNameOfAMalformedReplacement() {
        cluster.sessionsDown = true;
        alice.send("G", replace("b", "41=a", 500) + "|1=");
        cluster.sessionsDown = false;
        alice.send("D", REJECTED_B);
        bench.pass(3);

        assertUnknownOnlyHere("b");
    }

    @Test
    void aRefusalThatIsReadLateCountsAsRead() {
        alice.answersTestRequests = false;
        refuse("b", "a");
        bench.pass(2);
        answerReadRequests(alice);

        cancel(alice, "b");

        assertThat(cluster.named("a").isFinal()).isFalse();
    }

    @Test
    void eachOfTwoRefusalsCountsAsReadByTheTestRequestBehindIt() {
        alice.answersTestRequests = false;
        refuse("b0", "a");
        refuse("b", "a");
        bench.pass(3);
        answerReadRequests(alice);
        cancel(alice, "b");

        assertThat(cluster.named("a").isFinal()).isFalse();
    }

    @Test
    void aNameLapsesHoweverManyRefusalsFollowIt() {
        alice.answersTestRequests = false;
        refuse("b", "a");
        for (int n = 0; n <= OrderNames.REFUSED_MAX; n++) {
            refuse("other", "a");
        }
        answerReadRequests(alice);
        cancel(alice, "b");

        assertThat(cluster.named("a").isFinal()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"38=500|44=0.55", "38=10|44=0.60", "38=10|44=0.55"})
    void aNameFromAnotherSessionServesNoReplacement(String terms) {
        refuse("b", "a");
        alice = bench.logOn("alice");
        alice.take();

        alice.send("G", "11=e|41=b|55=RAIN|54=1|40=2|59=1|" + terms);

        assertThat(alice.heard(35, 380, 58)).singleElement().asString().contains("35=j 380=1", "OrderID(37)");
        assertThat(size()).isEqualTo(200_00);
    }

    @Test
    void norDoesAChainOfReplacementsBehindItRaiseTheOrderUntilOneNamesItOutright() {
        refuse("b", "a");
        alice = bench.logOn("alice");
        alice.queue("G", replace("e", "41=b", 500));
        alice.send("G", replace("f", "41=e", 600));
        assertThat(size()).isEqualTo(200_00);

        alice.send("G", replace("g", "41=f|37=K001", 700));

        assertThat(size()).isEqualTo(700_00);
    }

    @Test
    void aCancelKeepsOutAHeldOrderWhoseNameItsOwnSessionLeadsTo() {
        refuse("b", "a");
        String held = RawTrader.frame(alice.body("D", ORDER_B));
        RawTrader first = alice;
        alice = bench.logOn("alice");
        alice.queue("G", replace("d", "41=b", 500));

        cancel(alice, "d");
        assertThat(first.closed).isFalse();
        first.write(held);
        bench.settle();

        assertThat(first.closed).as("the held order was read").isTrue();
        assertThat(cluster.all()).containsExactly(cluster.named("a")).noneMatch(Order::isFinal);
    }

    @ParameterizedTest
    @ValueSource(strings = {"p", "q"})
    void namesThatStandOnlyForEachOtherReachNoOrder(String second) {
        refuseUntraced("p", "q");
        refuseUntraced("q", second);

        assertMustNameItsOrder(bench.logOn("alice"), "p");
    }

    @Test
    void aCancelSparesTheOldOrderIfTheRouterStoppedBeforeItSavedThatTheRefusalWasRead() {
        alice.answersTestRequests = false;
        refuse("b", "a");
        alice.body("D", ORDER_B);

        cancel(secondEngine(), "b");

        assertThat(cluster.named("a").isFinal()).isFalse();
    }

    @Test
    void aCancelSparesTheOldOrderIfAnotherEngineSentTheNewOne() {
        refuse("b", "a");
        cluster.holdNextChange();
        secondEngine().send("D", ORDER_B);

        cancel(alice, "b");

        assertThat(cluster.named("a").isFinal()).isFalse();
    }

    @Test
    void aCancelSparesTheOldOrderIfItsEngineDidNotResendTheNewOne() {
        refuse("b", "a");
        alice.body("D", ORDER_B);

        cancel(bench.logOn("alice"), "b");

        assertThat(cluster.named("a").isFinal()).isFalse();
    }

    @Test
    void aCancelSparesTheOldOrderIfTheNewOneWasNotSaved() {
        refuse("b", "a");
        alice.send("D", ORDER_B + "|1=");
        assertThat(alice.heard(35)).containsExactly("35=3");

        cancel(bench.logOn("alice"), "b");

        assertThat(cluster.named("a").isFinal()).isFalse();
    }

    @Test
    void aCancelSparesANewOrderThatTookANameInItsChainLater() {
        refuse("b", "a");
        refuseUntraced("d", "b");
        alice.send("D", ORDER_B);

        cancel(bench.logOn("alice"), "d");

        assertThat(cluster.named("b").isFinal()).isFalse();
    }

    @Test
    void aReplacementInTheRefusalsSessionSparesTheOldOrderIfAnotherEngineSentTheNewOne() {
        refuse("b", "a");
        cluster.holdNextChange();
        secondEngine().send("D", ORDER_B);

        alice.send("G", replace("e", "41=b", 500));

        assertThat(size()).isEqualTo(200_00);
    }

    private void refuse(String id, String order) {
        alice.send("G", replace(id, "41=" + order, 500).replace("54=1", "54=2"));
        assertThat(alice.heard(35, 11)).endsWith("35=9 11=" + id);
    }

    /** In a new session, which knows no order. */
    private void refuseUntraced(String id, String order) {
        alice = bench.logOn("alice", alice.cursor);
        cluster.down = true;
        alice.send("G", replace(id, "41=" + order, 500));
        assertThat(alice.heard(35, 380)).endsWith("35=j 380=4");
        cluster.down = false;
    }

    private static void answerReadRequests(RawTrader engine) {
        engine.all.stream()
                .map(message -> message.getOrDefault(112, ""))
                .filter(id -> id.startsWith("read:"))
                .toList()
                .forEach(id -> engine.send("0", "112=" + id));
    }

    private static void cancel(RawTrader engine, String order) {
        engine.send("F", "11=x|41=" + order + "|55=RAIN|54=1");
    }

    /** Only the session that sent the new order knows which one a cancel means. */
    private void assertUnknownOnlyHere(String name) {
        alice.take();
        cancel(alice, name);
        assertThat(alice.heard(35, 39)).containsExactly("35=9 39=8");
        assertMustNameItsOrder(bench.logOn("alice"), name);
    }
}
