package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.audit.Violations;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The limit is 500. Contracts whose names are equally long share a shard. */
class LossCheckTest {
    private static final LossCount BREACHED = LossCount.FIRST.breached(1, 501);

    private final Ledger ledger = new Ledger(new OrderIds("TEST", 0), order -> {});

    LossCheckTest() {
        DeskChange desk = new DeskChange.Together(List.of(
                new DeskChange.PutContracts(
                        List.of(new Contract("C", "", List.of()), new Contract("FAR", "", List.of()))),
                new DeskChange.PutTraders(List.of(new Trader("T", Role.TRADER, List.of(), Limits.UNSET)))));
        ledger.apply(new DeskCommand.Revise(new Revision(1, 0, "test", 0, desk)), 0);
    }

    @Test
    void aLossOverTheLimitNeedsABreach() {
        assertThat(kinds(Role.TRADER, LossCount.FIRST, 501)).containsExactly("breach-missed");
        assertThat(kinds(Role.TRADER, LossCount.FIRST, 500)).isEmpty();
        assertThat(kinds(Role.TRADER, BREACHED, 501)).isEmpty();
        assertThat(kinds(Role.BROKER, LossCount.FIRST, 501)).isEmpty();
    }

    @Test
    void aBreachNeedsALossOverTheLimitAndATraderWhoIsNoBroker() {
        LossCount onceLifted = new LossCount(1, List.of(), 0, 0, 1);

        assertThat(kinds(Role.TRADER, LossCount.FIRST.breached(1, 500), 500)).containsExactly("breach-invented");
        assertThat(kinds(Role.TRADER, onceLifted.breached(2, 500), 500)).containsExactly("breach-invented");
        assertThat(kinds(Role.BROKER, BREACHED, 501)).containsExactly("breach-invented");
    }

    @Test
    void aBreachNeedsATrueLoss() {
        assertThat(kinds(Role.TRADER, BREACHED, 500)).containsExactly("breach-invented");
    }

    @Test
    void aStoppedOrderNeedsABreach() {
        assertThat(kinds(Role.TRADER, LossCount.FIRST, 0, stop(submit("C")))).containsExactly("breach-invented");
    }

    @Test
    void nothingOpensOnAShardThatHasStoppedAnOrder() {
        Order earlier = submit("C");
        Order stopped = stop(submit("C"));

        assertThat(kinds(Role.TRADER, BREACHED, 501, earlier, stopped, submit("FAR")))
                .isEmpty();
        assertThat(kinds(Role.TRADER, BREACHED, 501, stopped, submit("C"))).containsExactly("breach-ignored");
    }

    private static List<String> kinds(Role role, LossCount count, long lossMicros, Order... orders) {
        Violations violations = new Violations();
        new LossCheck.Judge(500, String::length, violations, happening -> {})
                .trader(
                        new Trader("T", role, List.of(), Limits.UNSET, 0, count),
                        lossMicros,
                        lossMicros,
                        List.of(orders));
        return violations.list().stream().map(Report.Violation::kind).toList();
    }

    private Order submit(String contract) {
        OrderKey key = new OrderKey("T", contract, "o" + ledger.lastNumber());
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTC, 0);
        Arrival arrival = new Arrival(List.of(), "", 0, 0, List.of(), 0);
        ledger.apply(new Command.Submit(key, terms, new Command.Checked(0, Holding.NONE), arrival), 1);
        return ledger.orders().byNumber(ledger.lastNumber());
    }

    private Order stop(Order order) {
        ledger.apply(new OrderEdit.StopOrder(order.number(), Stop.LOSS_LIMIT, ""), 2);
        return ledger.orders().byNumber(order.number());
    }
}
