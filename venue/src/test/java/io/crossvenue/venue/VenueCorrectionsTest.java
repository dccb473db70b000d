package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venuefix.orders.Dialect;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A venue takes a fill back, or changes its price, some time after it. */
class VenueCorrectionsTest {
    private final Rig rig = new Rig("faults: {lateMs: [100, 100]}");

    @Test
    void aBustIsReportedRecordedAndListedAndLeavesTheCumulativeSize() {
        rig.faults("bust: 1");
        rig.book("asks: [['0.50', 40]]");
        DeskConnection desk = rig.logOn().take("A-1", 50, 40);
        Reply.Trade fill = ((Reply.Execution) desk.last()).trade();
        rig.run(200);

        Reply.Execution report = (Reply.Execution) desk.last();
        Reply.Trade bust = fill.corrected(report.trade().correction());
        assertThat(report.trade()).isEqualTo(bust);
        assertThat(bust.correction().bust()).isTrue();
        assertThat(report.filled()).isEqualTo(40_00);
        assertThat(rig.recorded("bust")).singleElement().satisfies(line -> {
            assertThat(line.get("id").asText()).isEqualTo("A-1");
            assertThat(line.get("execId").asText()).isEqualTo(fill.execId());
            assertThat(line.get("size").asLong()).isEqualTo(40);
        });
        Reply.Status answer = (Reply.Status) desk.query("A-1").last();
        assertThat(answer.filled()).isEqualTo(40_00);
        assertThat(answer.trades()).containsExactly(fill, bust);
        assertThat(page(desk, 0).trades()).containsExactly(new Reply.Corrected("A-1", 40_00, bust));
        assertThat(page(rig.logOn("S1"), 0).trades()).isEmpty();
    }

    @Test
    void aPriceIsCorrectedByACentInTheDesksFavor() {
        rig.faults("priceCorrection: 1");
        rig.book("asks: [['0.50', 40]]");
        DeskConnection desk = rig.logOn().take("A-1", 50, 40);
        rig.run(200);

        Reply.Trade trade = ((Reply.Execution) desk.last()).trade();
        assertThat(trade.price()).isEqualTo(4_900);
        assertThat(trade.correction().bust()).isFalse();
        assertThat(rig.recorded("correct")).hasSize(1);
    }

    @Test
    void theListIsPagedAndOutlivesARestart() {
        rig.faults("bust: 1, lostReport: 1");
        rig.book("asks: [['0.50', 100]]");
        DeskConnection before = rig.logOn();
        List<String> ids = IntStream.range(0, 40).mapToObj(i -> "A" + i + "-1").toList();
        ids.forEach(id -> before.take(id, 50, 1));
        rig.run(300);
        Reply.Corrections first = page(before, 0);
        rig.host.kill();
        rig.start();
        DeskConnection desk = rig.logOn();

        Reply.Corrections second = page(desk, first.nextCursor());
        assertThat(first.trades())
                .extracting(Reply.Corrected::id)
                .isEqualTo(ids.subList(0, Dialect.CORRECTIONS_PER_PAGE));
        assertThat(second.trades())
                .extracting(Reply.Corrected::id)
                .isEqualTo(ids.subList(Dialect.CORRECTIONS_PER_PAGE, 40));
        assertThat(page(desk, second.nextCursor()).trades()).isEmpty();
        assertThat(((Reply.Status) desk.query("A0-1").last()).trades()).hasSize(2);
    }

    private static Reply.Corrections page(DeskConnection desk, long cursor) {
        return (Reply.Corrections)
                desk.send(new Request.Corrections("list1", cursor)).last();
    }
}
