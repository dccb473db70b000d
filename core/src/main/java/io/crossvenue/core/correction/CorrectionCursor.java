package io.crossvenue.core.correction;

/** A place in a venue's list of corrections. Only the venue's adapter knows what the text means. */
public record CorrectionCursor(String text) {
    public static final CorrectionCursor START = new CorrectionCursor("");
}
