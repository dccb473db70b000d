package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An operator pulls the desk's children from one of three real routers that are cut off from each other. */
@Timeout(180)
@Tag("slow")
class PullCommandTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);
    private final String operator = CLUSTER.info().operatorKey();

    @Test
    void childrenAreCancelledWithNoMajorityAndTheDeskStopsWhenItIsBack() throws Exception {
        List<ApiDescription> routers = new ArrayList<>();
        for (int id = 0; id < 3; id++) {
            routers.add(new ApiDescription(CLUSTER.info().routers().get(id).http()));
        }
        ApiDescription api = routers.get(0);
        terminal.json("buy C0 100 0.40 --tif gtc");
        terminal.await("list --json", "\"state\":\"working\"");
        // A cold start may have cost the order a first child, so they are not counted.
        List<String> children = childIds();
        api.call(404, operator, "getPull", "");
        api.call(403, CLUSTER.key(0), "pullChildren", "");
        assertThat(terminal.refused("admin pull 0")).contains("admin kill desk");

        for (ApiDescription router : routers) {
            router.call(204, operator, "isolate", "{'on':true}");
        }
        while (api.call(200, "", "getStatus", "").path("serving").asBoolean()) {
            Thread.sleep(50);
        }
        Terminal.Run pull = terminal.run("admin pull 0");

        assertThat(pull.exit()).as("%s", pull).isZero();
        assertThat(pull.err()).contains("displaces any leader's logon");
        assertThat(pull.out()).contains("No child is live at alder", "the desk is stopped", "admin reopen");
        api.call(401, operator, "pullChildren", "");
        String rescue = Files.readString(Path.of(CLUSTER.info().routers().get(0).dataDir(), "rescue.key"))
                .strip();
        assertThat(api.call(200, rescue, "getPull", "").findValuesAsText("found"))
                .containsOnlyOnce("1");
        api.call(202, rescue, "pullChildren", "");

        for (ApiDescription router : routers) {
            router.call(204, operator, "isolate", "{'on':false}");
        }
        terminal.await("admin health", "Kill switches that are on");
        terminal.await("list", "cancelled");
        assertThat(childIds()).isNotEmpty().isEqualTo(children);

        terminal.await("admin health", "these shards wait for 'crossvenue admin reopen'");
        terminal.json("admin unkill desk");
        assertThat(api.call(200, "", "getStatus", "").path("waitingFor").asText())
                .contains("crossvenue admin reopen");
        assertThat(api.call(503, "", "checkReady", "").toString()).contains("crossvenue admin reopen");
        api.call(403, CLUSTER.key(0), "reopen", "");
        terminal.json("admin reopen");
        api.call(204, operator, "reopen", "");
        terminal.json("buy C0 100 0.40 --tif gtc");
    }

    private List<String> childIds() throws Exception {
        return terminal.json("list").at("/orders/0/children").findValuesAsText("id");
    }
}
