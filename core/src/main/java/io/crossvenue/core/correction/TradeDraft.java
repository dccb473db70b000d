package io.crossvenue.core.correction;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.TradeList;
import io.crossvenue.core.order.VenueWord;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What an order has traded, while one command adds to it. Only this package adds corrections and a venue's words. */
public class TradeDraft {
    public final Order old;
    public final long atMicros;
    public final long version;
    List<Fill> fills;
    List<Correction> corrections;
    List<VenueWord> words;

    public TradeDraft(Order old, long atMicros, long version) {
        this.old = old;
        this.atMicros = atMicros;
        this.version = version;
        fills = old.fills();
        corrections = old.corrections();
        words = old.words();
    }

    public List<Fill> fills() {
        return fills;
    }

    public List<Correction> corrections() {
        return corrections;
    }

    public List<VenueWord> words() {
        return words;
    }

    public Child child(String childId) {
        Child child = old.child(childId);
        if (child == null) {
            throw new Refusal(Refusal.Kind.NOT_FOUND, "unknown child '" + childId + "'");
        }
        return child;
    }

    public @Nullable Fill fill(String childId, String execId) {
        return TradeList.find(fills, childId, execId);
    }

    public @Nullable Correction correction(String childId, String id) {
        return TradeList.find(corrections, childId, id);
    }

    public Fill fillOf(Child child, Execution execution) {
        return new Fill(
                child.id(),
                execution.execId(),
                child.venue(),
                execution.price(),
                execution.size(),
                execution.feeMicros(),
                atMicros,
                version,
                execution.venueAtMicros(),
                execution.liquidity());
    }

    public void add(Fill fill) {
        fills = TradeList.plus(fills, booked(fill));
    }

    void add(Correction correction) {
        corrections = TradeList.plus(corrections, correction);
    }

    /** The fill with what its trader held before it. */
    protected Fill booked(Fill fill) {
        return fill;
    }

    /** Adds the new corrections again, each as the function gives it. Meanwhile {@link #corrections} has those before it. */
    protected void replaceNewCorrections(UnaryOperator<Correction> change) {
        List<Correction> added = corrections.subList(old.corrections().size(), corrections.size());
        corrections = old.corrections();
        added.forEach(correction -> add(change.apply(correction)));
    }

    public boolean corrected() {
        return corrections.size() > old.corrections().size();
    }

    /** Whether a late report has added anything. */
    public boolean learned() {
        return corrected() || words.size() > old.words().size();
    }
}
