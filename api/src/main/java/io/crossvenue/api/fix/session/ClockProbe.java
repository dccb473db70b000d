package io.crossvenue.api.fix.session;

import io.crossvenue.fix.Tag;
import io.crossvenue.platform.Loop;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the trader's clock with a TestRequest. A message that seems old was held up, or else comes from a clock that has
 * been set back. Only in the second case does the answer seem as old.
 */
public final class ClockProbe {
    static final long WAIT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Loop loop;
    private final MessageSink sink;
    private final SessionClock clock;
    private final TraderClock traderClock;
    private @Nullable CompletableFuture<OptionalLong> reading;
    private long probes;
    private long askedMicros;

    ClockProbe(Loop loop, MessageSink sink, SessionClock clock, TraderClock traderClock) {
        this.loop = loop;
        this.sink = sink;
        this.clock = clock;
        this.traderClock = traderClock;
    }

    /**
     * How far the cluster's clock was ahead of the trader's, at most, after all that has been handled so far was sent. It is
     * empty if no answer comes in time.
     */
    public CompletableFuture<OptionalLong> aheadMicros() {
        if (reading == null || reading.isDone()) {
            CompletableFuture<OptionalLong> next = new CompletableFuture<>();
            reading = next;
            probes++;
            askedMicros = clock.micros();
            sink.send("1", out -> out.text(Tag.TEST_REQ_ID, id()));
            loop.schedule(WAIT_NS, () -> next.complete(OptionalLong.empty()));
        }
        return reading;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void askIfDue() {
        if (traderClock.takeQuestion()) {
            aheadMicros();
        }
    }

    void heard(Inbound heartbeat) {
        if (reading != null && id().equals(heartbeat.optionalText(Tag.TEST_REQ_ID))) {
            long sentMicros = heartbeat.micros(Tag.SENDING_TIME);
            traderClock.answered(askedMicros, sentMicros, clock.micros());
            reading.complete(OptionalLong.of(clock.micros() - sentMicros));
        }
    }

    private String id() {
        return "clock:" + probes;
    }
}
