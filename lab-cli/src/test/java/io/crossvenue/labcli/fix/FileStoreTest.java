package io.crossvenue.labcli.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.labcli.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ConfigError;

/** QuickFIX/J with its file store, through restarts of the engine and of every router. It never asks for a status. */
@Tag("slow")
class FileStoreTest {
    private static final List<String> SETTINGS = List.of("", "EnableNextExpectedMsgSeqNum=Y", "ResetOnLogon=Y");
    /** The engine with this setting throws away what it stored while it was disconnected. */
    private static final int RESETS = 2;

    @RegisterExtension
    static final TestCluster cluster = new TestCluster();

    @TempDir
    Path store;

    private final List<QuickFixClient> engines = new ArrayList<>();
    private final List<Map<String, Integer>> books = List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());

    @Test
    void missedFillsAreReportedAndStoredRequestsTakeEffectOnAnotherRouter() throws Exception {
        try {
            startEngines(0);
            for (int trader = 0; trader < SETTINGS.size(); trader++) {
                tradeAndGoAway(trader);
            }
            stopEngines();
            for (int trader = 0; trader < SETTINGS.size(); trader++) {
                fillUnseen(trader);
            }
            for (int router = 0; router < 3; router++) {
                cluster.kill(router);
            }
            cluster.restart(0, 1, 2);
            cluster.awaitReady();

            startEngines(1);
            for (int trader = 0; trader < SETTINGS.size(); trader++) {
                catchUp(trader);
            }
        } finally {
            stopEngines();
        }
        for (int trader = 0; trader < SETTINGS.size(); trader++) {
            Map<String, Integer> stored = new HashMap<>();
            orders(trader)
                    .forEach(order -> order.get("fills")
                            .forEach(fill -> stored.put(
                                    fill.get("childId").asText() + ":"
                                            + fill.get("execId").asText(),
                                    fill.get("size").asInt())));
            assertThat(books.get(trader)).isEqualTo(stored);
            assertThat(orders(trader)).hasSize(trader == RESETS ? 2 : 3);
        }
    }

    private void tradeAndGoAway(int trader) throws InterruptedException {
        QuickFixClient engine = engines.get(trader);
        cluster.setBook("alder", "C" + trader, "", "0.50 30");
        engine.send("35=D|50=desk|1=fund|11=fills|55=C" + trader + "|54=1|38=100|40=2|44=0.55|59=1");
        engine.send("35=D|11=rests|55=C1" + trader + "|54=1|38=5|40=2|44=0.05|59=1");
        engine.expect("11=fills|150=F|14=30");
        engine.expect("11=rests|150=0");
        engine.logOut();
        engine.store("35=F|11=cancel|41=rests|55=C1" + trader + "|54=1");
        engine.store("35=D|11=late|55=C1" + trader + "|54=1|38=5|40=2|44=0.04|59=1");
    }

    private void fillUnseen(int trader) throws InterruptedException {
        for (String venue : List.of("alder", "birch", "cedar")) {
            cluster.setBook(venue, "C" + trader, "", "0.40 100");
        }
        QuickFixClient.await(
                "a filled order",
                () -> orders(trader).findValuesAsText("status").contains("filled"),
                () -> "");
    }

    private void catchUp(int trader) throws InterruptedException {
        QuickFixClient engine = engines.get(trader);
        engine.expect("11=fills|150=F|39=2|14=100|97=Y|57=desk|1=fund");
        if (trader != RESETS) {
            engine.expect("11=cancel|41=rests|150=4");
            engine.expect("11=late|150=0");
            assertThat(engine.filled()).as("what was not booked before").isEqualTo(70);
        }
        assertThat(engine.complaints).isEmpty();
    }

    private void startEngines(int router) throws ConfigError {
        int port = cluster.info().routers().get(router).fixPort();
        for (int trader = 0; trader < SETTINGS.size(); trader++) {
            engines.add(new QuickFixClient("T" + trader, cluster.key(trader), port, port, SETTINGS.get(trader), store));
        }
    }

    private void stopEngines() {
        for (int trader = 0; trader < engines.size(); trader++) {
            engines.get(trader).close();
            books.get(trader).putAll(engines.get(trader).fills);
        }
        engines.clear();
    }

    private static JsonNode orders(int trader) {
        return cluster.call(2, "GET", "/v1/orders", cluster.key(trader), null).get("orders");
    }
}
