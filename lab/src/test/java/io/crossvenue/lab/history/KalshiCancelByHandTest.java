package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Stop;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A child that a person cancels at Kalshi ends its order, whatever the router is doing just then. */
@Tag("slow")
class KalshiCancelByHandTest {
    enum Trouble {
        NONE,
        LATE_ANSWER,
        LOST_ANSWER,
        RECONNECTION,
        FAILOVER,
        PAUSED_LEADER,
        RESTORE,
        LOST_CHILD_IN_ITS_GROUP
    }

    private Routers routers;
    private boolean cancelledByHand;

    /** The router's cancel takes about 10 ms to arrive, so the person comes before it, about then, or well after it. */
    @ParameterizedTest
    @EnumSource
    void itsOrderEndsThoughTheRouterIsAmendingIt(Trouble trouble) {
        int cancelled = 0;
        for (int afterMillis : new int[] {0, 8, 30, 600}) {
            routers = Routers.onKalshi(
                    afterMillis * 100L, Map.of("protocol", "kalshi", "latencyMs", Map.of("median", 10, "p99", 20)));
            routers.runFor(3_000);
            routers.rest("resting");
            routers.runFor(1_000);
            cancelledByHand = false;

            Runnable strike = prepare(trouble);
            routers.venue.loop().schedule(afterMillis * 1_000_000L, this::cancelByHand);
            OrderRef order = new OrderRef.ByKey(Routers.key("resting"));
            var unused = routers.send(front -> front.amend(Routers.ANN, order, new Amendment("lower", 0, 3_900)));
            routers.runFor(1);
            strike.run();
            routers.runFor(12_000);

            if (cancelledByHand) {
                cancelled++;
                assertThat(routers.order("resting").isFinal())
                        .as("after %d ms", afterMillis)
                        .isTrue();
                assertThat(routers.liveAtVenue()).isZero();
            }
        }
        assertThat(cancelled).isPositive();
    }

    /** Kalshi's stream gives such a child the same two times as one that never rested. */
    @Test
    void itsOrderEndsThoughTheChildCameInTheSameMillisecond() {
        routers = Routers.onKalshi(1);
        routers.runFor(10_000);
        routers.venue.loop().execute(this::cancelTheNextChildByHand);

        routers.ask(front -> front.submit(Routers.key("resting"), Routers.RESTING));
        routers.runFor(5_000);

        Order order = routers.order("resting");
        assertThat(order.children()).hasSize(1);
        assertThat(order.stop()).isEqualTo(Stop.OPERATOR);
    }

    private void cancelTheNextChildByHand() {
        cancelByHand();
        if (!cancelledByHand) {
            routers.venue.loop().schedule(10_000, this::cancelTheNextChildByHand);
        }
    }

    private void cancelByHand() {
        cancelledByHand = routers.liveAtVenue() > 0;
        routers.venue.play(new VenueEvent.CancelByHand(null));
    }

    /** Returns what strikes once the amendment is on its way. */
    private Runnable prepare(Trouble trouble) {
        Routers.Node leader = routers.leader();
        return switch (trouble) {
            case NONE -> () -> {};
            case LATE_ANSWER -> () -> spell(Fault.LATE_REPORT);
            case LOST_ANSWER -> () -> spell(Fault.LOST_REPORT);
            case RECONNECTION -> () -> routers.play(new VenueEvent.Cut(1.0));
            case FAILOVER -> leader.host::kill;
            case PAUSED_LEADER ->
                () -> {
                    leader.host.pause();
                    routers.runFor(2_000);
                    leader.host.resume();
                };
            case RESTORE -> {
                List<Storage.Image> backups = routers.nodes.stream()
                        .map(node -> node.machine.disk().copy())
                        .toList();
                yield () -> {
                    routers.nodes.forEach(node -> node.machine.powerOff());
                    routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
                    routers.nodes.forEach(Routers.Node::start);
                };
            }
            case LOST_CHILD_IN_ITS_GROUP -> {
                spell(Fault.LOST_ORDER);
                routers.ask(front -> front.submit(Routers.key("lost"), Routers.RESTING));
                routers.runFor(1_000);
                yield () -> {};
            }
        };
    }

    private void spell(Fault fault) {
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(fault, 1), 0.1));
    }
}
