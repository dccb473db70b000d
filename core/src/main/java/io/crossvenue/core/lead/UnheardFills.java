package io.crossvenue.core.lead;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells whether a span of time that is over may yet gain fills, because a venue has not told all that it did. */
public final class UnheardFills {
    private UnheardFills() {}

    /**
     * Why a fill that its venue dates before this time may still come. Empty if there is no sign of one.
     *
     * @param owner only this trader's fills count, unless it is empty
     */
    public static Optional<Refusal> before(long toMicros, String owner, Leader leader, long wallMicros) {

        for (VenueTerms venue : leader.ahead().desk().venuesInUse()) {
            Gateway gateway = leader.gateway(venue.name());
            long aheadMicros = gateway.loggedOn() ? gateway.firstArrivalMicros() - wallMicros : 0;
            if (wallMicros + aheadMicros < toMicros) {
                return refusal("the span is not over by the clock of " + venue.name());
            }
            long madeBeforeMicros = toMicros - Math.min(0, aheadMicros);
            Stream<String> strays = leader.ahead().followUps().strays().values().stream()
                    .filter(stray -> !stray.notFound()
                            && (owner.isEmpty() || stray.trader() == null || owner.equals(stray.trader())))
                    .map(Stray::child)
                    .filter(stray -> stray.venue().equals(venue.name()) && stray.createdAtMicros() < madeBeforeMicros)
                    .map(Child::id);
            Optional<String> child = Stream.concat(
                            gateway.unaccountedFor(toMicros)
                                    .filter(id -> madeBefore(madeBeforeMicros, id, owner, leader.ahead())),
                            strays)
                    .findFirst();
            if (child.isPresent()) {
                return refusal(venue.name() + " has yet to tell what child " + child.get() + " traded in the span");
            }
        }
        return Optional.empty();
    }

    private static boolean madeBefore(long micros, String childId, String owner, Ledger ledger) {
        Order order = ledger.orders().byNumber(ledger.ids().number(OrderIds.parentOf(childId)));
        Child child = order == null ? null : order.child(childId);
        return order != null
                && child != null
                && (owner.isEmpty() || owner.equals(order.key().trader()))
                && child.createdAtMicros() < micros;
    }

    private static Optional<Refusal> refusal(String why) {
        return Optional.of(new Refusal(
                RefusalCode.SPAN_INCOMPLETE,
                why + ", so it may gain fills; try again, or export by a cursor, which misses none"));
    }
}
