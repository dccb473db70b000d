package io.crossvenue.labcli.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.Terminal;
import io.crossvenue.labcli.TestCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An auditor's stock engine and WebSocket, on two shards whose leader is killed. The venue's record is the judge. */
@Timeout(180)
@Tag("slow")
class DropCopyTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2");

    private final Terminal terminal = new Terminal(CLUSTER);
    private final Map<String, String> owners = new HashMap<>();

    @Test
    void everyTradersFillsAndBustsComeThroughAFailoverAndAnAbsence() throws Exception {
        String key = auditorsKey("audit");
        for (int n = 0; n < 6; n++) {
            CLUSTER.setBook("alder", "C" + n, "", "0.50 1000");
            terminal.await("book C" + n, "alder 0.50");
        }
        int killed = CLUSTER.leader();
        int spare = CLUSTER.otherThan(killed);
        try (QuickFixClient engine = new QuickFixClient("audit", key, port(killed), port(spare), "")) {
            terminal.ok("buy C9 5 0.20 --tif gtc --as T5");
            engine.expect("150=0|55=C9|448=T5");
            String cursor = terminal.json("watch --desk --count 1 --key " + key)
                    .path("cursor")
                    .asText();
            trade();
            CLUSTER.kill(killed);
            trade();
            engine.await("a new logon", () -> engine.logons.get() > 1);
            engine.logOut();
            CLUSTER.control("alder", "PUT", "/faults", Map.of("bust", 1));
            trade();
            CLUSTER.restart(killed); // By now, only the archive has the first of these orders.
            engine.logOn();

            engine.await(
                    "every fill and bust",
                    () -> engine.fills.size() == 18 && reports(engine, "H").size() == 6);
            assertThat(reports(engine, "F")).isEqualTo(owners);
            assertThat(CLUSTER.record("alder").stream().filter(line -> line.contains("\"event\":\"fill\"")))
                    .hasSize(18);
            assertThat(engine.complaints).noneMatch(complaint -> complaint.contains("\u000135=3\u0001"));
            assertThat(terminal.ok("watch --desk --count 1 --cursor=zzzzzzzzzzzz.zzzzzzzzzzzz --key " + key))
                    .as("from a cursor that this cluster never reached")
                    .startsWith("Gap: orders of shard");
            // The open order comes again or not, by where in the opening the cursor was taken.
            terminal.ok("cancel --all --as T5");
            assertThat(terminal.ok("watch --desk --count 19 --cursor=" + cursor + " --key " + key))
                    .contains(owners.keySet());
        }
    }

    @Test
    void anAuditorReadsAllAndChangesNothingUntilItsRoleChanges() throws Exception {
        String key = auditorsKey("reader");
        String id = terminal.json("buy C8 5 0.20 --as T4").path("orderId").asText();

        assertThat(terminal.ok("explain " + id + " --key " + key)).contains(id);
        assertThat(terminal.ok("admin traders --key " + key)).contains("auditor");
        for (String change : List.of(
                "buy C8 5 0.20", "cancel " + id, "cancel --all", "lease a", "admin trader reader --role operator")) {
            assertThat(terminal.run(change + " --key " + key).toString())
                    .as(change)
                    .contains("can only read");
        }
        try (QuickFixClient engine = new QuickFixClient("reader", key, port(0), port(1), "")) {
            engine.send("35=D|11=a|55=C8|54=1|38=5|40=2|44=0.2|60=20270101-00:00:00");
            engine.expect("35=j|379=a|380=3");
            terminal.ok("admin trader reader --role trader");
            engine.await("a Logout", () -> engine.complaints.toString().contains("role has changed"));
            engine.await("a new logon", () -> engine.logons.get() > 1);
            engine.send("35=H|11=a|55=C8|54=1");
            engine.expect("35=8|11=a|39=8");
        }
        assertThat(CLUSTER.call(0, "GET", "/v1/orders", key, null).path("orders"))
                .isEmpty();
    }

    private String auditorsKey(String name) throws Exception {
        terminal.ok("admin trader " + name + " --role auditor");
        return CLUSTER.call(
                        0,
                        "POST",
                        "/v1/admin/traders/" + name + "/keys",
                        CLUSTER.info().operatorKey(),
                        Map.of())
                .path("key")
                .asText();
    }

    private void trade() throws Exception {
        for (int n = 0; n < 6; n++) {
            String trader = "T" + n % 3;
            String id = terminal.json("buy C" + n + " 10 0.60 --tif gtc --as " + trader)
                    .path("orderId")
                    .asText();
            terminal.await("explain " + id + " --as " + trader, "filled with 10");
            owners.put(id, trader);
        }
    }

    /** The trader that the reports of this type name, by their orders. */
    private static Map<String, String> reports(QuickFixClient engine, String execType) {
        Map<String, String> traders = new HashMap<>();
        engine.heard.stream()
                .filter(report -> QuickFixClient.field(report, 150).equals(execType))
                .forEach(report -> traders.put(
                        QuickFixClient.field(report, 37),
                        report.getGroups(453).get(0).getOptionalString(448).orElseThrow()));
        return traders;
    }

    private static int port(int router) {
        return CLUSTER.info().routers().get(router).fixPort();
    }
}
