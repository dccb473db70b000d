package io.crossvenue.api.audit;

/** Takes the entries of the audit trail from any thread, and never blocks. */
public interface AuditTrail {
    AuditTrail NONE = entry -> {};

    void add(AuditEntry entry);
}
