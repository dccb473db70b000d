package io.crossvenue.router.shard.desk;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeskBoundsTest {
    @Test
    void aDeskThatIsFullOfAdjustmentsStillTakesAnUndo() {
        Desk full = Desk.of(new DeskChange.Together(List.of(
                new DeskChange.PutVenues(List.of(new VenueTerms(
                        "A",
                        Finality.ORDERED,
                        100,
                        100,
                        0,
                        new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP)))),
                new DeskChange.PutContracts(List.of(new Contract("C", "", List.of()))),
                new DeskChange.PutTraders(List.of(new Trader("ann", Role.TRADER, List.of(), Limits.UNSET))),
                new DeskChange.Adjust(IntStream.range(0, Desk.ROWS_MAX)
                        .mapToObj(n -> adjustment("a" + n))
                        .toList()))));

        assertThatThrownBy(() -> DeskBounds.check(full, new DeskChange.Adjust(List.of(adjustment("more")))))
                .hasMessageContaining("at most 200000 adjustments");
        assertThatNoException()
                .isThrownBy(() -> DeskBounds.check(
                        full, new DeskChange.Adjust(List.of(adjustment("a0").undo("ops")))));
    }

    private static Adjustment adjustment(String id) {
        return new Adjustment(id, "ann", "C", "A", 100, 5_000, 0, "", "ops", 0);
    }
}
