package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kalshi lists ended orders by when they were made, so its lists lack an old child that has just ended. */
@Tag("slow")
class KalshiOldChildrenTest {
    private static final int READS_PER_SEC = 30;

    private final Routers routers =
            Routers.onKalshi(1, Map.of("protocol", "kalshi", "messagesPerSec", 200, "queriesPerSec", READS_PER_SEC));

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 60})
    void cancelsThatARestoreHasLostStopTheDesk(int orders) {
        restLong(orders, Routers.RESTING);
        List<Storage.Image> backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        IntStream.range(0, orders).forEach(i -> routers.cancel("o" + i));

        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(20_000);

        assertThat(health().lostHistory()).contains("the log has no such cancel", "s before this start");
        assertThat(health().alerts()).noneMatch(alert -> alert.text().contains("somebody other than the router"));
    }

    @Test
    void aFillWhoseReportsAreLostIsFoundByTheNextList() {
        restLong(190, Routers.RESTING);
        routers.ask(front ->
                front.submit(Routers.key("best"), new Terms(Side.BUY, Outcome.YES, 100_00, 4_500, TimeInForce.GTC, 0)));
        showOthers(List.of(order("0.45", 5_000)), List.of());
        routers.runFor(5_000);

        routers.play(new VenueEvent.FeedFreeze(0.3));
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_REPORT, 1), 0.2));
        showOthers(List.of(), List.of(order("0.45", 100)));
        showOthers(List.of(order("0.45", 5_000)), List.of());
        routers.runFor(5_000);

        assertThat(routers.order("best").filled()).isEqualTo(100_00);
    }

    @Test
    void childrenThatExpireInABreakAreSettledByAListThatReachesBack() {
        long expiry = routers.venue.loop().wallMicros() + 40_000_000;
        restLong(1_200, new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, expiry));

        routers.play(new VenueEvent.Cut(25.0));
        routers.runFor(40_000);

        assertThat(health().openOrders()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKillOnANewSessionKeepsItsPaceAndTheLimitOnReads(boolean failover) {
        restLong(1_500, Routers.RESTING);
        routers.play(new VenueEvent.Cut(1.0));
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, true)));
        if (failover) {
            routers.leader().host.kill();
        }
        long readsBefore = reads();

        routers.runFor(8_000);

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(reads() - readsBefore).isLessThan(8 * READS_PER_SEC);
    }

    @Test
    void oldChildrenThatFillInABreakAreFoundBehindThousandsOfNewerOrders() {
        Routers busy = Routers.onKalshi(1, Map.of("protocol", "kalshi", "queriesPerSec", 12));
        IntStream.range(0, 4).forEach(i -> busy.rest("old" + i));
        for (int i = 0; i < 8_000; i++) {
            OrderKey key = Routers.key("new" + i);
            busy.ask(front -> front.submit(key, Routers.buy(1)));
        }
        busy.runFor(20_000);

        busy.play(new VenueEvent.Cut(2.0));
        busy.offerAt("0.01");
        busy.runFor(17_000);

        assertThat(IntStream.range(0, 4)).allMatch(i -> busy.order("old" + i).filled() == 100_00);
    }

    /** Until two lists have passed. */
    private void restLong(int orders, Terms terms) {
        for (int i = 0; i < orders; i++) {
            OrderKey key = Routers.key("o" + i);
            routers.ask(front -> front.submit(key, terms));
            routers.runFor(5);
        }
        routers.await(() -> routers.liveAtVenue() == orders);
        routers.runFor(15_000);
    }

    private void showOthers(List<OtherOrders.Order> bids, List<OtherOrders.Order> asks) {
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", new OtherOrders(bids, asks)));
    }

    private static OtherOrders.Order order(String price, long size) {
        return new OtherOrders.Order(new BigDecimal(price), size);
    }

    private long reads() {
        return routers.venueRecord()
                .lines()
                .filter(line -> line.contains("\"query\"") || line.contains("\"massStatus\""))
                .count();
    }

    private ShardHealth health() {
        return routers.ask(front -> front.health(0));
    }
}
