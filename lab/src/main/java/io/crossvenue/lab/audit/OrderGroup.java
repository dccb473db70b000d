package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The speed and the fills of some set of timed orders. */
final class OrderGroup {
    final Samples toDone = new Samples();
    final Samples toVenue = new Samples();
    long orders;
    long iocOrders;
    long iocOrdered;
    long iocFilled;
    long surplusMicros;
    double sumOfShares;
    long immediateChildren;
    long misses;

    /** {@code doneAt} is {@link Line#NEVER} for an order that is left out of the timings. */
    void add(Line submit, List<Child> children, long doneAt) {
        orders++;
        long filled = 0;
        for (Child child : children) {
            filled += child.filled;
            immediateChildren += child.order.ioc ? 1 : 0;
            misses += child.order.ioc && child.filled == 0 ? 1 : 0;
        }
        if (!submit.ioc) {
            return;
        }
        iocOrders++;
        iocOrdered += submit.size;
        iocFilled += filled;
        sumOfShares += (double) filled / (double) submit.size;
        children.forEach(child -> child.fills.forEach(fill -> surplusMicros += submit.surplus(fill)));
        if (doneAt != Line.NEVER) {
            toDone.add(doneAt - submit.t);
            if (!children.isEmpty()) {
                toVenue.add(children.get(0).order.t - submit.t);
            }
        }
    }

    Report.Slice slice() {
        return new Report.Slice(
                orders,
                toDone.times(),
                toVenue.times(),
                ratio((double) iocFilled, iocOrdered),
                ratio(sumOfShares, iocOrders),
                ratio((double) surplusMicros, iocOrdered * (10_000 / Line.CONTRACT)),
                ratio((double) misses, immediateChildren));
    }

    /** To six decimals, or null if there is nothing to divide by. */
    static @Nullable Double ratio(double top, long bottom) {
        return bottom == 0
                ? null
                : new BigDecimal(top / (double) bottom)
                        .setScale(6, RoundingMode.HALF_EVEN)
                        .doubleValue();
    }
}
