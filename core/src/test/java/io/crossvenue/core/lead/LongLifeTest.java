package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.REJECTED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.Side.SELL;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No order wears out, or needs an operator, because the market was unkind. */
@Tag("slow")
class LongLifeTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void useTheDefaultLimits() {
        shard.change(new DeskChange.SetLimits("", Limits.DEFAULT));
    }

    @Test
    void aBidStepsAsideMoreOftenThanAnOrderCanHoldChildren() {
        shard.a.shows(true, 4_500, 1_000_000);
        long bid = shard.submit(on("A", terms(BUY, 1, 5_200, GTC)));
        for (int sell = 0; sell < Limits.CHILDREN_MAX + 100; sell++) {
            shard.a.reports(WORKING, 0);
            shard.waitMillis(5);
            shard.a.feedCatchesUp();

            shard.submit(terms(SELL, 10, 4_000, IOC));
            assertThat(shard.a.cancels).hasSize(sell + 1);
            shard.a.reports(CANCELLED, 0);
            shard.a.reports(FILLED, 10, new Execution("x" + sell, 4_500, 10_00, 0));
        }

        assertThat(shard.order(bid).children()).hasSizeLessThan(300);
        assertThat(shard.a.child().price()).isEqualTo(5_200);
    }

    @Test
    void aLargeCrowdStepsAsideInSeveralGoes() {
        shard.a.asks(5_500, 100_000);
        for (int i = 0; i < 1_200; i++) {
            shard.submit(on("A", terms(SELL, 1, 5_400, GTC)));
            shard.a.reports(WORKING, 0);
            shard.waitMillis(1);
        }

        long buy = shard.submit(terms(BUY, 100_000, 6_000, IOC));
        for (int told = 0, waited = 0;
                waited < 2_000 && shard.order(buy).children().isEmpty();
                waited++) {
            for (; told < shard.a.cancels.size(); told++) {
                shard.a.tells(shard.a.cancels.get(told).childId(), CANCELLED);
            }
            shard.waitMillis(1);
        }

        assertThat(shard.a.cancels).hasSize(1_200);
        assertThat(shard.order(buy).children()).hasSize(1);
    }

    @Test
    void anOrderThatChasesOffersWhichAreNeverThereSlowsDownAndGoesOn() {
        long order = chaseFor(3_600);
        assertThat(shard.b.orders).hasSizeBetween(2_600, 3_700);
        assertThat(shard.ledger.alerts())
                .singleElement()
                .matches(alert -> alert.text().contains("that its feed shows"));

        for (int before = shard.b.orders.size(), tenths = 0; tenths < 20 && shard.b.orders.size() == before; tenths++) {
            shard.waitMillis(100);
            answerOnA();
        }
        shard.b.reports(FILLED, 100, new Execution("x", 4_000, 100_00, 0));

        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void aCapThatAnOperatorSetHoldsItUntilThatIsLifted() {
        capAt(400);
        long order = chaseFor(300);
        assertThat(shard.order(order).hold()).isEqualTo(Hold.CHILD_CAP);
        assertThat(shard.order(order).childCount()).isEqualTo(400);

        capAt(0);
        shard.waitMillis(300);

        assertThat(shard.order(order).childCount()).isEqualTo(401);
    }

    @Test
    void rejectsSpendNoneOfAnImmediateOrdersCap() {
        capAt(3);
        shard.a.asks(4_000, 100);
        shard.b.asks(5_000, 100);

        shard.buy(IOC);
        for (int rejects = 0; rejects < 3; rejects++) {
            shard.a.reports(REJECTED, 0);
        }

        assertThat(shard.b.orders).extracting(VenueOrder::sizeHundredths).containsExactly(100_00L);
    }

    @Test
    void anOrderWithVeryManyFillsRestsOnWhileThereIsMemory() {
        long bid = shard.submit(on("A", terms(BUY, 20_000, 5_200, GTC)));

        for (int filled = 0; filled < 11_000; filled += 1_000) {
            Execution[] fills = IntStream.range(filled, filled + 1_000)
                    .mapToObj(n -> ScriptedVenue.fill("x" + n, 1))
                    .toArray(Execution[]::new);
            shard.a.reports(WORKING, filled + 1_000, fills);
        }

        assertThat(shard.order(bid).filled()).isEqualTo(11_000_00);
        assertThat(shard.order(bid).stop()).isNull();
    }

    @Test
    void aBustCostsNoMoreOnAnOrderWithVeryManyFills() {
        assertThat(bytesToBust100Of(20_000)).isLessThan(10 * bytesToBust100Of(200));
    }

    private long bytesToBust100Of(int fills) {
        long bid = shard.submit(on("A", terms(BUY, 30_000, 5_200, GTC)));
        List<Execution> all = IntStream.range(0, fills)
                .mapToObj(n -> ScriptedVenue.fill("x" + n, 1))
                .toList();
        shard.a.reports(WORKING, fills, all.toArray(Execution[]::new));
        Execution[] busts = all.stream()
                .limit(100)
                .map(fill -> ScriptedVenue.restated(fill, new Restatement("bust " + fill.execId(), true, 0)))
                .toArray(Execution[]::new);

        long bytes = Work.bytes(() -> shard.a.reports(WORKING, fills, busts));

        assertThat(shard.order(bid).netFilled()).isEqualTo(Sizes.of(fills - 100));
        return bytes;
    }

    @Test
    void anOrderWithVeryManyChildrenThatFilledGoesOnWhileThereIsMemory() {
        long bid = shard.submit(on("A", terms(BUY, 20_000, 5_200, GTC)));

        for (int child = 1; child <= 2 * (Limits.CHILDREN_MAX + 100); child++) {
            assertThat(shard.a.orders).hasSize(child);
            if (child % 2 == 0) {
                shard.a.reports(CANCELLED, 1, ScriptedVenue.fill("x" + child, 1));
            } else {
                shard.a.reports(CANCELLED, 0);
            }
            shard.waitMillis(1_000);
            shard.a.feedCatchesUp();
        }
        shard.a.reports(WORKING, 0);
        shard.amend(bid, new Amendment("larger", 30_000_00, 0));

        Order order = shard.order(bid);
        assertThat(order.status()).isEqualTo(Status.WORKING);
        assertThat(order.trimmed().children()).isGreaterThan(Limits.CHILDREN_MAX);
        assertThat(order.fills())
                .hasSize(Limits.CHILDREN_MAX + 100)
                .allMatch(fill -> order.child(fill.childId()) != null);
        assertThat(order.child(shard.a.orders.get(1_000).childId())).isNull();

        shard.shortOfMemory = true;
        shard.a.reports(WORKING, 1, ScriptedVenue.fill("last", 1));
        assertThat(shard.order(bid).stop()).isEqualTo(Stop.FILL_CAP);
    }

    /** A bid rests on A, and B shows an offer that no child finds. */
    private long chaseFor(int seconds) {
        long order = shard.restOnA();
        shard.b.asks(4_000, 100);
        for (int tenths = 0, missed = 0; tenths < 10 * seconds; tenths++) {
            shard.waitMillis(100);
            shard.b.feedCatchesUp();
            answerOnA();
            for (; missed < shard.b.orders.size(); missed++) {
                shard.waitMillis(1);
                shard.b.reports(CANCELLED, 0);
            }
            answerOnA();
        }
        return order;
    }

    private void answerOnA() {
        List<VenueOrder> cancels = shard.a.cancels;
        boolean cancelled =
                !cancels.isEmpty() && cancels.get(cancels.size() - 1).equals(shard.a.child());
        shard.a.reports(cancelled ? CANCELLED : WORKING, 0);
    }

    private void capAt(int children) {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, children)));
    }
}
