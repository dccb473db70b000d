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

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {
                "'timeInForce':'ioc'; true",
                "'timeInForce':'ioc','venues':'alder,birch'; true",
                "'timeInForce':'gtc','venues':'alder'; true",
                "'timeInForce':'ioc','venues':'alder'; false"
            })
    void onlyAnImmediateCloseForOneVenueMayPassTheNetPosition(String terms, boolean broken) {
        String sale = "'contract':'C0','side':'sell','size':100,";
        RunRecords records = RunRecords.oneGoodOrder()
                .client(20, "submit", "'key':'a/2','limit':'0.40'," + sale + "'timeInForce':'ioc'")
                .ack(21, "a/2", "S")
                .venue(22, "birch", "order", "S-1", sale + "'timeInForce':'ioc'")
                .fill(23, "birch", "S-1", 100, "0.50", "0")
                .done(23, "birch", "S-1", "filled")
                .report(25, "S", "filled", 100)
                .client(30, "submit", "'key':'a/3','limit':'0.40','reduceOnly':true," + sale + terms)
                .ack(31, "a/3", "L")
                .venue(32, "alder", "order", "L-1", sale + "'timeInForce':'ioc'")
                .fill(33, "alder", "L-1", 100, "0.50", "0")
                .done(33, "alder", "L-1", "filled")
                .report(35, "L", "filled", 100);

        assertThat(kinds(records)).isEqualTo(broken ? List.of("closed-past-zero") : List.of());
    }

    @Test
    void anAccountMayNotCloseWhatAnotherBought() {
        RunRecords records = RunRecords.oneGoodOrder()
                .client(
                        20,
                        "submit",
                        "'key':'a/2','side':'sell','contract':'C0','size':40,'limit':'0.40','timeInForce':'ioc','reduceOnly':true,'account':'other'")
                .ack(21, "a/2", "L")
                .venue(22, "alder", "order", "L-1", "'contract':'C0','side':'sell','size':40,'timeInForce':'ioc'")
                .fill(23, "alder", "L-1", 40, "0.50", "0")
                .done(23, "alder", "L-1", "filled")
                .report(25, "L", "filled", 40);

        assertThat(kinds(records)).containsExactly("closed-past-zero");
    }

    @ParameterizedTest
    @CsvSource({"100, 100, true", "99, 100, false", "100, 99, false", "0, 0, false"})
    void settlementsMustAddUpToWhatTheResultPays(int size, int cash, boolean right) {
        RunRecords records = showing("{'contract':'C0','byVenue':{},'cash':'48.25','fees':'1.75'}")
                .line(Audit.POSITION_RECORD, 30, "resolve", "'contract':'C0','payout':'1'")
                .line(
                        Audit.POSITION_RECORD,
                        30,
                        "settlements",
                        "'rows':[{'trader':'a','account':'','contract':'C0','venue':'alder','size':%d,'cash':'%d'}]"
                                .formatted(size, cash));

        assertThat(kinds(records)).isEqualTo(right ? List.of() : List.of("wrong-settlement"));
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

    @ParameterizedTest
    @CsvSource({
        "the router had told of the bust and left the close resting, 1010, 0, 3000, 0, false",
        "the router should long have found the bust, 13000, 0, 12000, 0, false",
        "it had only just heard, 2900, 0, 3000, 0, true",
        "its cancel was on the way, 1010, 1012, 3000, 0, true",
        "a fault kept it from cancelling, 1010, 0, 3000, 1011, true"
    })
    void aBustExcusesARestingCloseOnlyUntilItCouldHaveBeenWithdrawn(
            String story, long toldMs, long cancelMs, long filledMs, long faultMs, boolean excused) {
        String sale = "'contract':'C0','side':'sell','size':100,'timeInForce':'gtc','price':'0.50'";
        RunRecords records = RunRecords.oneGoodOrder()
                .simulated()
                .client(20, "submit", "'key':'a/2','limit':'0.40','reduceOnly':true," + sale)
                .ack(21, "a/2", "L")
                .venue(22, "alder", "order", "L-1", sale)
                .venue(23, "alder", "rest", "L-1", "")
                .venue(1_000, "alder", "bust", "K-1", "'execId':'e13','size':100,'price':'0.50','fee':'1.75'")
                .client(
                        toldMs,
                        "report",
                        "'orderId':'K','status':'filled','filled':100,'corrections':1,'sizeChange':-100");
        if (cancelMs > 0) {
            records.venue(cancelMs, "alder", "cancelRead", "L-1", "");
        }
        if (faultMs > 0) {
            records.fault(faultMs, "fault", "'what':'kill'");
        }
        records.fill(filledMs, "alder", "L-1", 100, "0.50", "0")
                .done(filledMs, "alder", "L-1", "filled")
                .report(filledMs + 1, "L", "filled", 100);

        assertThat(kinds(records).contains("closed-past-zero")).as(story).isEqualTo(!excused);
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
