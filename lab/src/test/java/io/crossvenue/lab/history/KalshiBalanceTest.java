package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Kalshi answers one read of the balance a second. Another shard that reads every 2 s, just before this one, uses up the second
 * in which this one's read falls. The test stands in for that shard, by turning the answers of those seconds into refusals.
 */
class KalshiBalanceTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final Routers routers = Routers.onKalshi(1, Map.of("protocol", "kalshi", "cash", "100"));
    private long lastReadNs;
    private long otherShardReadsFromNs = Long.MAX_VALUE;

    @Test
    void aDepositIsSeenBesideAnotherShardsReads() {
        KalshiFront.rewriteAnswers(routers, this::limited);
        routers.play(new VenueEvent.Cut(1.0));
        routers.runFor(10_000);
        assertThat(lastReadNs).isPositive();
        assertThat(freeDollars()).isEqualTo(100);
        otherShardReadsFromNs = lastReadNs - SECOND_NS / 4;

        routers.play(new VenueEvent.SetSettings(
                new ObjectMapper().convertValue(Map.of("cash", "100000"), SettingsChange.class), null));
        routers.runFor(30_000);

        assertThat(freeDollars()).isEqualTo(100_000);
    }

    private long freeDollars() {
        return routers.ask(Front::balances).get("alder").freeMicros() / 1_000_000;
    }

    private String limited(String answer) {
        if (answer.contains("balance_dollars")) {
            lastReadNs = routers.world.nowNs();
            if (lastReadNs >= otherShardReadsFromNs && (lastReadNs - otherShardReadsFromNs) / SECOND_NS % 2 == 0) {
                answer = answer.replace("200 OK", "429 Too Many Requests");
            }
        }
        return answer;
    }
}
