package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A venue keeps its guarantees wherever its thread stalls. Each test tries every reading of its clock in turn. */
class StalledVenueTest {
    private static final long STALL_MILLIS = 100;
    private static final long HALF_A_STALL_MICROS = STALL_MILLIS * 1_000 / 2;

    @Test
    void aChildThatWasNotFoundAfterItsLastEntryNeverWorks() {
        atEachReading("venue: {finality: 'deadline', statusLagMs: 10}", (rig, arm) -> {
            DeskConnection desk = rig.logOn();
            long lastEntry = rig.world.wallMicros() + HALF_A_STALL_MICROS;
            arm.run();
            desk.send(new Request.NewOrder("A-1", "C0", true, 5_000, 10_00, false, lastEntry))
                    .query("A-1");
            rig.run(2 * STALL_MILLIS);

            Reply.Status answer = (Reply.Status) desk.last();
            boolean neverWill = answer.state() == Reply.State.NOT_FOUND && answer.asOfMicros() > lastEntry;
            assertThat(neverWill && desk.news().contains("A-1 WORKING 0"))
                    .as("it works, although it was not found as of after its last entry")
                    .isFalse();
        });
    }

    @Test
    void aTakerNeverTradesAfterItsExpiry() {
        atEachReading("venue: {expiry: 'exact'}", (rig, arm) -> {
            DeskConnection desk = rig.logOn();
            rig.book("asks: [['0.49', 4], ['0.50', 4]]");
            long expiry = rig.world.wallMicros() + HALF_A_STALL_MICROS;
            arm.run();
            desk.send(new Request.NewOrder("A-1", "C0", true, 5_000, 10_00, true, 0, false, expiry));

            assertNoFillFrom(expiry, rig, desk);
        });
    }

    @Test
    void aRestingChildNeverTradesAfterItsExpiry() {
        atEachReading("venue: {expiry: 'exact'}", (rig, arm) -> {
            DeskConnection desk = rig.logOn();
            long expiry = rig.world.wallMicros() + HALF_A_STALL_MICROS;
            desk.send(new Request.NewOrder("A-1", "C0", true, 5_000, 10_00, false, 0, false, expiry));
            arm.run();
            rig.book("asks: [['0.50', 4]]");

            assertNoFillFrom(expiry, rig, desk);
        });
    }

    private static void assertNoFillFrom(long expiry, Rig rig, DeskConnection desk) {
        rig.run(3 * STALL_MILLIS);
        assertThat(rig.recorded("fill")).allMatch(fill -> fill.get("t").asLong() < expiry);
        assertThat(desk.replies)
                .noneMatch(reply -> reply instanceof Reply.Execution report
                        && report.trade() != null
                        && report.trade().atMicros() >= expiry);
        assertThat(rig.recorded("done")).hasSize(1);
    }

    /** Plays the story once for each reading that the venue makes after it has been armed, with a stall before that one. */
    private static void atEachReading(String keys, BiConsumer<Rig, Runnable> story) {
        int stalled = 0;
        for (boolean struck = true; struck; stalled++) {
            Rig rig = new Rig(keys);
            int[] toPass = {stalled};
            story.accept(
                    rig,
                    () -> rig.host.beforeEachClockReading(() -> {
                        if (toPass[0]-- == 0) {
                            rig.host.pauseFor(Duration.ofMillis(STALL_MILLIS));
                        }
                    }));
            struck = toPass[0] < 0;
        }
        assertThat(stalled).isGreaterThan(5);
    }
}
