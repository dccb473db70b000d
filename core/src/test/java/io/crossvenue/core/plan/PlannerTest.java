package io.crossvenue.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The planner and the worst-fill rule against searches that try everything. */
@Tag("slow")
@net.jqwik.api.Tag("slow")
class PlannerTest {
    @Property(seed = "2", tries = 1_500)
    void aChildIsAdmittedExactlyWhenNoPieceOfItCouldBreakTheLimit(@ForAll long seed) {
        Random random = new Random(seed);
        VenueTerms venue = venue("A", random);
        Listing listing = new Listing("A", "C", Fees.any(random, Outcome.values()));
        int price = 100 * (5 + random.nextInt(90));
        Terms terms = terms(random, price, 1 + random.nextInt(60));
        boolean resting = random.nextBoolean();

        ListingRules rules = ListingRules.of(venue, ListingTerms.NONE, 0);

        assertThat(new WorstFill(rules, listing, terms).sizeAt(price, resting, terms.size()))
                .as("by the planner, for fills at any price")
                .isEqualTo(largestSafe(venue, listing, terms, price, resting, 1));
        assertThat(WorstFill.onTicks(rules, listing, terms).sizeAt(price, resting, terms.size()))
                .as("by the ledger, for fills on the tick")
                .isEqualTo(largestSafe(venue, listing, terms, price, resting, venue.tick()));
    }

    @Property(seed = "3", tries = 400)
    void noSplitFillsMoreOrCostsLess(@ForAll long seed) {
        Random random = new Random(seed);
        List<VenueTerms> venues =
                Stream.of("A", "B", "C").map(name -> venue(name, random)).toList();
        int middle = 100 * (20 + random.nextInt(60));
        compareWithEverySplit(random, venues, terms(random, middle, 1 + random.nextInt(14)), middle, 3);
    }

    /** Each fee is just over a cent and rounds to whole cents, and the limit leaves about a cent for it at the best or second price. */
    @Test
    void norDoesOneThatTakesALevelInBites() {
        Random random = new Random(4);
        Set<Bite> met = EnumSet.noneOf(Bite.class);
        for (int i = 0; i < 100; i++) {
            List<VenueTerms> venues = Stream.of("A", "B")
                    .map(name -> {
                        FeeRates rates = new FeeRates(0, 0, 10_000 + (100L << random.nextInt(6)));
                        Rounding rounding = random.nextBoolean() ? Rounding.HALF_UP : Rounding.HALF_EVEN;
                        return new VenueTerms(
                                name,
                                Finality.ORDERED,
                                100,
                                100,
                                0,
                                new FeeSchedule(rates, FeeRates.FREE, 10_000, rounding));
                    })
                    .toList();
            int middle = 100 * (20 + random.nextInt(60));
            Side side = Fees.any(random, Side.values());
            int limit = middle + (int) side.cost(100L * random.nextInt(2) - 200 + random.nextInt(2));
            Terms terms = new Terms(
                    side,
                    Fees.any(random, Outcome.values()),
                    Sizes.of(1 + random.nextInt(120)),
                    limit,
                    TimeInForce.IOC,
                    0);
            met.addAll(compareWithEverySplit(random, venues, terms, middle, random.nextBoolean() ? 20 : 100));
        }

        assertThat(met).containsExactly(Bite.values());
    }

    /** What comes of a level that one child could take only part of. */
    private enum Bite {
        LARGE,
        SMALL,
        CRUMBS;

        static Bite of(long room, long needed) {
            return room >= 16_00 ? LARGE : needed <= 32 * room ? SMALL : CRUMBS;
        }
    }

    /** Draws a book for each venue, from three cents better than the middle price. Returns the bites that it met. */
    private static Set<Bite> compareWithEverySplit(
            Random random, List<VenueTerms> venues, Terms terms, int middle, int levelMax) {
        Set<Bite> met = EnumSet.noneOf(Bite.class);
        List<Listing> listings = venues.stream()
                .map(venue -> new Listing(venue.name(), "C", Fees.any(random, Outcome.values())))
                .toList();
        Market market = new Market(0, 1);
        market.follow(Desk.EMPTY.after(new Revision(
                1,
                0,
                "test",
                0,
                new DeskChange.Together(List.of(
                        new DeskChange.PutVenues(venues),
                        new DeskChange.PutContracts(List.of(new Contract("C", "", listings))))))));
        List<Offer> offers = new ArrayList<>();
        List<List<Long>> costs = new ArrayList<>();
        for (int v = 0; v < venues.size(); v++) {
            VenueTerms venue = venues.get(v);
            Outcome listed = listings.get(v).outcome();
            List<Long> costOfFirst = new ArrayList<>(List.of(0L));
            boolean safe = true;
            for (int step = -3; step <= 2; step++) {
                int price = middle + (int) terms.side().cost(100L * step);
                int size = random.nextInt(levelMax + 1);
                int own = terms.outcome().price(price, listed);
                market.feed(venue.name())
                        .level(0, terms.outcome().side(terms.side(), listed) == Side.SELL, own, Sizes.of(size));
                long taken = costOfFirst.size() - 1L;
                long through = Math.min(terms.size(), Sizes.of(taken) + Sizes.of(size));
                long largest = safe && through > Sizes.of(taken)
                        ? largestSafe(venue, listings.get(v), terms, price, false, 1)
                        : through;
                if (largest <= Sizes.of(taken) && largest < through) {
                    safe = false;
                } else if (largest < through) {
                    Bite bite = Bite.of(largest - Sizes.of(taken), through - Sizes.of(taken));
                    met.add(bite);
                    through = largest;
                }
                while (safe && Sizes.of(costOfFirst.size()) <= through) {
                    costOfFirst.add(costOfFirst.get(costOfFirst.size() - 1)
                            + terms.side().cost(100L * price)
                            + venue.fee().expectedMicros(venue.fee().taker(), own));
                }
            }
            costs.add(costOfFirst);
            Optional.ofNullable(Offer.of(
                            market.books("C").get(v),
                            ListingRules.of(venue, ListingTerms.NONE, 0),
                            new Offer.Want(
                                    terms, terms.size(), terms.yesSide() == Side.BUY ? 9_999 : 1, Offer.LeastBite.ANY),
                            (price, shown) -> shown))
                    .ifPresent(offers::add);
        }

        List<Offer> legs = Planner.split(offers, terms.side(), terms.size());

        long size = Math.min(
                terms.size(),
                Sizes.of(costs.stream().mapToInt(each -> each.size() - 1).sum()));
        assertThat(legs.stream().mapToLong(Offer::size).sum()).isEqualTo(size);
        assertThat(legs.stream()
                        .flatMap(leg -> leg.levels().stream())
                        .mapToLong(level -> Sizes.totalMicros(terms.side().cost(level.netMicros()), level.size()))
                        .sum())
                .isEqualTo(cheapest(costs, (int) Sizes.whole(size)));
        assertThat(legs.stream().map(Offer::venue)).doesNotHaveDuplicates();
        return met;
    }

    private static long cheapest(List<List<Long>> costs, int size) {
        if (costs.isEmpty()) {
            return size == 0 ? 0 : Long.MAX_VALUE / 2;
        }
        return IntStream.range(0, Math.min(size + 1, costs.get(0).size()))
                .mapToLong(here -> costs.get(0).get(here) + cheapest(costs.subList(1, costs.size()), size - here))
                .min()
                .orElseThrow();
    }

    /** Tries every piece at every price that the child could trade at. */
    private static long largestSafe(
            VenueTerms venue, Listing listing, Terms terms, int price, boolean resting, int apart) {
        FeeSchedule fee = venue.fee();
        for (long piece = 1; Sizes.of(piece) <= terms.size(); piece++) {
            for (int step = 0; step * apart < 1_500; step++) {
                int at = price - (int) terms.side().cost((long) step * apart);
                int own = terms.outcome().price(at, listing.outcome());
                boolean breaks = at > 0
                        && at < Dollars.ONE
                        && (terms.surplusMicros(
                                                at,
                                                Sizes.of(piece),
                                                Fees.plainFee(fee, fee.taker(), own, Sizes.of(piece)))
                                        < 0
                                || (resting
                                        && step == 0
                                        && terms.surplusMicros(
                                                        at,
                                                        Sizes.of(piece),
                                                        Fees.plainFee(fee, fee.maker(), own, Sizes.of(piece)))
                                                < 0));
                if (breaks) {
                    return Sizes.of(piece - 1);
                }
            }
        }
        return terms.size();
    }

    private static VenueTerms venue(String name, Random random) {
        return new VenueTerms(name, Finality.ORDERED, random.nextInt(4) == 0 ? 10 : 100, 100, 0, Fees.random(random));
    }

    private static Terms terms(Random random, int near, int size) {
        Side side = Fees.any(random, Side.values());
        int limit = near + (int) side.cost(random.nextInt(300));
        return new Terms(side, Fees.any(random, Outcome.values()), Sizes.of(size), limit, TimeInForce.IOC, 0);
    }
}
