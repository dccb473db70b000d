package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Disk;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.virtual.Step;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VenueRestartTest {
    private final Rig rig = new Rig("venue: {finality: 'deadline'}");
    private final DeskConnection desk = rig.logOn();

    @Test
    void anOrderIsInTheRecordBeforeItsReportLeaves() {
        Rig venue = new Rig("");
        DeskConnection desk = venue.logOn();
        List<String> recordedAtFirstSend = new ArrayList<>();
        venue.host.atStep(
                (step, to) -> step == Step.SEND, 0, () -> recordedAtFirstSend.addAll(venue.recorded("answered", "id")));

        desk.bid("a", 40, 1);

        assertThat(desk.news()).hasSize(1);
        assertThat(recordedAtFirstSend).containsExactly("a");
    }

    @Test
    void aRestartedVenueKnowsItsChildrenAndCarriesOnTheirQueueAndExecIds() {
        rig.book("asks: [['0.50', 14]]");
        desk.take("A-1", 50, 10).bid("B-1", 50, 10).bid("C-1", 50, 10);
        Reply.Status before = (Reply.Status) desk.query("A-1").last();
        restart();

        DeskConnection again = rig.logOn();
        assertThat(((Reply.Status) again.query("A-1").last()).trades())
                .hasSize(1)
                .isEqualTo(before.trades());
        rig.book("asks: [['0.50', 7]]");
        assertThat(again.news()).containsExactly("A-1 is FILLED 10", "B-1 FILLED 10 6@50", "C-1 WORKING 1 1@50");
        assertThat(rig.recorded("fill", "execId")).containsExactly("alder-1", "alder-2", "alder-3", "alder-4");
    }

    @Test
    void aChildStillOnItsWayIsLostOnceAndAClosedContractStaysClosed() {
        rig.play("do: 'close', contract: 'C0'");
        rig.faults("lateOrder: 1");
        desk.take("A-1", 50, 10);
        restart();
        restart();

        assertThat(rig.logOn().take("B-1", 50, 1).news()).containsExactly("B-1 REJECTED 0 CLOSED");
        assertThat(rig.recorded("done", "id", "status")).containsExactly("A-1 lost", "B-1 rejected");
    }

    @Test
    void aTornLastLineIsCutButOtherDamageIsNamed() {
        desk.bid("A-1", 50, 10);
        append("{\"t\":1,\"eve");
        restart();
        assertThat(rig.logOn().query("A-1").news()).containsExactly("A-1 is WORKING 0");

        append("{\"t\":1,\"event\":\"start\",\"version\":2}\n");
        assertThatThrownBy(this::restart).hasMessageMatching("cannot read line \\d+ of alder.jsonl: .*later version");
    }

    @Test
    void everyOneOfManyFinishedChildrenCanStillBeAskedAbout() {
        rig.book("asks: [['0.50', 1000000000]]");
        IntStream.rangeClosed(1, 5000).forEach(n -> desk.take("A-" + n, 50, n));
        desk.news();
        IntStream.rangeClosed(1, 5001).forEach(n -> desk.query("A-" + n));

        assertThat(desk.news())
                .isEqualTo(IntStream.rangeClosed(1, 5001)
                        .mapToObj(n -> "A-" + n + (n > 5000 ? " is NOT_FOUND 0" : " is FILLED " + n))
                        .toList());
    }

    private void restart() {
        rig.run(100);
        rig.host.kill();
        rig.start();
    }

    private void append(String text) {
        Disk.File file = rig.host.disk().open(rig.config.record());
        file.write(StandardCharsets.UTF_8.encode(text), file.size());
    }
}
