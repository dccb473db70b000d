package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.platform.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Saves one API thread's sessions together, so that however many there are, they cost the log a few entries a second. */
final class SessionSaver {
    private static final long SOON_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Every refusal waits for a save, so a flood of them must share a few. */
    private static final long HURRIED_APART_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int BATCH_MAX = 200;

    private final ApiThread apiThread;
    /** Sessions that have changed, each with those who wait to hear whether it was saved. */
    private final Map<Checkpoints, List<Consumer<Boolean>>> changed = new LinkedHashMap<>();

    private boolean timed;
    private boolean hurried;
    private long hurriedNs;

    SessionSaver(ApiThread apiThread) {
        this.apiThread = apiThread;
        hurriedNs = apiThread.loop().nowNs() - HURRIED_APART_NS;
    }

    /** It is tried until it succeeds. */
    void saveSoon(Checkpoints session) {
        changed.putIfAbsent(session, List.of());
        if (!timed) {
            timed = true;
            apiThread.loop().schedule(SOON_NS, () -> {
                timed = false;
                flush();
            });
        }
    }

    /** Also tells how the first try went. */
    void saveNow(Checkpoints session, Consumer<Boolean> saved) {
        changed.compute(session, (unused, others) -> others == null || others.isEmpty() ? new ArrayList<>() : others)
                .add(saved);
        if (!hurried) {
            hurried = true;
            Loop loop = apiThread.loop();
            loop.schedule(Math.max(0, hurriedNs + HURRIED_APART_NS - loop.nowNs()), () -> {
                hurried = false;
                hurriedNs = loop.nowNs();
                flush();
            });
        }
    }

    private void flush() {
        List<Map.Entry<Checkpoints, List<Consumer<Boolean>>>> all =
                List.copyOf(new LinkedHashMap<>(changed).entrySet());
        changed.clear();
        for (int first = 0; first < all.size(); first += BATCH_MAX) {
            save(all.subList(first, Math.min(all.size(), first + BATCH_MAX)));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void save(List<Map.Entry<Checkpoints, List<Consumer<Boolean>>>> batch) {
        List<FixSession> sessions =
                batch.stream().map(each -> each.getKey().next()).toList();
        apiThread
                .front()
                .saveSessions(sessions)
                .whenComplete((answer, failure) -> batch.forEach(each -> {
                    if (failure != null) {
                        saveSoon(each.getKey());
                    } else {
                        each.getKey().saved(answer);
                    }
                    each.getValue().forEach(waiting -> waiting.accept(failure == null));
                }));
    }
}
