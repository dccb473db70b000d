package io.crossvenue.client;

import io.crossvenue.api.json.Words;
import io.crossvenue.core.RefusalCode;

/** A router's last word on a request that was valid. */
public final class Refused extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final String code;

    Refused(String code, String why) {
        super(why);
        this.code = code;
    }

    public boolean is(RefusalCode other) {
        return code.equals(Words.of(other));
    }
}
