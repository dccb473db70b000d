package io.crossvenue.core.lead.routing;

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
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChildPlannerTest {
    /** With rounded fees, the best split of all the size need not contain the cheapest of the sure size. */
    @Test
    void whatARoundTakesAndWhatItHopesForAreNeverMoreThanTheOrder() {
        Random random = new Random(1);
        int withDoubts = 0;
        for (int i = 0; i < 3_000; i++) {
            List<VenueTerms> venues = Stream.of("A", "B", "C")
                    .map(name -> new VenueTerms(name, Finality.ORDERED, 100, 100, 0, Fees.random(random)))
                    .toList();
            Market market = marketOf(venues);
            for (VenueTerms venue : venues) {
                for (int price = 5_000; price <= 5_200; price += 100) {
                    market.feed(venue.name()).level(0, false, price, Sizes.of(random.nextInt(12)));
                }
            }
            Terms terms = new Terms(Side.BUY, Outcome.YES, Sizes.of(1 + random.nextInt(20)), 9_000, TimeInForce.IOC, 0);
            List<Offer> sure = offers(market, venues, terms, (price, shown) -> shown * random.nextInt(3) / 2);
            List<Offer> atMost = offers(market, venues, terms, (price, shown) -> shown);

            ChildPlanner.Round round = new ChildPlanner(Tactics.STANDARD).round(sure, atMost, terms, terms.size());

            assertThat(Offer.size(round.hoped())).as("round %d", i).isEqualTo(round.doubtful());
            assertThat(Offer.size(round.legs()) + round.doubtful()).isLessThanOrEqualTo(terms.size());
            withDoubts += round.doubtful() > 0 ? 1 : 0;
        }
        assertThat(withDoubts).isGreaterThan(1_000);
    }

    private static Market marketOf(List<VenueTerms> venues) {
        List<Listing> listings = venues.stream()
                .map(venue -> new Listing(venue.name(), "C", Outcome.YES))
                .toList();
        DeskChange desk = new DeskChange.Together(List.of(
                new DeskChange.PutVenues(venues),
                new DeskChange.PutContracts(List.of(new Contract("C", "", listings)))));
        Market market = new Market(0, 1);
        market.follow(Desk.EMPTY.after(new Revision(1, 0, "test", 0, desk)));
        return market;
    }

    private static List<Offer> offers(Market market, List<VenueTerms> venues, Terms terms, Offer.FreeSize free) {
        List<Offer> offers = new ArrayList<>();
        for (int v = 0; v < venues.size(); v++) {
            Offer offer = Offer.of(
                    market.books("C").get(v),
                    ListingRules.of(venues.get(v), ListingTerms.NONE, 0),
                    new Offer.Want(terms, terms.size(), 9_999, Offer.LeastBite.ANY),
                    free);
            if (offer != null) {
                offers.add(offer);
            }
        }
        return offers;
    }
}
