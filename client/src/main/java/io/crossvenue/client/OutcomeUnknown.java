package io.crossvenue.client;

import java.io.IOException;

/** A change got no final answer, and one of its attempts may have been saved. */
public final class OutcomeUnknown extends IOException {
    public static final String ADVICE =
            ". An attempt may have been saved: check before you do otherwise, or repeat it unchanged";

    private static final long serialVersionUID = 1;

    private final String trouble;
    private final boolean refused;

    OutcomeUnknown(String trouble, boolean refused) {
        super(trouble + ADVICE);
        this.trouble = trouble;
        this.refused = refused;
    }

    public String trouble() {
        return trouble;
    }

    /** Whether a router refused the last attempt. If not, none served it. */
    public boolean refused() {
        return refused;
    }
}
