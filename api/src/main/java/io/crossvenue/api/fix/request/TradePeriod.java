package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.core.order.Fill;
import io.crossvenue.fix.Tag;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The times that a TradeCaptureReportRequest's NoDates asks for. Both ends are included. */
public record TradePeriod(long firstMillis, long lastMillis) {
    /** An entry with only a TradeDate stands for that whole day in UTC. One TransactTime alone has no end. */
    static TradePeriod read(Inbound message) {
        long count = message.has(Tag.NO_DATES) ? message.number(Tag.NO_DATES, 0, 2) : 0;
        int times = message.fields().count(Tag.TRANSACT_TIME);
        boolean allTimed = times >= count && (times > 0 || !message.has(Tag.TRADE_DATE));
        List<Inbound> entries = message.group(Tag.NO_DATES, allTimed ? Tag.TRANSACT_TIME : Tag.TRADE_DATE);
        if (entries.isEmpty()) {
            return new TradePeriod(Long.MIN_VALUE, Long.MAX_VALUE);
        }
        Inbound first = entries.get(0);
        Inbound last = entries.get(entries.size() - 1);
        boolean lastTimed = last.has(Tag.TRANSACT_TIME);
        long firstMillis = allTimed || (times > 0 && !lastTimed) ? timeOf(first) : startOf(first, 0);
        if (!lastTimed) {
            return new TradePeriod(firstMillis, startOf(last, 1) - 1);
        }
        return new TradePeriod(firstMillis, count == 1 ? Long.MAX_VALUE : timeOf(last));
    }

    public boolean covers(Fill fill) {
        long millis = fill.tradedAtMicros() / 1_000;
        return millis >= firstMillis && millis <= lastMillis;
    }

    private static long timeOf(Inbound entry) {
        return entry.firstMicros(Tag.TRANSACT_TIME) / 1_000;
    }

    private static long startOf(Inbound entry, int daysLater) {
        return TimeUnit.DAYS.toMillis(entry.firstDate(Tag.TRADE_DATE).toEpochDay() + daysLater);
    }
}
