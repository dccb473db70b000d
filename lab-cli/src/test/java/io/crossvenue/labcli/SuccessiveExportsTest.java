package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class SuccessiveExportsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2");

    private final Terminal terminal = new Terminal(CLUSTER);
    private final List<String> desks = new ArrayList<>();
    private final List<String> traders = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void togetherTheyHaveEveryRowOnceThroughALeadersKill() throws Exception {
        terminal.ok("buy C0 100 0.30 --tif gtc --venues alder --as T0");
        fillRestingBid(10, 10);
        take("C1", "T0");
        take("C2", "T1");
        exportMore();

        CLUSTER.control("birch", "PUT", "/faults", Map.of("bust", 1));
        String busted = take("C3", "T0");
        CLUSTER.control("birch", "PUT", "/faults", Map.of("bust", 0));
        exportMore();
        CLUSTER.kill(CLUSTER.leader());
        exportMore();
        terminal.await("explain " + busted + " --as T0", "bust of");
        fillRestingBid(20, 30);
        take("C4", "T1");
        exportMore();
        exportMore();

        assertThat(desks)
                .hasSize(7)
                .containsExactlyInAnyOrderElementsOf(rows("export --desk"))
                .isSorted();
        assertThat(traders)
                .hasSize(5)
                .containsExactlyInAnyOrderElementsOf(rows("export --as T0"))
                .isSorted();
    }

    private void fillRestingBid(int size, int total) throws InterruptedException {
        String order = terminal.ok("list --as T0")
                .lines()
                .filter(line -> line.contains(" C0 "))
                .findFirst()
                .orElseThrow()
                .split(" ", 2)[0];
        terminal.await("explain " + order + " --as T0", "alder has it");
        CLUSTER.setBook("alder", "C0", "", "0.20 " + size);
        terminal.await("explain " + order + " --as T0", "filled " + total + " of 100");
    }

    private String take(String contract, String trader) throws Exception {
        CLUSTER.setBook("birch", contract, "", "0.50 100");
        terminal.await("book " + contract, "birch 0.50");
        return terminal.json("buy " + contract + " 5 0.60 --venues birch --as " + trader)
                .path("orderId")
                .asText();
    }

    private void exportMore() {
        desks.addAll(rows("export --desk --cursor-file " + folder.resolve("desk")));
        traders.addAll(rows("export --as T0 --cursor-file " + folder.resolve("trader")));
    }

    /** Each begins with its time of booking. */
    private List<String> rows(String command) {
        return terminal.ok(command).lines().skip(1).toList();
    }
}
