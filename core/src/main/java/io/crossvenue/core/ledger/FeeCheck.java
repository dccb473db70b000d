package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Order;
import java.util.Objects;

/** Compares fees with a listing's schedule. */
final class FeeCheck {
    /** Every alert about a fee has these words. */
    static final String OVERCHARGED = "more than its schedule";

    private FeeCheck() {}

    /** How the venue charged too much for the fill. Empty if it did not, or did not say which rate applied. */
    static String overcharge(Ledger ledger, VenueTerms venue, Order order, Fill fill) {
        if (fill.liquidity() == LiquidityFlag.UNKNOWN) {
            return "";
        }
        Child child = Objects.requireNonNull(order.child(fill.childId()));
        int price = venuePrice(order, child, fill.price());
        FeeSchedule fee = termsOf(ledger, order, child).feeAt(venue, fill.tradedAtMicros());
        long due =
                fee.feeMicros(fill.liquidity() == LiquidityFlag.MAKER ? fee.maker() : fee.taker(), price, fill.size());
        return fill.feeMicros() <= due
                ? ""
                : "charged " + Dollars.moneyText(fill.feeMicros()) + " for " + fill.execId() + ", " + OVERCHARGED
                        + "'s " + Dollars.moneyText(due) + "; check the desk's fee for this venue";
    }

    /** No fee is lower than this: nothing, or the venue's best rebate, however the fill was cut up and rounded. */
    static long least(Ledger ledger, VenueTerms venue, Order order, Child child, Execution fill, long atMicros) {
        int price = venuePrice(order, child, fill.price());
        ListingTerms terms = termsOf(ledger, order, child);
        long least = 0;
        for (long when : new long[] {child.createdAtMicros(), atMicros}) {
            FeeSchedule fee = terms.feeAt(venue, when);
            for (long piece : new long[] {terms.sizeStepAt(venue), fill.size()}) {
                long lower =
                        Math.min(fee.feeMicros(fee.maker(), price, piece), fee.feeMicros(fee.taker(), price, piece));
                least = Math.min(least, lower * (fill.size() / piece));
            }
        }
        return least;
    }

    /** A listing's terms go with its symbol, so a child on an earlier symbol has none. */
    static ListingTerms termsOf(Ledger ledger, Order order, Child child) {
        Contract contract = ledger.desk().contract(order.key().contract());
        return ledger.rules().atLeast(LedgerRules.FROM_0_4)
                        && contract != null
                        && child.intent().listing().symbol().equals(contract.symbolOn(child.venue()))
                ? contract.termsOn(child.venue())
                : ListingTerms.NONE;
    }

    private static int venuePrice(Order order, Child child, int price) {
        return order.terms().outcome().price(price, child.intent().listing().outcome());
    }
}
