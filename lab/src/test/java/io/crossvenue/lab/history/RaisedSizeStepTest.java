package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Note;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueEvent;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Alder fills fractions, although the desk says, or comes to say, that it trades whole contracts. */
@Tag("slow")
class RaisedSizeStepTest {
    private final Routers routers = Routers.trading(1);

    @BeforeEach
    void tradeFractions() {
        routers.restartVenueWith(Map.of("sizeStep", "0.01"));
        routers.runFor(2_000);
        setStep(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFractionIsBookedAndQuarantinesItsVenue(boolean sessionCut) {
        routers.rest("resting");
        setStep(Sizes.ONE);

        if (sessionCut) {
            routers.play(new VenueEvent.Cut(0.5));
        }
        offer("0.30", "7.5");
        routers.runFor(10_000);

        assertThat(routers.order("resting").netFilled()).isEqualTo(7_50);
        assertThat(routers.liveAtVenue()).isZero();
        assertThat(alerts()).anyMatch(text -> text.contains("sizeStep"));

        routers.cancel("resting");
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "alder"), false)));
        routers.offerAt("0.50");
        routers.runFor(120_000);
        assertThat(routers.trade("next", 10).netFilled()).isEqualTo(10_00);
    }

    @Test
    void soIsTheBustOfAnEarlierFraction() {
        Faults late = new ObjectMapper().convertValue(Map.of("lateMs", List.of(20_000, 20_000)), Faults.class);
        routers.play(new VenueEvent.SetFaults(late.with(Fault.BUST, 1), 5.0));
        offer("0.50", "7.5");
        assertThat(routers.trade("early", 10).netFilled()).isEqualTo(7_50);
        setStep(Sizes.ONE);

        routers.runFor(30_000);

        assertThat(routers.order("early").netFilled()).isZero();
        assertThat(alerts()).anyMatch(text -> text.contains("sizeStep"));
    }

    private void setStep(long step) {
        VenueTerms terms = routers.ask(Front::confirmDesk).venue("alder").withSizeStep(step);
        routers.ask(front -> front.change("ops", new DeskChange.PutVenues(List.of(terms))));
        routers.runFor(500);
    }

    private void offer(String price, String size) {
        OtherOrders asks =
                new OtherOrders(List.of(), List.of(new OtherOrders.Order(new BigDecimal(price), new BigDecimal(size))));
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", asks));
        routers.runFor(100);
    }

    private List<String> alerts() {
        return routers.ask(front -> front.health(0)).alerts().stream()
                .map(Note::text)
                .toList();
    }
}
