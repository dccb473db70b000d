package io.crossvenue.labcli.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** QuickFIX/J replays what a router left unanswered, and every order has its outcome long before it is stale. */
@Tag("slow")
class CutOffRouterTest {
    private static final String TERMS = "|55=C0|54=1|40=2|44=0.05|59=1|38=";

    @RegisterExtension
    static final TestCluster cluster = new TestCluster();

    @TempDir
    Path store;

    @Test
    void anOrderThatWasPendingOnARouterThatWasCutOffIsEnteredAndOneThatWasRejectedIsNot() throws Exception {
        int cutOff = cluster.follower();
        try (QuickFixClient engine = engineAt(cutOff)) {
            engine.send("35=D|11=first" + TERMS + 5);
            engine.expect("11=first|150=0");
            engine.send("35=D|11=rejected|100=nowhere" + TERMS + 5);
            engine.expect("11=rejected|150=8");
            isolate(cutOff, true);
            QuickFixClient.await(
                    "the router to miss its leader",
                    () -> !cluster.call(cutOff, "GET", "/v1/status", null, null)
                            .path("serving")
                            .asBoolean(),
                    () -> "");
            engine.send("35=D|11=pending" + TERMS + 5);
            engine.expect("11=pending|150=A");
            engine.logOut();
            engine.store("35=D|11=stored" + TERMS + 5);
        }
        isolate(cutOff, false);
        cluster.awaitReady();

        try (QuickFixClient engine = engineAt(cluster.leader())) {
            engine.expect("11=pending|150=0");
            engine.expect("11=stored|150=0");
            assertThat(engine.complaints).isEmpty();
        }
        assertThat(cluster.call(cutOff, "GET", "/v1/orders", cluster.key(0), null)
                        .findValuesAsText("clientOrderId"))
                .containsExactlyInAnyOrder("first", "pending", "stored");
    }

    @Test
    void anEngineLeavesARouterThatIsCutOffAndCancelsOnTheNext() throws Exception {
        int cutOff = cluster.follower();
        List<Integer> ports = Stream.of(cutOff, cluster.otherThan(cutOff))
                .map(router -> cluster.info().routers().get(router).fixPort())
                .toList();
        try (QuickFixClient engine = new QuickFixClient("T1", cluster.key(1), ports.get(0), ports.get(1), "")) {
            engine.send("35=D|11=a" + TERMS + 5);
            engine.expect("11=a|150=0");
            isolate(cutOff, true);
            engine.await("a Logout", () -> !engine.complaints.isEmpty());

            engine.store("35=F|11=x|41=a|55=C0|54=1");

            engine.expect("11=x|150=4");
        } finally {
            isolate(cutOff, false);
            cluster.awaitReady();
        }
    }

    private QuickFixClient engineAt(int router) throws Exception {
        int port = cluster.info().routers().get(router).fixPort();
        return new QuickFixClient("T0", cluster.key(0), port, port, "", store);
    }

    private static void isolate(int router, boolean on) {
        cluster.call(router, "PUT", "/v1/admin/faults/isolate", cluster.info().operatorKey(), Map.of("on", on));
    }
}
