package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venuefix.feed.Trading;
import org.junit.jupiter.api.Test;

class EventsTest {
    private final Rig rig = new Rig("");
    private final DeskConnection desk = rig.logOn();

    @Test
    void aCutDropsConnectionsAndRefusesLogonsWhileRestingChildrenStillFill() {
        desk.bid("A-1", 50, 10);
        rig.play("do: 'venueCut', forSec: 2");
        rig.book("asks: [['0.50', 10]]");

        assertThat(desk.closed).isNotNull();
        assertThat(rig.logOn().closed).contains("unavailable");
        rig.run(2000);
        assertThat(rig.logOn().query("A-1").news()).containsExactly("A-1 is FILLED 10");
    }

    @Test
    void aStallKeepsConnectionsUpAndReadsNothingUntilItEnds() {
        rig.play("do: 'venueStall', forSec: 70");
        desk.bid("A-1", 50, 10).cancel("A-1");
        assertThat(rig.logOn("S1").closed).isEqualTo("no logon within 2000 ms");
        rig.run(67_000);
        assertThat(rig.recorded("order")).isEmpty();

        rig.run(1000);
        assertThat(desk.closed).isNull();
        assertThat(desk.news()).containsExactly("A-1 WORKING 0", "A-1 CANCELLED 0 REQUESTED");
    }

    @Test
    void aHaltRejectsOrdersAndCancelsAndTradesNothingButAnswersQueries() {
        desk.bid("A-1", 50, 10).news();
        rig.play("do: 'venueHalt', forSec: 1");
        rig.book("asks: [['0.50', 10]]");

        assertThat(desk.take("B-1", 50, 1).cancel("A-1").query("A-1").news())
                .containsExactly("B-1 REJECTED 0 HALTED", "A-1 not cancelled: HALTED", "A-1 is WORKING 0");
        rig.run(1000);
        assertThat(desk.news()).containsExactly("A-1 FILLED 10 10@50");
    }

    @Test
    void aCloseCancelsRestingOrdersAndIsOnTheFeed() {
        Screen screen = rig.watch(2);
        rig.book("asks: [['0.60', 10]]");
        desk.bid("A-1", 50, 10).news();
        rig.play("do: 'close', contract: 'C0'");

        assertThat(desk.take("B-1", 60, 1).news()).containsExactly("A-1 CANCELLED 0 CLOSED", "B-1 REJECTED 0 CLOSED");
        assertThat(screen.trading.values()).containsExactly(Trading.CLOSED, Trading.OPEN);
        assertThat(rig.watch(1).trading).containsValue(Trading.CLOSED);
    }

    @Test
    void aResendRequestBringsNoOrderASecondTime() {
        desk.bid("A-1", 50, 10).news();
        rig.play("do: 'resend'");

        assertThat(desk.query("A-1").news()).containsExactly("A-1 is WORKING 0");
        assertThat(rig.recorded("order")).hasSize(1);
    }

    @Test
    void overlappingEventsEndOneByOne() {
        rig.play("do: 'faults', set: {reject: 1}, forSec: 1");
        rig.play("do: 'faults', set: {reject: 1}, forSec: 2");
        rig.run(1500);
        assertThat(desk.bid("A-1", 50, 1).news()).containsExactly("A-1 REJECTED 0 REFUSED");

        rig.run(500);
        assertThat(desk.bid("B-1", 50, 1).news()).containsExactly("B-1 WORKING 0");
    }

    @Test
    void undoEndsEventsButKeepsTheFaultShares() {
        rig.faults("reject: 1");
        rig.play("do: 'faults', set: {reject: 0}");
        rig.play("do: 'settings', set: {messagesPerSec: 0}, forSec: 99");
        rig.play("do: 'venueStall'");
        rig.play("do: 'undo'");

        assertThat(desk.bid("A-1", 50, 1).news()).containsExactly("A-1 REJECTED 0 REFUSED");
    }

    @Test
    void aPhantomIsShownUntilItEndsAndNeverTrades() {
        Screen screen = rig.watch(1);
        rig.book("asks: [['0.50', 10]]");
        rig.play("do: 'phantom', contract: 'C0', side: 'sell', size: 7, forSec: 1");
        rig.play("do: 'phantom', contract: 'C0', side: 'sell', price: '0.50', size: 5");

        assertThat(screen.book())
                .isEqualTo("| 7@49 15@50")
                .isEqualTo(rig.watch(1).book());
        assertThat(desk.take("A-1", 49, 7).news()).containsExactly("A-1 WORKING 0", "A-1 CANCELLED 0");
        assertThat(desk.take("B-1", 50, 22).news()).endsWith("B-1 CANCELLED 10");
        assertThat(screen.book()).isEqualTo("| 7@49 5@50");
        rig.run(1000);
        assertThat(screen.book()).isEqualTo("| 5@50");
        assertThat(rig.recorded("state"))
                .as("a change of state would excuse a bad price")
                .hasSize(1);
        rig.play("do: 'undo'");
        assertThat(screen.book()).isEqualTo("|");
    }

    @Test
    void aCancelByHandEndsTheOldestChildAsIfTheDeskHadAsked() {
        desk.bid("A-1", 50, 10).bid("B-1", 51, 10).news();
        rig.play("do: 'cancelByHand', contract: 'C1'");
        rig.play("do: 'cancelByHand'");

        assertThat(desk.news()).containsExactly("A-1 CANCELLED 0 REQUESTED");
        assertThat(rig.recorded("cancelByHand", "id")).containsExactly("A-1");
    }

    @Test
    void withAReportLagTheFeedShowsATradeFirstAndNoAnswerOvertakes() {
        Screen screen = rig.watch(1);
        rig.book("asks: [['0.50', 10]]");
        rig.play("do: 'settings', set: {reportLagMs: 30}");
        desk.take("A-1", 50, 4).query("A-1");
        rig.run(25);

        assertThat(screen.book()).isEqualTo("| 6@50");
        assertThat(desk.news()).isEmpty();
        rig.run(10);
        assertThat(desk.news()).containsExactly("A-1 WORKING 0", "A-1 FILLED 4 4@50", "A-1 is FILLED 4");
    }
}
