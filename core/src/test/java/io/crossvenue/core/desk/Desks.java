package io.crossvenue.core.desk;

import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.List;
import java.util.stream.IntStream;

/** Desks for tests, and the changes that make more of them. */
final class Desks {
    static final Desk FIRST = after(
            Desk.EMPTY,
            new DeskChange.Together(List.of(
                    new DeskChange.PutVenues(List.of(new VenueTerms(
                            "A",
                            Finality.ORDERED,
                            100,
                            10,
                            0,
                            new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP)))),
                    contract("C0", "S0"),
                    trader("olga", true, "olga-1"),
                    trader("ann", false, "ann-1"))));

    private Desks() {}

    /** Each revision's token follows from its change, so different changes make different branches. */
    static Desk after(Desk desk, DeskChange... changes) {
        for (DeskChange change : changes) {
            desk = desk.after(
                    Revision.following(desk.version(), change.toString().hashCode(), "olga", 0, change));
        }
        return desk;
    }

    /** The desk once the two have forked, and an operator has picked the first. */
    static Desk picking(Desk picked, Desk dropped) {
        return DeskCopies.pick(
                DeskCopies.ofRouter(picked, dropped), picked.version().id(), 7, "olga", 9_000_000_000_000L);
    }

    static DeskChange contract(String name, String symbol) {
        return new DeskChange.PutContracts(List.of(listed(name, symbol)));
    }

    /** Contract n has symbol n + shift, around a ring. */
    static DeskChange ring(int count, int shift) {
        return new DeskChange.PutContracts(IntStream.range(0, count)
                .mapToObj(n -> listed("R" + n, "T" + (n + shift) % count))
                .toList());
    }

    static DeskChange trader(String name, boolean operator, String... keys) {
        return new DeskChange.PutTraders(
                List.of(new Trader(name, operator ? Role.OPERATOR : Role.TRADER, List.of(keys), Limits.UNSET)));
    }

    private static Contract listed(String name, String symbol) {
        return new Contract(name, "", List.of(new Listing("A", symbol, Outcome.YES)));
    }
}
