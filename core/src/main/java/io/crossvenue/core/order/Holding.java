package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;

/** A trader's net YES contracts in one contract, from finished orders up to and including a version. Only orders from before an upgrade to 0.5.0 count. */
public record Holding(@Hundredths long netYes, long throughVersion) {
    public static final Holding NONE = new Holding(0, 0);

    /** A holding, and whose it is. */
    public record Named(String trader, String contract, Holding holding) {}
}
