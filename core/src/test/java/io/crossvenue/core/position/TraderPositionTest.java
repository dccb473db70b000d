package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraderPositionTest {
    private static final Booking CHEAP = buy(100, 4_000);

    @Test
    void aBustTakesItsFillOutAtItsOwnPrice() {
        Valuation held = figures(bust(TraderPosition.NONE.plus(CHEAP).plus(buy(100, 6_000)), CHEAP));

        assertThat(held.size()).isEqualTo(100_00);
        assertThat(held.averageMicros()).hasValue(600_000);
        assertThat(held.realizedMicros()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 150})
    void theBustOfASaleBringsItsContractsBackAtTheirCost(int sold) {
        Booking sale = buy(-sold, 7_000);

        assertThat(figures(bust(TraderPosition.NONE.plus(CHEAP).plus(sale), sale)))
                .isEqualTo(figures(TraderPosition.NONE.plus(CHEAP)));
    }

    @Test
    void aFillThatCrossesZeroOpensTheRestAtItsOwnPrice() {
        Valuation held = figures(TraderPosition.NONE.plus(CHEAP).plus(buy(-150, 7_000)));

        assertThat(held.size()).isEqualTo(-50_00);
        assertThat(held.averageMicros()).hasValue(700_000);
        assertThat(held.realizedMicros()).isEqualTo(30_000_000);
        assertThat(held.unrealizedMicros()).isEqualTo(10_000_000);
    }

    @Test
    void aNewPriceIsAsIfTheFillHadBeenAtIt() {
        Booking dearer = new Booking("alder", 100_00, 4_500, 70_000);

        assertThat(figures(corrected(TraderPosition.NONE.plus(CHEAP), CHEAP, dearer)))
                .isEqualTo(figures(TraderPosition.NONE.plus(dearer)));
    }

    @Test
    void eachVenuePaysItsOwnPart() {
        TraderPosition hedged = TraderPosition.NONE.plus(CHEAP).plus(new Booking("birch", -100_00, 4_500, 0));

        Valuation paid = Valuation.of(
                "C0",
                hedged,
                new Resolution(List.of(new Payout("C0", "alder", 10_000, true, 1)), List.of()),
                Valuation.NO_MARK);

        assertThat(paid.byVenue()).isEqualTo(Map.of("alder", 0L, "birch", -100_00L));
        assertThat(paid.size()).isEqualTo(-100_00);
        assertThat(paid.cashMicros()).isEqualTo(105_000_000);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
    void whateverIsBookedTheProfitIsTheCashPlusTheSizeAtTheMark(int seed, boolean replayed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Booking> standing = new ArrayList<>();
        List<String> venues = new ArrayList<>();
        TraderPosition position = TraderPosition.NONE;
        for (int step = 0; step < 1_000; step++) {
            if (!standing.isEmpty() && random.nextInt(3) == 0) {
                Booking fill = standing.remove(random.nextInt(standing.size()));
                position = replayed ? bust(position, fill) : position.after(unrecorded(fill, fill.busted()));
            } else {
                standing.add(new Booking(
                        "v" + random.nextInt(3),
                        random.nextLong(-Terms.SIZE_MAX, Terms.SIZE_MAX),
                        random.nextInt(10_001),
                        random.nextInt(1_000)));
                position = position.plus(standing.get(standing.size() - 1));
            }
            Valuation held = figures(position);

            byte[] pages = PositionFormat.writePages(position.recent().older());
            assertThat(PositionFormat.read(PositionFormat.write(position, venues, true), venues)
                            .withOlderTrades(PositionFormat.readPages(pages)))
                    .isEqualTo(position);
            assertThat(held.size())
                    .isEqualTo(standing.stream().mapToLong(Booking::size).sum());
            assertThat(held.cashMicros())
                    .isEqualTo(standing.stream().mapToLong(Booking::cashMicros).sum());
            boolean costed = replayed || held.uncosted() == 0;
            assertThat(held.realizedMicros() + held.unrealizedMicros())
                    .isEqualTo(costed ? held.cashMicros() + held.size() * 5_000 : 0);
        }
    }

    private static Booking buy(long contracts, int price) {
        return new Booking("alder", Sizes.of(contracts), price, 0);
    }

    private static TraderPosition bust(TraderPosition position, Booking fill) {
        return corrected(position, fill, fill.busted());
    }

    /** As an earlier release's log replays, with no record of what was held. */
    private static TraderPosition corrected(TraderPosition position, Booking was, Booking now) {
        return position.after(unrecorded(was, now)).withoutRecords();
    }

    private static Posting unrecorded(Booking was, Booking now) {
        return new Posting(was, now, List.of(new Posting.Lot(was.size(), null, null)));
    }

    private static Valuation figures(TraderPosition position) {
        return Valuation.of("C0", position, Resolution.NONE, 500_000);
    }
}
