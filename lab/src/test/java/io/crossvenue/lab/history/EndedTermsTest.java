package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.lead.Leader;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader holds a copy of every open order, so nothing may keep one once its term has ended. */
class EndedTermsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEndedTermCanBeCollected(boolean onKalshi) throws JMException {
        Routers routers = onKalshi ? Routers.onKalshi(1) : Routers.trading(1);
        routers.rest("resting");
        long atFirst = liveLeaders();

        for (int turn = 0; turn < 6; turn++) {
            long term = routers.leader().status().term();
            routers.leader().router.handOver();
            routers.runFor(500);
            routers.awaitReady();
            routers.trade("taker" + turn, 1_00);
            assertThat(routers.leader().status().term()).isGreaterThan(term);
        }
        routers.runFor(5_000); // The longest timer that a closed Kalshi session leaves.

        assertThat(liveLeaders()).isPositive().isLessThanOrEqualTo(atFirst);
        assertThat(routers.order("resting").isFinal()).isFalse();
    }

    @Tag("slow")
    @ParameterizedTest
    @ValueSource(strings = {"partition", "pause", "wire", "venue"})
    void soCanOneThatEndsInTroubleWithWorkInHand(String trouble) throws JMException {
        Routers routers = Routers.trading(1);
        long expiry = routers.world.wallMicros() + 3_600_000_000L;
        Terms bid = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, expiry);
        routers.ask(front -> front.renewLease(new Lease(new Lease.Id("ann", "bot"), 300_000), front.now()));
        OrderOptions leased = OrderOptions.NONE.withLease("bot");
        List<ExtraTerms> kinds = List.of(
                ExtraTerms.NONE.withDisplaySize(10_00),
                ExtraTerms.NONE.withSliceMillis(600_000),
                ExtraTerms.NONE.withStopPrice(9_000));
        kinds.forEach(kind -> routers.ask(
                front -> front.submit(Routers.key("o" + kinds.indexOf(kind)), bid.with(leased.with(kind)))));
        long atFirst = liveLeaders();

        for (int turn = 0; turn < 6; turn++) {
            Routers.Node leader = routers.leader();
            long term = leader.status().term();
            OrderKey key = Routers.key("taker" + turn);
            var unused = leader.send(front -> front.submit(key, Routers.buy(1)));
            switch (trouble) {
                case "partition" -> routers.partition(leader);
                case "pause" -> leader.host.pauseFor(Duration.ofSeconds(4));
                case "wire" -> leader.host.stall("wire-0", Duration.ofSeconds(4));
                default -> routers.world.partition(leader.machine, routers.world.machine("alder"));
            }
            routers.runFor(5_000);
            routers.world.healAll();
            routers.runFor(10_000);
            assertThat(routers.leader().status().term()).isGreaterThan(term);
        }

        assertThat(liveLeaders()).isPositive().isLessThanOrEqualTo(atFirst);
        assertThat(routers.order("o0").isFinal()).isFalse();
    }

    /** The histogram follows a full collection. */
    private static long liveLeaders() throws JMException {
        String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {new String[0]},
                        new String[] {String[].class.getName()});
        return histogram
                .lines()
                .map(line -> line.trim().split(" +"))
                .filter(row -> row.length > 3 && row[3].equals(Leader.class.getName()))
                .mapToLong(row -> Long.parseLong(row[1]))
                .sum();
    }
}
