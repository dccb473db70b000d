package io.crossvenue.api.json;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.TradingDay;
import io.crossvenue.router.loss.TradingDays;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;

/** When the desk's day begins, as fields beside its limits. */
public final class TradingDayJson {
    public static final List<String> FIELDS = List.of("dayStarts", "zone");

    private TradingDayJson() {}

    /** What is left out stays as it is. */
    public static TradingDay changed(JsonFields body, TradingDay old, long nowMicros) {
        int minute = old.startMinute();
        if (body.has("dayStarts")) {
            String time = body.text("dayStarts");
            Refusal.require(
                    time.matches("([01][0-9]|2[0-3]):[0-5][0-9]"), "dayStarts must be a time from 00:00 to 23:59");
            minute = LocalTime.parse(time).toSecondOfDay() / 60;
        }
        String zone = body.has("zone") ? body.text("zone") : old.zone();
        Refusal.require(
                !body.has("zone") || ZoneId.getAvailableZoneIds().contains(zone),
                "zone must be the name of a time zone, such as America/New_York or UTC");
        return TradingDays.changed(old, minute, zone, nowMicros);
    }

    static void write(JsonOut out, TradingDay day) {
        out.text("dayStarts", LocalTime.MIDNIGHT.plusMinutes(day.startMinute()).toString())
                .text("zone", day.zone());
    }
}
