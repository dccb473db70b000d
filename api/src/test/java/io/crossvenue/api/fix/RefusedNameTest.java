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

/** An engine may go on naming an order by a request that was refused. */
class RefusedNameTest extends OneOrderFixture {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRefusedReplacementStillNamesItsOrder(boolean backToBack) {
        enterAndReplace();
        alice.queue("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        if (!backToBack) {
            bench.settle();
        }
        alice.queue("H", "11=g1|55=RAIN|54=1");
        alice.send("F", "11=x|41=g1|55=RAIN|54=1");

        assertThat(alice.heard(35, 37, 39))
                .containsExactly("35=9 37=K001 39=0", "35=8 37=K001 39=0", "35=8 37=K001 39=4");
    }

    @ParameterizedTest
    @CsvSource({"TOO_FAST, 41=g0", "TOO_FAST, 37=K001|41=other", "UNAVAILABLE, 41=a"})
    void aCancelInALaterSessionMayNameItsOrderByARefusedReplacement(Refusal.Kind why, String names) {
        enterAndReplace();
        bench.failNext(1, why, false);
        alice.send("G", replace("g1", names, 500));
        assertThat(alice.heard(35)).containsExactly(why == UNAVAILABLE ? "35=j" : "35=9");
        alice = bench.logOn("alice", alice.cursor);
        alice.take();

        alice.send("H", "11=g1|55=RAIN|54=1");
        alice.send("F", "11=x|41=g1|55=RAIN|54=1");

        assertThat(alice.heard(35, 37, 39)).containsExactly("35=8 37=K001 39=0", "35=8 37=K001 39=4");
    }

    @Test
    void soMayOneBehindAChainOfRefusalsThatNoLeaderCouldTrace() {
        enterAndReplace();
        for (int n = 1; n <= 3; n++) {
            alice = bench.logOn("alice", alice.cursor);
            cluster.down = true;
            alice.send("G", replace("g" + n, "41=g" + (n - 1), 500));
            assertThat(alice.heard(35, 380)).containsExactly("35=j 380=4");
            cluster.down = false;
        }
        bench.logOn("alice").send("F", "11=x|41=g3|55=RAIN|54=1");

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void anOrderIsNotCalledUnknownWhileRefusedNamesCannotBeRead() {
        enterAndReplace();
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        alice = bench.logOn("alice", alice.cursor);
        alice.take();
        cluster.sessionsDown = true;

        alice.send("F", "11=x|41=g1|55=RAIN|54=1");

        assertThat(alice.heard(35, 380)).containsExactly("35=j 380=4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"41=nosuch", "41=g1"})
    void aNameThatOnlyShard0CanTraceHoldsUpNoOtherRequestAndUndoesNone(String name) {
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
        assertThat(alice.heard(35, 11)).containsExactly("35=9 11=g2");
        assertThat(size()).isEqualTo(10);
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

        assertThat(cluster.all()).allMatch(Order::isFinal);
    }

    @Test
    void norDoesItIfTheNameWasRefusedInTheCancelsOwnSession() {
        enterAndReplace();
        alice.send("G", replace("b", "41=g0", 500).replace("54=1", "54=2"));
        RawTrader other = bench.connect("alice");
        other.senderCompId = "alice-2";
        other.send("A", "98=0|108=30|141=Y|553=alice|554=alice-key");
        cluster.holdNextChange();
        other.send("D", "11=b|" + BUY_100);
        alice.send("F", "11=x|41=b|55=RAIN|54=1");

        cluster.release();
        bench.settle();

        assertThat(cluster.submitted).containsKey("b");
        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
        assertThat(cluster.all()).allMatch(Order::isFinal);
    }

    @Test
    void aMalformedCancelStillNamesItsOrder() {
        enterAndReplace();
        alice.send("F", "11=c|41=a|55=RAIN|54=1|1=");
        assertThat(alice.heard(35)).containsExactly("35=3");

        alice.send("F", "11=d|41=c|55=RAIN|54=1");

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({"|1=, false", "|1=, true", "|44=3.1E-1, false", "|44=3.1E-1, true"})
    void aMalformedReplacementStillNamesItsOrder(String fault, boolean inALaterSession) {
        enterAndReplace();
        alice.send(
                "G", replace("g1", "41=g0", 500).replace("|44=0.55", fault.contains("44") ? "" : "|44=0.55") + fault);
        assertThat(alice.heard(35)).containsExactly("35=3");

        (inALaterSession ? bench.logOn("alice") : alice).send("F", "11=x|41=g1|55=RAIN|54=1");

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void aReplacementIsNotRefusedUntilItsNameIsSaved() {
        enterAndReplace();
        cluster.sessionsDown = true;
        alice.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        bench.pass(1);
        assertThat(alice.take()).isEmpty();

        cluster.sessionsDown = false;
        bench.pass(1);

        assertThat(alice.heard(35, 11)).containsExactly("35=9 11=g1");
    }
}
