package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A waiver vouches for just the starts that its body speaks of. */
class WaiverCallsTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @BeforeEach
    void addAlder() {
        FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
        VenueTerms alder = new VenueTerms("alder", Finality.ORDERED, 100, 100, 0, free);
        server.front.change("ops", new DeskChange.PutVenues(List.of(alder))).join();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                             | NONE
            {}                                             | NONE
            {"neverRestored":false}                        | NONE
            {"nothingRestored":true}                       | LAST
            {"nothingRestored":true,"neverRestored":false} | LAST
            {"neverRestored":true}                         | ALL
            {"nothingRestored":false,"neverRestored":true} | ALL
            """)
    void eachStatementReachesTheCluster(String body, IntactStarts intact) {
        assertThat(waive(body)).isEqualTo(204);
        assertThat(server.front.waivers).containsExactly(intact);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"neverRestored\":\"yes\"}", "{\"neverRestord\":true}"})
    void aMistypedStatementWaivesNothing(String body) {
        assertThat(waive(body)).isEqualTo(400);
        assertThat(server.front.waivers).isEmpty();
    }

    private int waive(String body) {
        return server.call("POST", "/v1/admin/venues/alder/waiver", OPERATOR, body)
                .statusCode();
    }
}
