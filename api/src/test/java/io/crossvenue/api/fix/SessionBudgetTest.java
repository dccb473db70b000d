package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ten sessions, each within its own limits, on a heap that has room for 1,024 requests. */
class SessionBudgetTest {
    private final Bench bench = new Bench(cluster -> cluster, 8 << 20);
    private final RawTrader quiet = bench.logOn("bob");
    private final List<RawTrader> crowd = IntStream.range(0, 10)
            .mapToObj(n -> bench.logOn("alice", "engine" + n, ""))
            .toList();

    @Test
    void pastHalfOfItOnlyBusySessionsOrdersAreRefused() {
        bench.cluster.answers.shut();
        eachSends(80, "H", n -> "11=q" + n + "|55=RAIN|54=1");
        crowd.get(0).take();

        crowd.get(0).send("D", "11=refused|" + BUY_100);
        quiet.send("D", "11=taken|" + BUY_100);

        assertThat(crowd.get(0).heard(35, 379, 380)).containsExactly("35=j 379=refused 380=4");
        assertThat(quiet.heard(35)).doesNotContain("35=j");
        assertThat(crowd).noneMatch(engine -> engine.closed);

        bench.cluster.answers.open();
        bench.pass(1);
        crowd.get(0).take();
        assertTrades(crowd.get(0));
    }

    @Test
    void messagesBehindGapsCloseTheHeaviestSessions() {
        crowd.forEach(engine -> engine.nextOut++);

        eachSends(2_000, "0", n -> "112=" + "x".repeat(200));

        assertThat(crowd).filteredOn(engine -> !engine.closed).hasSizeBetween(1, 4);
        assertTrades(quiet);
    }

    @ParameterizedTest
    @ValueSource(strings = {"F", "q"})
    void soDoCancelsInAnOutageAndAQuietTradersIsStillCarriedOut(String type) {
        assertTrades(quiet);
        // A single cancel is refused by a cluster that is down, so only a slow one lets those pile up.
        bench.cluster.down = type.equals("q");
        if (!bench.cluster.down) {
            bench.cluster.answers.shut();
        }
        IntFunction<String> cancel =
                n -> "11=c" + n + (type.equals("F") ? "|41=a|55=RAIN|54=1" : "|530=7|60=" + quiet.time(0));

        eachSends(300, type, cancel);
        assertThat(crowd).filteredOn(engine -> !engine.closed).hasSize(3);
        assertThat(bench.count(FixEvent.TOO_MANY_REQUESTS))
                .as("left to replays")
                .isGreaterThan(1_500);
        quiet.send(type, cancel.apply(0));
        quiet.hangUp();
        bench.pass(2);
        bench.cluster.down = false;
        bench.cluster.answers.open();
        bench.pass(2);

        RawTrader again = bench.logOn("bob");
        again.take();
        again.send("H", "11=a|55=RAIN|54=1");
        assertThat(again.heard(39)).containsExactly("39=4");
    }

    private void eachSends(int count, String type, IntFunction<String> fields) {
        for (RawTrader engine : crowd) {
            IntStream.range(0, count).forEach(n -> engine.queue(type, fields.apply(n)));
        }
        bench.pass(2);
    }

    private static void assertTrades(RawTrader trader) {
        trader.send("D", "11=a|" + BUY_100);
        assertThat(trader.heard(11, 150)).containsExactly("11=a 150=0");
    }
}
