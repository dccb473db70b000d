package io.crossvenue.router.loss;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.TradingDay;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Says what a trader's count of loss should be at one moment.
 *
 * @param foundedMicros when the cluster began, with no profit or loss
 */
record LossRule(long nowMicros, long dayMicros, long foundedMicros) {
    /** A trader's profit on one shard, and when it was read. */
    record Profit(long atMicros, long micros) {}

    static LossRule at(long nowMicros, Desk desk) {
        return at(nowMicros, desk.limits().day(), desk.past().foundedMicros());
    }

    static LossRule at(long nowMicros, TradingDay day, long foundedMicros) {
        Instant now = Instant.EPOCH.plus(nowMicros, ChronoUnit.MICROS);
        ZoneId zone = ZoneId.of(day.zone());
        LocalTime starts = LocalTime.MIDNIGHT.plusMinutes(day.startMinute());
        LocalDate date = LocalDate.ofInstant(now, zone);
        Instant start = date.atTime(starts).atZone(zone).toInstant();
        if (start.isAfter(now)) {
            start = date.minusDays(1).atTime(starts).atZone(zone).toInstant();
        }
        return new LossRule(nowMicros, start.getEpochSecond() * 1_000_000, foundedMicros);
    }

    /** Whether a limit that is set later today would have all that it needs to count from the day's start. */
    boolean hasOpeningFigures(@Nullable LossCount count) {
        return foundedMicros >= dayMicros
                || (count != null
                        && (count.breachedAtMicros() != 0 || (count.sinceMicros() >= dayMicros && count.isRead())));
    }

    /**
     * A shard that was away as the count began opens with its last profit before then. Nobody knows on which side of that time
     * it changed meanwhile, so a loss counts and a gain does not. If nobody was watching either, it counts from its return.
     *
     * @param limitMicros 0 for none
     * @param profits the last known on each shard, with null for one that has never answered, which counts as neither a gain nor a loss
     * @param watchedFromMicros since when this router has been reading them
     */
    LossCount next(@Nullable LossCount old, long limitMicros, List<@Nullable Profit> profits, long watchedFromMicros) {
        if (old != null && old.breachedAtMicros() != 0) {
            return old;
        }
        LossCount count = old == null ? LossCount.FIRST : old;
        if (count.sinceMicros() < dayMicros) {
            count = count.from(dayMicros, List.of(), List.of());
        }
        List<Long> starts = new ArrayList<>();
        Set<Integer> away = new TreeSet<>(count.awayShards());
        long loss = 0;
        for (int shard = 0;
                shard < Math.max(profits.size(), count.profitMicros().size());
                shard++) {
            Profit profit = shard < profits.size() ? profits.get(shard) : null;
            long start = count.profitOn(shard);
            if (profit != null && profit.atMicros >= count.sinceMicros()) {
                if (start == LossCount.UNREAD) {
                    start = foundedMicros >= count.sinceMicros() ? 0 : profit.micros;
                } else if (away.remove(shard)) {
                    start = Math.max(start, profit.micros);
                }
                loss += start - profit.micros;
            } else if (profit != null && start == LossCount.UNREAD && watchedFromMicros < count.sinceMicros()) {
                start = profit.micros;
                away.add(shard);
            }
            starts.add(start);
        }
        LossCount counted = count.from(count.sinceMicros(), starts, List.copyOf(away));
        return limitMicros != 0 && loss > limitMicros ? counted.breached(nowMicros, loss) : counted;
    }
}
