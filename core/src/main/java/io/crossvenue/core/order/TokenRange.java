package io.crossvenue.core.order;

/** Some of the orders that one FIX connection sent for the first time, by the tokens of their messages. It is stored. */
public record TokenRange(long first, long last) {
    public static final TokenRange NONE = new TokenRange(1, 0);

    public boolean has(Order order) {
        FixOrigin entry = order.submitted().options().fix();
        return entry != null && entry.token() >= first && entry.token() <= last;
    }
}
