package io.crossvenue.api.fix.session;

import io.crossvenue.fix.Tag;
import io.crossvenue.platform.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Finds out when an engine has read a refusal, by a TestRequest right behind it, however long that takes. */
final class ReadProbe {
    /** A gap fill or a reset can swallow a TestRequest. */
    private static final long AGAIN_NS = TimeUnit.SECONDS.toNanos(5);

    private static final int UNREAD_MAX = 1_000;

    private final Loop loop;
    private final AcceptorSession session;
    /** By TestReqID, oldest first. */
    private final Map<String, Runnable> asked = new LinkedHashMap<>();

    private long probes;
    private boolean repeating;

    ReadProbe(Loop loop, AcceptorSession session) {
        this.loop = loop;
        this.session = session;
    }

    void add(Runnable task) {
        probes++;
        asked.put(lastId(), task);
        if (asked.size() > UNREAD_MAX) {
            // A name that lapses early is refused, where one that never lapsed could reach the wrong order.
            runOldest();
        }
        ask();
    }

    /** An engine takes messages in order, so one answer also stands for those before it. */
    void heard(Inbound heartbeat) {
        String id = heartbeat.optionalText(Tag.TEST_REQ_ID);
        while (asked.containsKey(id)) {
            runOldest();
        }
    }

    private void runOldest() {
        Objects.requireNonNull(asked.remove(asked.keySet().iterator().next())).run();
    }

    private void ask() {
        if (asked.isEmpty() || !session.active()) {
            return;
        }
        String id = lastId();
        session.send("1", out -> out.text(Tag.TEST_REQ_ID, id));
        if (!repeating) {
            repeating = true;
            loop.schedule(AGAIN_NS, () -> {
                repeating = false;
                ask();
            });
        }
    }

    private String lastId() {
        return "read:refusal-" + probes;
    }
}
