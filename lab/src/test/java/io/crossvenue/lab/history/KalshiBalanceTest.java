package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Kalshi answers one read of the balance a second, which all of the account's sessions share. */
@Tag("slow")
class KalshiBalanceTest {
    private final Routers routers = Routers.onKalshi(1, Map.of("protocol", "kalshi", "cash", "100"));

    @Test
    void aDepositIsSeenBesideAnotherShardThatLoggedOnJustBefore() {
        routers.nodes.forEach(node -> node.host.pause());
        routers.play(new VenueEvent.Cut(0.001));
        routers.runFor(1_000);
        KalshiSessions.open(routers, VenueTerms.DEFAULT_LOGON_NAME, 1);
        routers.runFor(100);
        routers.nodes.forEach(node -> node.host.resume());
        routers.runFor(10_000);
        assertThat(freeDollars()).isEqualTo(100);

        routers.play(new VenueEvent.SetSettings(
                new ObjectMapper().convertValue(Map.of("cash", "100000"), SettingsChange.class), null));
        routers.runFor(30_000);

        assertThat(freeDollars()).isEqualTo(100_000);
    }

    private long freeDollars() {
        return routers.ask(Front::balances).get("alder").freeMicros() / 1_000_000;
    }
}
