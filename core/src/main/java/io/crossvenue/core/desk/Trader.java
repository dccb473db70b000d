package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.List;

/**
 * Someone with a key.
 *
 * @param operator may see every order and change the desk
 * @param keyHashes SHA-256 of each valid key, in hex; with none, nobody can act as this trader
 */
public record Trader(String name, boolean operator, List<String> keyHashes, Limits limits) {
    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public Trader checked() {
        Names.check("trader", name);
        limits.checked();
        return this;
    }
}
