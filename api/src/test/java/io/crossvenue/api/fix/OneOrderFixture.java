package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;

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
        RawTrader other = bench.connect("alice-2");
        other.send("A", "98=0|108=30|141=Y|553=alice|554=alice-key");
        other.take();
        return other;
    }

    long size() {
        return cluster.named("a").terms().size();
    }
}
