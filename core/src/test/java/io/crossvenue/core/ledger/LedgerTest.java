package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the ledger holds to, whatever a planner or a venue gives it. */
class LedgerTest {
    private static final Listing ON_A = new Listing("A", "C", Outcome.YES);
    private static final OrderKey KEY = new OrderKey("T", "C", "1");
    private static final Terms BUY = new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTC, 0);

    static Ledger withOneOrder() {
        Ledger ledger = new Ledger(new OrderIds("X", 0), order -> {});
        ledger.apply(
                new DeskCommand.Revise(new Revision(
                        1,
                        0,
                        "test",
                        0,
                        new DeskChange.Together(List.of(
                                new DeskChange.PutVenues(
                                        List.of(new VenueTerms("A", Finality.ORDERED, 100, 100, 0, Fees.KALSHI))),
                                new DeskChange.PutContracts(List.of(new Contract("C", "", List.of()))))))),
                0);
        ledger.apply(submit(0), 0);
        return ledger;
    }

    private static Command submit(long checkedThrough) {
        return new Command.Submit(
                KEY, BUY, new Command.Checked(checkedThrough, Holding.NONE), Arrival.UNSEEN, true, false, 0, null);
    }

    static Command route(int price, long size) {
        return new Command.Route(1, new Intent(ON_A, price, Sizes.of(size), true, 0));
    }

    private static Command report(ChildState state, long filled, List<Execution> fills) {
        return new Command.Report(1, "X001-1", state, Sizes.of(filled), fills, 0, "");
    }

    @Test
    void anIntentThatCouldOverfillOrBreakTheLimitIsRefused() {
        Ledger ledger = withOneOrder();
        ledger.apply(route(5_000, 60), 0);

        assertThatThrownBy(() -> ledger.apply(route(5_000, 41), 0)).hasMessageContaining("overfill");
        assertThatThrownBy(() -> ledger.apply(route(5_100, 40), 0)).hasMessageContaining("limit");
        assertThat(ledger.orders().byNumber(1).children()).extracting(Child::id).containsExactly("X001-1");
    }

    @Test
    void noOrderBearsATimeAfterItsEnterBy() {
        Ledger ledger = withOneOrder();
        OrderKey key = new OrderKey("T", "C", "2");
        Command submit = new Command.Submit(
                key,
                BUY.with(OrderOptions.NONE.withEnterByMicros(1_000)),
                new Command.Checked(0, Holding.NONE),
                Arrival.UNSEEN);

        assertThatThrownBy(() -> ledger.apply(submit, 1_001)).hasMessageContaining("enterBy has passed");
        assertThat(ledger.orders().byKey(key)).isNull();
        ledger.apply(submit, 1_000);
        assertThat(ledger.orders().byKey(key).createdAtMicros()).isEqualTo(1_000);
    }

    @Test
    void aSubmitCheckedBeforeAnEvictionIsRefused() {
        Ledger ledger = withOneOrder();
        assertThat(ledger.apply(submit(0), 0)).isFalse();
        ledger.apply(new OrderEdit.StopOrder(1, Stop.TRADER, "T"), 0);

        ledger.apply(new ShardCommand.Evict(ledger.version()), 0);

        assertThat(ledger.orders().all()).isEmpty();
        assertThatThrownBy(() -> ledger.apply(submit(0), 0)).hasMessageContaining("out of date");
    }

    @Test
    void aFillPastTheLimitIsKeptAndQuarantinesTheVenueUntilAnOperatorLiftsIt() {
        Ledger ledger = withOneOrder();
        ledger.apply(route(5_000, 60), 0);

        ledger.apply(report(ChildState.WORKING, 1, List.of(new Execution("x", 5_000, 1_00, 30_000))), 0);
        assertThat(ledger.orders().byNumber(1).filled()).isEqualTo(1_00);
        assertThatThrownBy(() -> ledger.apply(route(5_000, 40), 0)).hasMessageContaining("stopped");
        ledger.apply(
                new DeskCommand.Revise(
                        new Revision(2, 0, "ops", 0, new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "A"), false))),
                0);

        assertThat(ledger.apply(route(5_000, 40), 0)).isTrue();
    }

    @Test
    void aResumeThatWasAskedForBeforeAQuarantineDoesNotLiftIt() {
        Ledger ledger = withOneOrder();
        DeskChange resume = new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "A"), false);
        ledger.apply(route(5_000, 60), 0);
        ledger.apply(report(ChildState.WORKING, 1, List.of(new Execution("x", 5_000, 1_00, 30_000))), 200);

        ledger.apply(new DeskCommand.Revise(new Revision(2, 0, "ops", 300, resume).with(ChangeDate.at(100))), 300);
        assertThat(ledger.mayRouteTo("A")).isFalse();

        ledger.apply(new DeskCommand.Revise(new Revision(3, 0, "ops", 400, resume).with(ChangeDate.at(350))), 400);
        assertThat(ledger.mayRouteTo("A")).isTrue();
    }

    @Test
    void anIntentMustHaveADeadlineExactlyIfItsVenueKeepsOne() {
        Ledger ledger = withOneOrder();
        Command withDeadline = new Command.Route(1, new Intent(ON_A, 5_000, 60_00, true, 1_000));
        assertThatThrownBy(() -> ledger.apply(withDeadline, 0)).hasMessageContaining("finality");

        VenueTerms changed = new VenueTerms("A", Finality.DEADLINE, 100, 100, 0, Fees.KALSHI);
        ledger.apply(
                new DeskCommand.Revise(new Revision(2, 0, "ops", 0, new DeskChange.PutVenues(List.of(changed)))), 0);

        assertThatThrownBy(() -> ledger.apply(route(5_000, 60), 0)).hasMessageContaining("finality");
        assertThat(ledger.apply(withDeadline, 0)).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOST", "ABANDONED"})
    void anAcknowledgedChildCannotBeGivenUp(ChildState givenUp) {
        Ledger ledger = afterReports(report(ChildState.WORKING, 0, List.of()), report(givenUp, 0, List.of()));

        assertThat(ledger.orders().byNumber(1).free()).isEqualTo(40_00);
    }

    @Test
    void aLostChildThatItsVenueHasAfterAllIsReservedAgain() {
        Ledger ledger = afterReports(report(ChildState.LOST, 0, List.of()), report(ChildState.WORKING, 0, List.of()));

        assertThat(ledger.orders().byNumber(1).free()).isEqualTo(40_00);
        assertThat(ledger.quarantine("A")).contains("reported it live");
    }

    @Test
    void eachWayOfContradictingItselfQuarantinesAVenueAndLosesNoFill() {
        Command ten = report(ChildState.WORKING, 10, List.of(new Execution("x", 5_000, 10_00, 0)));
        Command cancelledEmpty = report(ChildState.CANCELLED, 0, List.of());

        assertQuarantined(
                "in two ways", ten, report(ChildState.WORKING, 10, List.of(new Execution("x", 4_900, 10_00, 0))));
        assertQuarantined("after it had ended", cancelledEmpty, ten);
        assertQuarantined("ended it with 0 filled", ten, cancelledEmpty);
        assertQuarantined("called it filled at 10 of 60", ten, report(ChildState.FILLED, 10, List.of()));
    }

    private static void assertQuarantined(String why, Command... reports) {
        Ledger ledger = afterReports(reports);
        assertThat(ledger.quarantine("A")).contains(why);
        assertThat(ledger.alerts()).hasSize(1);
        assertThat(ledger.orders().byNumber(1).filled()).isEqualTo(10_00);
    }

    /** The reports are of a child of 60. */
    private static Ledger afterReports(Command... reports) {
        Ledger ledger = withOneOrder();
        ledger.apply(route(5_000, 60), 0);
        List.of(reports).forEach(report -> ledger.apply(report, 0));
        return ledger;
    }

    @Property(seed = "4", tries = 500)
    void reportsInAnyOrderAndAnyNumberGiveOneResult(@ForAll long seed) {
        Random random = new Random(seed);
        List<Command> reports = new ArrayList<>(List.of(report(ChildState.WORKING, 0, List.of())));
        List<Execution> fills = new ArrayList<>();
        long filled = 0;
        while (filled < 100_00 && random.nextInt(5) > 0) {
            Execution fill = new Execution(
                    "x" + Sizes.text(filled),
                    5_000,
                    Sizes.of(1 + random.nextInt(100 - (int) Sizes.whole(filled))),
                    10_000);
            filled += fill.size();
            fills.add(fill);
            ChildState state = filled == 100_00 ? ChildState.FILLED : ChildState.WORKING;
            reports.add(report(state, Sizes.whole(filled), List.of(fill)));
            reports.add(report(
                    state, Sizes.whole(filled), List.copyOf(fills.subList(0, random.nextInt(fills.size() + 1)))));
        }
        reports.add(
                report(filled == 100_00 ? ChildState.FILLED : ChildState.CANCELLED, Sizes.whole(filled), List.of()));
        reports.addAll(List.copyOf(reports.subList(random.nextInt(reports.size()), reports.size())));
        Collections.shuffle(reports, random);
        Ledger ledger = withOneOrder();
        ledger.apply(route(5_000, 100), 0);

        for (Command report : reports) {
            ledger.apply(report, 0);
            assertThat(ledger.orders().byNumber(1).free()).isLessThanOrEqualTo(100_00 - filled);
        }

        Order order = ledger.orders().byNumber(1);
        assertThat(order.filled()).isEqualTo(filled);
        assertThat(order.free()).isEqualTo(100_00 - filled);
        assertThat(order.unsettledChildren()).isEmpty();
        assertThat(ledger.alerts()).isEmpty();
    }
}
