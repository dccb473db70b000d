package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.audit.AuditTrail;
import io.crossvenue.core.Refusal;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** An acceptor on virtual time. */
final class Bench {
    static final String BUY_100 = "55=RAIN|54=1|38=100|40=2|44=0.55|59=1";

    private static final Address ADDRESS = new Address("router", 1);

    final World world = new World(1);
    final VirtualHost router;
    final LedgerFront cluster;
    final Front front;
    final FixAcceptor acceptor;
    AuditTrail trail = AuditTrail.NONE;

    private final VirtualHost traders = world.machine("traders").start();
    private final Loop tradersLoop = traders.newLoop("traders");

    Bench() {
        this(cluster -> cluster);
    }

    /** The sessions call the front that this puts around the cluster. */
    Bench(Function<LedgerFront, Front> around) {
        this(around, 2L << 30);
    }

    Bench(Function<LedgerFront, Front> around, long heapBytes) {
        router = world.machine("router").start();
        router.machine().setHeapBytes(heapBytes);
        Loop loop = router.newLoop("api");
        cluster = new LedgerFront(loop);
        front = around.apply(cluster);
        acceptor = FixAcceptor.start(
                router,
                List.of(new ApiThread(loop, front, router.newRandom()).with(entry -> trail.add(entry))),
                ADDRESS,
                null,
                100);
    }

    RawTrader connect(String name) {
        RawTrader trader = new RawTrader(this, tradersLoop, name);
        traders.network(null).connect(tradersLoop, ADDRESS, trader);
        settle();
        return trader;
    }

    RawTrader logOn(String name) {
        return logOn(name, "");
    }

    RawTrader logOn(String name, String cursor) {
        return logOn(name, name, cursor);
    }

    RawTrader logOn(String name, String senderCompId, String cursor) {
        RawTrader trader = connect(senderCompId);
        String user = senderCompId.equals(name) ? "" : "553=" + name + "|";
        String resume = cursor.isEmpty() ? "" : "95=" + cursor.length() + "|96=" + cursor + "|";
        trader.send("A", "98=0|108=30|" + resume + "141=Y|" + user + "554=" + name + "-key-for-tests");
        return trader;
    }

    void failNext(int calls, Refusal.Kind kind, boolean saved) {
        for (int i = 0; i < calls; i++) {
            cluster.failures.add(new UnreliableFront.Failure(kind, saved));
        }
    }

    void settle() {
        world.runFor(Duration.ofMillis(20));
    }

    void pass(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    long count(FixEvent event) {
        return world.counts().getOrDefault(Host.nameOf(event), 0L);
    }
}
