package io.crossvenue.api.fix.session;

import io.crossvenue.fix.Tag;
import io.crossvenue.platform.Loop;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Asks the trader to fill a gap in its numbers. Everything behind a gap waits, cancels included, so one who does not is told. */
final class ResendRequests {
    private static final int WAIT_SEC = 10;

    private final Loop loop;
    private final AcceptorSession session;
    private final Supplier<InboundQueue> inbound;
    private Loop.Timer timer = () -> {};
    private boolean readingPaused;

    ResendRequests(Loop loop, AcceptorSession session, Supplier<InboundQueue> inbound) {
        this.loop = loop;
        this.session = session;
        this.inbound = inbound;
    }

    void send() {
        session.begin('2')
                .number(Tag.BEGIN_SEQ_NO, inbound.get().next())
                .number(Tag.END_SEQ_NO, 0)
                .send();
        awaitAnswer();
    }

    void sendUnlessAnsweredIn(long delayNs) {
        watch(delayNs, this::send);
    }

    /** While the session reads nothing, a gap that stays is not the trader's fault. */
    void readingPaused(boolean now) {
        readingPaused = now;
    }

    void stop() {
        timer.cancel();
    }

    private void awaitAnswer() {
        watch(
                TimeUnit.SECONDS.toNanos(WAIT_SEC),
                () -> session.end("the ResendRequest from " + inbound.get().next() + " was not answered in " + WAIT_SEC
                        + " s; resend or gap fill, or log on with ResetSeqNumFlag(141)=Y"));
    }

    private void watch(long delayNs, Runnable ifStuck) {
        long next = inbound.get().next();
        timer.cancel();
        timer = loop.schedule(delayNs, () -> {
            if (session.active() && inbound.get().hasGap()) {
                if (inbound.get().next() == next && !readingPaused) {
                    ifStuck.run();
                } else {
                    awaitAnswer();
                }
            }
        });
    }
}
