package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.order.OrderIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class ContractCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2");

    private final Terminal terminal = new Terminal(CLUSTER);

    @TempDir
    Path folder;

    @Test
    void contractsOfBothShardsCloseResolveAndRetireThroughALeadersKill() throws Exception {
        List<String> contracts = List.of("C0", "C1", "C2", "C3");
        assertThat(contracts.stream().map(name -> OrderIds.shardOfContract(name, 2)))
                .contains(0, 1);
        Map<String, String> resting = new HashMap<>();
        for (String contract : contracts) {
            CLUSTER.setBook("alder", contract, "", "0.50 100");
            terminal.await("book " + contract, "alder 0.50");
            terminal.ok("buy " + contract + " 40 0.60 --id first");
            resting.put(
                    contract,
                    terminal.json("buy " + contract + " 10 0.10 --tif gtc")
                            .path("orderId")
                            .asText());
            assertThat(terminal.refused("admin retire " + contract)).contains("is open");
        }
        String closesAt = Instant.now().plusSeconds(2).toString();
        upload("name,event,closesAt\nC0,FINAL,%s\nC1,FINAL,%s\n".formatted(closesAt, closesAt));
        int leader = CLUSTER.leader();
        CLUSTER.kill(leader);
        assertThat(terminal.ok("admin resolve C2 --payout 1 --venue birch")).contains("C2 is closed");
        assertThat(terminal.ok("admin resolve C3 --payout 1")).contains("C3 is resolved");

        for (String contract : contracts) {
            terminal.await("explain " + resting.get(contract), "expired");
            assertThat(terminal.refused("buy " + contract + " 1 0.60")).contains("is closed");
        }
        assertThat(names("contracts --state closed --event FINAL")).containsExactly("C0", "C1");
        assertThat(terminal.json("admin resolve C3 --payout 0.5 --venue cedar")
                        .path("results")
                        .findValuesAsText("payout"))
                .containsExactly("1.00", "1.00", "0.50");
        assertThat(terminal.refused("admin contract C3 --on alder=NEXT")).contains("name of its own");
        assertThat(terminal.refused("admin retire C2")).contains("T0 holds 40");
        terminal.ok("admin retire C3");
        terminal.ok("admin retire C3");
        CLUSTER.restart(leader);

        assertThat(names("contracts --state resolved")).doesNotContain("C3");
        assertThat(terminal.ok("buy C3 40 0.60 --id first")).contains("filled 40 of 40");
        assertThat(terminal.refused("admin contract C3")).contains("C3");
        assertThat(terminal.refused("book C3")).contains("C3 has retired");
    }

    @Test
    void aVenuesResultEndsOrdersOnTheOthersAndTheLastOneResolvesTheContract() throws Exception {
        terminal.ok("admin contract C10 --on alder=C10 --opposite-on birch=C10");
        CLUSTER.setBook("alder", "C10", "0.05 100", "");
        terminal.await("book C10", "alder 0.05");
        String resting = terminal.json("buy C10 10 0.10 --tif gtc --venues alder")
                .path("orderId")
                .asText();
        terminal.await("explain " + resting, "acknowledged");

        CLUSTER.control("birch", "POST", "/events", Map.of("do", "resolve", "contract", "C10", "payout", "0"));
        terminal.await("explain " + resting, "the contract closed");
        terminal.await("contracts C10 --state closed", "birch 1.00 venue");
        CLUSTER.control("alder", "POST", "/events", Map.of("do", "resolve", "contract", "C10", "payout", "1"));

        terminal.await("contracts C10 --state resolved", "alder 1.00 venue");
    }

    @Test
    void anOpenContractThatNobodyHoldsRetiresAtOnceAndFreesItsSymbol() {
        assertThat(terminal.ok("admin retire C4")).contains("C4 has retired");

        terminal.ok("admin contract RENAMED --on alder=C4");
        assertThat(terminal.refused("admin contract C4 --on alder=OTHER")).contains("cannot return");
        assertThat(terminal.refused("admin retire NEVER")).contains("unknown contract");
    }

    @Test
    void anAdjustmentIsBookedOnceAndCountsAgainstTheLimit() throws Exception {
        terminal.ok("admin limits --trader T2 --position 1000");
        String booked = terminal.ok("admin adjust T2 C5 alder -900 0.45 --fee 1.25 --id open-1 --note carried");

        assertThat(terminal.ok("admin adjust T2 C5 alder -900 0.45 --fee 1.25 --id open-1 --note carried"))
                .isEqualTo(booked);
        assertThat(terminal.ok("admin adjustments --trader T2")).isEqualTo(booked);
        assertThat(terminal.refused("sell C5 101 0.50 --as T2")).contains("could reach 1001");
        assertThat(terminal.refused("admin adjust T2 C6 alder -900 0.45 --id open-1"))
                .contains("other terms");
        assertThat(terminal.refused("admin adjust T2 C5 oak 1 0.45 --id a")).contains("unknown venue 'oak'");
        assertThat(terminal.refused("admin adjust T9 C5 alder 1 0.45 --id a")).contains("unknown trader 'T9'");
        assertThat(terminal.refused("admin adjust T2 C5 alder 0 0.45 --id a")).contains("size must not be 0");
        assertThat(terminal.refused("admin adjust T2 C5 alder 1 45 --id a")).contains("price must be from 0 to 1");
    }

    @Test
    void aListingThatLacksItsOppositeIsShownAndNotUsedUntilItIsConfirmed() throws Exception {
        terminal.ok("admin contract C7 --on alder=C7");
        terminal.ok("admin contract C8 --on alder=C8");
        CLUSTER.setBook("alder", "C7", "0.79 100", "0.81 100");
        CLUSTER.setBook("birch", "C8", "0.19 100", "0.21 100");
        terminal.await("quote buy C7 10 0.90", "alder");
        terminal.ok("admin contract C7 --on birch=C8");

        terminal.await("admin health", "C7 birch C8");
        assertThat(terminal.ok("admin health")).contains("the listings of C7 stay crossed");
        assertThat(terminal.json("quote buy C7 10 0.90").path("children").findValuesAsText("venue"))
                .containsExactly("alder");
        terminal.ok("admin confirm C7 birch");
        assertThat(terminal.json("quote buy C7 10 0.90").path("children").findValuesAsText("venue"))
                .containsExactly("birch");
    }

    @Test
    void pagesGiveEachContractOnceWhileOthersRetire() throws Exception {
        List<String> listed = IntStream.range(10, 35).mapToObj(n -> "P+" + n).toList();
        upload("name,event\n" + listed.stream().map(name -> name + ",PAGED\n").collect(Collectors.joining()));
        List<String> seen = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = terminal.json("contracts --event PAGED --limit 10 --cursor=" + cursor);
            seen.addAll(page.path("contracts").findValuesAsText("name"));
            cursor = page.path("nextCursor").textValue();
            terminal.ok("admin retire " + seen.get(seen.size() - 1));
        }

        assertThat(seen).isEqualTo(listed);
        assertThat(terminal.refused("contracts --state gone")).contains("state must be one of open, closed, resolved");
        assertThat(terminal.refused("admin contract C9 --closes-at tomorrow"))
                .contains("closesAt must be an RFC 3339 time");
    }

    private void upload(String sheet) throws IOException {
        terminal.ok("admin upload contracts " + Files.writeString(folder.resolve("contracts.csv"), sheet));
    }

    private List<String> names(String search) throws IOException {
        return terminal.json(search).path("contracts").findValuesAsText("name");
    }
}
