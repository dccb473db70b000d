package io.crossvenue.router.limits;

import java.util.List;
import java.util.Map;

/** What passes between shards' leaders about the venues' limits. A map has an entry for each limit that it concerns. */
public sealed interface LimitMessage {
    /** The shards whose leaders it is for. */
    List<Integer> to();

    /** A request, which is dated by the asker's clock. */
    record Wanted(int from, List<Integer> to, long askedNs, Map<String, Double> levels) implements LimitMessage {}

    /** The venues at which the sender needs a session, and has none. It gets no answer. */
    record ShutOut(List<Integer> to, Map<String, SessionTurns.SessionNeed> needs) implements LimitMessage {}

    /** The answer to a request, which is sent even if nothing could be spared. */
    record Spared(int from, List<Integer> to, long askedNs, Map<String, Double> messages) implements LimitMessage {}
}
