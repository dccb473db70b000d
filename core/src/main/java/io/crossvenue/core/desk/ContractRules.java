package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.Listing;
import java.util.Objects;

/** Whether new contracts, results and adjustments fit the desk. Shard 0's leader asks before it saves an operator's change. */
public final class ContractRules {
    private ContractRules() {}

    /** Throws a {@link Refusal} if the change does not fit. */
    public static void check(Desk desk, DeskChange change) {
        DeskChanges.each(change, DeskChange.PutContracts.class)
                .forEach(put -> put.contracts().forEach(contract -> checkContract(desk, contract)));
        DeskChanges.each(change, DeskChange.Resolve.class)
                .forEach(resolve -> resolve.rows().forEach(payout -> checkPayout(desk, payout)));
        DeskChanges.each(change, DeskChange.CorrectResult.class)
                .map(DeskChange.CorrectResult::payout)
                .filter(payout -> desk.ends().retired(payout.contract()) == null)
                .forEach(payout -> checkPayout(desk, payout));
        DeskChanges.each(change, DeskChange.Adjust.class)
                .forEach(adjust -> adjust.rows().forEach(adjustment -> checkAdjustment(desk, adjustment)));
    }

    private static void checkContract(Desk desk, Contract next) {
        String name = next.name();
        if (desk.ends().retired(name) != null) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    name + " has retired, and its name cannot return while its orders are kept; choose another name");
        }
        Contract old = desk.contract(name);
        if (old != null && !Objects.equals(old.shard(), next.shard())) {
            throw new Refusal(Refusal.Kind.CONFLICT, name + " is listed on another shard, and a contract cannot move");
        }
        for (Listing listing : next.listings()) {
            if (desk.retiredVenues().contains(listing.venue())
                    && (old == null || !listing.equals(old.on(listing.venue())))) {
                throw new Refusal(
                        Refusal.Kind.CONFLICT,
                        listing.venue() + " has retired, so " + name + " can get no symbol there");
            }
        }
        if (old != null && !desk.ends().resolution(name).isEmpty() && next.hasSymbolBeyond(old, desk.venues())) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    name
                            + " has a result, so it takes no new symbol; list the next market under a name of its own. If the result is that of a wrong symbol, remove the symbol and run 'admin unresolve' first");
        }
    }

    /** A venue whose symbol has been removed can still have a result, since a position may be left there. */
    private static void checkPayout(Desk desk, Payout payout) {
        requireContract(desk, payout.contract());
        if (!payout.venue().equals(Payout.ALL_VENUES)) {
            Desk.known("venue", desk::venue, payout.venue());
        }
    }

    private static void checkAdjustment(Desk desk, Adjustment asked) {
        Adjustment booked = desk.adjustments().get(asked.id());
        if (booked != null && !booked.sameTermsAs(asked)) {
            throw new Refusal(
                    RefusalCode.ID_IN_USE,
                    "adjustment " + asked.id()
                            + " has been booked with other terms; to change it, undo it and use a new id");
        } else if (booked != null && desk.adjustments().isUndone(booked.id())) {
            throw new Refusal(
                    RefusalCode.ID_IN_USE,
                    "adjustment " + asked.id() + " was booked and has been undone; to have it back, use a new id");
        }
        Desk.known("trader", desk::trader, asked.trader());
        Desk.known("venue", desk::venue, asked.venue());
        // A late bust can leave size in a retired contract, and only an adjustment takes that out.
        if (desk.ends().retired(asked.contract()) == null) {
            requireContract(desk, asked.contract());
        }
    }

    private static void requireContract(Desk desk, String name) {
        if (desk.contract(name) == null) {
            throw new Refusal(Refusal.Kind.NOT_FOUND, desk.whyNoContract(name));
        }
    }
}
