package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Orders with long histories, which together are far more than one page should hold. */
@Tag("slow")
class LargeOrdersTest {
    private static final int ORDERS = 70;
    private static final int FILLS = 2_000;

    /** Any other venue would prove that it never had the children, and the operator's fills would be taken back. */
    private final Routers routers = Routers.trading(1, Finality.NONE);

    @Test
    void listsAndStreamsComeInPagesThatALinkCanCarry() {
        List<String> ids = IntStream.range(0, ORDERS).mapToObj(this::fillInOnes).toList();

        assertThat(routers.allPages((front, from) -> front.allFinishedOrders(0, from, 1_000)))
                .extracting(Order::id)
                .isEqualTo(ids);
        assertThat(routers.allPages((front, from) -> front.orders(ANN.name(), false, from, 1_000)))
                .extracting(Order::id)
                .containsExactlyInAnyOrderElementsOf(ids);
        assertThat(streamFromTheFirstOrder()).isEqualTo(ids);
        assertThat(List.of(
                        routers.ask(front -> front.allFinishedOrders(0, Cursor.START, 1_000)),
                        routers.ask(front -> front.orders(ANN.name(), false, Cursor.START, 1_000))))
                .as("a link would carry them all at once, in pieces")
                .allSatisfy(page -> assertThat(page.orders().size()).isBetween(1, ORDERS / 2));
    }

    private String fillInOnes(int n) {
        Terms resting = new Terms(Side.BUY, Outcome.YES, Sizes.of(FILLS), 4_000, TimeInForce.GTC, 0);
        Order order = routers.ask(front -> front.submit(key("o" + n), resting)).order();
        List<Execution> fills = IntStream.range(0, FILLS)
                .mapToObj(fill -> new Execution(fill + "€".repeat(72), 4_000, 1_00, 0))
                .toList();
        routers.play(new VenueEvent.Cut(0.3));
        routers.ask(front -> front.settleByHand("ops", order.children().get(0).id(), fills, "by phone", false));
        routers.runFor(600);
        return order.id();
    }

    private List<String> streamFromTheFirstOrder() {
        List<String> heard = new ArrayList<>();
        return routers.ask(front -> {
            CompletableFuture<List<String>> caughtUp = new CompletableFuture<>();
            front.stream(ANN.name(), new Cursor(List.of(0L)), new Front.StreamListener() {
                @Override
                public void changed(Order order, Cursor after) {
                    heard.add(order.id());
                }

                @Override
                public void live(Cursor at) {
                    caughtUp.complete(heard);
                }
            });
            return caughtUp;
        });
    }
}
