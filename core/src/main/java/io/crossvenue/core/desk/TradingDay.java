package io.crossvenue.core.desk;

/**
 * When each of the desk's days begins. It is stored.
 *
 * @param startMinute after midnight
 * @param zone the name of a time zone, such as {@code America/New_York}
 */
public record TradingDay(int startMinute, String zone) {
    public static final TradingDay MIDNIGHT_UTC = new TradingDay(0, "UTC");
}
