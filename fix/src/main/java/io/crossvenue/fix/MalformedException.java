package io.crossvenue.fix;

/** The other end sent something that cannot be read. The message says what. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message);
    }
}
