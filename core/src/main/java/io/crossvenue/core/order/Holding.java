package io.crossvenue.core.order;

/** A trader's net YES contracts in one contract, from finished orders up to and including a version. */
public record Holding(long netYes, long throughVersion) {
    public static final Holding NONE = new Holding(0, 0);
}
