package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.desk.WorstCost;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.position.DeskHolding;
import io.crossvenue.core.position.TraderPosition;
import java.util.function.ToIntFunction;

/**
 * The budget of an order in dollars: what it has spent, plus the worst cost of all that may yet fill, stays within its amount.
 * Its size grows with its children, so that positions and their limits count it like any other order.
 */
public final class Amounts {
    private Amounts() {}

    /**
     * What new children may cost.
     *
     * @param worstNow gives a child's {@link WorstCost} under today's fees
     */
    public static long freeMicros(Order order, ToIntFunction<Intent> worstNow) {
        return freeAt(order, neverLower(order, worstNow));
    }

    /** A child may have filled before a fee fell. One that does not state its worst cost is bound only by the order's limit. */
    private static ToIntFunction<Intent> neverLower(Order order, ToIntFunction<Intent> worstNow) {
        return child -> child.worstEach() == 0
                ? order.terms().limit()
                : Math.max(child.worstEach(), worstNow.applyAsInt(child));
    }

    private static long freeAt(Order order, ToIntFunction<Intent> worstEach) {
        long free = order.terms().amountMicros() - order.spentMicros();
        for (Child child : order.unsettledChildren()) {
            free -= Sizes.valueMicros(worstEach.applyAsInt(child.intent()), child.reserved() - child.itemised());
        }
        return free;
    }

    /** Throws a {@link Refusal} unless the order may have this child too. */
    static void admit(Ledger ledger, Order order, Intent intent, long atMicros) {
        ToIntFunction<Intent> worstNow = child -> worstEach(ledger, order, child, atMicros);
        ToIntFunction<Intent> worstEach =
                ledger.rules().atLeast(LedgerRules.FROM_0_7_1) ? neverLower(order, worstNow) : worstNow;
        long size = order.reserved() + intent.size();
        Refusal.require(
                intent.size() > 0 && (size <= order.terms().size() || size <= sizeMax(ledger, order)),
                "the child could break a limit on size");
        Refusal.require(
                Sizes.valueMicros(worstEach.applyAsInt(intent), intent.size()) <= freeAt(order, worstEach),
                "the order could overspend");
    }

    /** The most that the order's size may grow to under its trader's limits. */
    public static long sizeMax(Ledger ledger, Order order) {
        long counted = order.terms().size();
        return Math.max(counted, sizeMax(ledger, order.key().trader(), PositionKey.of(order), order.terms(), counted));
    }

    /** The same for any order, of which the positions already have the counted size. */
    public static long sizeMax(Ledger ledger, String trader, PositionKey position, Terms terms, long counted) {
        Limits limits = ledger.desk().limitsOf(trader);
        Side side = terms.yesSide();
        long most = limits.orderSize() == 0 ? Terms.SIZE_MAX : Math.min(Terms.SIZE_MAX, limits.orderSize());
        if (limits.position() == 0 && limits.deskPosition() == 0) {
            return most;
        } else if (!ledger.positions().complete()) {
            return terms.size(); // Only a submit brings what the archive has.
        }
        if (limits.position() != 0) {
            TraderPosition own = ledger.positions().of(position.holder(), position.contract());
            most = Math.min(most, counted + limits.position() - side.cost(own.size()) - own.open(side));
        }
        if (limits.deskPosition() != 0) {
            DeskHolding all = ledger.positions().in(position.contract());
            most = Math.min(
                    most,
                    counted
                            + limits.deskPosition()
                            - side.cost(all.size())
                            - all.tradable().all(side));
        }
        return most;
    }

    private static int worstEach(Ledger ledger, Order order, Intent intent, long atMicros) {
        VenueTerms venue = ledger.desk().venue(intent.listing().venue());
        Contract contract = ledger.desk().contract(order.key().contract());
        if (venue == null || contract == null || !intent.listing().equals(contract.on(venue.name()))) {
            return order.terms().limit();
        }
        ListingRules rules = ListingRules.of(venue, contract.termsOn(venue.name()), atMicros);
        return new WorstCost(
                        intent.tick() == 0 ? rules : rules.withTick(intent.tick()),
                        intent.listing(),
                        order.terms(),
                        true)
                .each(intent.price(), intent.size());
    }
}
