package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import java.util.List;

/** Alice's session, and her order {@code a}. */
abstract class OneOrderFixture {
    final Bench bench = new Bench();
    final LedgerFront cluster = bench.cluster;
    RawTrader alice = bench.logOn("alice");

    void enterAndReplace() {
        alice.send("D", "11=a|" + BUY_100);
        alice.send("G", replace("g0", "41=a", 200));
        alice.take();
    }

    static String replace(String id, String names, long size) {
        return "11=" + id + "|" + names + "|" + BUY_100.replace("38=100", "38=" + size);
    }

    RawTrader secondEngine() {
        RawTrader other = bench.logOn("alice", "alice-2", "");
        other.take();
        return other;
    }

    /** No request that uses this name changes an order or is told "unknown order", and the OrderID of {@code a} still serves. */
    void assertMustNameItsOrder(RawTrader engine, String name) {
        List<Order> before = List.copyOf(cluster.all());
        engine.take();
        engine.send("H", "11=" + name + "|55=RAIN|54=1");
        engine.send("G", replace("less", "41=" + name, 10));
        engine.send("F", "11=end|41=" + name + "|55=RAIN|54=1");
        assertThat(engine.heard(35, 380)).containsExactly("35=j 380=1", "35=j 380=1", "35=j 380=1");
        assertThat(cluster.all()).containsExactlyElementsOf(before);

        engine.send("F", "11=again|41=" + name + "|37=K001|55=RAIN|54=1");
        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    long size() {
        return cluster.named("a").terms().size();
    }
}
