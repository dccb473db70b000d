package io.crossvenue.core.desk;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;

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

    /** The start of the day that is under way. Throws a {@link DateTimeException} if this JDK lacks the zone. */
    public long startAt(long nowMicros) {
        Instant now = Instant.ofEpochMilli(nowMicros / 1_000);
        ZoneId place = ZoneId.of(zone);
        LocalTime starts = LocalTime.MIDNIGHT.plusMinutes(startMinute);
        LocalDate date = LocalDate.ofInstant(now, place);
        Instant start = date.atTime(starts).atZone(place).toInstant();
        if (start.isAfter(now)) {
            start = date.minusDays(1).atTime(starts).atZone(place).toInstant();
        }
        long startMicros = start.toEpochMilli() * 1_000;
        return startMicros < setAtMicros ? keptMicros : startMicros;
    }

    public TradingDay changedTo(int otherMinute, String otherZone, long nowMicros) {
        if (otherMinute == startMinute && otherZone.equals(zone)) {
            return this;
        }
        long underWay = ZoneId.getAvailableZoneIds().contains(zone) ? startAt(nowMicros) : keptMicros;
        return new TradingDay(otherMinute, otherZone, nowMicros, underWay);
    }

    /** For an alert. */
    public String whyUnknown(String who) {
        return who + " checks no limit on daily loss, since its JDK lacks the time zone " + zone
                + ". Update that JDK, or choose another zone with 'admin limits --zone'";
    }
}
