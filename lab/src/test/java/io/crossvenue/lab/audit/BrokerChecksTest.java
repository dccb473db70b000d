package io.crossvenue.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each check of a broker's promises passes a right record, and fails one that differs in a single figure. */
class BrokerChecksTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"39, 0.50, ''", "39, 0.51, amount-exceeded", "38, 0.47, final-status"})
    void anOrderInDollarsSpendsAllButLessThanAContract(long size, String fee, String kind) {
        RunRecords run = RunRecords.oneGoodOrder()
                .submit(100, "D", 37, "'timeInForce':'ioc','amount':'20'")
                .ack(101, "D", "D")
                .child(102, "alder", "D-1", size)
                .fill(103, "alder", "D-1", size, "0.50", fee)
                .done(103, "alder", "D-1", "filled")
                .report(105, "D", "filled", size);

        assertThat(kinds(run)).isEqualTo(kind.isEmpty() ? List.of() : List.of(kind));
    }

    @Test
    void aBustDoesNotExcuseMoneyThatWasLeftUnspent() {
        RunRecords run = RunRecords.oneGoodOrder()
                .submit(100, "D", 37, "'timeInForce':'ioc','amount':'20'")
                .ack(101, "D", "D")
                .child(102, "alder", "D-1", 10)
                .fill(103, "alder", "D-1", 10, "0.50", "0.10")
                .done(103, "alder", "D-1", "filled")
                .report(105, "D", "filled", 10)
                .venue(2_000, "alder", "bust", "D-1", "'execId':'e103','size':10");

        assertThat(kinds(run)).contains("final-status");
    }

    /** The fill leaves 0.60, and a contract at the limit costs 0.53. The order ends at 105 ms. */
    @ParameterizedTest
    @CsvSource({"104, 0.51, false", "104, 0.505, true", "104, 0.49, true", "2000, 0.51, true"})
    void aCorrectedPriceExcusesOnlyWhatItHadAddedBeforeTheEnd(long ms, String price, boolean caught) {
        RunRecords run = RunRecords.oneGoodOrder()
                .submit(100, "D", 10, "'timeInForce':'ioc','amount':'5.70'")
                .ack(101, "D", "D")
                .child(102, "alder", "D-1", 10)
                .fill(103, "alder", "D-1", 10, "0.50", "0.10")
                .done(103, "alder", "D-1", "filled")
                .report(105, "D", "filled", 10)
                .venue(ms, "alder", "correct", "D-1", "'execId':'e103','size':10,'fee':'0.10','price':'" + price + "'");

        assertThat(kinds(run).contains("final-status")).isEqualTo(caught);
    }

    @ParameterizedTest
    @CsvSource({"bob, b/bob, ''", "ann, b/ann, self-trade", "'', '', self-trade", "bob, b/eve, wrong-account"})
    void onlyDifferentCustomersTradeWithEachOther(String seller, String told, String kind) {
        RunRecords run = RunRecords.oneGoodOrder();
        order(run, "A", "buy", "ann", "b/ann", "");
        order(run, "B", "sell", seller, told, "");
        fill(run, "A", "'against':'B-1',");
        fill(run, "B", "'against':'A-1',");

        assertThat(kinds(run)).isEqualTo(kind.isEmpty() ? List.of() : List.of(kind));
    }

    @ParameterizedTest
    @CsvSource({"bob, true, false", "bob, false, true", "ann, true, true"})
    void onlyDifferentCustomersRestAcrossEachOther(String seller, boolean apart, boolean broken) {
        RunRecords run = RunRecords.oneGoodOrder()
                .line(
                        "venues/alder.jsonl",
                        90,
                        "state",
                        "'finality':'ordered','expiry':'none','feedLagMicros':0,"
                                + "'statusLagMicros':0,'roundTripMicros':0,'away':false,'accountsApart':" + apart);
        order(run, "A", "buy", "ann", "b/ann", "");
        order(run, "B", "sell", seller, "b/" + seller, "");
        run.venue(103, "alder", "rest", "A-1", "").venue(103, "alder", "rest", "B-1", "");

        assertThat(kinds(run)).isEqualTo(broken ? List.of("desk-crossed") : List.of());
    }

    @ParameterizedTest
    @CsvSource({"ann, false", "bob, true"})
    void anAccountClosesOnlyWhatItHoldsItself(String seller, boolean broken) {
        RunRecords run = RunRecords.oneGoodOrder();
        order(run, "A", "buy", "ann", "b/ann", "");
        order(run, "B", "sell", seller, "b/" + seller, "'reduceOnly':true,");
        fill(run, "A", "");
        fill(run, "B", "");

        assertThat(kinds(run)).isEqualTo(broken ? List.of("closed-past-zero") : List.of());
    }

    private static void order(RunRecords run, String id, String side, String account, String told, String more) {
        String terms = "'side':'%s','contract':'C0','size':10,'timeInForce':'gtc',".formatted(side);
        run.client(
                        100,
                        "submit",
                        terms + more + "'key':'b/%s','limit':'0.50','shard':0,'account':'%s'".formatted(id, account))
                .ack(101, "b/" + id, id)
                .venue(102, "alder", "order", id + "-1", terms + "'price':'0.50','account':'%s'".formatted(told));
    }

    private static void fill(RunRecords run, String id, String more) {
        run.venue(
                103,
                "alder",
                "fill",
                id + "-1",
                more + "'execId':'x%s','price':'0.50','size':10,'fee':'0'".formatted(id));
    }

    private List<String> kinds(RunRecords run) {
        return run.kinds(folder, Audit.Options.STRICT).stream()
                .filter(kind -> !kind.equals("not-final"))
                .toList();
    }
}
