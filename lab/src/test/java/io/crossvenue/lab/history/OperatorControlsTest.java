package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.plan.Quote;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a trader is shown of an operator's doing. */
class OperatorControlsTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void anOrderSaysWhoCancelledIt() {
        Trader operator = new Trader("ops", Role.OPERATOR, List.of("hash"), Limits.UNSET);
        change(new DeskChange.PutTraders(List.of(operator)));
        routers.rest("own");
        String id = routers.rest("pulled").id();

        routers.cancel("own");
        routers.ask(front -> front.cancel(operator, new OrderRef.ById(id)));

        assertThat(routers.order("own").stop()).isEqualTo(Stop.TRADER);
        assertThat(routers.order("pulled").stop()).isEqualTo(Stop.OPERATOR);
    }

    @Test
    void aQuoteObeysKillSwitches() {
        change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "alder"), true));
        assertThat(quote(10).legs()).isEmpty();

        change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "ann"), true));
        assertThatThrownBy(() -> quote(10)).hasMessageContaining("the kill switch is on");
    }

    @Test
    void aQuoteObeysLimitsAndCountsArchivedFills() {
        routers.trade("held", 60);
        routers.runFor(3_000);
        change(new DeskChange.SetLimits("ann", new Limits(50, 0, 0, 100, 0, 0)));

        assertThat(quote(40).legs()).extracting(Quote.Leg::size).containsExactly(40_00L);
        assertThatThrownBy(() -> quote(41)).hasMessageContaining("could reach 101");
        assertThatThrownBy(() -> quote(51)).hasMessageContaining("size is over the limit of 50");

        change(new DeskChange.SetLimits("ann", new Limits(0, 0, 500, 0, 0, 0)));
        assertThatThrownBy(() -> quote(1)).hasMessageContaining("limit is further than 0.05");
    }

    private Quote quote(long size) {
        return routers.ask(front -> front.quote(Routers.ANN.name(), "C0", buy(size)));
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("", change));
    }
}
