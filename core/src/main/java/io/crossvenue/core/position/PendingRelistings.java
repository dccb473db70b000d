package io.crossvenue.core.position;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The contracts whose listings may be replaced because nobody held them. Nobody may begin to before that edit arrives. */
public final class PendingRelistings {
    private final Map<String, Row> rows = new TreeMap<>();

    /**
     * It is stored.
     *
     * @param untilMicros the edit can no longer be saved after this time
     */
    public record Row(String contract, long untilMicros) {}

    PendingRelistings(List<Row> stored) {
        stored.forEach(row -> rows.put(row.contract, row));
    }

    public void add(List<String> contracts, long nowMicros, long untilMicros) {
        rows.values().removeIf(row -> row.untilMicros < nowMicros);
        contracts.forEach(name -> rows.put(name, new Row(name, untilMicros)));
    }

    /** Throws a {@link Refusal} while the contract takes no orders. */
    public void requireNone(String contract, long nowMicros) {
        Row row = rows.get(contract);
        if (row != null && nowMicros <= row.untilMicros) {
            throw new Refusal(
                    Refusal.Kind.UNAVAILABLE, "the symbols of " + contract + " are being changed; try again shortly");
        }
    }

    List<Row> all() {
        return List.copyOf(rows.values());
    }

    void deskChanged(Desk before, Desk next) {
        rows.keySet().removeIf(name -> {
            Contract old = before.contract(name);
            Contract now = next.contract(name);
            return old == null || now == null || !old.listings().equals(now.listings());
        });
    }
}
