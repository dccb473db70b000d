package io.crossvenue.venue.gateway;

import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.VenueBranch;
import org.jspecify.annotations.Nullable;

/** The token buckets that all of the desk's sessions share. Each holds one second's worth. */
public final class MessageLimits {
    private final Context context;
    private final Bucket messages = new Bucket();
    private final Bucket queries = new Bucket();
    private final Bucket balances = new Bucket();

    public MessageLimits(Context context) {
        this.context = context;
    }

    /** A message that is refused spends nothing. */
    boolean admit(boolean query) {
        long nowNs = context.loop().nowNs();
        if (!messages.hasToken(nowNs, context.settings().messagesPerSec())
                || (query && !queries.hasToken(nowNs, context.settings().queriesPerSec()))) {
            context.host().count(VenueBranch.RATE_LIMITED);
            return false;
        }
        messages.tokens--;
        queries.tokens -= query ? 1 : 0;
        return true;
    }

    /** For a venue whose reads have a budget of their own. A new order costs 1. */
    public boolean admitWrite(double cost) {
        return spend(messages, context.settings().messagesPerSec(), cost);
    }

    public boolean admitRead() {
        Double own = context.settings().queriesPerSec();
        return spend(queries, own == null ? context.settings().messagesPerSec() : own, 1);
    }

    /** Kalshi's lower tiers answer one a second, whatever else is read. */
    public boolean admitReadOfBalance() {
        return spend(balances, 1.0, 1);
    }

    private boolean spend(Bucket bucket, @Nullable Double perSec, double cost) {
        boolean room = bucket.hasToken(context.loop().nowNs(), perSec) || bucket.tokens >= cost;
        if (room) {
            bucket.tokens -= cost;
        } else {
            context.host().count(VenueBranch.RATE_LIMITED);
        }
        return room;
    }

    private static final class Bucket {
        double tokens = Double.POSITIVE_INFINITY;
        long filledNs;

        boolean hasToken(long nowNs, @Nullable Double perSec) {
            if (perSec == null) {
                tokens = Double.POSITIVE_INFINITY;
            } else {
                double burst = perSec == 0 ? 0 : Math.max(1, perSec);
                tokens = Math.min(burst, tokens + (double) (nowNs - filledNs) * perSec / 1e9);
            }
            filledNs = nowNs;
            return tokens >= 1;
        }
    }
}
