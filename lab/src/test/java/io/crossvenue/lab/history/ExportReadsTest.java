package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The reads by which an export knows that it lacks nothing. */
class ExportReadsTest {
    @Test
    void aSpanIsNotWholeFromItsVenuesCutUntilTheFillMadeMeanwhileIsBooked() {
        Routers routers = Routers.trading(1);
        routers.rest("o");
        long beforeCut = now(routers);
        routers.runFor(1_500);
        routers.ask(front -> front.checkHeard("", beforeCut).thenApply(unused -> true));

        routers.play(new VenueEvent.Cut(8.0));
        routers.offerAt("0.01");
        routers.runFor(100);
        long afterFill = now(routers);

        int refusals = 0;
        while (!heard(routers, ANN.name(), afterFill)) {
            assertThat(++refusals).isLessThan(2_000);
            routers.runFor(10);
        }
        assertThat(routers.order("o").filled()).isPositive();
        assertThat(refusals).isPositive();
    }

    @Test
    void onlyATradersOwnChildrenFromBeforeItsEndHoldASpanBack() {
        Routers routers = Routers.trading(1);
        long beforeOrder = now(routers);
        routers.runFor(1_000);
        routers.rest("o");
        routers.play(new VenueEvent.Cut(60.0));
        routers.runFor(5_000);

        assertThat(heard(routers, "", now(routers))).isFalse();
        assertThat(heard(routers, "", beforeOrder)).isTrue();
        assertThat(heard(routers, "someone else", now(routers) - 1_000_000)).isTrue();
        assertThat(heard(routers, "someone else", now(routers) + 1_000_000)).isFalse();
    }

    @Test
    void aChildThatWasSettledByHandHoldsItsTradersSpanBackUntilItsVenueAnswers() {
        Routers routers = Routers.trading(1);
        String child = routers.rest("o").children().get(0).id();
        routers.play(new VenueEvent.Cut(20.0));
        routers.offerAt("0.01");
        routers.runFor(10_000);
        routers.ask(front -> front.settleByHand("ops", child, List.of(), "by phone", false, Timing.NONE));
        long end = now(routers);
        routers.runFor(3_000);

        assertThat(heard(routers, "", end)).isFalse();
        assertThat(heard(routers, ANN.name(), end)).isFalse();
        assertThat(heard(routers, "someone else", end)).isTrue();

        routers.await(() -> heard(routers, "", end));
        assertThat(routers.order("o").netFilled()).isEqualTo(100_00);
    }

    @Test
    void aCursorIsRefusedOnceAnOrderThatEndedAfterItHasBeenRemoved() {
        Routers routers = Routers.keepingOrdersFor(3, 3_000);
        Cursor before = routers.ask(Front::booked);
        Order order = routers.trade("o", 5);
        Cursor after = routers.ask(Front::booked);
        routers.runFor(2_000);
        assertThat(routers.ask(front -> front.finishedOrders(ANN.name(), before, 10, true))
                        .orders())
                .containsExactly(order);

        routers.runFor(10_000);

        assertThatThrownBy(() -> routers.ask(front -> front.finishedOrders(ANN.name(), before, 10, true)))
                .hasMessageContaining("no longer kept");
        assertThat(routers.ask(front -> front.finishedOrders("", after, 10, true))
                        .orders())
                .isEmpty();
    }

    private static boolean heard(Routers routers, String owner, long beforeMicros) {
        return routers.ask(front -> front.checkHeard(owner, beforeMicros).handle((saved, refusal) -> refusal == null));
    }

    private static long now(Routers routers) {
        return routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros()));
    }
}
