package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.ConfigError;
import quickfix.DataDictionary;

/** Every field that FIX 4.4 allows in an order or a replacement is read, is refused, or is listed here as harmless. */
class StandardFieldsTest {
    private static final Set<Integer> READ =
            Set.of(1, 11, 18, 37, 38, 40, 41, 44, 54, 55, 59, 60, 99, 100, 111, 126, 152, 762);
    private static final Set<Integer> LABELS = Set.of(58, 66, 354, 355, 376, 377, 453, 494, 513, 526, 583);
    private static final Set<Integer> BOOKING = Set.of(
            12, 13, 70, 75, 78, 81, 203, 229, 427, 479, 480, 481, 497, 528, 529, 544, 581, 582, 589, 590, 591, 635, 660,
            775, 788, 898, 913, 914, 915, 916, 917, 918, 919);
    /** Symbol alone says what is traded. */
    private static final Set<Integer> DESCRIPTIONS = Set.of(
            22, 48, 106, 107, 140, 167, 200, 206, 223, 224, 225, 226, 227, 228, 231, 239, 240, 255, 348, 349, 350, 351,
            454, 460, 461, 470, 471, 472, 541, 543, 667, 691, 711, 854, 864, 873, 874, 875, 876);
    /** They mean something only beside a field that is refused. */
    private static final Set<Integer> QUALIFIERS =
            Set.of(220, 221, 222, 235, 662, 663, 696, 697, 698, 699, 701, 761, 947);

    private final Bench bench = new Bench();
    private final RawTrader alice = bench.logOn("alice");

    @ParameterizedTest
    @ValueSource(strings = {"D", "G"})
    void anyOtherFieldIsRefusedByName(String type) throws ConfigError {
        DataDictionary dictionary = new DataDictionary("FIX44.xml");
        alice.send("D", "11=a|" + BUY_100);
        alice.take();
        List<Integer> others = Arrays.stream(dictionary.getOrderedFields())
                .filter(tag -> dictionary.isMsgField(type, tag))
                .filter(tag -> List.of(READ, LABELS, BOOKING, DESCRIPTIONS, QUALIFIERS).stream()
                        .noneMatch(kind -> kind.contains(tag)))
                .boxed()
                .toList();

        assertThat(others).contains(110, 389, 423, 849).allSatisfy(tag -> {
            alice.send(type, "11=x" + tag + (type.equals("G") ? "|41=a|" : "|") + BUY_100 + "|" + tag + "=9");
            assertThat(alice.heard(58))
                    .singleElement()
                    .asString()
                    .contains(dictionary.getFieldName(tag) + "(" + tag + ")", "is not supported");
        });
        assertThat(bench.cluster.all()).singleElement().matches(order -> order.amendmentCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"336=OPEN", "468=1", "469=10", "957=1", "1102=0.90", "1138=10", "1629=5", "4999=1", "151=5"})
    void aFieldOfAnotherVersionOrAnotherMessageIsRefusedToo(String field) {
        alice.send("D", "11=a|" + BUY_100);
        alice.take();

        alice.send("D", "11=b|" + BUY_100 + "|" + field);
        alice.send("G", "11=c|41=a|" + BUY_100.replace("38=100", "38=90") + "|" + field);
        alice.send("q", "11=d|530=7|" + field);

        assertThat(alice.heard(58))
                .hasSize(3)
                .allSatisfy(text -> assertThat(text).contains(field.split("=", -1)[0], "is not supported"));
        assertThat(bench.cluster.all())
                .singleElement()
                .matches(order -> order.amendmentCount() == 0 && order.stop() == null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"40=2", "59=3", "77=C", "167=OPT", "200=203001", "309=X", "55=RAIN|65=WI", "1461=1"})
    void aMassCancelThatWeCannotNarrowCancelsNothing(String fields) {
        alice.send("D", "11=a|" + BUY_100);
        alice.take();

        alice.send("q", "11=all|530=7|" + fields);

        assertThat(alice.heard(531)).containsExactly("531=0");
        assertThat(bench.cluster.named("a").stop()).isNull();
    }

    @Test
    void whatEnginesPutOnEveryMessageIsIgnored() {
        String labels = "|21=1|15=USD|22=8|48=RAIN|167=EVENT|453=1|448=desk|447=D|452=11|802=1|523=x|803=1|47=A|109=me"
                + "|528=A|581=1|1028=N|1031=Y|58=hello|9702=2";

        alice.send("D", "11=a|" + BUY_100 + labels + "|78=1|79=fund|80=100|711=1|311=WEATHER");
        alice.send("G", "11=b|41=a|" + BUY_100.replace("38=100", "38=90") + labels);
        alice.send("q", "11=c|530=1|55=RAIN" + labels);

        assertThat(bench.cluster.all())
                .singleElement()
                .matches(order -> order.amendmentCount() == 1 && order.stop() != null);
    }

    @Test
    void aReplacementCannotGiveAnAmount() {
        alice.send("D", "11=a|" + BUY_100);
        alice.take();

        alice.send("G", "11=b|41=a|" + BUY_100 + "|152=9");

        assertThat(alice.heard(58)).singleElement().asString().contains("CashOrderQty(152) is only for a new IOC buy");
        assertThat(bench.cluster.all()).singleElement().matches(order -> order.amendmentCount() == 0);
    }

    @Test
    void aValueThatAsksForWhatEveryOrderGetsIsTaken() {
        alice.send("D", "11=a|" + BUY_100 + "|15=USD|21=1|63=0|77=O|114=N|120=USD|121=N|423=2");

        assertThat(alice.heard(150)).containsExactly("150=0");
    }
}
