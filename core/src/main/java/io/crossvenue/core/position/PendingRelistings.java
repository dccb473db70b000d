package io.crossvenue.core.position;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.order.OrderKey;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The contracts whose listings may be replaced because nobody held them. Nobody may begin to before that edit arrives. */
public final class PendingRelistings {
    /** A trader's row has this before its name, and no contract's name does. */
    private static final String ROLE = "/";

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
    /** The same for traders who are to become brokers, or cease to be. */
    public void addRoles(List<String> traders, long nowMicros, long untilMicros) {
        add(traders.stream().map(ROLE::concat).toList(), nowMicros, untilMicros);
    }

    /** Throws a {@link Refusal} while the order's contract or trader waits. */
    public void requireNone(OrderKey key, long nowMicros) {
        if (waits(key.contract(), nowMicros)) {
            throw new Refusal(
                    Refusal.Kind.UNAVAILABLE,
                    "the symbols of " + key.contract() + " are being changed; try again shortly");
        } else if (!rows.isEmpty() && waits(ROLE + key.trader(), nowMicros)) {
            throw new Refusal(
                    Refusal.Kind.UNAVAILABLE, "the role of " + key.trader() + " is being changed; try again shortly");
        }
    }

    private boolean waits(String name, long nowMicros) {
        Row row = rows.get(name);
        return row != null && nowMicros <= row.untilMicros;
    }

    List<Row> all() {
        return List.copyOf(rows.values());
    }

    void deskChanged(Desk before, Desk next) {
        rows.keySet().removeIf(name -> {
            if (name.startsWith(ROLE)) {
                String trader = name.substring(ROLE.length());
                return before.isBroker(trader) != next.isBroker(trader);
            }
            Contract old = before.contract(name);
            Contract now = next.contract(name);
            return old == null || now == null || !old.listings().equals(now.listings());
        });
    }
}
