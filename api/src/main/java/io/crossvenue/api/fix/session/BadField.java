package io.crossvenue.api.fix.session;

import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;

/** A field that breaks FIX's own rules. Its message earns a session-level Reject, and the session goes on. */
public final class BadField extends RuntimeException {
    static final int MISSING = 1;
    static final int NOT_FOR_THIS_TYPE = 2;
    static final int WRONG_VALUE = 5;
    static final int WRONG_FORMAT = 6;
    static final int WRONG_COMP_ID = 9;
    static final int WRONG_TIME = 10;
    static final int INVALID_TYPE = 11;
    static final int REPEATED = 13;
    static final int OUT_OF_ORDER = 14;

    private static final long serialVersionUID = 1;

    final int tag;
    /** A SessionRejectReason. */
    final int reason;

    BadField(int tag, int reason, String text) {
        super(text, null, false, false);
        this.tag = tag;
        this.reason = reason;
    }

    void writeTo(FixWriter reject) {
        if (tag != 0) {
            reject.number(Tag.REF_TAG_ID, tag);
        }
        reject.number(Tag.SESSION_REJECT_REASON, reason).text(Tag.TEXT, text());
    }

    public String text() {
        return String.valueOf(getMessage());
    }
}
