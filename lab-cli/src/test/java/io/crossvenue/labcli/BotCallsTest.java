package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.http.TimingHeaders;
import io.crossvenue.client.ApiClient;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A bot's ways out, over HTTP and in the command line, on two shards whose leader is killed. The venues' records are the judge. */
@Tag("slow")
class BotCallsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2");

    private static final int CONTRACTS = 6;

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void aCancelOfAllOrByOwnIdHoldsThroughALeadersKill() throws Exception {
        List<String> bids = restInEachContract("--as T0 --account a --id bid");
        List<String> colleagues = restInEachContract("--as T1 --account a");
        String named = rest("C0", "--as T0 --id named");
        assertThat(terminal.ok("cancel --id unsent --contract C1 --as T0"))
                .contains("No order in C1 has the id unsent");
        assertThat(terminal.refused("cancel --all --contract= --as T0")).contains("a name and a value");
        assertThat(terminal.refused("cancel --all " + named)).contains("exactly one");
        int killed = CLUSTER.leader();
        String early =
                CLUSTER.call(0, "GET", "/v1/status", null, null).path("time").asText();

        CLUSTER.kill(killed);
        assertThat(terminal.ok("cancel --all --account a --side buy --as T0")).contains("is saved");

        awaitGone(bids);
        assertThat(CLUSTER.restingOrders()).containsAll(colleagues).contains(named);
        CLUSTER.restart(killed);
        assertThat(submit("{'clientOrderId':'unsent'", null)).isEqualTo("409 id-cancelled");
        assertThat(submit("{'clientOrderId':'late','account':'a'", early)).isEqualTo("409 overtaken");
        assertThat(submit("{'clientOrderId':'fresh','account':'a'", null)).isEqualTo("201 ");
        assertThat(terminal.ok("cancel --id named --contract C0 --as T0")).contains("Status cancelled (trader)");
        awaitGone(List.of(named));
    }

    @Test
    void aLeaseOutlivesALeadersKillAndNotItsBot() throws Exception {
        assertThat(submit("{'clientOrderId':'leased','lease':'bot'", null)).isEqualTo("422 no-lease");
        Thread bot = new Thread(() -> terminal.run("lease bot --ttl-ms 5000 --keep --as T2"), "bot");
        List<String> quotes;
        int killed = CLUSTER.leader();
        bot.start();
        try {
            terminal.ok("lease bot --ttl-ms 5000 --as T2");
            quotes = restInEachContract("--as T2 --lease bot");
            // Its lapse shows that a lease as long as the bot's has had its time under the new leader.
            terminal.ok("lease dead --ttl-ms 6000 --as T2");
            String abandoned = rest("C0", "--as T2 --lease dead");
            terminal.ok("lease dead --ttl-ms 6000 --as T2");

            CLUSTER.kill(killed);

            awaitGone(List.of(abandoned));
            assertThat(CLUSTER.restingOrders()).containsAll(quotes);
        } finally {
            bot.interrupt();
            bot.join();
        }

        awaitGone(quotes);
        terminal.await("explain " + quotes.get(0) + " --as T2", "cancelled (lease)");
        CLUSTER.restart(killed);
    }

    private List<String> restInEachContract(String options) throws Exception {
        List<String> orders = new ArrayList<>();
        for (int n = 0; n < CONTRACTS; n++) {
            orders.add(rest("C" + n, options));
        }
        return orders;
    }

    private String rest(String contract, String options) throws Exception {
        String id = terminal.json("buy " + contract + " 10 0.20 --tif gtc " + options)
                .path("orderId")
                .asText();
        while (!CLUSTER.restingOrders().contains(id)) {
            Thread.sleep(20);
        }
        return id;
    }

    /** The test's timeout ends the wait. */
    private static void awaitGone(List<String> orders) throws Exception {
        while (!Collections.disjoint(CLUSTER.restingOrders(), orders)) {
            Thread.sleep(20);
        }
    }

    /** T0's bid in C1. Gives the answer's status and code. */
    private static String submit(String opening, String decided) throws Exception {
        String body = opening + ",'contract':'C1','side':'buy','size':10,'limit':'0.2','timeInForce':'gtc'}";
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(CLUSTER.info().routers().get(0).http() + "/v1/orders"))
                .header("Authorization", "Bearer " + CLUSTER.key(0))
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        if (decided != null) {
            request.header(TimingHeaders.DECIDED, decided);
        }
        HttpResponse<String> answer =
                HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
        return answer.statusCode() + " "
                + ApiClient.JSON.readTree(answer.body()).path("code").asText();
    }
}
