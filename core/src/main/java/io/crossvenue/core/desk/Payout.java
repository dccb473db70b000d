package io.crossvenue.core.desk;

/**
 * Someone's word on what a contract's YES pays. It is stored.
 *
 * @param venue empty if an operator speaks for all venues
 * @param price in ten-thousandths of a dollar, for the contract's YES whichever outcome the venue lists. It is negative in a withdrawal.
 * @param reported whether it is the venue's own word, and not an operator's
 * @param atMicros 0 until the desk has saved it
 */
public record Payout(String contract, String venue, int price, boolean reported, long atMicros) {
    public static final String ALL_VENUES = "";

    private static final int WITHDRAWN = -1;

    /** Whether it only takes an earlier word back. */
    public boolean isWithdrawal() {
        return price == WITHDRAWN;
    }

    /** The word that takes this one back. */
    Payout withdrawal() {
        return new Payout(contract, venue, WITHDRAWN, reported, 0);
    }

    Payout at(long micros) {
        return new Payout(contract, venue, price, reported, micros);
    }

    boolean replaces(Payout other) {
        return venue.equals(other.venue) && reported == other.reported;
    }
}
