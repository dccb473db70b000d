package io.crossvenue.core.desk;

import io.crossvenue.core.order.OrderKey;
import java.util.Locale;

/**
 * One kill switch. It blocks new children and cancels working ones. A venue's leaves their parents to route elsewhere;
 * the others cancel the parents too, and refuse new ones.
 *
 * @param name empty for the desk
 */
public record Kill(Scope scope, String name) {
    public static final Kill DESK = new Kill(Scope.DESK, "");

    /** What a switch covers. */
    public enum Scope {
        DESK,
        TRADER,
        CONTRACT,
        VENUE
    }

    /** Whether it stops this order. A venue's stops none. */
    public boolean covers(OrderKey key) {
        return switch (scope) {
            case DESK -> true;
            case TRADER -> name.equals(key.trader());
            case CONTRACT -> name.equals(key.contract());
            case VENUE -> false;
        };
    }

    public String describe() {
        return scope == Scope.DESK ? "the desk" : scope.name().toLowerCase(Locale.ROOT) + " " + name;
    }
}
