package io.crossvenue.lab.audit;

import static io.crossvenue.lab.audit.RunRecords.oneGoodOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Order K has filled 100 at 0.50, with a fee of 1.75. */
class MoneyChecksTest {
    private static final String RIGHT = "'value':'50','fees':'1.75'";
    private static final String MISHEARD = "'byHand':true,'value':'51','fees':'0'";

    @TempDir
    Path folder;

    static Stream<Named<RunRecords>> changed() {
        return Stream.of(
                named("its price", told(told(oneGoodOrder(), RIGHT), "'value':'51','fees':'1.75'")),
                named("its fees", told(told(oneGoodOrder(), RIGHT), "'value':'50','fees':'1.76'")),
                named(
                        "after a settlement by hand",
                        told(told(oneGoodOrder(), "'byHand':true,'value':'51'"), "'byHand':true,'value':'50'")));
    }

    @ParameterizedTest
    @MethodSource("changed")
    void aFinalOrderWhoseMoneyChangesIsCaught(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).containsExactly("final-changed");
    }

    static Stream<Named<RunRecords>> wrong() {
        return Stream.of(
                named("its price", told(oneGoodOrder(), "'value':'50.001','fees':'1.75'")),
                named("its fees", told(oneGoodOrder(), "'value':'50','fees':'1.749999'")),
                named(
                        "its price after a correction",
                        told(repriced(), RIGHT + ",'corrections':1,'tradedValue':'50','tradedFees':'1.74'")),
                named(
                        "its fees after a correction",
                        told(repriced(), RIGHT + ",'corrections':1,'tradedValue':'49','tradedFees':'1.75'")),
                named(
                        "the price that an operator gave, never corrected",
                        told(oneGoodOrder(), "'byHand':true,'value':'51','fees':'1.75'")),
                named(
                        "the fee that an operator gave, corrected wrongly",
                        told(oneGoodOrder(), MISHEARD + ",'corrections':1,'tradedValue':'50','tradedFees':'0'")));
    }

    @ParameterizedTest
    @MethodSource("wrong")
    void moneyThatDiffersFromTheVenuesIsCaught(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).containsExactly("final-total");
    }

    static Stream<Named<RunRecords>> right() {
        return Stream.of(
                named("as the venue has it", told(oneGoodOrder(), RIGHT)),
                named("from a rounded average, with no fees", told(oneGoodOrder(), "'value':'50.00005'")),
                named(
                        "after a correction",
                        told(repriced(), RIGHT + ",'corrections':1,'tradedValue':'49','tradedFees':'1.74'")),
                named(
                        "what an operator gave, put right",
                        told(oneGoodOrder(), MISHEARD + ",'corrections':1,'tradedValue':'50','tradedFees':'1.75'")));
    }

    @ParameterizedTest
    @MethodSource("right")
    void rightMoneyPasses(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).isEmpty();
    }

    private static RunRecords repriced() {
        return oneGoodOrder()
                .venue(500, "alder", "correct", "K-1", "'execId':'e13','size':100,'price':'0.49','fee':'1.74'");
    }

    private static RunRecords told(RunRecords records, String money) {
        return records.client(1_000, "report", "'orderId':'K','status':'filled','filled':100," + money)
                .client(20_000, "end", "'version':1");
    }
}
