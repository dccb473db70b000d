package io.crossvenue.venue.child;

import io.crossvenue.venuefix.orders.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every bust and price correction of the venue's whole record. A fill gets one at most. */
public final class CorrectionLog {
    private final Map<String, List<Entry>> bySession = new HashMap<>();
    private final Map<String, Entry> byExecId = new HashMap<>();

    /** The fill as it was corrected, and the id of its child. */
    public record Entry(String childId, Reply.Trade trade, long atMicros) {}

    public void add(String session, Entry entry) {
        bySession.computeIfAbsent(session, name -> new ArrayList<>()).add(entry);
        byExecId.put(entry.trade().execId(), entry);
    }

    public int size() {
        return byExecId.size();
    }

    /** Oldest first. */
    public List<Entry> ofSession(String session) {
        return bySession.getOrDefault(session, List.of());
    }

    public @Nullable Entry ofFill(String execId) {
        return byExecId.get(execId);
    }
}
