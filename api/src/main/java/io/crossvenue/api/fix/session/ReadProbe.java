package io.crossvenue.api.fix.session;

import io.crossvenue.core.session.RefusedNames;
import io.crossvenue.fix.Tag;
import io.crossvenue.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Finds out with TestRequests, one at a time, when an engine has read its refusals, however long that takes. */
final class ReadProbe {
    /** A gap fill or a reset can swallow a TestRequest. */
    private static final long AGAIN_NS = TimeUnit.SECONDS.toNanos(5);

    private final Loop loop;
    private final AcceptorSession session;
    /** Tasks that came after the TestRequest on its way. */
    private final Deque<Runnable> next = new ArrayDeque<>();

    private List<Runnable> asked = List.of();
    private long probes;

    ReadProbe(Loop loop, AcceptorSession session) {
        this.loop = loop;
        this.session = session;
    }

    void add(Runnable task) {
        next.add(task);
        if (next.size() > RefusedNames.PER_TRADER_MAX) {
            next.remove();
        }
        askNext();
    }

    void heard(Inbound heartbeat) {
        if (!asked.isEmpty() && id().equals(heartbeat.optionalText(Tag.TEST_REQ_ID))) {
            asked.forEach(Runnable::run);
            asked = List.of();
            askNext();
        }
    }

    private void askNext() {
        if (asked.isEmpty() && !next.isEmpty()) {
            asked = List.copyOf(next);
            next.clear();
            ask(++probes);
        }
    }

    private void ask(long probe) {
        if (probe == probes && !asked.isEmpty() && session.active()) {
            session.send("1", out -> out.text(Tag.TEST_REQ_ID, id()));
            loop.schedule(AGAIN_NS, () -> ask(probe));
        }
    }

    private String id() {
        return "read:" + probes;
    }
}
