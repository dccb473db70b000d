package io.crossvenue.api.fix.session;

import io.crossvenue.fix.Tag;
import io.crossvenue.platform.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures round trips for a {@link TraderClock}, with TestRequests: after the Logon, regularly, and when a date is in doubt. */
public final class ClockProbe {
    static final long WAIT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A gap fill or a reset can swallow a TestRequest. */
    private static final long AGAIN_NS = TimeUnit.SECONDS.toNanos(5);

    private static final long PERIOD_NS = TimeUnit.MICROSECONDS.toNanos(TraderClock.PERIOD_MICROS);

    /** An engine that was merely busy answers a later question quickly. Past this many, a wide bound prompts no more. */
    private static final int QUESTIONS_IN_PERIOD = 3;

    private static final int UNANSWERED_MAX = 32;

    private final Loop loop;
    private final MessageSink sink;
    private final SessionClock clock;
    private final TraderClock traderClock;

    /** When each was asked, by its TestReqID, oldest first. */
    private final Map<String, Long> unanswered = new LinkedHashMap<>();

    private @Nullable CompletableFuture<OptionalLong> reading;
    private long probes;
    private long askedNs;
    private long periodNs;
    private int askedInPeriod;

    /** A message since the last answer was held up, or else comes from a clock that has been set back. */
    private boolean seemedOld;

    ClockProbe(Loop loop, MessageSink sink, SessionClock clock, TraderClock traderClock) {
        this.loop = loop;
        this.sink = sink;
        this.clock = clock;
        this.traderClock = traderClock;
        periodNs = loop.nowNs();
    }

    /**
     * How far the cluster's clock was ahead of the trader's, at most, after all that has been handled so far was sent. It is
     * empty if no answer comes in time.
     */
    public CompletableFuture<OptionalLong> aheadMicros() {
        if (reading == null || reading.isDone()) {
            CompletableFuture<OptionalLong> next = new CompletableFuture<>();
            reading = next;
            if (unanswered.isEmpty() || loop.nowNs() - askedNs >= WAIT_NS) {
                ask();
            }
            loop.schedule(WAIT_NS, () -> next.complete(OptionalLong.empty()));
        }
        return reading;
    }

    /** For every message, as it arrives. */
    void arrived(String sendingTime, long sentMicros) {
        long nowMicros = clock.micros();
        traderClock.heard(sendingTime, sentMicros, nowMicros);
        seemedOld |= nowMicros - clock.waitedMicros() - traderClock.latestAt(sentMicros) > TraderClock.LATE_MICROS;
    }

    void askIfDue() {
        boolean newPeriod = loop.nowNs() - periodNs >= PERIOD_NS;
        if (!unanswered.isEmpty() && loop.nowNs() - askedNs < AGAIN_NS) {
            return;
        } else if (newPeriod) {
            periodNs = loop.nowNs();
            askedInPeriod = 0;
        }
        boolean wide = traderClock.doubtMicros() > TraderClock.LATE_MICROS + traderClock.tickMicros();
        if (newPeriod
                || !traderClock.measured()
                || (seemedOld && loop.nowNs() - askedNs >= WAIT_NS)
                || ((wide || seemedOld) && askedInPeriod < QUESTIONS_IN_PERIOD)) {
            ask();
        }
    }

    private void ask() {
        String id = "clock:" + ++probes;
        askedInPeriod++;
        askedNs = loop.nowNs();
        if (unanswered.size() == UNANSWERED_MAX) {
            unanswered.remove(unanswered.keySet().iterator().next());
        }
        unanswered.put(id, clock.micros());
        sink.send("1", out -> out.text(Tag.TEST_REQ_ID, id));
    }

    void heard(Inbound heartbeat) {
        Long askedMicros = unanswered.get(heartbeat.optionalText(Tag.TEST_REQ_ID));
        if (askedMicros == null) {
            return;
        }
        unanswered.values().removeIf(each -> each <= askedMicros);
        long sentMicros = heartbeat.micros(Tag.SENDING_TIME);
        traderClock.answered(askedMicros, sentMicros, clock.micros());
        seemedOld = false;
        if (reading != null) {
            reading.complete(OptionalLong.of(clock.micros() - sentMicros));
        }
    }
}
