package io.crossvenue.venue.gateway;

import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.VenueBranch;
import org.jspecify.annotations.Nullable;

/** The token buckets that all of the desk's sessions share. Each holds one second's worth. */
final class MessageLimits {
    private final Context context;
    private final Bucket messages = new Bucket();
    private final Bucket queries = new Bucket();

    MessageLimits(Context context) {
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
