package io.crossvenue.core.order;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The terms that a trader may leave out. It is stored, so components are only ever added, at the end.
 *
 * @param workForMillis how long an immediate order sends children and waits for size; {@link #UNSET} if not given
 * @param venues the only venues that it may use, sorted; empty for all
 * @param postOnly it never takes
 * @param enterByMicros after this time no copy of the submit can become an order; 0 if not given
 * @param account the trader's label, which returns on every report; empty if not given
 * @param fix null unless a FIX message entered the order
 * @param payForSpeed how much more a contract it may pay, within its limit, to avoid a wait; null if not given
 * @param reduceOnly it only closes what its trader holds
 * @param lease the trader's lease whose lapse cancels it; empty if not given
 * @param extra {@link ExtraTerms#NONE} for most orders
 */
public record OrderOptions(
        int workForMillis,
        List<String> venues,
        boolean postOnly,
        long enterByMicros,
        String account,
        @Nullable FixOrigin fix,
        @Nullable Integer payForSpeed,
        boolean reduceOnly,
        String lease,
        ExtraTerms extra) {
    public static final int UNSET = -1;
    public static final int WORK_FOR_MILLIS_MAX = 600_000;
    public static final int VENUES_MAX = 64;
    public static final OrderOptions NONE =
            new OrderOptions(UNSET, List.of(), false, 0, "", null, null, false, "", ExtraTerms.NONE);

    public OrderOptions {
        lease = Objects.requireNonNullElse(lease, ""); // Format version 1 may have none.
        extra = Objects.requireNonNullElse(extra, ExtraTerms.NONE);
    }

    public OrderOptions withWorkForMillis(int millis) {
        return new OrderOptions(
                millis, venues, postOnly, enterByMicros, account, fix, payForSpeed, reduceOnly, lease, extra);
    }

    /** Sorted, so that a repeated submit matches however it lists them. */
    public OrderOptions withVenues(List<String> names) {
        Refusal.require(
                !names.isEmpty() && names.size() <= VENUES_MAX, "venues must name 1 to " + VENUES_MAX + " venues");
        names.forEach(name -> OrderKey.checkId("venues", name));
        return new OrderOptions(
                workForMillis,
                names.stream().distinct().sorted().toList(),
                postOnly,
                enterByMicros,
                account,
                fix,
                payForSpeed,
                reduceOnly,
                lease,
                extra);
    }

    public OrderOptions withPostOnly(boolean never) {
        return new OrderOptions(
                workForMillis, venues, never, enterByMicros, account, fix, payForSpeed, reduceOnly, lease, extra);
    }

    public OrderOptions withEnterByMicros(long micros) {
        return new OrderOptions(
                workForMillis, venues, postOnly, micros, account, fix, payForSpeed, reduceOnly, lease, extra);
    }

    public OrderOptions withAccount(String label) {
        OrderKey.checkId("account", label);
        return new OrderOptions(
                workForMillis, venues, postOnly, enterByMicros, label, fix, payForSpeed, reduceOnly, lease, extra);
    }

    public OrderOptions withFix(@Nullable FixOrigin origin) {
        return new OrderOptions(
                workForMillis, venues, postOnly, enterByMicros, account, origin, payForSpeed, reduceOnly, lease, extra);
    }

    public OrderOptions withPayForSpeed(int price) {
        checkPayForSpeed(price);
        return new OrderOptions(
                workForMillis, venues, postOnly, enterByMicros, account, fix, price, reduceOnly, lease, extra);
    }

    public OrderOptions withReduceOnly(boolean onlyCloses) {
        return new OrderOptions(
                workForMillis, venues, postOnly, enterByMicros, account, fix, payForSpeed, onlyCloses, lease, extra);
    }

    public OrderOptions withLease(String name) {
        OrderKey.checkId("lease", name);
        return new OrderOptions(
                workForMillis, venues, postOnly, enterByMicros, account, fix, payForSpeed, reduceOnly, name, extra);
    }

    public OrderOptions with(ExtraTerms other) {
        return new OrderOptions(
                workForMillis, venues, postOnly, enterByMicros, account, fix, payForSpeed, reduceOnly, lease, other);
    }

    OrderOptions apartFromSession() {
        return new OrderOptions(
                workForMillis, venues, postOnly, enterByMicros, account, null, payForSpeed, reduceOnly, "", extra);
    }

    public static void checkPayForSpeed(int price) {
        Refusal.require(price >= 0 && price <= Dollars.ONE, "payForSpeed must be from 0 to 1");
    }

    /** An order's own price stands even if it is 0, so that it can opt out of its trader's default. */
    public int payForSpeedOr(int tradersDefault) {
        return payForSpeed == null ? tradersDefault : payForSpeed;
    }

    /** After this time the submit cannot become an order; 0 if it always can. */
    public long deadlineMicros() {
        if (fix == null) {
            return enterByMicros;
        }
        return enterByMicros == 0 ? fix.staleAtMicros() : Math.min(enterByMicros, fix.staleAtMicros());
    }

    public boolean allows(String venue) {
        return venues.isEmpty() || venues.contains(venue);
    }

    void check(TimeInForce timeInForce) {
        boolean immediate = timeInForce == TimeInForce.IOC;
        Refusal.require(
                workForMillis >= UNSET && workForMillis <= WORK_FOR_MILLIS_MAX,
                "workForMs must be from 0 to " + WORK_FOR_MILLIS_MAX);
        Refusal.require(immediate || workForMillis == UNSET, "workForMs is only for ioc");
        Refusal.require(!immediate || !postOnly, "postOnly is only for gtd and gtc");
        extra.check(timeInForce);
    }
}
