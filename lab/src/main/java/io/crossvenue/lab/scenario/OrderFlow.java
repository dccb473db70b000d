package io.crossvenue.lab.scenario;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Terms;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's {@code orders}: how the desk's traders behave. Each list is the two ends of a uniform draw.
 *
 * @param repeatInFlood tries every router after a flood's 429, which makes a harsher test: over 20 s of overload against 1 s in
 *     journal/floods.md. It is off under {@code dropAfterMs}, since clients that follow the manual do not. Turn it on to test those that do.
 * @param accounts unless it is 0, every trader is a broker, and they share out this many customers
 * @param amountShare of {@code ioc} buys, which are given in dollars
 */
public record OrderFlow(
        double perSec,
        double skew,
        double traderSkew,
        Size size,
        double buyShare,
        double iocShare,
        List<BigDecimal> iocReach,
        List<BigDecimal> gtdReach,
        List<Double> gtdLifeMs,
        double icebergShare,
        double slicedShare,
        double stopShare,
        double cancelShare,
        double repeatShare,
        @Nullable Double enterWithinMs,
        double rampSec,
        @Nullable Double dropAfterMs,
        @Nullable Boolean repeatInFlood,
        @Nullable Integer workForMs,
        @Nullable BigDecimal payForSpeed,
        int accounts,
        double amountShare) {

    static final double PER_SEC_MAX = 1e6;

    public OrderFlow {
        Bounds.within("perSec", perSec, 0, PER_SEC_MAX);
        Bounds.within("skew", skew, 0, 10);
        Bounds.within("traderSkew", traderSkew, 0, 10);
        Bounds.within("accounts", accounts, 0, 20_000_000);
        Bounds.present("size", size);
        Bounds.within("buyShare", buyShare, 0, 1);
        Bounds.within("iocShare", iocShare, 0, 1);
        Bounds.range("iocReach", iocReach, -1, 1);
        Bounds.range("gtdReach", gtdReach, -1, 1);
        Bounds.range("gtdLifeMs", gtdLifeMs, 1, 86_400_000);
        Bounds.within("icebergShare", icebergShare, 0, 1);
        Bounds.within("slicedShare", slicedShare, 0, 1);
        Bounds.within("amountShare", amountShare, 0, 1);
        Bounds.within("stopShare", stopShare, 0, 1);
        Bounds.within("cancelShare", cancelShare, 0, 1);
        Bounds.within("repeatShare", repeatShare, 0, 1);
        Bounds.within("enterWithinMs", enterWithinMs, 0, 86_400_000);
        Bounds.within("rampSec", rampSec, 0, 1e6);
        Bounds.within("dropAfterMs", dropAfterMs, 1, 86_400_000);
        Bounds.within("workForMs", workForMs, 0, OrderOptions.WORK_FOR_MILLIS_MAX);
        if (payForSpeed != null) {
            Dollars.limit("payForSpeed", payForSpeed);
        }
    }

    /** Whether a flooded shard's refusal is tried on the other routers, although they have the same leader. */
    public boolean repeatsInFlood() {
        return Objects.requireNonNullElse(repeatInFlood, dropAfterMs == null);
    }

    /** How a burst's orders behave: like these, except where the burst says. */
    public OrderFlow during(ScenarioEvent.Burst burst) {
        return new OrderFlow(
                perSec,
                skew,
                traderSkew,
                Objects.requireNonNullElse(burst.size(), size),
                burst.side().buyShare(),
                Objects.requireNonNullElse(burst.iocShare(), iocShare),
                Objects.requireNonNullElse(burst.reach(), iocReach),
                Objects.requireNonNullElse(burst.reach(), gtdReach),
                gtdLifeMs,
                icebergShare,
                slicedShare,
                stopShare,
                cancelShare,
                repeatShare,
                enterWithinMs,
                rampSec,
                dropAfterMs,
                repeatInFlood,
                workForMs,
                payForSpeed,
                accounts,
                amountShare);
    }

    /** Log-normal, in contracts. Without a {@code p99} every order has the median size. */
    public record Size(double median, double p99) {
        public Size {
            p99 = p99 == 0 ? median : p99;
            Bounds.within("median", median, 1, Sizes.approximate(Terms.SIZE_MAX));
            Bounds.within("p99", p99, median, Sizes.approximate(Terms.SIZE_MAX));
        }
    }
}
