package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Quantiles;
import io.crossvenue.core.gateway.Stalls;

/** How long the commit of a child may take. If it takes longer, the child may never be sent, and its size is routed again. */
public final class CommitTiming {
    private final Quantiles commits = new Quantiles(5 * Time.MILLIS);
    /** It forgets early, since too short an allowance costs only another commit. */
    private final Stalls stalls = new Stalls(8);

    public void committed(long tookNs, long nowNs) {
        commits.add(tookNs);
        stalls.add(tookNs, nowNs);
    }

    public long allowedNs() {
        return 2 * stalls.discounted(commits.at(0.99));
    }
}
