package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Trader;
import org.jspecify.annotations.Nullable;

/**
 * Who made a request, as the desk had them when their key was checked. Take it when the request reaches the front, and pass it
 * to every call that is made for that request, however late. A leader looks only for revocations that the front has not heard
 * of, so the front must look for those that it has heard since.
 *
 * @param trader null if the request rests on no key of the desk
 */
record KeyCheck(String name, @Nullable Trader trader) {
    /** For a call that needs no key. */
    static final KeyCheck NONE = new KeyCheck("", null);

    static KeyCheck in(Desk desk, String name) {
        return name.isEmpty() ? NONE : new KeyCheck(name, desk.trader(name));
    }

    /** Whether the trader still has the same role, and every key that the request may have come with. */
    boolean holdsIn(Desk desk) {
        if (trader == null) {
            return true;
        }
        Trader now = desk.trader(name);
        return now != null
                && now.role() == trader.role()
                && (now.keyHashes().equals(trader.keyHashes())
                        || now.keyHashes().containsAll(trader.keyHashes()));
    }

    /** For the rest of a change that a leader has already accepted, and that may itself revoke the key. */
    KeyCheck accepted() {
        return new KeyCheck(name, null);
    }

    static Refusal lapsed() {
        return new Refusal(Refusal.Kind.UNAVAILABLE, "your keys or your role changed while this request waited");
    }
}
