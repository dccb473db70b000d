package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A cancel or a replacement that was held up does not reach an order that has been given its OrigClOrdID since. */
class HeldChangeTest {
    private final Bench bench = new Bench();
    private final RawTrader main = bench.logOn("alice", "main", "");

    @CartesianTest
    void whicheverEngineSentThat(
            @Values(strings = {"F", "G"}) String type, @Values(strings = {"main", "backup"}) String engine) {
        checkSpared(type, engine);
    }

    @CartesianTest
    void norIfItsClockHadJumpedAhead(@Values(strings = {"F", "G"}) String type) {
        main.clockOffsetSec = 20;
        checkSpared(type, "main");
    }

    private void checkSpared(String type, String engine) {
        main.holdUp();
        main.send("D", "11=a|" + BUY_100);
        main.send(type, "11=change|41=a|" + BUY_100.replace("38=100", "38=500"));
        bench.pass(1);
        RawTrader next = bench.logOn("alice", engine, "");
        next.send("H", "11=a|55=RAIN|54=1");
        next.send("D", "11=a|" + BUY_100.replace("38=100", "38=50"));

        main.letThrough();
        bench.pass(3);

        Order later = bench.cluster.named("a");
        assertThat(later.stop()).isNull();
        assertThat(later.amendments()).isEmpty();
    }
}
