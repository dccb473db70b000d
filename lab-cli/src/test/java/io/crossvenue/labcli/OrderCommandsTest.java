package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OrderCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void everyViewOfAnOrderShowsItsOptions() throws Exception {
        assertThat(terminal.ok("list --as T1")).doesNotContain("VENUES", "POST ONLY", "WORK FOR MS");
        String resting = "buy C0 10 0.40 --as T1 --id a --tif gtc --post-only --venues alder,birch";

        assertThat(terminal.ok(resting)).contains("gtc, post only, only on alder, birch");
        assertThat(terminal.ok("buy C0 10 0.40 --as T1 --work-for-ms 0")).contains("ioc, works for 0 ms");
        assertThat(terminal.ok("buy C0 10 0.40 --as T1 --pay-for-speed 0.01")).contains("pays up to 0.01 for speed");
        assertThat(terminal.ok("explain --as T1 "
                        + terminal.json(resting).path("orderId").asText()))
                .contains("gtc, post only, only on alder, birch");
        assertThat(terminal.ok("list --as T1").replaceAll(" +", " "))
                .contains("WORK FOR MS POST ONLY VENUES", " 0 - -", " - true alder, birch");
    }

    @Test
    void anOrderInDollarsAndItsQuoteBuyWhatTheAmountPaysFor() throws Exception {
        CLUSTER.setBook("alder", "C9", "0.40 100", "0.50 1000");
        terminal.await("book C9", "alder 0.50");
        JsonNode quote = terminal.json("quote buy C9 20usd 0.99 --as T4");
        String order =
                terminal.json("buy C9 20usd 0.99 --as T4").path("orderId").asText();

        terminal.await("explain --as T4 " + order, "filled with 38 for 19.67 of 20.00 dollars");
        assertThat(terminal.ok("explain --as T4 " + order)).contains("buy 20.00 dollars of yes");
        assertThat(terminal.ok("quote buy C9 20usd 0.99 --as T4")).contains("Would buy 38 for 20.00 dollars");
        assertThat(quote.path("size").asInt()).isEqualTo(38);
        assertThat(quote.path("spent").asText()).isEqualTo("19.67");
        assertThat(terminal.refused("sell C9 20usd 0.40 --as T4")).contains("amount is only for an ioc buy");
        assertThat(terminal.refused("buy C9 twenty 0.40 --as T4")).contains("dollars such as 20usd");
    }

    @Test
    void aStopWaitsForTheMarketAndThenShowsOnlyItsDisplay() throws Exception {
        CLUSTER.setBook("alder", "C2", "0.50 100", "0.70 100");
        terminal.await("book C2", "alder 0.50");
        String order = terminal.json("sell C2 100 0.60 --as T4 --tif gtc --stop-price 0.45 --display-size 10")
                .path("orderId")
                .asText();
        assertThat(terminal.ok("explain --as T4 " + order)).contains("stop at 0.45, showing 10", "released 0");

        CLUSTER.setBook("alder", "C2", "0.44 100", "0.70 100");

        terminal.await("explain --as T4 " + order, "rest 10 at");
        assertThat(terminal.ok("explain --as T4 " + order))
                .contains("released 100, triggered at", "its stop triggered, with other firms' best bid at 0.44");
        assertThat(terminal.refused("buy C2 10 0.40 --as T4 --stop-price 0.80")).contains("only for gtd and gtc");
    }

    @Test
    void aTraderWhoLosesMoreThanTheDaysLimitMayOnlyCloseUntilThatIsLifted() throws Exception {
        assertThat(terminal.ok("admin limits --day-starts 17:00 --zone America/New_York"))
                .contains("17:00", "America/New_York");
        assertThat(terminal.refused("admin limits --zone Mars")).contains("name of a time zone");
        terminal.ok("admin trader lossless --role broker");
        assertThat(terminal.refused("admin limits --trader lossless --daily-loss 5"))
                .contains("does not apply to a broker");
        terminal.ok("admin limits --trader T5 --daily-loss 50");
        CLUSTER.setBook("alder", "C3", "0.30 10000", "0.70 10000");
        terminal.await("book C3", "alder 0.70");

        terminal.ok("buy C3 1000 0.80 --as T5");

        terminal.await("admin history", "found T5 past the limit on daily loss");
        assertThat(terminal.refused("buy C3 1 0.80 --as T5")).contains("limit on daily loss", "admin unkill trader T5");
        assertThat(terminal.ok("sell C3 1 0.20 --as T5 --reduce-only")).contains("Status filled");
        assertThat(terminal.ok("admin unkill trader T5"))
                .contains("Lifted T5's breach", "counts afresh", "--daily-loss");
        assertThat(terminal.ok("admin unkill trader T5")).doesNotContain("breach");
        assertThat(terminal.ok("buy C3 1 0.80 --as T5")).contains("Status filled");
    }

    @Test
    void aSlicedOrdersCostIsMeasuredFromThePriceAtItsArrival() throws Exception {
        CLUSTER.setBook("alder", "C4", "", "0.50 10, 0.60 1000");
        terminal.await("book C4", "alder 0.50");
        String expiry = Instant.now().plusSeconds(20).toString();
        String order = terminal.json("buy C4 40 0.70 --as T0 --tif gtd --slice-ms 10000 --expire-at " + expiry)
                .path("orderId")
                .asText();

        terminal.await("explain --as T0 " + order, "Status filled");

        JsonNode story = terminal.json("explain --as T0 " + order);
        BigDecimal paid = new BigDecimal("23.00")
                .add(new BigDecimal(story.at("/order/fees").asText()));
        BigDecimal cost =
                paid.subtract(new BigDecimal(story.at("/seen/0/netPrice").asText()).multiply(BigDecimal.valueOf(40)));
        assertThat(new BigDecimal(story.path("arrivalCost").asText())).isEqualByComparingTo(cost);
        JsonNode own = terminal.json("execution --as T0");
        assertThat(new BigDecimal(own.path("slicedCost").asText())).isEqualByComparingTo(cost);
        assertThat(own.path("slicedSize").asInt()).isEqualTo(40);
        assertThat(terminal.json("execution --as T3").path("orders").asInt()).isZero();
    }

    @Test
    void anOperatorExplainsAndCancelsAnyTradersOrderByAChildsId() throws Exception {
        String child = terminal.json("buy C1 10 0.40 --as T2 --tif gtc")
                        .path("orderId")
                        .asText() + "-1";

        assertThat(terminal.refused("cancel --as T3 " + child)).contains("order");
        assertThat(terminal.ok("admin explain " + child)).contains("for T2", "Status working", "History");
        assertThat(terminal.ok("admin cancel " + child)).contains("Status cancelled (operator)");
    }
}
