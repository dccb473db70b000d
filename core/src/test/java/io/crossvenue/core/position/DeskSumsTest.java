package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Payout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the sums of a random desk with its positions, valued one by one. */
class DeskSumsTest {
    private static final List<String> TRADERS = List.of("ann", "bob", "cy");
    private static final Map<String, Long> MARKS =
            Map.of("C0", 405_000L, "C1", Valuation.NO_MARK, "C2", 700_000L, "C3", 250_000L, "C4", Valuation.NO_MARK);

    private final Positions positions = new Positions(PositionState.NONE);
    private final Desk desk = randomDesk();

    DeskSumsTest() {
        positions.bookings.begin(new PositionState.Start(0, 1, 0, false), desk, List::of);
        positions.bookings.carry("cy", "C0", 7_00, desk);
    }

    @Test
    void aTradersSumIsThatOfTheirPositions() {
        Stream<Valuation> each = TRADERS.stream()
                .flatMap(trader -> MARKS.entrySet().stream()
                        .map(mark -> Valuation.of(
                                trader,
                                positions.of(trader, mark.getKey()),
                                desk.ends().resolution(mark.getKey()),
                                mark.getValue())));

        assertThat(sum(Grouping.TRADER)).containsExactlyInAnyOrderElementsOf(Grouping.join(each));
    }

    @ParameterizedTest
    @EnumSource
    void everyGroupingHasTheSameSizeAndCash(Grouping by) {
        for (ToLongFunction<Valuation> figure :
                List.<ToLongFunction<Valuation>>of(Valuation::size, Valuation::cashMicros)) {
            assertThat(sum(by).stream().mapToLong(figure).sum())
                    .isEqualTo(sum(Grouping.TRADER).stream().mapToLong(figure).sum());
        }
    }

    @ParameterizedTest
    @EnumSource
    void theRunningTotalsGiveWhatThePositionsThemselvesDo(Grouping by) {
        PositionView view = positions.view("");

        assertThat(sum(by))
                .containsExactlyInAnyOrderElementsOf(by.sum(
                        new PositionView(
                                "", view.venues, view.traders, view.customers, Map.of(), view.adjustments, Set.of()),
                        desk,
                        MARKS));
    }

    @Test
    void aVenuesSumHoldsOnlyItsOwnParts() {
        assertThat(sum(Grouping.VENUE))
                .hasSize(4)
                .allMatch(row -> String.join(",", row.byVenue().keySet()).equals(row.name()));
    }

    @Test
    void aSnapshotGivesEachContractTheSameTotals() {
        Positions loaded = new Positions(positions.frozenState().get());

        MARKS.keySet()
                .forEach(contract -> assertThat(loaded.in(contract))
                        .usingRecursiveComparison()
                        .ignoringCollectionOrderInFields("holders.traders")
                        .isEqualTo(positions.in(contract)));
    }

    private List<Valuation> sum(Grouping by) {
        return by.sum(positions.view(""), desk, MARKS);
    }

    private static Desk randomDesk() {
        SplittableRandom random = new SplittableRandom(1);
        return Desk.of(new DeskChange.Together(List.of(
                new DeskChange.PutContracts(MARKS.keySet().stream()
                        .map(name -> new Contract(name, "", List.of()))
                        .toList()),
                new DeskChange.Resolve(
                        List.of(new Payout("C2", "v1", 10_000, true, 1), new Payout("C4", "", 2_500, false, 1))),
                new DeskChange.Adjust(IntStream.range(0, 100)
                        .mapToObj(n -> new Adjustment(
                                "a" + n,
                                TRADERS.get(random.nextInt(3)),
                                "C" + random.nextInt(5),
                                "v" + random.nextInt(3),
                                random.nextInt(-10_000, 10_000),
                                random.nextInt(10_001),
                                random.nextInt(1_000),
                                "",
                                "",
                                1))
                        .toList()))));
    }
}
