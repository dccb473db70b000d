package io.crossvenue.client;

/** No submit with this id and this {@code enterBy} has made an order, or ever will. */
public final class TooLate extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public TooLate(String why) {
        super(why);
    }
}
