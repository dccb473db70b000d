package io.crossvenue.core.desk;

/**
 * When each of the desk's days begins. It is stored, so components are only ever added, at the end.
 *
 * @param startMinute after midnight
 * @param zone the name of a time zone, such as {@code America/New_York}
 * @param setAtMicros when an operator chose those, or 0
 * @param keptMicros the start of the day that was then under way. It lasts until the first start after that choice.
 */
public record TradingDay(int startMinute, String zone, long setAtMicros, long keptMicros) {
    public static final TradingDay MIDNIGHT_UTC = new TradingDay(0, "UTC");

    public TradingDay(int startMinute, String zone) {
        this(startMinute, zone, 0, 0);
    }
}
