package io.crossvenue.router.rehearsal;

import static io.crossvenue.core.Time.MILLIS;

import io.crossvenue.adapter.StandInVenue;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A broker whose customers buy a contract and are paid for it. Results are rare, so a router's first would otherwise link its
 * code and interpret a whole slice of customers while orders wait. See journal/brokers-customers.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The settlements tell what came of each call.
final class RehearsedBroker {
    private static final String NAME = "broker";
    private static final String CONTRACT = "C1";

    // Together they are enough for the quick compiler to take up the code that pays a customer.
    private static final int CUSTOMERS = 40;
    private static final int RESULTS = 10;

    private static final long STEP_NS = 20 * MILLIS;

    private RehearsedBroker() {}

    /**
     * Returns the number of settlements.
     *
     * @param runFor lets so many nanoseconds pass
     */
    static long play(Front front, LongConsumer runFor) {
        front.change(NAME, new DeskChange.PutTraders(List.of(new Trader(NAME, Role.BROKER, List.of(), Limits.UNSET))));
        runFor.accept(STEP_NS);
        for (int customer = 0; customer < CUSTOMERS; customer++) {
            OrderOptions options = OrderOptions.NONE.withAccount("A" + customer);
            int limit = StandInVenue.MID_PRICE + 2_000;
            front.submit(
                    new OrderKey(NAME, CONTRACT, "o" + customer),
                    new Terms(Side.BUY, Outcome.YES, Sizes.of(1), limit, TimeInForce.IOC, 0, options));
            runFor.accept(STEP_NS / 4);
        }
        for (int result = 0; result < RESULTS; result++) {
            runFor.accept(STEP_NS);
            Payout payout = new Payout(CONTRACT, Payout.ALL_VENUES, result * 1_000, false, 0);
            front.change(NAME, new DeskChange.Resolve(List.of(payout)));
        }
        runFor.accept(STEP_NS);
        var ends = front.settlementsAt(List.of());
        runFor.accept(STEP_NS);
        return ends.getNow(List.of()).stream()
                .mapToLong(run -> run.end().number())
                .sum();
    }
}
