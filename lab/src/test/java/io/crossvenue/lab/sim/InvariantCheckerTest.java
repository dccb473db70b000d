package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Arrival;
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
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvariantCheckerTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "200, 2000000, 0", "0, 2000000, 1"})
    void aChildMayPayForSpeedOnlyIfItsTraderAsked(int asked, long paidMicros, int violations) {
        InvariantChecker checker = new InvariantChecker(Runs.campaign());

        checker.heard(finished(asked, paidMicros));

        assertThat(checker.findings(Map.of(), false).list())
                .filteredOn(violation -> violation.kind().equals("paid-for-speed-unasked"))
                .hasSize(violations);
    }

    private static Order finished(int asked, long paidMicros) {
        Ledger ledger = new Ledger(new OrderIds("TEST", 0), order -> {});
        Listing listing = new Listing("A", "C", Outcome.YES);
        FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
        DeskChange desk = new DeskChange.Together(List.of(
                new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, free))),
                new DeskChange.PutContracts(List.of(new Contract("C", "", List.of(listing)))),
                new DeskChange.PutTraders(List.of(new Trader("T", Role.TRADER, List.of(), Limits.UNSET)))));
        ledger.apply(new DeskCommand.Revise(new Revision(1, 0, "test", 0, desk)), 0);
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.IOC, 0)
                .with(OrderOptions.NONE.withPayForSpeed(asked));
        Arrival arrival = new Arrival(List.of(), "", 0, 0, List.of(), 0);
        ledger.apply(
                new Command.Submit(new OrderKey("T", "C", "a"), terms, new Command.Checked(0, Holding.NONE), arrival),
                1);
        long number = ledger.lastNumber();
        ledger.apply(
                new Command.Route(
                        number,
                        new Intent(listing, 5_200, 100_00, false, 0, 100, "", 0, false, 0, null, paidMicros, 0)),
                2);
        String child = ledger.orders().byNumber(number).children().get(0).id();
        List<Execution> fills = List.of(new Execution("x", 5_200, 100_00, 0));
        ledger.apply(new Command.Report(number, child, ChildState.FILLED, 100_00, fills, 0, ""), 3);
        return ledger.orders().byNumber(number);
    }
}
