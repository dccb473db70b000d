package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A killed trader holds 100, and its bot goes on calling while an operator closes that. */
class OperatorsCloseTest {
    private static final Trader OPERATOR = new Trader("olga", Role.OPERATOR, List.of(), Limits.UNSET);
    private static final OrderRef CLOSE = new OrderRef.ByKey(key("close"));
    private static final Terms OFFER = new Terms(
            Side.SELL, Outcome.YES, 100_00, 9_000, TimeInForce.GTC, 0, OrderOptions.NONE.withReduceOnly(true));

    private final Routers routers = Routers.trading(1);

    @BeforeEach
    void buyAndBeKilled() {
        routers.trade("bought", 100);
        change(new DeskChange.PutTraders(List.of(OPERATOR)));
        setKill(true);
    }

    @Test
    void theBotsBarsDoNotKeepItOut() {
        long decidedMicros = routers.world.wallMicros();
        cancelAll();
        routers.ask(front -> front.cancelOrBar(key("close")));
        routers.refusal(routers.send(front -> front.ruleOut(Routers.EPOCH, key("close"), null, null)));

        close(decidedMicros);
    }

    @Test
    void norDoesItsMessageRate() {
        change(new DeskChange.PutTraders(
                List.of(new Trader(ANN.name(), Role.TRADER, ANN.keyHashes(), new Limits(0, 0, 0, 0, 1, 0)))));
        routers.refusal(routers.send(front -> front.submit(key("a"), Routers.RESTING)));
        assertThat(routers.refusal(routers.send(front -> front.submit(key("b"), Routers.RESTING))))
                .isEqualTo(Refusal.Kind.TOO_FAST);

        close(routers.world.wallMicros());

        assertThat(routers.ask(front -> front.amend(OPERATOR, CLOSE, new Amendment("less", 50_00, 0)))
                        .changed())
                .isTrue();
    }

    @Test
    void anOperatorCanNarrowATradersOwnOrderAndNotWidenIt() {
        setKill(false);
        routers.rest("bid");
        OrderRef bid = new OrderRef.ByKey(key("bid"));

        assertThat(List.of(new Amendment("more", 1_000_00, 0), new Amendment("dearer", 0, 7_000)))
                .map(wider -> routers.refusal(routers.send(front -> front.amend(OPERATOR, bid, wider))))
                .containsOnly(Refusal.Kind.NOT_ALLOWED);
        assertThat(routers.ask(front -> front.amend(OPERATOR, bid, new Amendment("less", 50_00, 3_900)))
                        .changed())
                .isTrue();
    }

    @Test
    void onlyAnOperatorCanChangeIt() {
        close(routers.world.wallMicros());

        cancelAll();
        assertThat(List.of(
                        routers.send(front -> front.cancel(ANN, CLOSE)),
                        routers.send(front -> front.cancelOrBar(key("close"))),
                        routers.send(front -> front.amend(ANN, CLOSE, new Amendment("less", 1_00, 0)))))
                .allMatch(answer -> routers.refused(answer).code() == RefusalCode.KILL_SWITCH);
        assertThat(routers.order("close").stop()).isNull();

        assertThat(routers.ask(front -> front.cancel(OPERATOR, CLOSE)).order().stop())
                .isEqualTo(Stop.OPERATOR);
    }

    @Test
    void untilTheSwitchIsOff() {
        close(routers.world.wallMicros());
        setKill(false);

        cancelAll();

        assertThat(routers.order("close").stop()).isEqualTo(Stop.TRADER);
    }

    private void close(long decidedMicros) {
        assertThat(routers.ask(front -> front.closeFor(
                                OPERATOR.name(),
                                key("close"),
                                OFFER,
                                front.now().decidedAt(decidedMicros)))
                        .changed())
                .isTrue();
    }

    private void cancelAll() {
        routers.ask(front -> front.cancelAll(OrderSelection.allOf(ANN.name()), front.now()));
        routers.runFor(500);
    }

    private void setKill(boolean on) {
        change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, ANN.name()), on));
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }
}
