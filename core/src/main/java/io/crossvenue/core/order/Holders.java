package io.crossvenue.core.order;

/**
 * Positions are kept under their holder's name. A trader is its own holder, and a broker's customer is the broker's name, a
 * slash and the account. No trader's name has a slash, and each broker's customers sort together. These names are stored.
 */
public final class Holders {
    private static final char SLASH = '/';

    private Holders() {}

    /** The account is empty unless the trader is a broker. */
    public static String name(String trader, String account) {
        return account.isEmpty() ? trader : trader + SLASH + account;
    }

    public static boolean isCustomer(String holder) {
        return holder.indexOf(SLASH) >= 0;
    }

    /** The holder itself, or its broker. */
    public static String trader(String holder) {
        int slash = holder.indexOf(SLASH);
        return slash < 0 ? holder : holder.substring(0, slash);
    }

    /** Empty for a trader. */
    public static String account(String holder) {
        int slash = holder.indexOf(SLASH);
        return slash < 0 ? "" : holder.substring(slash + 1);
    }

    /** What the names of all the broker's customers begin with. It sorts before them all. */
    public static String customersOf(String broker) {
        return broker + SLASH;
    }

    /** For a message. */
    public static String describe(String holder) {
        return isCustomer(holder) ? "account " + account(holder) + " of " + trader(holder) : holder;
    }
}
