package io.crossvenue.core.position;

/** One row of a broker's list of positions. The list has the broker's own first, and then its customers', by account and contract. */
public record CustomerPosition(String account, Valuation figures) {
    /** It sorts after every contract's name. */
    private static final String CUSTOMERS = "\177";

    /** It sorts before every character of an account. */
    private static final String THEN = "\0";

    /** Its place in that list. An own position's is its contract's name. */
    public String key() {
        return CUSTOMERS + account + THEN + figures.name();
    }

    /** Empty for a place before the first customer. */
    static String accountAt(String key) {
        return isKey(key) ? key.substring(CUSTOMERS.length(), key.indexOf(THEN)) : "";
    }

    static String contractAt(String key) {
        return isKey(key) ? key.substring(key.indexOf(THEN) + THEN.length()) : "";
    }

    private static boolean isKey(String key) {
        return key.startsWith(CUSTOMERS) && key.contains(THEN);
    }
}
