package io.crossvenue.core.order;

/**
 * Positions are kept under their holder's name. A trader is its own holder, and a broker's customer is the broker's name, a
 * slash and the account. No trader's name has a slash, and each broker's customers sort together. These names are stored.
 */
public final class Holders {
    private Holders() {}

    /** The account is empty unless the trader is a broker. */
    public static String name(String trader, String account) {
        return account.isEmpty() ? trader : trader + '/' + account;
    }
}
