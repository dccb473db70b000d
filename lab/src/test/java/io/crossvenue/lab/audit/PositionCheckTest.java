package io.crossvenue.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PositionCheckTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "alder, 100, -51.75, true",
        "birch, 100, -51.75, false",
        "alder, 99, -51.75, false",
        "alder, 100, -51.750001, false"
    })
    void aPositionMustBeTheVenuesToTheLastDecimal(String venue, int size, String cash, boolean right) {
        assertThat(kinds(showing("{'contract':'C0','byVenue':{'%s':%d},'cash':'%s','fees':'1.75'}"
                        .formatted(venue, size, cash))))
                .isEqualTo(right ? List.of() : List.of("wrong-position"));
    }

    @Test
    void aPositionThatIsMissingOrWasNotPaidOutIsWrong() {
        assertThat(kinds(showing(""))).containsExactly("wrong-position");
        assertThat(kinds(showing("{'contract':'C0','byVenue':{},'cash':'-51.75','fees':'1.75'}")
                        .venue(20, "alder", "resolve", "", "'contract':'C0','payout':'1'")))
                .containsExactly("wrong-position");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 101})
    void aCloseMayReachZeroAndNotPassIt(int size) {
        RunRecords records = RunRecords.oneGoodOrder()
                .client(
                        20,
                        "submit",
                        "'key':'a/2','side':'sell','contract':'C0','size':" + size
                                + ",'limit':'0.40','timeInForce':'ioc','reduceOnly':true")
                .ack(21, "a/2", "L")
                .venue(
                        22,
                        "alder",
                        "order",
                        "L-1",
                        "'contract':'C0','side':'sell','size':" + size + ",'timeInForce':'ioc'")
                .fill(23, "alder", "L-1", size, "0.50", "0")
                .done(23, "alder", "L-1", "filled")
                .report(25, "L", "filled", size);

        assertThat(kinds(records)).isEqualTo(size == 100 ? List.of() : List.of("closed-past-zero"));
    }

    @Test
    void aLaterOrdinaryOrderIsNoExcuseForPassingZero() {
        String sale = "'contract':'C0','side':'sell','size':100,'timeInForce':'gtc','price':'0.50'";
        RunRecords records = RunRecords.oneGoodOrder()
                .client(20, "submit", "'key':'a/2','limit':'0.40','reduceOnly':true," + sale)
                .ack(21, "a/2", "L")
                .venue(22, "alder", "order", "L-1", sale)
                .client(23, "submit", "'key':'a/3','limit':'0.40'," + sale)
                .ack(24, "a/3", "M")
                .venue(25, "alder", "order", "M-1", sale)
                .fill(26, "alder", "M-1", 100, "0.50", "0")
                .done(26, "alder", "M-1", "filled")
                .report(27, "M", "filled", 100)
                .fill(27, "alder", "L-1", 100, "0.50", "0")
                .done(27, "alder", "L-1", "filled")
                .report(28, "L", "filled", 100);

        assertThat(kinds(records)).containsExactly("closed-past-zero");
    }

    private static RunRecords showing(String position) {
        return RunRecords.oneGoodOrder()
                .line(
                        Audit.POSITION_RECORD,
                        30,
                        "page",
                        "'trader':'a','retired':{'cash':'0','fees':'0'},'positions':[" + position + "]");
    }

    private List<String> kinds(RunRecords records) {
        return records.kinds(folder, Audit.Options.STRICT);
    }
}
