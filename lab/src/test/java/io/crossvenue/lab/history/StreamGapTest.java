package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamGapTest {
    private static final long RETENTION_MILLIS = 20_000;

    private final Routers routers = Routers.keepingOrdersFor(1, RETENTION_MILLIS);

    @Test
    void onlyACursorThatIsOwedARemovedOrderHearsOfAGap() {
        routers.trade("seen", 1_00);
        Cursor before = catchUp(Cursor.START).live.join();
        routers.trade("removed", 1_00);
        routers.runFor(RETENTION_MILLIS / 2);
        Heard inTime = catchUp(before);
        assertThat(inTime.messages).containsExactly("removed");

        routers.runFor(2 * RETENTION_MILLIS);
        routers.trade("kept", 1_00);

        assertThat(catchUp(before).messages).containsExactly("gap on 0", "kept");
        assertThat(catchUp(inTime.live.join()).messages).containsExactly("kept");
        assertThat(catchUp(Cursor.START).messages).doesNotContain("gap on 0");
    }

    @Test
    void soDoesACursorThatThisClusterNeverReached() {
        assertThat(catchUp(new Cursor(List.of(1L << 60))).messages).containsExactly("gap on 0");
    }

    /** A FIX session resumes from the cursor in the backup, though its engine has heard of later orders. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesACursorFromBeforeALoss(boolean resumedAtOnce) {
        routers.trade("seen", 1_00);
        Cursor saved = catchUp(Cursor.START).live.join();
        routers.runFor(1_000);
        var backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        routers.rest("lost");
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(resumedAtOnce ? 1 : 5_000);

        Heard heard = new Heard();
        routers.ask(front -> CompletableFuture.completedFuture(front.stream("ann", saved, heard)));
        routers.runFor(5_000);

        assertThat(heard.messages).containsOnly("gap on 0");
        assertThat(catchUp(heard.live.join()).messages).isEmpty();
    }

    private Heard catchUp(Cursor from) {
        Heard heard = new Heard();
        routers.ask(front -> {
            Front.Subscription stream = front.stream("", from, heard);
            return heard.live.whenComplete((at, failure) -> stream.close());
        });
        return heard;
    }

    private static final class Heard implements Front.StreamListener {
        final List<String> messages = new ArrayList<>();
        final CompletableFuture<Cursor> live = new CompletableFuture<>();

        @Override
        public void changed(Order order, Cursor after) {
            messages.add(order.key().clientOrderId());
        }

        @Override
        public void gap(int shard) {
            messages.add("gap on " + shard);
        }

        @Override
        public void live(Cursor at) {
            live.complete(at);
        }
    }
}
