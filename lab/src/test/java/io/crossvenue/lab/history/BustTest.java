package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.archive.ArchiveEvent;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A venue takes a fill back two or three seconds after it, when its order has left memory. */
class BustTest {
    private static final Faults BUSTS = Faults.NONE.with(Fault.BUST, 1);

    @Test
    void aBustOfAnArchivedOrderReachesReadsListsStreamsAndAlertsOnce() {
        Routers routers = Routers.trading(1);
        Order ended = tradeWith(routers, BUSTS.with(Fault.REPEATED_REPORT, 1));
        Order later = routers.trade("later", 5);
        routers.runFor(8_000);

        Order busted = routers.order("o");
        assertThat(busted.corrections()).extracting(Correction::sizeChange).containsExactly(-40_00L);
        assertThat(busted)
                .usingRecursiveComparison()
                .ignoringFields("corrections", "end", "version", "updatedAtMicros")
                .isEqualTo(ended);
        assertThat(busted.ended()).isEqualTo(ended.ended());
        assertThat(routers.trade("o", 40)).isEqualTo(busted);
        assertThat(routers.allPages((front, from) -> front.orders(ANN.name(), false, from, 1)))
                .containsExactly(later, busted);
        assertThat(streamAfter(routers, later.version())).containsExactly(busted);
        assertThat(streamAfter(routers, 0)).containsExactly(later, busted);
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .extracting(Note::text)
                .singleElement()
                .asString()
                .contains("bust of alder-1", "40 at 0.50");
    }

    @Test
    void aBustWhoseReportIsLostInAFailoverMovesThePositionOnEveryReplica() {
        Routers routers = Routers.trading(2);
        routers.ask(front -> front.change("ops", new DeskChange.SetLimits(ANN.name(), new Limits(0, 0, 0, 100, 0, 0))));
        routers.trade("kept", 30);
        tradeWith(routers, BUSTS);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_REPORT, 1), 4.0));
        assertRoom(routers, 30);

        Routers.Node first = routers.leader();
        first.host.kill();
        routers.await(() -> routers.leader() != first);
        routers.runFor(1_000);
        routers.await(() -> !routers.order("o").corrections().isEmpty());
        assertRoom(routers, 70);

        first.start();
        for (int round = 0; round < 3; round++) {
            routers.awaitReady();
            routers.runFor(2_000);
            assertRoom(routers, 70);
            Routers.Node leader = routers.leader();
            leader.host.kill();
            routers.runFor(1_000);
            leader.start();
        }
    }

    @Test
    void aCorrectedOrderOutlivesItsFirstVersionInTheArchive() {
        Routers routers = Routers.keepingOrdersFor(3, 3_000);
        tradeWith(routers, BUSTS);

        routers.runFor(4_800);

        assertThat(routers.allPages((front, from) -> front.allFinishedOrders(0, from, 10)))
                .singleElement()
                .isEqualTo(routers.order("o"))
                .matches(order -> order.netFilled() == 0);
    }

    @Test
    void aBustThatWasInAnAcceptedGapOfTheArchiveIsBookedAgain() {
        Routers routers = Routers.trading(1);
        tradeWith(routers, BUSTS);
        routers.runFor(1_200);
        assertThat(routers.order("o").netFilled()).isEqualTo(40_00);
        List<FolderBackup> archives = routers.nodes.stream()
                .map(node -> FolderBackup.of(node, Path.of("/data/shard-0/archive")))
                .toList();
        routers.runFor(10_000);
        IntStream.range(0, 40).forEach(n -> routers.trade("later " + n, 1));
        routers.runFor(2_000);
        assertThat(routers.order("o").netFilled()).isZero();
        routers.nodes.forEach(node -> node.host.kill());
        archives.forEach(FolderBackup::restoreAndStart);
        routers.runFor(5_000);

        var unused = routers.nodes.get(0).router.vouchWithout(0);
        routers.awaitReady();
        routers.runFor(5_000);

        assertThat(routers.count(ArchiveEvent.LOSS_ACCEPTED)).isOne();
        assertThat(routers.order("o").netFilled()).isZero();
    }

    private static Order tradeWith(Routers routers, Faults faults) {
        routers.play(new VenueEvent.SetFaults(faults, 0.2));
        Order order = routers.trade("o", 40);
        routers.runFor(200);
        return order;
    }

    private static void assertRoom(Routers routers, long room) {
        assertThatThrownBy(() -> routers.trade("too much", room + 1)).hasMessageContaining("could reach 101,");
    }

    private static List<Order> streamAfter(Routers routers, long version) {
        List<Order> heard = new ArrayList<>();
        return routers.ask(front -> {
            CompletableFuture<List<Order>> caughtUp = new CompletableFuture<>();
            front.stream(ANN.name(), new Cursor(List.of(version)), new Front.StreamListener() {
                @Override
                public void changed(Order order, Cursor after) {
                    heard.add(order);
                }

                @Override
                public void live(Cursor at) {
                    caughtUp.complete(heard);
                }
            });
            return caughtUp;
        });
    }
}
