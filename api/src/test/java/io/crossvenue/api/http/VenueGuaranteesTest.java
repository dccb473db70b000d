package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.SelfTrade;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.venue.Guarantees;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator chooses a venue's terms only among those that its adapter guarantees. */
class VenueGuaranteesTest {
    private final TestServer server = new TestServer();

    @BeforeEach
    void addVenue() {
        FeeRates free = new FeeRates(0, 0, 0);
        VenueTerms alder =
                new VenueTerms("alder", Finality.NONE, 100, 10, 0, new FeeSchedule(free, free, 1, Rounding.UP));
        server.front.change("init", new DeskChange.PutVenues(List.of(alder))).join();
        server.guarantees = new Guarantees(Set.of(Finality.DEADLINE), Set.of(), false, false);
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void whatIsNotGuaranteedIsRefused() {
        assertRefused(
                "{\"finality\":\"ordered\"}", "does not guarantee the finality ordered; it offers [deadline, none]");
        assertRefused("{\"selfTradeScope\":\"account\"}", "does not guarantee the selfTradeScope account");
        assertRefused("{\"selfTrade\":\"cancel-resting\"}", "does not guarantee the selfTrade cancel-resting");

        assertThat(patch("{\"finality\":\"deadline\"}").statusCode()).isEqualTo(200);
        assertThat(server.front.desk.venue("alder"))
                .extracting(VenueTerms::finality, VenueTerms::selfTrade)
                .containsExactly(Finality.DEADLINE, SelfTrade.CANCEL_NEW);
    }

    @Test
    void aRouterWithoutTheAdapterSetsOnlyWhatNeedsNoGuarantee() {
        server.guarantees = null;

        assertRefused("{\"finality\":\"deadline\"}", "router 0 has no venue alder in its configuration");
        assertThat(patch("{\"messagesPerSec\":20}").statusCode()).isEqualTo(200);
    }

    private void assertRefused(String body, String complaint) {
        HttpResponse<String> answer = patch(body);
        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(answer.body()).contains(complaint);
    }

    private HttpResponse<String> patch(String body) {
        return server.call("PATCH", "/v1/admin/venues/alder", ScriptedFront.OPERATOR, body);
    }
}
