package io.crossvenue.replication.format;

/** Bytes from a peer or a disk do not follow their format. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String why) {
        super(why);
    }
}
