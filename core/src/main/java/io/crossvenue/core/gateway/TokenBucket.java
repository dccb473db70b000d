package io.crossvenue.core.gateway;

/** A rate with a burst. */
public final class TokenBucket {
    private double perNs;
    private double capacity;
    private double tokens;
    private long filledNs;

    /** Holds {@code burstSec} of its rate, and at least one token. It starts with that share of its capacity. */
    public TokenBucket(double perSec, double burstSec, double startShare, long nowNs) {
        perNs = perSec / 1e9;
        capacity = Math.max(1, perSec * burstSec);
        tokens = capacity * startShare;
        filledNs = nowNs;
    }

    /** Whether a token can be taken while leaving that share of the rest for others. */
    public boolean has(double keptShare, long nowNs) {
        fill(nowNs);
        return tokens >= needed(keptShare);
    }

    /** The {@link #level} from which {@link #has} is true. */
    double levelNeeded(double keptShare) {
        return needed(keptShare) / capacity;
    }

    private double needed(double keptShare) {
        return 1 + keptShare * (capacity - 1);
    }

    /** The kept share that leaves so many tokens. The capacity must be more than one. */
    double shareOf(double keptTokens) {
        return keptTokens / (capacity - 1);
    }

    void setRate(double perSec, double burstSec, long nowNs) {
        fill(nowNs);
        perNs = perSec / 1e9;
        capacity = Math.max(1, perSec * burstSec);
    }

    public void take() {
        take(1);
    }

    void take(double cost) {
        tokens -= cost;
    }

    double level(long nowNs) {
        fill(nowNs);
        return tokens / capacity;
    }

    /** Takes up to that share of the capacity, while {@link #has} stays true for the kept share, unless that is negative. Returns how many it took. */
    double withdraw(double share, double keptShare, long nowNs) {
        fill(nowNs);
        double kept = keptShare < 0 ? 0 : needed(keptShare);
        double taken = Math.max(0, Math.min(share * capacity, tokens - kept));
        tokens -= taken;
        return taken;
    }

    void deposit(double more, long nowNs) {
        fill(nowNs);
        tokens = Math.min(capacity, tokens + more);
    }

    void drain(long nowNs) {
        fill(nowNs);
        tokens = Math.min(tokens, 0);
    }

    private void fill(long nowNs) {
        tokens = Math.min(capacity, tokens + (nowNs - filledNs) * perNs);
        filledNs = nowNs;
    }
}
