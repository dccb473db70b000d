package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.CutOff;
import io.crossvenue.core.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Mass cancels and leases in the cases that a healthy cluster seldom shows. */
class BotSessionTest {
    private final Bench bench = new Bench();
    private final LedgerFront cluster = bench.cluster;

    @Test
    void aMassCancelThatMustBeRepeatedSparesTheOrderRightBehindIt() {
        RawTrader alice = bench.logOn("alice");
        RawTrader other = bench.logOn("alice", "alice-2", "");
        other.send("D", "11=elsewhere|" + BUY_100);
        alice.send("D", "11=before|" + BUY_100);

        bench.failNext(1, Refusal.Kind.UNAVAILABLE, false);
        alice.queue("q", "11=all|530=7|60=" + alice.time(0));
        alice.send("D", "11=behind|" + BUY_100);
        assertThat(cluster.all()).hasSize(3).allMatch(order -> order.stop() == null);
        bench.pass(1);

        assertThat(cluster.all())
                .filteredOn(order -> order.stop() == null)
                .extracting(order -> order.key().clientOrderId())
                .containsExactly("behind");
    }

    @Test
    void aContractThatIsNamedOnlyBySecurityIdDoesNotWidenTheCancel() {
        RawTrader alice = bench.logOn("alice");
        alice.send("D", "11=a|" + BUY_100);
        alice.take();

        alice.send("q", "11=one|530=7|55=[N/A]|48=SNOW|22=8|60=" + alice.time(0));

        assertThat(alice.heard(35, 531)).containsExactly("35=r 531=0");
        assertThat(cluster.named("a").stop()).isNull();
    }

    @Test
    void massCancelsPastTheBoundAreRefusedUntilThereIsALeader() {
        RawTrader alice = bench.logOn("alice");
        cluster.down = true;
        for (int n = 0; n <= MassCancels.PER_TRADER_MAX; n++) {
            alice.queue("q", "11=q" + n + "|530=7|60=" + alice.time(0));
        }
        assertThat(alice.heard(35, 379, 380)).containsExactly("35=j 379=q10000 380=4");

        cluster.down = false;
        bench.pass(1);
        alice.send("q", "11=again|530=7|60=" + alice.time(0));

        assertThat(alice.heard(35, 531)).hasSize(MassCancels.PER_TRADER_MAX + 1).containsOnly("35=r 531=7");
    }

    @Test
    void aRouterThatIsCutOffSendsAnEngineAwayWhileItsLeaseHasTimeLeft() {
        RawTrader leased = logOnWithLease();
        RawTrader plain = bench.logOn("bob");
        loseEveryLeader();
        cluster.outOfReach = List.of(0);

        heartbeat(leased, 1);
        assertThat(leased.closed).isFalse();
        heartbeat(leased, 2);

        assertThat(leased.heard(35, 58)).containsExactly("35=5 58=" + CutOff.WHY);
        assertThat(bench.connect("alice").closed).as("the port is shut").isTrue();
        assertThat(plain.closed).isFalse();
    }

    @Test
    void anElectionSendsNoEngineAway() {
        RawTrader leased = logOnWithLease();
        loseEveryLeader();

        heartbeat(leased, 6);

        assertThat(leased.closed).isFalse();
    }

    private RawTrader logOnWithLease() {
        RawTrader engine = bench.connect("alice");
        engine.send("A", "98=0|108=1|141=Y|554=alice-key|20101=6000");
        heartbeat(engine, 3);
        return engine;
    }

    private void loseEveryLeader() {
        cluster.down = true;
        cluster.sessionsDown = true;
        cluster.cutOff = true;
    }

    private void heartbeat(RawTrader engine, int seconds) {
        for (int n = 0; n < seconds; n++) {
            engine.queue("0", "");
            bench.pass(1);
        }
    }
}
