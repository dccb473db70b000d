package io.crossvenue.router.config;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.SelfTrade;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.platform.Address;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A venue in the file. Its finality and fee have no defaults, because a wrong guess at either breaks a promise.
 *
 * @param tls by default, on unless both addresses are loopback
 * @param authority the certificate that signed the venue's; by default the cluster's own
 */
public record VenueEntry(
        Address orders,
        Address feed,
        String finality,
        BigDecimal tick,
        FeeEntry fee,
        @Nullable Integer messagesPerSec,
        @Nullable Integer queriesPerSec,
        @Nullable Boolean tls,
        @Nullable String authority,
        @Nullable String selfTrade) {
    private static final int UNLIMITED_PER_SEC = 1_000_000;

    public VenueEntry {
        Values.required("orders", orders);
        Values.required("feed", feed);
        Values.choice("finality", Values.required("finality", finality), Finality.class);
        tick = Objects.requireNonNullElse(tick, new BigDecimal("0.01"));
        Dollars.price("tick", tick);
        Values.required("fee", fee);
        handling(selfTrade);
    }

    public VenueTerms terms(String name) {
        return new VenueTerms(
                        name,
                        Values.choice("finality", finality, Finality.class),
                        Dollars.price("tick", tick),
                        Objects.requireNonNullElse(messagesPerSec, UNLIMITED_PER_SEC),
                        Objects.requireNonNullElse(queriesPerSec, 0),
                        fee.schedule())
                .checked()
                .with(handling(selfTrade));
    }

    private static SelfTrade handling(@Nullable String word) {
        return word == null ? SelfTrade.CANCEL_NEW : Values.choice("selfTrade", word, SelfTrade.class);
    }

    boolean secured(@Nullable Boolean everywhere) {
        if (tls != null) {
            return tls;
        }
        return everywhere != null
                ? everywhere
                : authority != null || !Values.loopback(orders) || !Values.loopback(feed);
    }
}
