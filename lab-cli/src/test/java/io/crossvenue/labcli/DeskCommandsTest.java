package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class DeskCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);

    @TempDir
    Path folder;

    @Test
    void whatAnOperatorSetsHoldsThroughALeaderKillAndAWatcherMissesNothing() throws Exception {
        terminal.ok("admin trader carol");
        String revoked = terminal.ok("admin issue-key carol").strip();
        terminal.ok("admin revoke-key carol all");
        String key = terminal.ok("admin issue-key carol").strip();
        terminal.ok("admin limits --trader carol --order-size 50 --children none");
        assertThat(terminal.refused("admin limits --trader carol --order-size 0"))
                .contains("cannot be 0", "'none'");
        terminal.ok("admin kill contract C9");
        String id = terminal.json("buy C0 50 0.10 --tif gtc --key " + key)
                .path("orderId")
                .asText();
        terminal.await("explain " + id + " --key " + key, "acknowledged");
        int leader = CLUSTER.leader();
        String leaderFirst = IntStream.range(0, 3)
                .mapToObj(n -> CLUSTER.info().routers().get((leader + n) % 3).http())
                .collect(Collectors.joining(",", " --url ", ""));
        String cursor = terminal.json("watch --count 1 --key " + key + leaderFirst)
                .path("cursor")
                .asText();

        CLUSTER.kill(leader);

        assertThat(terminal.refused("buy C0 51 0.10 --key " + key + leaderFirst))
                .contains("size is over the limit of 50");
        assertThat(terminal.refused("buy C9 1 0.10")).contains("kill switch is on for contract C9");
        assertThat(terminal.refused("list --key " + revoked)).contains("revoked");
        terminal.ok("admin kill trader carol" + leaderFirst);
        terminal.await("list --key " + key, "cancelled");
        assertThat(terminal.ok("watch --count 1 --cursor " + cursor + " --key " + key + leaderFirst))
                .contains(id, "cancelled");

        CLUSTER.restart(leader);
        terminal.await("admin history" + leaderFirst, "operator turned on the kill switch of trader carol");
        assertThat(terminal.ok("admin history"))
                .contains("set the limits of carol", "contract C9")
                .doesNotContain(key);
    }

    @Test
    void aTraderQuotesTradesAmendsAndCancels() throws Exception {
        CLUSTER.setBook("alder", "C1", "0.40 100", "");
        terminal.await("book C1 --no", "alder 0.60");

        assertThat(terminal.ok("quote buy C1 30 0.65 --no"))
                .contains("Would buy 30 of 30 at 0.617 net: total 18.51, fees 0.51");
        String bought = terminal.ok("buy C1 30 0.65 --no --id once --as T1");
        assertThat(bought).contains("Status filled, filled 30 of 30 at 0.617 net, fees 0.51");
        assertThat(terminal.ok("buy C1 30 0.65 --no --id once --as T1")).isEqualTo(bought);

        String id = terminal.json("sell C1 10 0.90 --tif gtc --as T1")
                .path("orderId")
                .asText();
        assertThat(terminal.ok("amend " + id + " --size 20 --limit 0.85 --as T1"))
                .contains("sell 20 C1 yes, limit 0.85");
        assertThat(terminal.ok("cancel " + id + " --as T1")).contains("Status cancelled (trader)");
        assertThat(terminal.json("list --as T1").path("orders").findValuesAsText("status"))
                .containsExactly("cancelled", "filled");
        assertThat(terminal.ok("export --as T1").lines())
                .hasSize(2)
                .last()
                .asString()
                .matches(".*,alder,C1,yes,0\\.60,30,0\\.51,[-0-9T:.]+Z,taker,fill,,,false");
        assertThat(terminal.run("buy C1 1 1.5"))
                .isEqualTo(new Terminal.Run(2, "", "crossvenue: limit must be from 0 to 1\n"));
        assertThat(terminal.refused("admin kill desk --as T1")).contains("operator");
    }

    @Test
    void aChildThatNoAnswerCanSettleWaitsForAnOperator() throws Exception {
        terminal.ok("admin venue birch --finality none");
        CLUSTER.setBook("birch", "C2", "", "0.50 10");
        terminal.await("book C2", "birch");
        CLUSTER.control("birch", "PUT", "/faults", Map.of("lostOrder", 1));
        String id = terminal.json("buy C2 10 0.55 --no-wait").path("orderId").asText();
        terminal.await("admin health", id + "-1");
        terminal.await("admin orders", "paused");
        CLUSTER.control("birch", "PUT", "/faults", Map.of("lostOrder", 0));

        assertThat(terminal.refused("admin settle " + id + "-1 --note phoned")).contains("--no-more-fills");
        terminal.ok("admin settle " + id + "-1 --note phoned --no-more-fills");

        terminal.await("explain " + id, "finished");
        assertThat(terminal.ok("explain " + id + " --as operator"))
                .contains("operator: settled " + id + "-1 by hand with 0 filled: phoned");
        terminal.ok("admin venue birch --finality ordered");
    }

    @Test
    void anAnnouncedFeePullsAChildThatItWouldPushPastItsLimit() throws Exception {
        terminal.ok("admin contract C3 --on cedar=C3");
        String id = terminal.json("buy C3 10 0.30 --tif gtc").path("orderId").asText();
        int first = terminal.awaitRestingChild(id, 0);

        terminal.ok(
                "admin fee cedar --taker flat=0.1 --maker flat=0.1 --round-to 0.01 --rounding up --from 2999-01-01T00:00:00Z");

        int second = terminal.awaitRestingChild(id, first + 1);
        JsonNode children = terminal.json("explain " + id).at("/order/children");
        assertThat(children.get(first).path("state").asText()).isEqualTo("cancelled");
        assertThat(new BigDecimal(children.get(second).path("price").asText()))
                .isLessThanOrEqualTo(new BigDecimal("0.20"));
    }

    @Test
    void aCommandChangesOnlyWhatItNames() throws Exception {
        terminal.ok("admin contract KEEP --title Rain --on alder=WET --opposite-on birch=DRY");
        terminal.ok("admin contract KEEP --on cedar=a/b");
        assertThat(terminal.ok("admin contract KEEP --title Hail"))
                .contains("alder WET yes, birch DRY no, cedar a/b yes");
        assertThat(terminal.ok("admin contract KEEP --off alder")).contains("Hail   birch DRY no, cedar a/b yes");
        assertThat(terminal.refused("admin contract KEEP --off birch --off cedar"))
                .contains("the last symbol of KEEP");
        assertThat(terminal.json("admin contract KEEP --everywhere").toString())
                .startsWith(
                        "{\"name\":\"KEEP\",\"title\":\"Hail\",\"state\":\"open\",\"shard\":0,\"listings\":[],\"warnings\":");

        terminal.ok("admin trader olga --role operator");
        assertThat(terminal.json("admin trader olga").path("role").asText()).isEqualTo("operator");

        JsonNode today = terminal.json("admin fee birch --maker flat=0.001 --from 2998-01-01T00:00:00Z")
                .path("fee");
        assertThat(terminal.refused("admin fee birch --taker ,")).contains("need a term");
        terminal.ok("admin fee birch --maker flat=0.002 --from 2999-01-01T00:00:00Z");
        JsonNode corrected = terminal.json(
                "admin fee birch --rounding " + today.path("rounding").asText());
        assertThat(corrected.path("fee")).isEqualTo(today);
        assertThat(corrected.path("announcedFees").findValues("taker"))
                .containsExactly(today.path("taker"), today.path("taker"));
        assertThat(terminal.ok("admin withdraw-fee birch 2998-01-01T00:00:00Z"))
                .contains("2999-01-01")
                .doesNotContain("2998");
        assertThat(terminal.ok("admin withdraw-fee birch 2999-01-01T00:00:00Z")).doesNotContain("Announced");
    }

    @Test
    void reconciliationAgreesWithTheVenuesAndFindsEachKindOfDifference() throws Exception {
        Instant start = Instant.now();
        terminal.ok("admin contract C4 --opposite-on alder=C4");
        CLUSTER.setBook("alder", "C4", "0.30 5, 0.29 5, 0.28 5", "");
        terminal.await("book C4", "alder 0.72");
        assertThat(terminal.ok("buy C4 15 0.80")).contains("Status filled");
        String reconcile = "admin reconcile --from " + start + " --to 2999-01-01";

        assertThat(terminal.ok(reconcile)).contains("3 agree, 0 differ");

        List<String> fills = CLUSTER.record("alder").stream()
                .filter(line -> line.contains("\"fill\""))
                .toList();
        List<String> ours = fills.subList(fills.size() - 3, fills.size());
        Path record = Files.write(
                folder.resolve("alder.jsonl"),
                List.of(
                        ours.get(0),
                        ours.get(0).replace("\"execId\":\"", "\"execId\":\"extra"),
                        ours.get(1).replace("\"size\":5", "\"size\":6")));
        Terminal.Run differing = terminal.run(reconcile + " alder=" + record);
        assertThat(differing.exit()).isEqualTo(1);
        assertThat(differing.out()).contains("1 agree, 3 differ", "extra", "6 at 0.29", "5 at 0.28");

        Files.writeString(record, "{\"t\":1,\"eve", StandardOpenOption.APPEND);
        assertThat(terminal.run(reconcile + " alder=" + record).exit()).isEqualTo(2);
    }
}
