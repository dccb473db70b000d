package io.crossvenue.api.audit;

import java.util.function.Consumer;

/** Takes the entries of the audit trail from any thread, and never blocks. */
public interface AuditTrail {
    AuditTrail NONE = entry -> {};

    void add(AuditEntry entry);

    /** States a gap in place of an entry. */
    default void drop(AuditEntry entry) {}

    /** Opens a request's record, which a stop writes as it is. The result takes the entry that replaces it, once. */
    default Consumer<AuditEntry> open(AuditEntry unfinished) {
        return this::add;
    }
}
