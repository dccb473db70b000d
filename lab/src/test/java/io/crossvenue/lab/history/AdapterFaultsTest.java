package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdapterFaultsTest {
    private final List<FaultyAdapter> adapters = List.of(new FaultyAdapter(), new FaultyAdapter(), new FaultyAdapter());
    private final Routers routers = Routers.withBirch(1, 1, adapters::get);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "orders.open", "orders.opened", "orders.received", "orders.closed", "orders.task", "orders.timer",
                "orders.guarantees", "orders.fence", "orders.place", "orders.flush", "orders.cancel",
                        "orders.corrections",
                "feed.open", "feed.opened", "feed.received", "feed.closed", "feed.task", "feed.timer",
                "feed.subscribe", "feed.close"
            })
    void anAdaptersExceptionEndsOnlyItsSessionAndRaisesAnAlert(String step) {
        Routers.Node leader = routers.leader();
        long term = leader.status().term();
        FaultyAdapter adapter = adapters.get(leader.id);
        adapter.throwsAt = step;

        routers.play(new VenueEvent.Cut(0.1));
        routers.play(new VenueEvent.FeedFreeze(0.7));
        routers.runFor(2_000);
        routers.rest("resting");
        routers.cancel("resting");
        routers.runFor(1_000);

        assertThat(adapter.throwsAt).isEmpty();
        assertThat(routers.count(RouterEvent.ADAPTER_THREW)).isEqualTo(1);
        assertThat(leader.status().term()).isEqualTo(term);
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .map(Note::text)
                .anyMatch(text -> text.startsWith("alder") && text.contains("a mistake at " + step));
        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.trade("afterwards", 100).children())
                .allMatch(child -> child.venue().equals("alder") && child.filled() == 100_00);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVenueIsQuarantinedIfEvenItsAnswerHasImpossibleFigures(boolean answersToo) {
        adapters.get(routers.leader().id).reportsAs = report ->
                report instanceof VenueReport.Found found && (answersToo || found.queryId() == 0)
                        ? found.with(100_00, List.of(new Execution("x", 5_000, 100_00, 101 * Execution.FEE_MAX_MICROS)))
                        : report;

        routers.ask(front -> front.submit(Routers.key("first"), Routers.buy(100)));
        routers.runFor(3_000);
        assertThat(routers.childrenAtVenue()).isEqualTo(1);

        assertThat(routers.ask(front -> front.health(0)).alerts())
                .filteredOn(alert -> alert.text().contains("impossible"))
                .hasSize(answersToo ? 1 : 0);
        assertThat(routers.trade("second", 100).children())
                .extracting(Child::venue)
                .containsExactly(answersToo ? "birch" : "alder");
    }

    @Test
    void soIsOneThatListsAnImpossibleCorrection() {
        spoilsABust();

        assertThat(routers.ask(front -> front.health(0)).alerts())
                .filteredOn(alert -> alert.text().contains("impossible"))
                .hasSize(1);
    }

    @Test
    void aCorrectionThatWasListedImpossiblyIsBookedOnceTheVenueListsItRightly() {
        FaultyAdapter adapter = spoilsABust();
        assertThat(routers.order("first").netFilled()).isEqualTo(100_00);

        adapter.reportsAs = UnaryOperator.identity();
        routers.runFor(5_000);

        assertThat(routers.order("first").netFilled()).isZero();
    }

    @Test
    void oneThatStaysImpossibleCannotKeepItsVenueQuarantined() {
        spoilsABust();

        for (int lift = 0; lift < 2; lift++) {
            routers.ask(front ->
                    front.change("ops", new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "alder"), false)));
            routers.runFor(10_000);
        }

        assertThat(routers.trade("second", 100).children())
                .extracting(Child::venue)
                .containsExactly("alder");
    }

    @ParameterizedTest
    @CsvSource({"-1, 100", "0, -1"})
    void aChildThatIsListedWithAnImpossibleSizeQuarantinesItsVenueWhichStillTakesCancels(long filled, long size) {
        adapters.get(routers.leader().id).listsAs = child -> new ListedChild(
                child.childId(),
                child.symbol(),
                child.side(),
                child.open(),
                child.cancelledOnRequest(),
                Sizes.of(filled),
                Sizes.of(size));
        for (int i = 0; i < 3; i++) {
            OrderKey key = Routers.key("resting" + i);
            Terms terms = Routers.RESTING.with(Routers.RESTING.options().withVenues(List.of("alder")));
            routers.ask(front -> front.submit(key, terms));
        }
        routers.await(() -> routers.liveAtVenue() == 3);
        routers.runFor(100);

        routers.play(new VenueEvent.Cut(0.1));
        routers.runFor(3_000);

        assertThat(routers.ask(front -> front.health(0)).alerts())
                .filteredOn(alert -> alert.text().contains("impossible"))
                .hasSize(1);
        assertThat(routers.count(RouterEvent.HISTORY_LOST)).isZero();
        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.trade("second", 100).children())
                .extracting(Child::venue)
                .containsExactly("birch");
    }

    private FaultyAdapter spoilsABust() {
        FaultyAdapter adapter = adapters.get(routers.leader().id);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.BUST, 1), 0.2));
        String child = routers.trade("first", 100).children().get(0).id();
        adapter.reportsAs = report ->
                report instanceof VenueReport.Found found && found.childId().equals(child)
                        ? found.with(-1_00, found.executions())
                        : report;
        routers.runFor(20_000);
        return adapter;
    }
}
