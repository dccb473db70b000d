package io.crossvenue.core.order;

/** What a trader sees of an order. */
public enum Status {
    WORKING,
    PAUSED,
    CANCELLING,
    FILLED,
    CANCELLED,
    EXPIRED;

    public boolean isFinal() {
        return switch (this) {
            case WORKING, PAUSED, CANCELLING -> false;
            case FILLED, CANCELLED, EXPIRED -> true;
        };
    }
}
