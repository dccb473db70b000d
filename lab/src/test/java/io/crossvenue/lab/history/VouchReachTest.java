package io.crossvenue.lab.history;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Five routers hold four shards of three replicas. All lose power, and router 4 stays dead. */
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

    @Test
    @ExpectedToFail(
            value = "A vouch reaches only the shards of the router that takes it",
            withExceptions = MultipleFailuresError.class)
    void oneVouchFreesEveryShard() {
        cutThePower();

        vouchAt(alive.get(0));

        assertSoftly(promise -> promise.assertThat(alive).noneMatch(this::waits));
    }

    private void cutThePower() {
        routers.nodes.forEach(node -> node.machine.powerOff());
        alive.forEach(Routers.Node::start);
        routers.runFor(2_000);
    }

    private void vouchAt(Routers.Node node) {
        node.router.vouchWithout(DEAD);
        routers.runFor(10_000);
    }

    private boolean waits(Routers.Node node) {
        return routers.result(node.router.localReplicas()).stream()
                .anyMatch(replica -> replica.status().waitingFor().contains("router " + DEAD));
    }
}
