package io.crossvenue.platform;

/** For commands that are printed so that a person can paste them into a shell. */
public final class ShellWords {
    private ShellWords() {}

    /** Returns the text as one word, with quotes only if it needs them. */
    public static String quoted(Object word) {
        String text = word.toString();
        return text.matches("[\\w./=-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }
}
