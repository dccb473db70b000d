package io.crossvenue.router.loss;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.TradingDay;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;

/** Works out when the desk's days begin, by this JDK's time zones. It throws a {@link DateTimeException} for one that it lacks. */
public final class TradingDays {
    private TradingDays() {}

    /** Of the day that is under way. It is 0 on the desk's first day, before which there was no profit or loss. */
    static long start(Desk desk, long nowMicros) {
        long startMicros = start(desk.limits().day(), nowMicros);
        return startMicros <= desk.past().foundedMicros() ? 0 : startMicros;
    }

    static long start(TradingDay day, long nowMicros) {
        Instant now = Instant.ofEpochMilli(nowMicros / 1_000);
        ZoneId zone = ZoneId.of(day.zone());
        LocalTime starts = LocalTime.MIDNIGHT.plusMinutes(day.startMinute());
        LocalDate date = LocalDate.ofInstant(now, zone);
        Instant start = date.atTime(starts).atZone(zone).toInstant();
        if (start.isAfter(now)) {
            start = date.minusDays(1).atTime(starts).atZone(zone).toInstant();
        }
        long startMicros = start.toEpochMilli() * 1_000;
        return startMicros < day.setAtMicros() ? day.keptMicros() : startMicros;
    }

    /** The old zone may be one that this JDK lacks. */
    public static TradingDay changed(TradingDay old, int minute, String zone, long nowMicros) {
        if (minute == old.startMinute() && zone.equals(old.zone())) {
            return old;
        }
        long underWay = ZoneId.getAvailableZoneIds().contains(old.zone()) ? start(old, nowMicros) : old.keptMicros();
        return new TradingDay(minute, zone, nowMicros, underWay);
    }

    /** For an alert. */
    static String whyUnknown(Desk desk, String who) {
        return who + " checks no limit on daily loss, since its JDK lacks the time zone "
                + desk.limits().day().zone() + ". Update that JDK, or choose another zone with 'admin limits --zone'";
    }
}
