package io.crossvenue.fix;

/**
 * The first thing wrong with the fields of a message whose BodyLength and CheckSum are right. Such a message is never
 * acted on.
 *
 * @param tag 0 if the field has no tag that can be named
 * @param reason a SessionRejectReason
 */
public record Defect(int tag, int reason, String text) {
    public static final int INVALID_TAG = 0;
    public static final int NO_VALUE = 4;
    public static final int WRONG_FORMAT = 6;
    public static final int OTHER = 99;
}
