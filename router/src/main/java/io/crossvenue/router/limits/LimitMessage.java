package io.crossvenue.router.limits;

import java.util.List;
import java.util.Map;

/** What passes between shards' leaders about the venues' limits. A map has an entry for each limit that it concerns. */
public sealed interface LimitMessage {
    /** The shards whose leaders it is for. */
    List<Integer> to();

    /** A request, which is dated by the asker's clock. */
    record Wanted(int from, List<Integer> to, long askedNs, Map<String, Double> levels) implements LimitMessage {}

    /** How the sender stands at each venue where a shard waits for a session. It gets no answer. */
    record Sessions(int from, List<Integer> to, Map<String, SessionStanding> standings) implements LimitMessage {}

    /** The answer to a request, which is sent even if nothing could be spared. */
    record Spared(int from, List<Integer> to, long askedNs, Map<String, Double> messages) implements LimitMessage {}
}
