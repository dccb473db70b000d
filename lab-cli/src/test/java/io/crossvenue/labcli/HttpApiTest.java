package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
@Tag("slow")
class HttpApiTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2");

    private final Terminal terminal = new Terminal(CLUSTER);
    private final String trader = CLUSTER.key(0);
    private final String operator = CLUSTER.info().operatorKey();
    private ApiDescription api;

    @BeforeEach
    void readTheDescription() throws Exception {
        api = new ApiDescription(
                CLUSTER.info().routers().get(CLUSTER.follower()).http());
    }

    private static String order(String id, String contract, int size, String limit, String timeInForce) {
        return "{'clientOrderId':'%s','contract':'%s','side':'buy','size':%d,'limit':'%s','timeInForce':'%s'}"
                .formatted(id, contract, size, limit, timeInForce);
    }

    @Test
    void everyOperationAnswersAsItIsDescribed() throws Exception {
        trade();
        freeStuckOrders();
        changeTheDesk();
        for (String id : List.of("getStatus", "checkAlive", "checkReady", "getMetrics", "getOpenApi")) {
            api.call(200, "", id, "");
        }
        for (String id : List.of(
                "listOpenOrders",
                "exportDeskFills",
                "exportDeskSettlements",
                "reportExecution",
                "reportOwnExecution",
                "getHealth",
                "listChanges",
                "listDeskCopies",
                "getLimits",
                "listKills",
                "listTraders")) {
            api.call(200, operator, id, "");
        }
        while (api.call(200, operator, "getLatency", "").path("points").isEmpty()) {
            Thread.sleep(100);
        }
        api.call(204, operator, "isolate", "{'on':false}");
        api.call(204, operator, "cutLink", "{'router':0,'on':false}");
        api.call(204, operator, "isolateFromVenues", "{'on':false}");
        api.call(204, operator, "slowDown", "{'links':[{'delayMicros':0,'lostPerMillion':0}],'syncMicros':0}");
        api.call(204, operator, "skewClock", "{'skewMs':0}");
        api.call(202, operator, "vouchWithout", "{'router':0}");
        api.call(204, operator, "waiveVenue", "", "alder");
        api.call(404, operator, "waiveVenue", "", "nowhere");
        api.call(204, operator, "reopen", "");
        api.call(202, operator, "handOver", "");
        api.call(202, operator, "handOver", "{}");
        api.call(400, operator, "handOver", "{'to':9}");
        api.call(200, operator, "getPlacement", "");
        api.call(409, operator, "changePlacement", "{'retire':9}");
        api.call(202, operator, "changePlacement", "{'replicas':3}");
        api.call(200, operator, "setKill", "{'scope':'venue','name':'cedar','on':true}");
        api.call(200, operator, "retireVenue", "", "cedar");

        String message = terminal.ok("watch --count 1 --json");
        assertThat(api.mismatch("Order", message)).isEmpty();
        assertThat(api.mismatch("Order", message.replace("\"fees\"", "\"fee\"")))
                .as("the check can fail")
                .contains("fees");
        // A pull needs a cluster with no majority, so PullCommandTest checks its two calls.
        // Lost fills need a restore, so LostHistoryTest and ContractEndCallsTest check those.
        // A fork needs two restores, so ForkedDeskCallsTest checks the pick.
        assertThat(api.neverSucceeded())
                .containsExactly(
                        "checkLostFills",
                        "getPull",
                        "pickDeskCopy",
                        "pullChildren",
                        "streamBooks",
                        "streamDeskOrders",
                        "streamOrders");
    }

    private void trade() throws Exception {
        CLUSTER.setBook("alder", "C0", "0.45 10", "0.50 60");
        CLUSTER.setBook("birch", "C0", "", "0.51 100");
        terminal.await("quote buy C0 100 0.55", "100 of 100");
        terminal.await("book C0", "alder 0.50");
        String body = order("split", "C0", 100, "0.55", "ioc");
        api.call(200, trader, "getBook", "", "C0", "outcome=no");
        assertThat(api.call(200, trader, "quoteOrder", body).path("children").findValuesAsText("size"))
                .containsExactly("60", "40");
        String id = api.call(201, trader, "submitOrder", body).path("orderId").asText();
        terminal.await("explain " + id, "filled with 100 of 100");
        assertThat(api.call(200, trader, "getOrder", "", id).path("fees").asText())
                .isEqualTo("1.74");
        assertThat(api.call(200, trader, "submitOrder", body).path("orderId").asText())
                .isEqualTo(id);
        api.call(409, trader, "submitOrder", body.replace("100", "99"));
        api.call(200, trader, "cancelOrder", "", id);
        api.call(200, trader, "explainOrder", "", id);
        assertThat(api.call(200, trader, "exportFills", "").asText())
                .containsPattern(",alder,C0,yes,0\\.50,60,1\\.05,[-0-9T:.]+Z,taker,fill,,,false\r\n");

        String resting = api.call(
                        201,
                        trader,
                        "submitOrder",
                        order("rest", "C0", 10, "0.20", "gtd").replace("}", ",'expireAt':'2999-01-01T00:00:00Z'}"))
                .path("orderId")
                .asText();
        api.call(202, trader, "amendOrder", "{'amendId':'less','size':5,'limit':0.21}", resting);
        api.call(200, trader, "amendOrder", "{'amendId':'less','size':5,'limit':0.21}", resting);
        // Its new order stays open, so that a stream which opens later has something to tell.
        String batch = "{'cancel':[{'orderId':'none'}],'amend':[{'orderId':'" + resting + "','size':4}],'submit':["
                + order("open", "C7", 10, "0.02", "gtc") + "]}";
        assertThat(api.call(200, trader, "sendBatch", batch)
                        .valueStream()
                        .map(outcomes -> outcomes.at("/0/status").asInt()))
                .containsExactly(404, 202, 201);
        assertThat(terminal.ok("requote " + resting + "=3@0.20 --as T0")).contains("saved");
        api.call(202, trader, "cancelOrder", "", resting);
        api.call(200, trader, "renewLease", "{'ttlMs':60000}", "bot");
        api.call(
                201,
                trader,
                "submitOrder",
                order("leased", "C8", 10, "0.02", "gtc").replace("}", ",'lease':'bot'}"));
        api.call(202, trader, "cancelOrders", "", "contract=C8&clientOrderId=leased");
        api.call(202, trader, "cancelOrders", "", "contract=C8&clientOrderId=unsent");
        api.call(200, trader, "cancelOrders", "", "contract=C0&clientOrderId=split");
        api.call(202, trader, "cancelOrders", "", "contract=C8&side=sell&account=a");
        api.call(200, trader, "listOrders", "", "limit=1");
        assertThat(api.call(200, trader, "searchContracts", "", "q=c1")
                        .at("/contracts/0/name")
                        .asText())
                .isEqualTo("C1");
        api.call(200, trader, "getContract", "", "C0");
        api.call(200, trader, "listVenues", "");
        api.call(
                200,
                operator,
                "setListingTerms",
                "{'tick':'0.001','minSize':5,'fee':{'taker':{'flat':'0.01'}}}",
                "C9",
                "alder");
        api.call(200, operator, "clearListingTerms", "", "C9", "alder");
        api.call(200, trader, "whoAmI", "");
    }

    private void freeStuckOrders() throws Exception {
        api.call(200, operator, "setTraderLimits", "{'children':1}", "T0");
        CLUSTER.setBook("alder", "C1", "", "0.50 10");
        terminal.await("book C1", "alder");
        String id = api.call(201, trader, "submitOrder", order("capped", "C1", 30, "0.55", "gtc"))
                .path("orderId")
                .asText();
        terminal.await("explain " + id, "paused");
        JsonNode child = resumeUntilAChildRests(id);
        String childId = child.path("id").asText();
        api.call(409, operator, "settleChild", "{'note':'a drill','fills':[]}", childId);
        String venue = child.path("venue").asText();
        CLUSTER.control(venue, "POST", "/events", Map.of("do", "venueCut"));
        api.call(200, operator, "settleChild", "{'note':'a drill','fills':[],'route':false}", childId);
        CLUSTER.control(venue, "POST", "/events", Map.of("do", "undo"));
        terminal.await("explain " + id, "settled one of its children by hand");
        api.call(200, operator, "setTraderLimits", "{'children':'none'}", "T0");
    }

    /** On a slow machine a child may miss its deadline, and the cap then pauses its order again. */
    private JsonNode resumeUntilAChildRests(String id) throws Exception {
        while (true) {
            JsonNode order = api.call(200, trader, "getOrder", "", id);
            JsonNode children = order.path("children");
            JsonNode last = children.path(children.size() - 1);
            if (last.path("state").asText().equals("working")
                    && last.path("size").asLong() >= 20) {
                return last;
            }
            if (order.path("status").asText().equals("paused")
                    && !List.of("pending", "working")
                            .contains(last.path("state").asText())) {
                api.call(200, operator, "resumeOrder", "", id);
            }
            Thread.sleep(50);
        }
    }

    private void changeTheDesk() throws Exception {
        api.call(200, operator, "setLimits", "{'orderValue':'1000000.50','distance':'none'}");
        api.call(200, operator, "setKill", "{'scope':'contract','name':'C19','on':true}");
        api.call(422, trader, "submitOrder", order("killed", "C19", 1, "0.50", "ioc"));
        api.call(200, operator, "setVenueTerms", "{'queriesPerSec':500}", "cedar");
        api.call(409, operator, "retireVenue", "", "cedar");
        api.call(
                200,
                operator,
                "setFee",
                "{'taker':{'flat':'0.001'},'roundTo':'0.01','rounding':'half-even','from':'2999-01-01T00:00:00Z'}",
                "cedar");
        api.call(
                200,
                operator,
                "putContract",
                "{'title':'Dry','listings':[{'venue':'alder','symbol':'WET','outcome':'no'}]}",
                "DRY");
        api.call(200, operator, "withdrawFee", "", "cedar", "2999-01-01T00:00:00Z");
        api.call(
                200,
                operator,
                "patchContract",
                "{'listings':[{'venue':'birch','symbol':'DRY/5'}],'removeVenues':['alder']}",
                "DRY");
        api.call(200, operator, "uploadContracts", "name,title\nSNOW,Snow in May\n");
        api.call(200, operator, "patchContract", "{'event':'MAY','closesAt':'2999-01-01T00:00:00Z'}", "SNOW");
        api.call(200, operator, "confirmListing", "", "SNOW", "alder");
        api.call(
                200,
                operator,
                "bookAdjustment",
                "{'id':'a1','trader':'T0','contract':'SNOW','venue':'alder','size':-5,'price':'0.40','fee':'0.10','note':'a drill'}");
        api.call(200, operator, "listAdjustments", "", "contract=SNOW");
        api.call(409, operator, "retireContract", "", "SNOW");
        api.call(200, trader, "listPositions", "");
        api.call(200, operator, "listBalances", "");
        api.call(
                200,
                operator,
                "putContract",
                "{'listings':[{'venue':'alder','symbol':'CLEAR','outcome':'no'},{'venue':'birch','symbol':'MIST'}]}",
                "FOG");
        api.call(
                200,
                operator,
                "bookAdjustment",
                "{'id':'fog','trader':'T5','contract':'FOG','venue':'alder','size':8,'price':'0.40'}");
        api.call(200, operator, "patchContract", "{'removeVenues':['alder']}", "FOG");
        assertThat(api.call(200, operator, "listRemovedListings", "")
                        .path("listings")
                        .toString())
                .contains("{\"contract\":\"FOG\",\"venue\":\"alder\",\"symbol\":\"CLEAR\",\"outcome\":\"no\"}");
        api.call(200, trader, "exportSettlements", "");
        api.call(404, operator, "checkLostFills", "", "ELSEWHERE-1", "venue=alder&symbol=C0&side=buy&size=0.5");
        api.call(
                200,
                operator,
                "exportStatement",
                "",
                "from=" + Instant.now().minusSeconds(600) + "&to=" + Instant.now());
        api.call(
                200,
                operator,
                "bookAdjustment",
                "{'id':'a2','trader':'T1','contract':'C0','venue':'alder','size':5,'price':'0.40'}");
        api.call(
                201,
                operator,
                "closeForTrader",
                "{'clientOrderId':'for','contract':'C0','side':'sell','size':5,'limit':'0.99','timeInForce':'ioc','reduceOnly':true}",
                "T1");
        api.call(200, operator, "sumPositions", "", "by=event");
        api.call(
                200,
                operator,
                "bookAdjustment",
                "{'id':'a3','trader':'T1','contract':'C1','venue':'alder','size':5,'price':'0.40'}");
        api.call(200, operator, "undoAdjustment", "", "a3");
        api.call(200, operator, "withdrawResults", "", "SNOW");
        api.call(200, operator, "resolveContract", "{'payout':'1'}", "SNOW");
        api.call(200, operator, "retireContract", "", "SNOW");
        api.call(200, operator, "uploadTraders", "name,role\ncarol,trader\n");
        api.call(200, operator, "putTrader", "{'role':'operator'}", "carol");
        api.call(
                200,
                operator,
                "revokeKey",
                "",
                "carol",
                api.call(201, operator, "issueKey", "{}", "carol").path("keyId").asText());
        api.call(201, operator, "issueKey", "{'keyHash':'%s'}".formatted("a".repeat(64)), "carol");
        api.call(200, operator, "revokeAllKeys", "", "carol");
    }

    @Test
    void aTraderCannotSeeOrTouchAnothersOrder() throws Exception {
        CLUSTER.setBook("alder", "C2", "", "0.50 10");
        terminal.await("book C2", "alder");
        String owner = CLUSTER.key(1);
        String other = CLUSTER.key(2);
        String body = order("secret", "C2", 20, "0.55", "gtc");
        String id = api.call(201, owner, "submitOrder", body).path("orderId").asText();
        terminal.await("explain " + id + " --as T1", "filled 10 of 20");

        JsonNode unknown = api.call(404, other, "getOrder", "", "NOSUCH");
        assertThat(api.call(404, other, "getOrder", "", id)).isEqualTo(unknown);
        assertThat(api.call(404, other, "explainOrder", "", id)).isEqualTo(unknown);
        assertThat(api.call(404, other, "cancelOrder", "", id)).isEqualTo(unknown);
        assertThat(api.call(404, other, "amendOrder", "{'size':15}", id)).isEqualTo(unknown);
        assertThat(api.call(200, other, "listOrders", "").path("orders")).isEmpty();
        assertThat(api.call(200, other, "exportFills", "").asText().lines()).hasSize(1);
        assertThat(api.call(200, "", "getMetrics", "").asText() + api.call(200, "", "getStatus", ""))
                .doesNotContain(id, "secret", "\"C2\"")
                // The status has the time, in which a T follows the date.
                .doesNotContainPattern("(?<!\\d{4}-\\d\\d-\\d\\d)T1");

        String own = api.call(201, other, "submitOrder", body).path("orderId").asText();
        assertThat(own).as("the same clientOrderId").isNotEqualTo(id);
        assertThat(terminal.ok("watch --count 1 --as T2")).contains(own);
        assertThat(api.call(200, operator, "getOrder", "", id).path("status").asText())
                .isEqualTo("working");
    }

    @Test
    void whatOnlyTheLeaderCanCheckIsRefusedByNameAndNothingIsSaved() throws Exception {
        String key = CLUSTER.key(3);

        assertThat(api.call(400, key, "submitOrder", order("a", "C999", 1, "0.50", "ioc"))
                        .path("detail")
                        .asText())
                .contains("contract");
        assertThat(api.call(
                                400,
                                key,
                                "submitOrder",
                                order("a", "C3", 1, "0.50", "gtd").replace("}", ",'expireAt':'2001-01-01T00:00:00Z'}"))
                        .path("detail")
                        .asText())
                .contains("expireAt");
        String tooManyShards = "1.2.3.4.5.6.7.8.9.10.11";
        assertThat(api.call(409, key, "listOrders", "", "cursor=1.2.3")
                        .path("detail")
                        .asText())
                .contains("a restore that forgot shard 2");
        assertThat(api.call(400, key, "listOrders", "", "cursor=" + tooManyShards)
                        .path("detail")
                        .asText())
                .contains("cursor");
        assertThat(terminal.refused("watch --cursor " + tooManyShards)).contains("cursor");
        assertThat(api.call(200, key, "listOrders", "").path("orders")).isEmpty();
    }

    @Test
    void theExampleAlertsUseOnlyMetricsThatRoutersHave() throws Exception {
        api.call(400, trader, "submitOrder", "{}");
        StringBuilder served = new StringBuilder();
        for (int router = 0; router < 3; router++) {
            served.append(
                    new ApiDescription(CLUSTER.info().routers().get(router).http())
                            .call(200, "", "getMetrics", "")
                            .asText());
        }

        assertThat(Pattern.compile("(crossvenue|jvm)_\\w+")
                        .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                        .results()
                        .map(name -> name.group()))
                .hasSizeGreaterThan(10)
                .allSatisfy(name -> assertThat(served).containsPattern(name + "[{ ]"));
        assertThat(Pattern.compile("crossvenue_events_total\\{event=\"[^\"]+\"}")
                        .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                        .results()
                        .map(series -> series.group()))
                .as("series that must exist before their first event")
                .isNotEmpty()
                .allSatisfy(series -> assertThat(served).contains(series));
    }
}
