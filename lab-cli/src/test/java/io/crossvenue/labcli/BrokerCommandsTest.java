package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class BrokerCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2");

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void anAdjustmentMayReduceAPositionOfATradersFormerRole() {
        terminal.ok("admin trader carl --role trader");
        terminal.ok("admin adjust carl C2 alder 5 0.5 --id own");
        terminal.ok("admin adjust carl C2 alder -5 0.5 --id own-out");
        terminal.ok("admin trader carl --role broker");
        terminal.ok("admin adjust carl C2 alder -3 0.5 --id eve --account eve");
        terminal.ok("admin adjust carl C2 alder 3 0.5 --id eve-out --account eve");
        terminal.ok("admin unadjust own-out");

        for (String wrong : List.of("alder -6", "alder 1", "birch -5")) {
            assertThat(terminal.refused("admin adjust carl C2 " + wrong + " 0.5 --id wrong"))
                    .contains("must name a customer");
        }
        terminal.ok("admin adjust carl C2 alder -5 0.5 --id own-again");
        terminal.ok("admin adjust carl C2 alder -5 0.5 --id own-again");
        terminal.ok("admin trader carl --role trader");
        terminal.ok("admin unadjust eve-out");

        assertThat(terminal.refused("admin adjust carl C2 alder 4 0.5 --id wrong --account eve"))
                .contains("takes no account");
        terminal.ok("admin adjust carl C2 alder 3 0.5 --id eve-again --account eve");
        terminal.ok("admin trader carl --role broker"); // Nothing is left in its way.
    }

    @Test
    void customersGoFromAnOrderToAPayoutAndTheirNamesStayText(@TempDir Path folder) throws Exception {
        String odd = "=1+1,\"é/";
        String cell = "\"'=1+1,\"\"é/\"";
        CLUSTER.setBook("alder", "C0", "0.40 500", "0.50 500");
        terminal.await("book C0", "alder 0.50");
        terminal.ok("admin trader T1 --role broker");
        assertThat(terminal.refused("buy C0 100 0.60 --as T1")).contains("must name its customer");
        terminal.ok("buy C0 100 0.60 --as T1 --account ann");
        terminal.ok("sell C0 60 0.30 --as T1 --account " + odd);

        assertThat(terminal.refused("sell C0 40 0.30 --reduce-only --as T1 --account cy"))
                .contains("account cy of T1 is not long");
        assertThat(terminal.refused("list --as T1 --account=")).contains("account must have");
        assertThat(terminal.refused("close C0 --as T1")).contains("--account");
        assertThat(terminal.refused("admin trader T1 --role trader")).contains("cannot be given to T1, or taken away");
        Path sheet = Files.writeString(folder.resolve("traders.csv"), "name,role\nT1,trader\n");
        assertThat(terminal.refused("admin upload traders " + sheet)).contains("taken away");
        assertThat(terminal.refused("positions --account ann")).contains("T0 is not a broker");
        assertThat(terminal.refused("admin adjust T1 C1 alder 5 0.5 --id x")).contains("must name a customer");
        terminal.ok("admin adjust T1 C1 alder 5 0.5 --id x --account ann");
        assertThat(terminal.json("positions --as T1 --account nobody").path("positions"))
                .isEmpty();
        assertThat(terminal.json("admin positions --account ann")
                        .path("positions")
                        .findValuesAsText("contract"))
                .containsExactlyInAnyOrder("C0", "C1");
        assertThat(allPositionsOneByOne()).containsExactly(odd + " C0 -60", "ann C0 100", "ann C1 5");
        assertThat(terminal.ok("export --as T1 --account ann").lines()).hasSize(2);

        terminal.ok("close C0 --as T1 --account ann");
        terminal.ok("buy C0 10 0.60 --as T1 --account ann");
        String export = "export --settlements --as T1 --cursor-file " + folder.resolve("cursor");
        assertThat(terminal.ok(export)).isEqualTo("id,trader,account,contract,venue,size,payout,cash\r\n");
        terminal.ok("admin resolve C0 --payout 1");
        assertThat(rowsWithoutIds(export))
                .containsExactly("T1," + cell + ",C0,alder,-60,1.00,-60.00", "T1,ann,C0,alder,10,1.00,10.00");

        int leader = CLUSTER.leader();
        CLUSTER.kill(leader);
        terminal.ok("admin resolve C0 --payout 0.5");
        assertThat(rowsWithoutIds(export + " --account ann"))
                .containsExactly("T1,ann,C0,alder,-10,1.00,-10.00", "T1,ann,C0,alder,10,0.50,5.00");
        assertThat(rowsWithoutIds(export)).isEmpty();
        assertThat(rowsWithoutIds("export --settlements --as T2")).isEmpty();
        assertThat(rowsWithoutIds("export --settlements --desk")).hasSize(6);
        CLUSTER.restart(leader);
        assertThat(terminal.ok("export --settlements --covered --as T1").lines())
                .contains(",,,C0,,0,0.00,0.00", ",,,C1,,0,0.00,0.00")
                .filteredOn(row -> row.startsWith("s"))
                .hasSize(6);
        assertThat(terminal.refused(export + " --covered")).contains("from the start");

        // The day is placed so that it cannot end during the test.
        LocalDateTime end =
                LocalDateTime.now(ZoneOffset.UTC).plusHours(6).withMinute(30).truncatedTo(ChronoUnit.MINUTES);
        String statement = "admin statement --date " + end.toLocalDate() + " --cut-off " + end.toLocalTime();
        List<String> rows =
                terminal.ok(statement + " --trader T1").lines().skip(1).toList();
        assertThat(rows).hasSize(3);
        assertThat(rows.get(0)).startsWith("T1,C0,alder,0,1,0,60,").endsWith("," + cell);
        assertThat(rows.get(1)).startsWith("T1,C0,alder,0,3,110,100,").endsWith(",ann");
        assertThat(terminal.ok(statement + " --account ann").lines().skip(1))
                .containsExactlyElementsOf(rows.subList(1, 3));
    }

    private List<String> rowsWithoutIds(String line) {
        return terminal.ok(line)
                .lines()
                .skip(1)
                .map(row -> row.split(",", 2)[1])
                .toList();
    }

    private static List<String> allPositionsOneByOne() {
        List<String> rows = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = CLUSTER.call(0, "GET", "/v1/positions?limit=1&cursor=" + cursor, CLUSTER.key(1), null);
            page.path("positions")
                    .forEach(row -> rows.add(row.path("account").asText() + " "
                            + row.path("contract").asText() + " " + row.path("size")));
            cursor = page.path("nextCursor").textValue();
        }
        return rows;
    }
}
