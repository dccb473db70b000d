package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueEvent;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A child gets more fills, unheard, than its venue's connection could carry in one answer. */
@Tag("slow")
class ManyFillsTest {
    private static final int FILLS = 45_000;

    private final Routers routers = Routers.trading(1);

    @Test
    void everyFillIsFetchedAndTheOrderStops() {
        Order order = afterFills(FILLS);

        assertThat(order.isFinal()).isTrue();
        assertThat(order.stop()).isEqualTo(Stop.FILL_CAP);
        assertThat(order.filled()).isEqualTo(Sizes.of(FILLS));
        assertThat(order.fills().stream().map(Fill::execId).distinct().count()).isEqualTo(FILLS);
        assertThat(routers.venue.stats().queries()).isBetween(FILLS / 1_024L, 150L);
    }

    @Test
    void anOrderThatTheHeapHasRoomForRestsOnThroughATakeover() {
        Order order = afterFills(40_000);
        assertThat(order.stop()).isNull();

        Routers.Node first = routers.leader();
        first.host.kill();
        routers.await(() -> routers.leader() != first);
        first.start();
        routers.awaitReady();
        routers.cancel("o");

        assertThat(routers.order("o").fills()).hasSize(40_000).isEqualTo(order.fills());
    }

    @Test
    void anOrderWithAChildForEachFillOutlivesATakeoverAndIsCorrectedInTheArchive() {
        routers.nodes.forEach(node -> node.machine.setHeapBytes(2L << 30));
        Terms plain = new Terms(Side.BUY, Outcome.YES, 50_000_00, 4_000, TimeInForce.IOC, 0);
        routers.ask(front -> front.submit(key("o"), plain.with(plain.options().withWorkForMillis(600_000))));
        sellOneAtATime(6_500);

        Routers.Node first = routers.leader();
        first.host.kill();
        routers.await(() -> routers.leader() != first);
        first.start();
        routers.awaitReady();
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.BUST, 1), null));
        sellOneAtATime(1);
        routers.cancel("o");
        assertThat(routers.order("o").corrections()).isEmpty();
        routers.runFor(20_000);

        Order order = routers.order("o");
        assertThat(order.stop()).isEqualTo(Stop.TRADER);
        assertThat(order.fills().stream().map(Fill::childId).distinct().count())
                .isEqualTo(routers.venue.stats().fills())
                .isGreaterThan(6_500);
        assertThat(order.netFilled()).isEqualTo(order.filled() - 1_00);
    }

    private void sellOneAtATime(int times) {
        OtherOrders one = new OtherOrders(List.of(), List.of(new OtherOrders.Order(new BigDecimal("0.40"), 1)));
        for (int sold = 0; sold < times; sold++) {
            long before = routers.venue.stats().fills();
            routers.venue.loop().execute(() -> routers.venue.setBook("C0", one));
            routers.await(() -> routers.venue.stats().fills() > before);
        }
    }

    /** Children that have not filled are asked about first, and so make long answers seem unlikely. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1500, true"})
    void theFillsOfManyChildrenAreAllFetched(int unfilled, boolean cancelled) {
        int orders = unfilled + 200;
        for (int n = 0; n < orders; n++) {
            OrderKey key = key("o" + n);
            Terms resting = new Terms(Side.BUY, Outcome.YES, 500_00, n < unfilled ? 3_000 : 4_000, TimeInForce.GTC, 0);
            routers.ask(front -> front.submit(key, resting));
        }
        routers.await(() -> routers.liveAtVenue() == orders);

        sellUnheard(200 * 500);
        if (cancelled) {
            routers.runFor(50);
            routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, true)));
        }
        routers.runFor(30_000);

        assertThat(routers.venue.stats().fills()).isEqualTo(200 * 500);
        assertThat(IntStream.range(0, orders)
                        .mapToLong(n -> routers.order("o" + n).filled())
                        .sum())
                .isEqualTo(Sizes.of(200 * 500));
    }

    private Order afterFills(int singles) {
        routers.nodes.forEach(node -> node.machine.setHeapBytes(1L << 30));
        Terms resting = new Terms(Side.BUY, Outcome.YES, 50_000_00, 4_000, TimeInForce.GTC, 0);
        routers.ask(front -> front.submit(key("o"), resting));
        routers.runFor(100);
        sellUnheard(singles);
        routers.runFor(10_000);
        return routers.order("o");
    }

    private void sellUnheard(int singles) {
        routers.play(new VenueEvent.Cut(0.5));
        List<OtherOrders.Order> ones = Collections.nCopies(singles, new OtherOrders.Order(new BigDecimal("0.40"), 1));
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", new OtherOrders(List.of(), ones)));
    }
}
