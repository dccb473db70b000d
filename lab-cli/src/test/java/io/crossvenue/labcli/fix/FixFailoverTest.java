package io.crossvenue.labcli.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.TestCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FixFailoverTest {
    /** Each trader's engine treats sequence numbers in one of the usual ways, and trades its own contract. */
    private static final List<String> SETTINGS = List.of("", "ResetOnLogon=Y", "EnableNextExpectedMsgSeqNum=Y");

    @RegisterExtension
    static final TestCluster cluster = new TestCluster();

    private final List<QuickFixClient> engines = new ArrayList<>();

    @Test
    void anotherEngineTradesThroughTheDeathOfItsRouterAndBooksEveryFillOnce() throws Exception {
        int leader = cluster.leader();
        int spare = cluster.otherThan(leader);
        try {
            for (int trader = 0; trader < SETTINGS.size(); trader++) {
                engines.add(new QuickFixClient(
                        "T" + trader, cluster.key(trader), port(leader), port(spare), SETTINGS.get(trader)));
                restAndFillAPart(trader);
            }
            cluster.kill(leader);
            for (int trader = 0; trader < SETTINGS.size(); trader++) {
                for (String venue : List.of("alder", "birch", "cedar")) {
                    cluster.setBook(venue, "C" + trader, "", "0.40 10");
                }
            }
            for (int trader = 0; trader < SETTINGS.size(); trader++) {
                recoverAndFinish(trader, spare);
            }
        } finally {
            engines.forEach(QuickFixClient::close);
        }
    }

    private void restAndFillAPart(int trader) throws InterruptedException {
        QuickFixClient engine = engines.get(trader);
        cluster.setBook("alder", "C" + trader, "", "0.50 30");
        engine.send("35=D|11=a|" + terms(trader, 100));
        engine.expect("150=F|39=1|30=alder|32=30");
        // The router's sequence numbers run ahead of the engine's.
        for (int i = 0; i < 20; i++) {
            engine.send("35=D|11=ioc" + i + "|55=C19|54=1|38=1|40=2|44=0.10|59=3");
        }
        engine.expect("11=ioc19|39=4");
        engine.send("35=AF|584=m|585=7");
        engine.expect("584=m|912=Y");
        engine.heard.clear();
    }

    private void recoverAndFinish(int trader, int router) throws InterruptedException {
        QuickFixClient engine = engines.get(trader);
        engine.await("the fills that it missed", () -> engine.filled() == 60);
        engine.send("35=D|97=Y|11=a|" + terms(trader, 100));
        engine.expect("11=a|150=I|14=60");
        engine.send("35=G|11=b|41=a|" + terms(trader, 80));
        engine.expect("11=b|150=5|38=80|151=20");
        engine.send("35=F|11=c|41=b|" + terms(trader, 80));
        engine.expect("11=c|150=4|14=60|151=0");
        engine.send("35=AD|568=t|569=0");
        engine.expect("35=AQ|750=1");

        JsonNode orders = cluster.call(router, "GET", "/v1/orders", cluster.key(trader), null)
                .get("orders");
        Map<String, Integer> stored = new HashMap<>();
        orders.forEach(order -> order.get("fills")
                .forEach(fill -> stored.put(
                        fill.get("childId").asText() + ":" + fill.get("execId").asText(),
                        fill.get("size").asInt())));
        assertThat(orders).hasSize(21);
        assertThat(engine.fills).isEqualTo(stored);
        assertThat(engine.heard)
                .filteredOn(message -> QuickFixClient.field(message, 35).equals("AE"))
                .extracting(message -> QuickFixClient.field(message, 17))
                .containsExactlyInAnyOrderElementsOf(stored.keySet());
        assertThat(engine.complaints).isEmpty();
    }

    private static String terms(int trader, int size) {
        return "55=C" + trader + "|54=1|38=" + size + "|40=2|44=0.55|59=1";
    }

    private static int port(int router) {
        return cluster.info().routers().get(router).fixPort();
    }
}
