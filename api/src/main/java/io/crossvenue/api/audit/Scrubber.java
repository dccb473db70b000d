package io.crossvenue.api.audit;

/** Hides the keys in a text of the audit trail. */
public interface Scrubber {
    /**
     * For a text that is partly times and the router's own ids. Those are spared the costly search for keys that nobody has used.
     *
     * @param pasted the text with \1 in place of each character that nobody can have pasted
     */
    String apply(String text, String pasted);

    default String apply(String text) {
        return apply(text, text);
    }
}
