package io.crossvenue.core.cancel;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.List;

/** A ledger's bars and leases. Only commands may change them. */
public record StandingCancels(CancelAllBars cancelAlls, IdBars ids, Leases leases) {
    /** As a snapshot stores them. */
    public record State(List<CancelAllBars.Bar> cancelAlls, List<IdBars.Bar> ids, List<Lease> leases) {
        public static final State NONE = new State(List.of(), List.of(), List.of());
    }

    public StandingCancels(State stored) {
        this(new CancelAllBars(stored.cancelAlls), new IdBars(stored.ids), new Leases(stored.leases));
    }

    public State state() {
        return new State(cancelAlls.all(), ids.all(), leases.all());
    }

    /** Throws a {@code Refusal} if a new order's id is barred, or its lease is not live. Its date is for the leader to judge. */
    public void checkSubmit(OrderKey key, Terms terms, long atMicros) {
        ids.requireNone(key, atMicros);
        leases.requireLive(key, terms);
    }
}
