package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.crossvenue.virtual.Storage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Races on Kalshi's protocol, each beside a control that leaves the race out. */
class KalshiRacesTest {
    @Nested
    class CancelThatARestoreForgot {
        private final Routers routers = Routers.onKalshi(1);

        @Test
        void endsItsOrder() {
            restoreAndExpectTheEnd(backUpAndCancel());
        }

        @Test
        void endsItsOrderThoughItsGroupWasTriggeredLater() {
            List<Storage.Image> backups = backUpAndCancel();
            routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ORDER, 1), 0.1));
            routers.ask(front -> front.submit(Routers.key("lost"), Routers.RESTING));
            routers.runFor(200);
            routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(Routers.key("lost"))));
            routers.runFor(5_000);
            assertThat(routers.venueRecord()).contains("groupTriggered");

            restoreAndExpectTheEnd(backups);
        }

        private List<Storage.Image> backUpAndCancel() {
            routers.runFor(10_000);
            routers.rest("resting");
            routers.runFor(15_000);
            List<Storage.Image> backups = routers.nodes.stream()
                    .map(node -> node.machine.disk().copy())
                    .toList();
            routers.cancel("resting");
            routers.runFor(2_000);
            return backups;
        }

        private void restoreAndExpectTheEnd(List<Storage.Image> backups) {
            assertThat(routers.liveAtVenue()).isZero();
            routers.nodes.forEach(node -> node.machine.powerOff());
            routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
            routers.nodes.forEach(Routers.Node::start);
            routers.runFor(20_000);

            Order order = routers.order("resting");
            assertThat(order.isFinal()).as("ended").isTrue();
            assertThat(order.children()).hasSize(1);
        }
    }

    /** At 0.58 the old fee is 1.7 cents a contract and the new one 3.4, so a limit of 0.60 allows only the old. */
    @Nested
    class ScheduledFee {
        private static final long CACHED_MICROS = 4_000_000;

        private final Routers routers = Routers.onKalshi(1);
        private final long changeMicros = routers.world.wallMicros() + 30_000_000;

        @Test
        void outlastsACachedRead() {
            passTheChange();

            expectTheNewFee();
        }

        @Test
        void outlastsAReconnection() {
            passTheChange();
            reconnect();

            expectTheNewFee();
        }

        private void passTheChange() {
            KalshiFront.rewriteAnswers(routers, this::withTheChange);
            reconnect();
            routers.runFor(20_000);
            assertThat(routers.trade("before", 100).filled()).isEqualTo(100_00);
            routers.await(() -> routers.world.wallMicros() > changeMicros + 300_000);
            assertThat(routers.trade("just after", 100).filled()).isZero();
        }

        private String withTheChange(String answer) {
            long sinceMicros = routers.world.wallMicros() - changeMicros;
            String read = answer.replaceFirst(
                    "\"fee_multiplier\":[0-9.]+", "\"fee_multiplier\":" + (sinceMicros < CACHED_MICROS ? 1 : 2));
            String changes = """
                    "series_fee_change_arr":
                     [{"series_ticker": "SIM", "fee_type": "quadratic", "fee_multiplier": 2, "scheduled_ts": "%s"}]""".formatted(KalshiJson.timeText(changeMicros));
            return sinceMicros < 0 ? read.replace("\"series_fee_change_arr\":[]", changes) : read;
        }

        private void reconnect() {
            routers.restartVenueWith(Map.of("protocol", "kalshi"));
            routers.offerAt("0.58");
        }

        private void expectTheNewFee() {
            routers.runFor(10_000);
            Order order = routers.trade("later", 100);
            assertThat(order.filled()).isZero();
        }
    }

    /** An offer at birch gives the router a reason of its own to cancel the child at Kalshi. */
    @Nested
    class CancelByHandInABreak {
        private final Routers routers = Routers.onKalshi(
                1, Map.of("protocol", "kalshi", "latencyMs", Map.of("median", 60, "p99", 60)), "birch");
        private final AtomicBoolean readShowedTheCancel = new AtomicBoolean();

        @Test
        void endsItsOrder() {
            cancelByHandInABreak();
            routers.runFor(12_000);

            offerAtBirchAndExpectTheEnd();
        }

        @Test
        void endsItsOrderThoughAnOfferComesInTheBreak() {
            cancelByHandInABreak();

            offerAtBirchAndExpectTheEnd();
        }

        @Test
        void endsItsOrderThoughAnOfferComesJustAfterAReadShowsIt() {
            cancelByHandInABreak();
            routers.await(readShowedTheCancel::get);

            offerAtBirchAndExpectTheEnd();
        }

        private void cancelByHandInABreak() {
            Kill birch = new Kill(Kill.Scope.VENUE, "birch");
            routers.startBirch();
            routers.runFor(10_000);
            routers.ask(front -> front.change("ops", new DeskChange.SetKill(birch, true)));
            routers.rest("resting");
            routers.ask(front -> front.change("ops", new DeskChange.SetKill(birch, false)));
            routers.runFor(10_000);
            assertThat(routers.order("resting").children()).hasSize(1);
            assertThat(routers.liveAtVenue()).isOne();

            KalshiFront.rewriteAnswers(routers, answer -> {
                if (answer.contains("\"status\":\"canceled\"")) {
                    readShowedTheCancel.set(true);
                }
                return answer;
            });
            routers.play(new VenueEvent.Cut(2.0));
            routers.runFor(300);
            routers.play(new VenueEvent.CancelByHand(null));
        }

        private void offerAtBirchAndExpectTheEnd() {
            PlainVenues.offer(routers.birch, "C0", "0.39");
            routers.await(() -> routers.order("resting").isFinal());

            Order order = routers.order("resting");
            assertThat(order.filled()).isZero();
            assertThat(order.stop()).isEqualTo(Stop.OPERATOR);
        }
    }

    /** A session has 64 connections for its writes, and each is busy for a round trip, which outlasts these orders. */
    @Nested
    class ChildOfAShortLivedOrder {
        private static final long ONE_WAY_MS = 50;
        private static final long LIFE_MS = 80;

        private final Routers routers = Routers.onKalshi(1);

        @Test
        void leavesByItsExpiry() {
            expectNoLateChildInABurstOf(50);
        }

        @Test
        void leavesByItsExpiryOrNeverIfItWaitsForAConnection() {
            expectNoLateChildInABurstOf(100);
        }

        private void expectNoLateChildInABurstOf(int orders) {
            routers.nodes.forEach(node ->
                    node.machine.setQualityTo(routers.world.machine("alder"), LinkQuality.ofMillis(ONE_WAY_MS, 0)));
            routers.runFor(10_000);
            long expiry = routers.world.wallMicros() + LIFE_MS * 1_000;
            Terms terms = new Terms(Side.BUY, Outcome.YES, 10_00, 6_000, TimeInForce.GTD, expiry);
            for (int i = 0; i < orders; i++) {
                OrderKey key = Routers.key("o" + i);
                var unused = routers.send(front -> front.submit(key, terms));
            }

            routers.runFor(LIFE_MS + ONE_WAY_MS);
            long leftInTime = routers.childrenAtVenue();
            assertThat(leftInTime).isPositive();
            routers.runFor(5_000);

            long leftLate = routers.childrenAtVenue() - leftInTime;
            assertThat(leftLate).isZero();
        }
    }
}
