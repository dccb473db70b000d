package io.crossvenue.labcli.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.labcli.TestCluster;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A stock engine's mass cancel and lease, on two shards whose leader is killed. The venues' records are the judge. */
@Tag("slow")
class FixBotTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2", "traders=7");

    private static final int CONTRACTS = 6;

    @Test
    void aMassCancelTakesWhatWasSentBeforeItAndItsCopySparesTheRest() throws Exception {
        int killed = CLUSTER.leader();
        try (QuickFixClient engine = engine(0, killed, "")) {
            String offer = rest(engine, "offer", "55=C0|54=2|44=0.80");
            engine.send("35=q|11=typo|530=1|55=CO" + now());
            engine.expect("35=r|11=typo|531=0|532=1");
            engine.send("35=q|11=narrow|530=7|762=NO" + now());
            engine.expect("35=r|11=narrow|531=0|532=0");

            // Nothing here waits for an answer.
            String cancel = "35=q|11=all|530=7|54=1" + now();
            for (int n = 0; n < 60; n++) {
                engine.send(order("before" + n, bid(n % CONTRACTS)));
            }
            engine.send(cancel);
            engine.send(order("after", bid(1)));

            engine.expect("35=r|11=all|530=7|531=7");
            String after = awaitResting(engine, "after");
            awaitOnly(0, offer, after);
            CLUSTER.kill(killed);
            engine.await("a new logon", () -> engine.logons.get() > 1);
            engine.heard.clear();
            engine.send(cancel + "|97=Y");
            engine.expect("35=r|11=all|531=7");
            awaitOnly(0, offer, after, rest(engine, "later", bid(1)));

            engine.send("35=q|11=last|530=7" + now());
            engine.expect("11=offer|150=4");
            awaitOnly(0);
            assertThat(engine.complaints).noneMatch(complaint -> complaint.contains("\u000135=3\u0001"));
        } finally {
            CLUSTER.restart(killed);
        }
    }

    @Test
    void heartbeatsKeepALeaseThroughTheDeathOfTheirRouterAndSilenceEndsIt() throws Exception {
        int killed = CLUSTER.leader();
        List<String> quotes = new ArrayList<>();
        try (QuickFixClient engine = engine(1, killed, "HeartBtInt=1\nLogonTag1=20101=8000")) {
            for (int n = 0; n < CONTRACTS; n++) {
                quotes.add(rest(engine, "quote" + n, bid(n)));
            }
            // Its lapse shows that a lease as long as the engine's has had its time under the new leader.
            try (QuickFixClient dying = engine(2, killed, "HeartBtInt=1\nLogonTag1=20101=10000")) {
                rest(dying, "abandoned", bid(0));
            }

            CLUSTER.kill(killed);

            awaitOnly(2);
            assertThat(CLUSTER.restingOrders()).containsAll(quotes);
        } finally {
            CLUSTER.restart(killed);
        }

        awaitOnly(1);
        assertThat(orders(1).findValuesAsText("reason")).contains("lease").doesNotContain("trader");
        assertThat(orders(1).findValuesAsText("lease")).containsOnly("T1");
    }

    @Test
    void aLeaseThatOneLateHeartbeatWouldEndIsRefused() throws Exception {
        try (QuickFixClient engine = engine(3, CLUSTER.follower(), "LogonTag1=20101=10000")) {
            engine.await("a Logout", () -> engine.complaints.toString().contains("three times HeartBtInt"));
        }
    }

    @Test
    void anEngineReadsItsPositionAndClosesIt() throws Exception {
        CLUSTER.call(
                0,
                "POST",
                "/v1/admin/adjustments",
                CLUSTER.info().operatorKey(),
                Map.of("id", "held", "trader", "T4", "contract", "C8", "venue", "alder", "size", 30, "price", "0.40"));
        CLUSTER.setBook("alder", "C8", "0.50 100", "");
        String request = "35=AN|724=0|1=T4|581=3|715=20300101" + now();
        try (QuickFixClient engine = engine(4, CLUSTER.follower(), "")) {
            engine.send(request + "|710=first");
            engine.expect("35=AO|710=first|727=1|728=0");
            engine.expect("35=AP|710=first|55=C8|704=30.00|708=-12.000000");

            engine.send("35=D|11=close|55=C8|54=2|38=50|40=2|44=0.40|59=1|77=C" + now());
            engine.expect("11=close|150=4|14=30|77=C");

            engine.send(request + "|710=typo|55=CO");
            engine.expect("35=AO|710=typo|729=2");
            assertThat(engine.complaints).isEmpty();
        }
    }

    @Test
    void aBrokersEngineNamesItsCustomerOnOrdersAndOnRequestsForPositions() throws Exception {
        CLUSTER.call(0, "PUT", "/v1/admin/traders/T6", CLUSTER.info().operatorKey(), Map.of("role", "broker"));
        CLUSTER.setBook("alder", "C9", "0.40 500", "0.50 500");
        String request = "35=AN|724=0|581=1|715=20300101" + now();
        try (QuickFixClient engine = engine(6, CLUSTER.follower(), "")) {
            String buy = "35=D|55=C9|54=1|38=30|40=2|44=0.60|59=1" + now();
            engine.send(buy + "|11=nobody");
            engine.expect("11=nobody|150=8");
            engine.send(buy + "|11=open|1=0042");
            engine.expect("11=open|150=F|14=30|1=0042");

            engine.send(request + "|710=one|1=0042");
            engine.expect("35=AP|710=one|55=C9|704=30.00|1=0042|581=1");
            engine.send(request + "|710=other|1=42");
            engine.expect("35=AO|710=other|727=0");
            engine.send(request + "|710=long|1=" + "x".repeat(65));
            engine.expect("35=AO|710=long|728=99|58=account must have 1 to 64 characters");

            engine.send(buy + "|11=second|1=42");
            engine.expect("11=second|150=F|14=30|1=42");
            engine.send("35=AD|568=one|569=0|1=0042");
            engine.expect("35=AQ|568=one|748=1");
            engine.send("35=AD|568=all|569=0");
            engine.expect("35=AQ|568=all|748=2");
            engine.send("35=AF|584=one|585=7|1=42");
            engine.expect("584=one|11=second|912=Y");
            engine.send("35=AF|584=none|585=7|1=stranger");
            engine.expect("584=none|911=0");
            assertThat(engine.complaints).isEmpty();
        }
    }

    @Test
    void anEngineAsksWhereAContractStands() throws Exception {
        String contract = "/v1/admin/contracts/ENDING";
        String operator = CLUSTER.info().operatorKey();
        try (QuickFixClient engine = engine(5, CLUSTER.follower(), "")) {
            engine.send("35=e|324=unknown|55=ENDING|263=0");
            engine.expect("35=f|324=unknown|326=20");
            CLUSTER.call(0, "PUT", contract, operator, Map.of("title", "Soon over"));
            engine.send("35=e|324=open|55=ENDING|263=0");
            engine.expect("35=f|324=open|55=ENDING|326=17");
            CLUSTER.call(0, "POST", contract + "/resolution", operator, Map.of("payout", "0.25"));
            engine.send("35=e|324=paid|55=ENDING|263=0");
            engine.expect("35=f|324=paid|326=18|31=0.25|58=resolved");
            CLUSTER.call(0, "DELETE", contract, operator, null);
            engine.send("35=e|324=retired|55=ENDING|263=0");
            engine.expect("35=f|324=retired|326=18|31=0.25");
            engine.send("35=e|324=stream|55=C8|263=1");
            engine.expect("35=j|379=stream|380=0");
            assertThat(engine.complaints).isEmpty();
        }
    }

    /** It moves to another router when this one dies. */
    private static QuickFixClient engine(int trader, int router, String settings) throws Exception {
        List<ClusterInfo.Router> routers = CLUSTER.info().routers();
        return new QuickFixClient(
                "T" + trader,
                CLUSTER.key(trader),
                routers.get(router).fixPort(),
                routers.get((router + 1) % routers.size()).fixPort(),
                settings);
    }

    private static String bid(int contract) {
        return "55=C" + contract + "|54=1|44=0.20";
    }

    private static String order(String id, String terms) {
        return "35=D|11=" + id + "|38=10|40=2|59=1|" + terms;
    }

    private static String now() {
        return "|60=" + DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").format(LocalDateTime.now(ZoneOffset.UTC));
    }

    private static String rest(QuickFixClient engine, String id, String terms) throws InterruptedException {
        engine.send(order(id, terms));
        return awaitResting(engine, id);
    }

    private static String awaitResting(QuickFixClient engine, String id) throws InterruptedException {
        engine.expect("11=" + id + "|150=0");
        String orderId = engine.heard.stream()
                .filter(report -> QuickFixClient.field(report, 11).equals(id)
                        && QuickFixClient.field(report, 150).equals("0"))
                .map(report -> QuickFixClient.field(report, 37))
                .findFirst()
                .orElseThrow();
        engine.await(id + " at a venue", () -> CLUSTER.restingOrders().contains(orderId));
        return orderId;
    }

    /** Until just these of the trader's orders are open, and just these rest at the venues. */
    private static void awaitOnly(int trader, String... orderIds) throws InterruptedException {
        Set<String> wanted = Set.of(orderIds);
        QuickFixClient.await(
                "only " + wanted,
                () -> {
                    JsonNode orders = orders(trader);
                    Set<String> resting = new HashSet<>(CLUSTER.restingOrders());
                    resting.retainAll(orders.findValuesAsText("orderId"));
                    return resting.equals(wanted)
                            && orders.valueStream()
                                            .filter(order -> !order.path("status")
                                                    .asText()
                                                    .equals("cancelled"))
                                            .count()
                                    == wanted.size();
                },
                () -> " in " + orders(trader));
    }

    private static JsonNode orders(int trader) {
        return CLUSTER.call(CLUSTER.leader(), "GET", "/v1/orders", CLUSTER.key(trader), null)
                .path("orders");
    }
}
