package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On this heap, sessions have room to follow about 7,000 orders together. */
class FollowedOrdersTest {
    private final Bench bench = new Bench(cluster -> cluster, 8 << 20);
    private final RawTrader first = bench.logOn("alice");

    @Test
    void aLogonThatFindsNoRoomIsLoggedOutUntilAnotherSessionHasLeft() {
        rest(first, 2_000);

        List<RawTrader> later = logOnMore(5);
        assertThat(later).map(engine -> engine.closed).containsExactly(false, false, true, true, true);
        assertThat(later.get(4).heard(35, 58)).last().asString().contains("35=5", "fewer sessions");

        first.hangUp();
        assertThat(logOn("engine4").closed).isFalse();
    }

    @Test
    void growthEndsTheNewestSessionsOfTheTraderWhoFollowsMostAndNobodyElses() {
        List<RawTrader> later = logOnMore(5);
        RawTrader quiet = bench.logOn("bob");
        quiet.send("D", "11=a|" + BUY_100);

        rest(first, 2_000);

        assertThat(later).map(engine -> engine.closed).containsExactly(false, false, true, true, true);
        assertThat(List.of(first, quiet)).noneMatch(engine -> engine.closed);
    }

    @Test
    void withNoReplicaHereEachSessionsCopiesOfTheOrdersCountToo() {
        bench.cluster.hasReplica = false;
        rest(first, 900);

        assertThat(logOnMore(2)).map(engine -> engine.closed).containsExactly(false, true);
    }

    @ParameterizedTest
    @CsvSource({"true,6000", "false,1500"})
    void ordersThatHaveEndedTakeNoRoom(boolean hasReplica, int orders) {
        bench.cluster.hasReplica = hasReplica;
        rest(first, orders);
        first.send("q", "11=all|530=7|60=" + first.time(0));
        bench.pass(5);

        RawTrader other = bench.logOn("bob");
        rest(other, orders);

        assertThat(List.of(first, other)).noneMatch(engine -> engine.closed);
    }

    private void rest(RawTrader engine, int orders) {
        for (int n = 0; n < orders; n++) {
            engine.queue("D", "11=o" + n + "|" + BUY_100);
            if (n % 50 == 49) {
                bench.settle();
            }
        }
        bench.pass(1);
    }

    private List<RawTrader> logOnMore(int sessions) {
        return IntStream.range(0, sessions).mapToObj(n -> logOn("engine" + n)).toList();
    }

    private RawTrader logOn(String senderCompId) {
        RawTrader engine = bench.logOn("alice", senderCompId, "");
        bench.pass(1);
        return engine;
    }
}
