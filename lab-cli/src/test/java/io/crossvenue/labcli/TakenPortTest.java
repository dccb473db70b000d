package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crossvenue.config.RouterConfig;
import io.crossvenue.lab.cluster.Jvms;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.server.Crossvenue;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@Tag("slow")
class TakenPortTest {
    @Test
    void aClusterStartsOnOtherPortsIfOneIsTakenAfterItWasChosen(@TempDir Path dir) throws Exception {
        Scenario scenario = ScenarioFile.parse(
                TestCluster.STILL_MARKET, "test", List.of("cluster.routers=1", "venues={birch: null, cedar: null}"));
        // At each start, the router's JVM makes this file and waits until it is gone.
        Path gate = dir.resolve("gate");
        List<String> gated = new ArrayList<>(Jvms.FRUGAL);
        gated.addAll(
                List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:+PauseAtStartup", "-XX:PauseAtStartupFile=" + gate));
        Jvms jvms = new Jvms(Crossvenue.class.getName(), gated, Jvms.FRUGAL, 0);

        try (LocalCluster cluster = new LocalCluster(scenario, dir.resolve("cluster"), jvms, false)) {
            FutureTask<Integer> fixPort = new FutureTask<>(() -> {
                cluster.start();
                return cluster.info().routers().get(0).fixPort();
            });
            new Thread(fixPort).start();
            await().forever().until(() -> Files.exists(gate) || fixPort.isDone());
            RouterConfig first = RouterConfig.read(dir.resolve("cluster/config/routers.yaml"));
            int chosen = first.routers().get(0).fix().port();
            try (ServerSocket taken = new ServerSocket(chosen, 1, InetAddress.getLoopbackAddress())) {
                await().forever().until(() -> !Files.deleteIfExists(gate) && fixPort.isDone());

                assertThat(fixPort.get()).isNotEqualTo(taken.getLocalPort());
            }
        }
    }
}
