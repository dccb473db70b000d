package io.crossvenue.api.fix;

import io.crossvenue.platform.Loop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Paces the repeats of requests that wait for the same thing, such as one shard's leader. They take turns, so that an outage
 * costs their thread the same however many there are.
 *
 * @param <K> names what they wait for
 */
final class Repeats<K> {
    /** How many of them may be counting down to their next attempt. */
    static final int TIMED_MAX = 256;

    private final Loop loop;
    private final Map<K, Line> lines = new HashMap<>();

    private record Repeat(long waitNs, Runnable attempt) {}

    private static final class Line {
        final Queue<Repeat> waiting = new ArrayDeque<>();
        int timed;
    }

    Repeats(Loop loop) {
        this.loop = loop;
    }

    void later(K cause, long waitNs, Runnable attempt) {
        Line line = lines.computeIfAbsent(cause, unused -> new Line());
        if (line.timed == TIMED_MAX) {
            line.waiting.add(new Repeat(waitNs, attempt));
            return;
        }
        line.timed++;
        loop.schedule(waitNs, () -> {
            line.timed--;
            Repeat next = line.waiting.poll();
            if (next != null) {
                later(cause, next.waitNs(), next.attempt());
            } else if (line.timed == 0) {
                lines.remove(cause);
            }
            attempt.run();
        });
    }

    /** One of them needs no further repeat. Two more go at once, so that a backlog clears in a few round trips. */
    void settled(K cause) {
        Line line = lines.get(cause);
        for (int freed = 0; line != null && freed < 2 && !line.waiting.isEmpty(); freed++) {
            loop.execute(line.waiting.remove().attempt());
        }
    }
}
