package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.lead.Leader;
import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;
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
