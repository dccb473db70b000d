package io.crossvenue.router.call;

import io.crossvenue.core.desk.DeskVersion;
import java.util.List;

/**
 * A call on its way to a leader.
 *
 * @param by who is calling; empty if the call needs no key
 * @param desk the version against which the front checked that caller's key
 * @param stopTokens of the stops that the front knew of then
 */
public record CallEnvelope(long id, String by, DeskVersion desk, Call call, Timing timing, List<Long> stopTokens) {
    public CallEnvelope(long id, String by, DeskVersion desk, Call call) {
        this(id, by, desk, call, Timing.NONE, List.of());
    }

    public static String service(int shard) {
        return "calls-" + shard;
    }
}
