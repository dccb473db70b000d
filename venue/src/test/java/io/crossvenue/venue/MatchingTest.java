package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venue.runtime.VenueBranch;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MatchingTest {
    private final Rig rig =
            new Rig("venue: {fee: {taker: {quadratic: '0.07'}, maker: {quadratic: '0.0175'}, roundTo: '0.01'}}");
    private final DeskConnection desk = rig.logOn();

    @Test
    void anImmediateOrderTakesTheBestPricesFirstAndItsRestIsCancelled() {
        rig.book("asks: [['0.52', 30], ['0.50', 40], ['0.53', 99]]");

        assertThat(desk.take("A-1", 52, 100).news())
                .containsExactly("A-1 WORKING 0", "A-1 WORKING 40 40@50", "A-1 WORKING 70 30@52", "A-1 CANCELLED 70");
        assertThat(rig.recorded("order", "id", "contract", "side", "price", "size", "timeInForce"))
                .containsExactly("A-1 C0 buy 0.52 100 ioc");
        assertThat(rig.recorded("fill", "id", "execId", "price", "size", "fee", "liquidity"))
                .containsExactly("A-1 alder-1 0.50 40 0.70 taker", "A-1 alder-2 0.52 30 0.53 taker");
        assertThat(rig.recorded("done", "id", "status")).containsExactly("A-1 cancelled");
        assertThat(rig.recorded("answered", "id")).containsExactly("A-1");
    }

    @Test
    void eachPieceHasItsOwnRoundedFee() {
        rig.book("asks: [['0.50', 1], ['0.50', 1], ['0.50', 98]]");
        desk.take("A-1", 50, 100);

        assertThat(rig.recorded("fill", "size", "fee")).containsExactly("1 0.02", "1 0.02", "98 1.72");
    }

    @Test
    void restingChildrenFillInTimeOrderAtTheirOwnPriceAsMakers() {
        desk.bid("A-1", 50, 100).bid("B-1", 50, 100).bid("C-1", 51, 10).news();
        rig.book("asks: [['0.45', 130]]");

        assertThat(desk.news()).containsExactly("C-1 FILLED 10 10@51", "A-1 FILLED 100 100@50", "B-1 WORKING 20 20@50");
        assertThat(rig.recorded("fill", "id", "fee", "liquidity")).contains("A-1 0.44 maker");
    }

    @Test
    void anOrderPassesThroughOtherFirmsAheadOfTheDesksOwnAndStopsThere() {
        rig.book("bids: [['0.50', 30], ['0.49', 500]]");
        desk.bid("A-1", 50, 100).news();
        desk.send(new Request.NewOrder("B-1", "C0", false, 4900, 80_00, false, 0));

        assertThat(desk.news()).containsExactly("B-1 WORKING 0", "B-1 WORKING 30 30@50", "B-1 CANCELLED 30 SELF_TRADE");
        assertThat(rig.recorded("done", "id", "reason")).containsExactly("B-1 self-trade");
        assertThat(rig.world.countsByEvent()).containsEntry(VenueBranch.SELF_TRADE, 1L);
        assertThat(rig.watch(1).book()).isEqualTo("500@49 100@50 |");
    }

    @Test
    void anIdIsRefusedOnlyWhileItsFirstOrderIsOpen() {
        rig.book("asks: [['0.60', 100]]");
        desk.bid("A-1", 50, 10).news();

        assertThat(desk.take("A-1", 60, 10).query("A-1").news())
                .containsExactly("A-1 REJECTED 0 DUPLICATE", "A-1 is WORKING 0");
        assertThat(desk.cancel("A-1").take("A-1", 60, 10).news())
                .containsExactly("A-1 CANCELLED 0 REQUESTED", "A-1 WORKING 0", "A-1 FILLED 10 10@60");
    }

    @Test
    void aCancelThatLosesToAFillIsRefusedAsUnknown() {
        desk.bid("A-1", 50, 10);
        rig.book("asks: [['0.50', 10]]");
        desk.news();

        assertThat(desk.cancel("A-1").cancel("Z-1").news())
                .containsExactly("A-1 not cancelled: UNKNOWN_ORDER", "Z-1 not cancelled: UNKNOWN_ORDER");
        assertThat(rig.recorded("cancel", "id", "lostToFill")).containsExactly("A-1 true", "Z-1");
    }

    @Test
    void aLongListOfFillsIsAnsweredInPages() {
        rig.book("asks: [" + String.join(",", Collections.nCopies(20, "['0.50', 1]")) + "]");
        desk.take("A-1", 50, 20).replies.clear();
        desk.query("A-1");

        List<Reply.Status> pages =
                desk.replies.stream().map(Reply.Status.class::cast).toList();
        assertThat(pages).hasSize(3).allMatch(page -> page.filled() == 20_00 && page.queryId() == 1);
        assertThat(pages.stream().flatMap(page -> page.trades().stream()))
                .hasSize(20)
                .doesNotHaveDuplicates();
    }

    @Test
    void anOrderOffTheTickOrForAnUnknownSymbolIsInvalid() {
        desk.send(new Request.NewOrder("A-1", "C0", true, 5050, 1_00, true, 0))
                .take("B-1", 100, 1)
                .take("C-1", 50, 0);
        desk.send(new Request.NewOrder("D-1", "\"C9", true, 5000, 1_00, true, 0));

        assertThat(desk.news()).hasSize(4).allMatch(reply -> reply.endsWith("REJECTED 0 INVALID"));
        assertThat(rig.recorded("order", "contract")).endsWith("\"C9");
    }
}
