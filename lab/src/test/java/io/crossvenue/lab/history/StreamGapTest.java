package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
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
        Cursor saved = loseInARestore(() -> routers.rest("lost"));
        routers.runFor(resumedAtOnce ? 1 : 5_000);

        Heard heard = new Heard(false);
        routers.ask(front -> CompletableFuture.completedFuture(front.stream("ann", saved, heard)));
        routers.runFor(5_000);

        assertThat(heard.messages).containsOnly("gap on 0");
        // Had it left before the loss was found, it would be told now.
        Heard again = catchUp(heard.live.join());
        assertThat(again.messages).isEqualTo(resumedAtOnce ? List.of("gap on 0") : List.of());
        assertThat(catchUp(again.live.join()).messages).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false,1", "false,5000", "true,1", "true,5000"})
    void alsoIfTheLostOrderHadNoChild(boolean pastUnknown, long resumedAfterMillis) {
        Cursor saved = loseInARestore(this::enterWithNoChild);
        routers.runFor(resumedAfterMillis);

        Heard heard = new Heard(pastUnknown);
        Cursor from = pastUnknown ? Cursor.START : saved;
        routers.ask(front -> CompletableFuture.completedFuture(front.stream("ann", from, heard)));
        routers.runFor(5_000);

        assertThat(heard.messages).containsOnlyOnce("gap on 0");
        assertThat(catchUp(catchUp(Cursor.START).live.join()).messages).isEmpty();
    }

    @Test
    void aPlainCursorSkipsNothingThatTheClusterHasAndIsToldIfItHeardOfSuchAnOrder() {
        List<Cursor> inTheLoss = new ArrayList<>();
        Cursor saved = loseInARestore(() -> {
            enterWithNoChild();
            inTheLoss.add(catchUp(Cursor.START).live.join());
        });
        routers.awaitReady();
        routers.trade("later", 1_00);

        assertThat(catchUp(inTheLoss.get(0)).messages).containsExactly("gap on 0", "later");
        assertThat(catchUp(saved).messages).containsOnlyOnce("later").doesNotContain("seen", "lost");
    }

    /** The order's trader has had it confirmed, while its stream was away. */
    @Test
    void aPlainCursorFromBeforeSuchAnOrderIsToldToo() {
        Cursor saved = loseInARestore(() -> {
            enterWithNoChild();
            routers.runFor(30_000);
        });
        routers.await(routers::awaitsReopen);

        Heard heard = catchUp(saved);

        assertThat(heard.messages).containsExactly("gap on 0");
        assertThat(catchUp(heard.live.join()).messages).isEmpty();
    }

    @Test
    void soIsOneIfTheBackupIsOnlySecondsOld() {
        Cursor saved = loseInARestore(this::enterWithNoChild);
        routers.awaitReady();
        Heard heard = catchUp(saved);

        assertThat(heard.messages).containsExactly("gap on 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStreamThatStaysOpenThroughALongOutageIsToldOnce(boolean pastUnknown) {
        Heard heard = new Heard(pastUnknown);
        routers.ask(front -> CompletableFuture.completedFuture(front.stream("ann", Cursor.START, heard)));
        routers.runFor(1_000);

        routers.stallAll(40_000);
        routers.reopen();
        routers.runFor(5_000);

        assertThat(heard.messages).containsExactly("gap on 0");
    }

    @Test
    void aPowerCutLooksTheSameSoItIsToldOnceWithAnAlert() {
        routers.trade("seen", 1_00);
        Cursor saved = catchUp(Cursor.START).live.join();
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();

        Heard heard = catchUp(saved);

        assertThat(heard.messages).containsExactly("gap on 0");
        assertThat(catchUp(heard.live.join()).messages).isEmpty();
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .filteredOn(alert -> alert.text().contains("keys that were revoked since it work again"))
                .hasSize(1);
    }

    @Test
    void aFirstStartAndAnElectionAreNoGap() {
        routers.trade("seen", 1_00);
        Heard first = catchUp(Cursor.START, true);
        routers.leader().host.kill();
        routers.runFor(5_000);

        assertThat(first.messages).doesNotContain("gap on 0");
        assertThat(catchUp(Cursor.START, true).messages).doesNotContain("gap on 0");
        assertThat(catchUp(first.live.join()).messages).isEmpty();
    }

    private void enterWithNoChild() {
        Terms tooLow = new Terms(Side.BUY, Outcome.YES, Sizes.of(1), 50, TimeInForce.GTC, 0);
        routers.ask(front -> front.submit(Routers.key("lost"), tooLow));
        routers.runFor(1_000);
        assertThat(routers.order("lost").isFinal()).isFalse();
        assertThat(routers.order("lost").children()).isEmpty();
    }

    /** Returns a cursor from before the backups. */
    private Cursor loseInARestore(Runnable lost) {
        routers.trade("seen", 1_00);
        Cursor saved = catchUp(Cursor.START).live.join();
        routers.runFor(1_000);
        var backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        lost.run();
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        return saved;
    }

    private Heard catchUp(Cursor from) {
        return catchUp(from, false);
    }

    private Heard catchUp(Cursor from, boolean pastUnknown) {
        Heard heard = new Heard(pastUnknown);
        routers.ask(front -> {
            Front.Subscription stream = front.stream("", from, heard);
            return heard.live.whenComplete((at, failure) -> stream.close());
        });
        return heard;
    }

    private static final class Heard implements Front.StreamListener {
        final List<String> messages = new ArrayList<>();
        final CompletableFuture<Cursor> live = new CompletableFuture<>();

        private final boolean pastUnknown;

        Heard(boolean pastUnknown) {
            this.pastUnknown = pastUnknown;
        }

        @Override
        public boolean pastUnknown() {
            return pastUnknown;
        }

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
