package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.session.MessageSink;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Stop;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.router.front.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A session that logs on while a shard is down does not come to the end of its opening reports. */
class OpeningReportsTest implements MessageSink {
    private final List<String> sent = new ArrayList<>();

    @Test
    void itStillForgetsTheOrdersThatEndOnTheOtherShards() {
        Bench bench = new Bench();
        bench.logOn("alice").send("D", "11=a|" + BUY_100);
        bench.cluster.stop("a", Stop.TRADER);
        Order ended = bench.cluster.named("a");
        ReportedOrders kept = new ReportedOrders(order -> true);
        Reporter reporter = new Reporter(this, new Answers(this, "x"), kept, Cursor.START, contract -> 0, false);

        reporter.streamed(ended, new Cursor(List.of(ended.version(), 0L)));

        assertThat(ended.isFinal()).isTrue();
        assertThat(sent).contains("8");
        assertSoftly(promise ->
                promise.assertThat(kept.get(new OrderRef.ById(ended.id()))).isNull());
    }

    @Override
    public void send(String type, Consumer<FixWriter> body) {
        sent.add(type);
    }

    @Override
    public boolean crowded() {
        return false;
    }
}
