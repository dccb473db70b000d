package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venuefix.orders.Quantities;
import io.crossvenue.venuefix.orders.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FaultsTest {
    private final Rig rig = new Rig("venue: {finality: 'deadline'}");
    private final DeskConnection desk = rig.logOn();

    @BeforeEach
    void offer() {
        rig.book("asks: [['0.50', 100]]");
    }

    @Test
    void aLateAckHoldsAllOfAChildsReportsWhileAQueryPassesThem() {
        rig.faults("lateAck: 1");

        assertThat(desk.take("A-1", 50, 10).query("A-1").news()).containsExactly("A-1 is FILLED 10");
        assertOnlyLate("A-1 WORKING 0", "A-1 FILLED 10 10@50");
    }

    @Test
    void aLostAckStillTradesAndIsRecordedWithin100Ms() {
        rig.faults("lostAck: 1");
        desk.take("A-1", 50, 10);
        rig.run(99);

        assertThat(rig.recorded("done", "status")).containsExactly("filled");
        assertOnlyLate();
    }

    @Test
    void aLateOrderIsNotFoundUntilItArrives() {
        rig.faults("lateOrder: 1");

        assertThat(desk.take("A-1", 50, 10).query("A-1").news()).containsExactly("A-1 is NOT_FOUND 0");
        assertThat(rig.recorded("order")).hasSize(1);
        assertOnlyLate("A-1 WORKING 0", "A-1 FILLED 10 10@50");
    }

    @Test
    void aLostOrderIsRecordedAndNeverFound() {
        rig.faults("lostOrder: 1");
        desk.take("A-1", 50, 10);

        assertOnlyLate();
        assertThat(desk.query("A-1").news()).containsExactly("A-1 is NOT_FOUND 0");
        assertThat(rig.recorded("done", "status")).containsExactly("lost");
    }

    @Test
    void aLateAnswerIsOutOfDateAndALostOneNeverComes() {
        rig.faults("lateAnswer: 1");
        desk.query("A-1").take("A-1", 50, 10).news();
        rig.faults("lostAnswer: 1");
        desk.query("A-1");

        assertOnlyLate("A-1 is NOT_FOUND 0");
    }

    @Test
    void laterReportsCanBeLateOrLost() {
        desk.bid("A-1", 40, 10).news();
        rig.faults("lateReport: 1");
        rig.book("asks: [['0.40', 4]]");
        rig.faults("lostReport: 1");
        desk.cancel("A-1").cancel("A-1");

        assertOnlyLate("A-1 WORKING 4 4@40");
        assertThat(desk.query("A-1").news()).containsExactly("A-1 is CANCELLED 4");
    }

    @Test
    void aRepeatedReportComesAgainLate() {
        rig.faults("repeatedReport: 1");

        assertThat(desk.bid("A-1", 40, 10).news()).containsExactly("A-1 WORKING 0");
        assertOnlyLate("A-1 WORKING 0");
    }

    @Test
    void aRejectIsForGood() {
        rig.faults("reject: 1");

        assertThat(desk.take("A-1", 50, 10).query("A-1").news())
                .containsExactly("A-1 REJECTED 0 REFUSED", "A-1 is REJECTED 0");
    }

    @Test
    void halfOfVaguelyRejectedChildrenWereAccepted() {
        rig.faults("vagueReject: 1");
        IntStream.range(0, 100).forEach(n -> desk.take("A-" + n, 50, 1));

        assertThat(desk.news()).hasSize(100).allMatch(reply -> reply.endsWith("REJECTED 0 UNAVAILABLE"));
        assertThat(rig.recorded("fill")).hasSizeBetween(35, 65);
        assertThat(rig.recorded("done")).hasSize(100);
    }

    @Test
    void overFixAClearRejectFollowsAVagueOneAndIsNotRecordedAsWithheld() {
        rig.control(() -> rig.venue.setSettings(Configs.read("{cash: '0'}", SettingsChange.class)));
        rig.faults("vagueReject: 1");
        IntStream.range(0, 100).forEach(n -> desk.take("A-" + n, 50, 1));

        assertThat(desk.news()).hasSize(100).allMatch(reply -> reply.endsWith("REJECTED 0 UNAVAILABLE"));
        rig.run(3_100);
        assertThat(rig.recorded("withheld")).isEmpty();
        assertThat(desk.news())
                .isNotEmpty()
                .allMatch(reply -> reply.endsWith("REJECTED 0 NO_FUNDS"))
                .hasSameSizeAs(rig.recorded("done").stream()
                        .filter(line -> line.toString().contains("no-funds"))
                        .toList());
    }

    @Test
    void aPartialFillFindsAUniformPartAndTheRestVanishes() {
        rig.faults("partialFill: 1");
        Screen screen = rig.watch(1);
        List<Long> filled = new ArrayList<>();
        for (int n = 0; n < 200; n++) {
            rig.book("asks: [['0.50', 100], ['0.51', 7]]");
            filled.add(((Reply.Execution) desk.take("A-" + n, 50, 100).last()).filled() / Quantities.ONE);
            assertThat(screen.book()).isEqualTo("| 7@51");
        }

        assertThat(filled.stream().filter(size -> size < 25).count()).isBetween(35L, 65L);
        assertThat(filled.stream().filter(size -> size >= 75).count()).isBetween(35L, 65L);
    }

    /** Nothing more comes for nearly two seconds, and then only this. */
    private void assertOnlyLate(String... replies) {
        rig.run(1890);
        assertThat(desk.news()).isEmpty();
        rig.run(5000);
        assertThat(desk.news()).containsExactly(replies);
    }
}
