package io.crossvenue.core.format;

/** Bytes that are not what they should be, or text that cannot be written. */
public final class EncodingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public EncodingException(String why) {
        super(why);
    }
}
