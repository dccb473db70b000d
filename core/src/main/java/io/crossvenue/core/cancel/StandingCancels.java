package io.crossvenue.core.cancel;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.List;
import java.util.Objects;

/** A ledger's bars, dismissed ids and leases. Only commands may change them. */
public final class StandingCancels {
    private final CancelAllBars cancelAlls;
    private final IdBars ids;
    private final Leases leases;
    private final RuledOutNames ruledOut;
    private DismissedIds dismissed;

    /** As a snapshot stores them. */
    public record State(
            List<CancelAllBars.Bar> cancelAlls,
            List<IdBars.Bar> ids,
            List<Lease> leases,
            DismissedIds dismissed,
            List<FoldedCancels> folds,
            List<RuledOutNames.Answer> ruledOut,
            List<Leases.Renewal> renewals,
            List<CancelAllBars.Forgotten> forgotten,
            List<Leases.Silence> silences) {
        public static final State NONE = new State(
                List.of(),
                List.of(),
                List.of(),
                DismissedIds.NONE,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of());

        public State {
            // Up to release 0.5.0 there were none of these.
            ruledOut = Objects.requireNonNullElse(ruledOut, List.of());
            renewals = Objects.requireNonNullElse(renewals, List.of());
            forgotten = Objects.requireNonNullElse(forgotten, List.of());
            silences = Objects.requireNonNullElse(silences, List.of());
        }
    }

    public StandingCancels(State stored) {
        cancelAlls = new CancelAllBars(stored.cancelAlls, stored.folds, stored.forgotten);
        ids = new IdBars(stored.ids);
        leases = new Leases(stored.leases, stored.renewals, stored.silences);
        ruledOut = new RuledOutNames(stored.ruledOut);
        dismissed = stored.dismissed;
    }

    public State state() {
        return new State(
                cancelAlls.all(),
                ids.all(),
                leases.all(),
                dismissed,
                cancelAlls.folds(),
                ruledOut.all(),
                leases.renewals(),
                cancelAlls.forgotten(),
                leases.silences());
    }

    public CancelAllBars cancelAlls() {
        return cancelAlls;
    }

    public IdBars ids() {
        return ids;
    }

    public RuledOutNames ruledOut() {
        return ruledOut;
    }

    public Leases leases() {
        return leases;
    }

    public DismissedIds dismissed() {
        return dismissed;
    }

    public void dismiss(List<Long> fingerprints, long forMicros) {
        dismissed = dismissed.plus(fingerprints, forMicros);
    }

    /** Returns whether there were any. */
    public boolean ageDismissed(long byMicros) {
        boolean any = !dismissed.generations().isEmpty();
        dismissed = dismissed.aged(byMicros);
        return any;
    }

    /** Returns whether anything had had its time. */
    public boolean forgetOld(long atMicros) {
        boolean anyCancelAll = cancelAlls.forgetOld(atMicros);
        boolean anyName = ruledOut.forgetOld(atMicros);
        return ids.forgetOld(atMicros) || anyCancelAll || anyName;
    }

    /** Throws a {@code Refusal} if a new order's id is barred or dismissed, or its lease is not live. Its date is for the leader to judge. */
    public void checkSubmit(OrderKey key, Terms terms, long atMicros) {
        dismissed.requireNone(key);
        ids.requireNone(key, atMicros);
        leases.requireLive(key, terms);
    }

    /** The same for an operator's close, whose id its trader cannot bar. */
    public void checkClose(OrderKey key, Terms terms) {
        dismissed.requireNone(key);
        leases.requireLive(key, terms);
    }
}
