package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five routers hold four shards of three replicas. All lose power, and router 4 stays dead. */
@Tag("slow")
class VouchReachTest {
    private static final int DEAD = 4;

    private final Routers routers = Routers.spread(1, 4, 5);
    private final List<Routers.Node> alive = routers.others(routers.nodes.get(DEAD));

    @Test
    void aVouchAtEachRouterThatStillWaitsFreesEveryShard() {
        cutThePower();

        for (Routers.Node node : alive) {
            if (waits(node)) {
                vouchAt(node);
            }
        }

        routers.awaitReady();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void oneVouchFreesEveryShard(int at) {
        cutThePower();
        assertThat(alive).allMatch(node -> statuses(node).allMatch(status -> status.contains("vouch --without")));

        vouchAt(alive.get(at));

        assertThat(alive).noneMatch(this::waits);
        routers.awaitReady();
    }

    private void cutThePower() {
        routers.nodes.forEach(node -> node.machine.powerOff());
        alive.forEach(Routers.Node::start);
        routers.runFor(2_000);
    }

    private void vouchAt(Routers.Node node) {
        var unused = node.router.vouchWithout(DEAD);
        routers.runFor(10_000);
    }

    private boolean waits(Routers.Node node) {
        return statuses(node).anyMatch(status -> status.contains("router " + DEAD));
    }

    private Stream<String> statuses(Routers.Node node) {
        return routers.result(node.router.localReplicas()).stream()
                .map(replica -> replica.status().waitingFor());
    }
}
