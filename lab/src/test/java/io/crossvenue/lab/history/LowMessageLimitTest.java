package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class LowMessageLimitTest {
    private static final FeeSchedule FREE = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);

    @ParameterizedTest
    @CsvSource({"8, 10", "8, 5", "4, 5", "4, 10", "1, 10", "1, 5"})
    void theOnlyBusyShardGetsTheOthersMessagesAndTheVenueRefusesNone(int shards, int perSec) {
        Routers routers = Routers.sharded(1, shards);
        routers.ask(front -> front.change(
                "",
                new DeskChange.PutVenues(List.of(new VenueTerms("alder", Finality.ORDERED, 100, perSec, 0, FREE)))));
        routers.restartVenueWith(Map.of("messagesPerSec", perSec));
        routers.runFor(10_000);
        for (int i = 0; i < 150; i++) {
            String id = "bid" + i;
            routers.ask(front -> front.submit(Routers.key(id), Routers.RESTING));
        }
        long before = routers.childrenAtVenue();

        routers.runFor(100 * 1_000 / perSec);

        assertThat(routers.childrenAtVenue() - before).isGreaterThan(40);
        assertThat(routers.liveAtVenue()).isEqualTo(routers.childrenAtVenue());
    }
}
