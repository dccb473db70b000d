package io.crossvenue.core.order;

/** Something that an operator, or the router, did to an order or noticed. */
public record Note(long atMicros, String by, String text) {
    /** The first note of an operator's close, which is never trimmed. Stored orders are known by its text, so that may not change. */
    public static Note ofClose(long atMicros, String operator) {
        return new Note(atMicros, operator, "entered for the trader");
    }
}
