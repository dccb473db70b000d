package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills end as their venue has them, however the news came. */
class ReportOrderTest {
    private static final Execution FILL = fill("x", 100);
    private static final Restatement NEW_PRICE = new Restatement("c1", false, 1);
    private static final Execution CHEAPER = ScriptedVenue.restated(FILL.withPrice(4_900), NEW_PRICE);

    private TestShard shard = new TestShard(Finality.ORDERED);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fill price",
                "price fill",
                "price answer",
                "list fill list",
                "list answer",
                "price price list fill",
                "price takeover answer",
                "list takeover fill list",
                "lastPage answer",
                "noList price fill",
                "noList price price answer",
                "noList price takeover fill",
                "noList price takeover price fill price"
            })
    void aFillKeepsItsOwnPriceAndTheNewOneIsACorrection(String news) {
        long number = shard.restOnA();

        for (String step : news.split(" ", -1)) {
            shard.waitMillis(2_500);
            switch (step) {
                case "fill" -> shard.a.reports(ChildState.FILLED, 100, FILL);
                case "price" -> shard.a.reports(ChildState.PENDING, 100, CHEAPER);
                case "answer" -> shard.a.answers(ChildState.FILLED, 100, FILL, CHEAPER);
                case "lastPage" -> shard.a.reports(ChildState.WORKING, 0, CHEAPER);
                case "list" -> list(CHEAPER);
                case "noList" -> shard.a.guarantees = Guarantees.ALL.withoutLists();
                default -> shard.newLeader();
            }
        }

        Order order = shard.order(number);
        assertThat(order.status()).isEqualTo(Status.FILLED);
        assertThat(order.fills()).extracting(Fill::price).containsExactly(5_000);
        assertThat(order.corrections()).extracting(each -> each.trade().price()).containsExactly(4_900);
    }

    @Test
    void aVenueThatGivesOnlyTheNewPriceIsBelievedOnceItHasBeenAsked() {
        long number = shard.restOnA();
        shard.a.reports(ChildState.PENDING, 100, CHEAPER);
        shard.waitMillis(500);

        shard.a.answers(ChildState.FILLED, 100, CHEAPER);

        assertThat(shard.order(number).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void aVenueThatGivesOnlyNewPricesInPagesIsBelievedInTheEnd() {
        long number = shard.restOnA();
        shard.a.reports(ChildState.FILLED, 100, fill("w", 60));
        Execution word = ScriptedVenue.restated(fill("x", 40).withPrice(4_900), NEW_PRICE);

        shard.waitMillis(100);
        shard.a.answers(ChildState.FILLED, 100, word);
        assertThat(shard.order(number).filled()).isEqualTo(60_00);
        shard.waitMillis(20_000);
        shard.a.answers(ChildState.FILLED, 100, word);

        assertThat(shard.order(number).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void aPriceWaitsOutAnyOutageAndHoldsUpNoList() {
        long number = shard.restOnA();
        shard.waitMillis(2_500);
        list(CHEAPER);
        assertThat(shard.ledger.followUps().correctionCursor("A").text()).isEqualTo("after/1");

        shard.waitMillis(120_000);
        shard.a.reports(ChildState.PENDING, 100, CHEAPER);
        shard.a.reports(ChildState.FILLED, 100, FILL);

        assertThat(shard.order(number).fills()).extracting(Fill::price).containsExactly(5_000);
        assertThat(shard.order(number).netFills()).extracting(Fill::price).containsExactly(4_900);
        assertThat(shard.order(number).words()).isEmpty();
    }

    @Test
    void aChildThatTheListOfCorrectionsEndsIsNoLongerWatched() {
        long number = shard.restOnA();
        shard.waitMillis(2_500);

        list(ScriptedVenue.restated(FILL, new Restatement("c1", true, 1)));
        int asked = shard.a.queries.size();
        shard.waitMillis(10_000);

        assertThat(shard.order(number).isFinal()).isTrue();
        assertThat(shard.leader.gateway("A").watched()).isZero();
        assertThat(shard.a.queries).hasSize(asked);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 100})
    void aNewPricePastTheLimitQuarantinesItsVenue(int size) {
        shard.restOnA();
        shard.a.reports(ChildState.WORKING, size, fill("x", size));

        shard.a.reports(
                ChildState.PENDING, size, ScriptedVenue.restated(fill("x", size).withPrice(5_300), NEW_PRICE));

        assertThat(shard.ledger.quarantine("A")).contains("corrected x to 0.53", "breaks the limit");
    }

    @ParameterizedTest
    @ValueSource(ints = {4_900, 5_300})
    void aNewPriceIsNotJudgedByALimitThatWasLoweredSince(int price) {
        long number = shard.restOnA();
        shard.a.reports(ChildState.WORKING, 40, fill("x", 40));
        String child = shard.a.child().childId();
        shard.amend(number, new Amendment("lower", 0, 3_000));
        shard.a.reports(ChildState.CANCELLED, 40);
        assertThat(shard.order(number).terms().limit()).isEqualTo(3_000);

        Execution word = ScriptedVenue.restated(fill("x", 40).withPrice(price), NEW_PRICE);
        shard.a.says(new VenueReport.Found(
                child, 1, 0, 1, ChildState.PENDING, 40_00, List.of(word), VenueReport.Trouble.NONE, ""));

        assertThat(shard.ledger.quarantine("A").isEmpty()).isEqualTo(price == 4_900);
    }

    @ParameterizedTest
    @EnumSource
    void anOperatorsFillIsTakenBackOnceTheVenueProvesThatItNeverHadTheChild(Finality finality) {
        shard = new TestShard(finality);
        shard.a.asks(5_000, 100);
        long number = shard.buy(TimeInForce.IOC);

        settleWhileAwayAndHearNotFound(number);

        Order order = shard.order(number);
        boolean proved = finality != Finality.NONE;
        assertThat(Correction.net(order.fills(), order.corrections())).hasSize(proved ? 0 : 1);
        assertThat(shard.ledger.followUps().strays()).hasSize(proved ? 0 : 1);
        assertThat(shard.ledger.quarantine("A")).isEmpty();
    }

    @Test
    void anOperatorsFillStandsIfTheVenueOnceHadTheChild() {
        long number = shard.restOnA();

        settleWhileAwayAndHearNotFound(number);

        assertThat(shard.order(number).filled()).isEqualTo(40_00);
        assertThat(shard.order(number).corrections()).isEmpty();
    }

    @Test
    void aPriceThatWaitedForItsFillCorrectsAnOperatorsFill() {
        long number = shard.restOnA();
        shard.a.reports(ChildState.PENDING, 100, CHEAPER);
        shard.a.drop();
        shard.waitMillis(3_000);
        shard.settle(number, false, fill("phone", 100));
        shard.archive();
        shard.newLeader();

        shard.a.reports(ChildState.FILLED, 100, FILL);

        assertThat(shard.order(number).netFills())
                .extracting(Fill::price, Fill::size)
                .containsExactly(tuple(4_900, 100_00L));
    }

    private void settleWhileAwayAndHearNotFound(long number) {
        shard.a.drop();
        shard.waitMillis(3_000);
        shard.settle(number, false, fill("phone", 40));
        shard.archive();
        shard.a.logOn();
        shard.waitMillis(100);
        shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 0);
    }

    private void list(Execution correction) {
        shard.a.listsCorrections(List.of(correction));
    }
}
