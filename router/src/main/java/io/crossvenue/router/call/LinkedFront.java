package io.crossvenue.router.call;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A front as a replica sees it: its link, and those of its calls that may be dropped if their callers go. */
public final class LinkedFront {
    private final MessageLink<Notice> link;
    private final Map<Long, Caller> droppable = new LinkedHashMap<>();

    public LinkedFront(MessageLink<Notice> link) {
        this.link = link;
    }

    public MessageLink<Notice> link() {
        return link;
    }

    public Caller caller(CallEnvelope envelope) {
        Caller caller = new Caller(this, envelope);
        if (envelope.call().droppable()) {
            droppable.put(envelope.id(), caller);
        }
        return caller;
    }

    public void abandon(long id) {
        Caller caller = droppable.remove(id);
        if (caller != null) {
            caller.leave();
        }
    }

    public void abandon(Predicate<Call> which) {
        List.copyOf(droppable.values()).stream()
                .filter(caller -> which.test(caller.envelope().call()))
                .forEach(caller -> abandon(caller.id()));
    }

    void answered(Caller caller) {
        droppable.remove(caller.id(), caller);
    }
}
