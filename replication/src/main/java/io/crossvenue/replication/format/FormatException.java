package io.crossvenue.replication.format;

/** Bytes from a peer or a disk do not follow their format. */
public final class FormatException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public FormatException(String why) {
        super(why);
    }
}
