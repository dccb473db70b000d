package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.router.archive.ArchiveEvent;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two routers are replaced in turn. Both vote, and the finished orders are on the third alone. */
@Tag("slow")
class LastWholeArchiveTest {
    private final List<Order> traded = new ArrayList<>();
    private Routers routers;
    private Routers.Node whole;
    private List<Routers.Node> replaced;

    @Test
    void everyRouterGivesTheRightAnswers() {
        replaceTwo(Routers.trading(1));

        assertNothingIsForgotten();
    }

    @Test
    void withoutItNothingIsDeniedOrGivenUpAndCancelsGoOn() {
        replaceTwo(Routers.trading(1));
        whole.host.kill();
        for (Routers.Node node : replaced) {
            node.host.kill(); // With the page that it has fetched and not stored.
            node.faults.archiveStalled = false;
            node.start();
        }
        routers.runFor(15_000);

        for (Routers.Node node : replaced) {
            assertThat(List.of(
                            routers.refusal(node.send(front -> front.submit(key("o0"), buy(1)))),
                            routers.refusal(node.send(front -> front.order(ANN, new OrderRef.ByKey(key("o39"))))),
                            routers.refusal(node.send(front -> front.allFinishedOrders(0, Cursor.START, 50)))))
                    .containsOnly(Refusal.Kind.UNAVAILABLE);
            assertThat(node.status().waitingFor()).contains("start router " + whole.id);
            var unused = node.router.vouchWithout(node.id);
        }
        cancelTheRestingOrder();
        assertThat(routers.count(ArchiveEvent.LOSS_ACCEPTED)).isZero();

        whole.start();
        routers.awaitReady();
        assertNothingIsForgotten();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 600})
    void aPowerCutOfAllDuringTheCopyForgetsNothing(int afterMillis) {
        replaceTwo(Routers.trading(1));
        replaced.forEach(node -> node.faults.releaseArchive());
        routers.runFor(afterMillis);
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        whole.machine.powerOff();
        routers.awaitReady();

        assertNothingIsForgotten();
    }

    @Test
    void itIsNotRetiredUntilTheOthersHaveCopiedIt() {
        replaceTwo(Routers.spread(1, 1, 4));
        routers.result(whole.router.placementKeeper().change(now -> PlacementPlanner.retire(now, whole.id)));
        routers.runFor(8_000);
        assertThat(whole.router.placement().replicasOf(0)).contains(whole.id);

        replaced.forEach(node -> node.faults.releaseArchive());
        routers.await(() -> !whole.router.placement().inUse().contains(whole.id));
        whole.machine.powerOff();
        routers.awaitReady();
        assertNothingIsForgotten();
    }

    @Test
    void whileItCannotReachTheVenueAnotherRouterKeepsTheLeadAndTakesCancels() {
        replaceTwo(Routers.trading(1));
        routers.world.partition(whole.machine, routers.world.machine("alder"));
        routers.runFor(2_000);
        long term = whole.status().term();
        routers.runFor(3_000);

        cancelTheRestingOrder();
        assertThat(whole.status().term()).isEqualTo(term);

        routers.world.healAll();
        routers.await(whole::leads);
        routers.runFor(1_000);
        assertNothingIsForgotten();
    }

    private void replaceTwo(Routers trading) {
        routers = trading;
        for (int n = 0; n < 40; n++) {
            traded.add(routers.trade("o" + n, 1));
            routers.runFor(50);
        }
        routers.rest("open");
        routers.runFor(1_500);
        whole = routers.leader();
        replaced = routers.others(whole).subList(0, 2);
        for (Routers.Node node : replaced) {
            node.machine.powerOff();
            node.machine.disk().erase();
            node.faults.archiveStalled = true;
            node.start();
            routers.runFor(3_000);
            assertThat(node.status().role()).isEqualTo("follower");
            assertThat(node.status().waitingFor()).isEqualTo("the finished orders to be copied");
        }
    }

    private void cancelTheRestingOrder() {
        assertThat(routers.liveAtVenue()).isOne();
        routers.result(replaced.get(0).send(front -> front.cancel(ANN, new OrderRef.ByKey(key("open")))));
        routers.await(() -> routers.liveAtVenue() == 0);
    }

    private void assertNothingIsForgotten() {
        for (Routers.Node node : routers.nodes) {
            if (node.host.alive()) {
                for (Order order : traded) {
                    Front.Accepted repeat = routers.result(node.send(front -> front.submit(order.key(), buy(1))));
                    assertThat(repeat).isEqualTo(new Front.Accepted(order, false));
                }
                assertThat(routers.result(node.send(front -> front.allFinishedOrders(0, Cursor.START, 50)))
                                .orders())
                        .containsAll(traded);
            }
        }
        assertThat(routers.childrenAtVenue()).isEqualTo(traded.size() + 1);
    }
}
