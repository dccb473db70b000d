package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.gateway.VenueAlarms.Trouble;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators hear of a venue that is logged on and of no use. */
class VenueAlarmsTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void offerOnA() {
        shard.a.asks(5_000, 1_000_000);
    }

    @Test
    void aVenueThatRejectsEveryChildRaisesOneAlertAndShowsSoUntilItTakesOne() {
        reject(10, "refused");

        assertThat(alerts()).singleElement().asString().contains("A has rejected 10 children in a row", "refused");
        assertThat(health().trouble()).isEqualTo(Trouble.REJECTING);
        assertThat(health().childrenRejected()).isEqualTo(30);

        shard.buy(TimeInForce.IOC);
        shard.a.reports(ChildState.FILLED, 100, fill("x", 100));

        assertThat(health().trouble()).isNull();
    }

    @Test
    void rejectsBetweenFillsAreOnlyCounted() {
        for (int order = 0; order < 20; order++) {
            shard.buy(TimeInForce.IOC);
            shard.a.reports(ChildState.REJECTED, 0);
            shard.a.reports(ChildState.FILLED, 100, fill("x" + order, 100));
        }

        assertThat(alerts()).isEmpty();
        assertThat(List.of(health().childrenRejected(), health().childrenSent()))
                .containsExactly(20L, 40L);
    }

    @Test
    void rejectsThatTheMarketCausesRaiseNoAlert() {
        reject(10, "would-take");

        assertThat(alerts()).isEmpty();
    }

    @Test
    void childrenThatThisEndDroppedAreNotHeldAgainstTheVenue() {
        reject(10, "never sent");

        assertThat(alerts()).isEmpty();
        assertThat(health().childrenRejected()).isZero();
    }

    @Test
    void missedDeadlinesRaiseAnAlertOnlyIfTheyGoOn() {
        reject(10, "too-late");
        assertThat(alerts()).isEmpty();

        shard.waitMillis(5_000);
        reject(10, "too-late");

        assertThat(alerts()).singleElement().asString().contains("A has rejected 10 children in a row", "too-late");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVenueThatAnswersNothingRaisesOneAlertAndShowsSoUntilItAnswers(boolean takesLogons) {
        shard.buy(TimeInForce.IOC);
        shard.waitMillis(4_000);
        assertThat(alerts()).isEmpty();

        for (int i = 0; i < 10; i++) {
            if (takesLogons) {
                shard.a.drop();
                shard.a.logOn();
            }
            shard.waitMillis(2_000);
        }

        assertThat(alerts()).singleElement().asString().contains("A has answered no order, cancel or query");
        assertThat(health().trouble()).isEqualTo(Trouble.SILENT);

        shard.a.answers(ChildState.FILLED, 100, fill("x", 100));

        assertThat(health().trouble()).isNull();
    }

    @Test
    void aVenueIsNotSilentOnceItsListHasSettledWhatItOwed() {
        shard.a.guarantees = Guarantees.ALL.withListedTotals(true);
        shard.a.asks(5_000, 0);
        List<Long> orders = Stream.generate(shard::restOnA).limit(4).toList();
        shard.cancel(orders.get(0));
        shard.waitMillis(1_500);
        shard.a.drop();
        shard.waitMillis(10_000);
        shard.a.logOn();

        shard.a.lists(
                shard.a.orders.stream()
                        .map(child -> new ListedChild(
                                child.childId(), "C.A", Side.BUY, !shard.a.cancels.contains(child), false, 0))
                        .toList(),
                0,
                0);

        assertThat(shard.order(orders.get(0)).isFinal()).isTrue();
        assertThat(health().trouble()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void aVenueThatNeverHasWhatItsFeedShowsRaisesOneAlert(boolean fillsInBetween, int alerts) {
        shard.a.asks(5_000, 0);
        shard.a.asks(4_000, 1_000);
        for (int order = 0; order < 6; order++) {
            shard.buy(TimeInForce.IOC);
            for (int child = 0; child < 2; child++) {
                shard.waitMillis(2);
                if (fillsInBetween && order % 2 == 1 && child == 1) {
                    shard.a.reports(ChildState.FILLED, 100, new Execution("x" + order, 4_000, 100_00, 0));
                } else {
                    shard.a.feedCatchesUp();
                    shard.a.reports(ChildState.CANCELLED, 0);
                }
            }
            shard.waitMillis(1_000);
            shard.a.feedCatchesUp();
        }

        assertThat(shard.a.orders).hasSize(12);
        assertThat(shard.ledger.alerts())
                .hasSize(alerts)
                .allMatch(alert -> alert.text().contains("feed address"));
    }

    /** Each order gives up after three children. */
    private void reject(int orders, String reason) {
        for (int order = 0; order < orders; order++) {
            long number = shard.buy(TimeInForce.IOC);
            while (!shard.order(number).unsettledChildren().isEmpty()) {
                long now = shard.a.now();
                shard.a.says(new VenueReport.Found(
                        shard.a.child().childId(),
                        now,
                        0,
                        now,
                        ChildState.REJECTED,
                        0,
                        List.of(),
                        VenueReport.Trouble.NONE,
                        reason));
            }
        }
    }

    private List<String> alerts() {
        return shard.ledger.alerts().stream().map(Note::text).toList();
    }

    private ShardHealth.Venue health() {
        return HealthCheck.of(shard.ledger, shard.leader, shard.market, 0, shard.time.wallMicros())
                .venues()
                .get(0);
    }
}
