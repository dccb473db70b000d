package io.crossvenue.core.position;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.stream.Stream;

/**
 * What picks of a forked desk have left open in a shard's positions. It is stored.
 *
 * @param doubt which positions could not be taken back to the fork; empty once an operator has checked them
 */
public record AfterPicks(List<Renamed> renamed, String doubt) {
    static final AfterPicks NONE = new AfterPicks(List.of(), "");

    /** See {@link Renaming}. The contract's orders up to this number trade in {@code to}. */
    public record Renamed(String contract, long lastOrder, String to) {
        public String describeUncounted(int shard) {
            return "the limits of " + contract + " cannot count what shard " + shard + " holds as " + to
                    + ", so its kill switch stays on. Move those positions with 'crossvenue admin adjust', and then turn it off";
        }
    }

    /** The name under which the order's trades are booked. */
    String contractOf(Order order) {
        String name = order.key().contract();
        for (int i = 0; i < renamed.size(); i++) {
            Renamed row = renamed.get(i);
            if (order.number() <= row.lastOrder && row.contract.equals(name)) {
                name = row.to;
            }
        }
        return name;
    }

    /** Throws a {@link Refusal} while there is a doubt. */
    public void requireNoDoubt() {
        if (!doubt.isEmpty()) {
            throw new Refusal(Refusal.Kind.UNAVAILABLE, doubt);
        }
    }

    AfterPicks plus(Renamed row) {
        return new AfterPicks(Stream.concat(renamed.stream(), Stream.of(row)).toList(), doubt);
    }

    /** A name is freed only once its orders have gone. */
    AfterPicks without(List<String> freedNames) {
        return new AfterPicks(
                renamed.stream().filter(row -> !freedNames.contains(row.to)).toList(), doubt);
    }

    AfterPicks withDoubt(String text) {
        return new AfterPicks(renamed, text);
    }
}
