package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cancel {@code c} has ended the order {@code old}, and the trader uses that ClOrdID again. */
class CancelsNameTest extends OneOrderFixture {
    private static final String REFUSED_C = replace("c", "41=a", 500).replace("54=1", "54=2");

    @BeforeEach
    void cancelAnOrder() {
        enterAndReplace();
        alice.send("D", "11=old|" + BUY_100);
        cancel(alice, "c", "old");
        alice.take();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCancelBehindARefusedReplacementReachesThatOnesOrder(boolean refusedAlready) {
        alice.answersTestRequests = false;
        alice.queue("G", REFUSED_C);
        if (refusedAlready) {
            bench.settle();
        }
        cancel(alice, "x", "c");

        assertThat(cluster.named("a").isFinal()).isTrue();
    }

    @Test
    void aReplacementCannotTakeTheName() {
        alice.send("G", replace("c", "41=a", 500));

        assertThat(alice.heard(35, 37, 39)).containsExactly("35=9 37=K001 39=0");
        assertThat(size()).isEqualTo(200_00);
    }

    @ParameterizedTest
    @ValueSource(strings = {"F", "G", "H"})
    void onceThatRefusalIsReadTheNameMeansOnlyTheCancelledOrder(String type) {
        alice.send("G", REFUSED_C);
        alice.take();

        ask(alice, type);

        assertThat(alice.heard(37, 39)).containsExactly("37=K002 39=4");
        assertThat(cluster.named("a").isFinal()).isFalse();
        assertThat(size()).isEqualTo(200_00);
    }

    @ParameterizedTest
    @ValueSource(strings = {"F", "G", "GF", "H"})
    void anAnswerByTheNameStaysTrueWhenAHeldOrderWithItArrives(String types) {
        cluster.holdNextChange();
        alice.send("D", "11=c|" + BUY_100);
        RawTrader other = secondEngine();
        ask(other, types.substring(0, 1));
        if (types.equals("GF")) {
            cancel(other, "x", "g");
        }
        bench.pass(1);
        cluster.release();

        assertThat(other.heard(39)).hasSize(types.length()).containsOnly("39=4");
        assertThat(cluster.submitted).containsKey("c");
        assertThat(cluster.all()).containsOnly(cluster.named("a"), cluster.named("old"));
    }

    @Test
    void aCancelThatWasRefusedAndThenSentRightlyNamesItsOrder() {
        alice.send("G", REFUSED_C.replace("11=c", "11=g"));
        cancel(alice, "f", "g");
        cancel(alice, "f", "a");
        alice.take();
        alice.send("H", "11=f|55=RAIN|54=1");

        assertThat(alice.heard(37, 39)).containsExactly("37=K001 39=4");
    }

    @Test
    void soDoesOneThatCrossedARefusalAndIsResent() {
        alice.queue("G", REFUSED_C.replace("11=c", "11=g"));
        cancel(alice, "f", "g");
        alice = bench.logOn("alice");
        alice.take();
        alice.queue("F", "97=Y|11=f|41=g|55=RAIN|54=1");
        alice.send("H", "11=f|55=RAIN|54=1");

        assertThat(alice.heard(37, 39)).containsExactly("37=K001 39=4", "37=K001 39=4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"40=2", "40=1"})
    void aNewOrderWithTheNameIsADuplicateWhateverItsTerms(String type) {
        RawTrader other = secondEngine();
        other.send("D", "11=c|" + BUY_100.replace("40=2", type));

        assertThat(other.heard(37, 150, 39, 103)).containsExactly("37=K002 150=8 39=4 103=6");
        assertThat(cluster.all()).containsOnly(cluster.named("a"), cluster.named("old"));
    }

    @Test
    void aFloodThatDismissesANewOrderWithTheNameDoesNotSayThatNoOrderHasIt() {
        cluster.dismissesNextSubmit = true;

        alice.send("D", "11=c|" + BUY_100);

        assertThat(alice.heard(37, 150, 39, 103)).containsExactly("37=K002 150=8 39=4 103=6");
    }

    @Test
    void aHeldReplacementCannotTakeTheNameOfAnOrderThatAFloodHasDismissed() {
        cluster.holdNextChange();
        alice.send("G", replace("n", "41=a", 500));
        alice = bench.logOn("alice");
        alice.take();
        cluster.dismissesNextSubmit = true;

        alice.send("D", "11=n|" + BUY_100);
        cluster.release();
        bench.pass(1);

        assertThat(alice.heard(11, 39, 58)).singleElement().asString().startsWith("11=n 39=8 58=an overloaded shard");
        assertThat(size()).isEqualTo(200_00);
    }

    private static void ask(RawTrader engine, String type) {
        engine.queue(
                type,
                switch (type) {
                    case "F" -> "11=f|41=c|55=RAIN|54=1";
                    case "G" -> replace("g", "41=c", 50);
                    default -> "11=c|55=RAIN|54=1";
                });
    }

    private static void cancel(RawTrader engine, String id, String order) {
        engine.send("F", "11=" + id + "|41=" + order + "|55=RAIN|54=1");
    }
}
