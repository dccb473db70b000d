package io.crossvenue.api.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.session.MessageSink;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.router.front.Cursor;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReporterTest {
    /** The other shard is down, so the stream never goes live. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFinishedOrderIsForgottenOnceItsOwnShardHasCaughtUp(boolean caughtUp) {
        MessageSink sink = new MessageSink() {
            @Override
            public void send(String type, Consumer<FixWriter> body) {}

            @Override
            public boolean crowded() {
                return false;
            }
        };
        ReportedOrders reported = new ReportedOrders(order -> true);
        Reporter reporter = new Reporter(sink, new Answers(sink, "1"), reported, Cursor.START, contract -> 0, true);
        LedgerFront cluster = new Bench().cluster;
        cluster.enter("o", new Terms(Side.BUY, Outcome.YES, 1_00, 5_000, TimeInForce.GTC, 0));
        cluster.stop("o", Stop.EXPIRY);
        Order order = cluster.named("o");

        reporter.streamed(order, new Cursor(List.of(caughtUp ? order.version() : 0, 0L)));

        assertThat(reported.get(new OrderRef.ById(order.id())) == null).isEqualTo(caughtUp);
        assertThat(reported.toldOf(order.key())).isTrue();
    }
}
