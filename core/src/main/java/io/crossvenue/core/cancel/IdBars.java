package io.crossvenue.core.cancel;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.OrderKey;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The ids that traders cancelled before any order had them. For a while, no order can enter under one. */
public final class IdBars {
    public static final long LASTS_MICROS = 600_000_000;

    /** For each trader. */
    public static final int BARS_MAX = 10_000;

    /** Each trader's are in the order in which they were set, and so in which they end. */
    private final Map<String, Map<OrderKey, Bar>> byTrader = new TreeMap<>();

    private int size;

    /** It is stored. */
    public record Bar(OrderKey key, long untilMicros) {}

    public IdBars(List<Bar> stored) {
        stored.forEach(bar -> of(bar.key).put(bar.key, bar));
        size = stored.size();
    }

    public List<Bar> all() {
        return byTrader.values().stream().flatMap(own -> own.values().stream()).toList();
    }

    /** A bar that is set again lasts its whole time again. Throws a {@link Refusal} if the trader has no room for a new one. */
    public void set(OrderKey key, long atMicros) {
        Map<OrderKey, Bar> own = of(key);
        Bar old = own.remove(key);
        if (old == null && own.size() >= BARS_MAX) {
            throw new Refusal(
                    RefusalCode.TOO_MANY,
                    "no order has this id, and it cannot be barred: you have cancelled " + BARS_MAX
                            + " ids that had no order in the last ten minutes");
        }
        size += old == null ? 1 : 0;
        own.put(key, new Bar(key, Math.max(atMicros + LASTS_MICROS, old == null ? 0 : old.untilMicros)));
    }

    public int size() {
        return size;
    }

    public int sizeOf(String trader) {
        return byTrader.getOrDefault(trader, Map.of()).size();
    }

    /** 0 if the id has no bar. */
    public long untilMicros(OrderKey key) {
        Bar bar = byTrader.getOrDefault(key.trader(), Map.of()).get(key);
        return bar == null ? 0 : bar.untilMicros;
    }

    public void requireNone(OrderKey key, long atMicros) {
        long untilMicros = untilMicros(key);
        if (untilMicros != 0 && atMicros < untilMicros) {
            throw new Refusal(
                    RefusalCode.ID_CANCELLED,
                    "this clientOrderId was cancelled before it made an order, and can make none for ten minutes");
        }
    }

    /** Returns whether any had had its time. */
    public boolean forgetOld(long atMicros) {
        boolean any = false;
        for (Map<OrderKey, Bar> own : byTrader.values()) {
            Iterator<Bar> oldest = own.values().iterator();
            while (oldest.hasNext() && oldest.next().untilMicros <= atMicros) {
                oldest.remove();
                size--;
                any = true;
            }
        }
        byTrader.values().removeIf(Map::isEmpty);
        return any;
    }

    private Map<OrderKey, Bar> of(OrderKey key) {
        return byTrader.computeIfAbsent(key.trader(), trader -> new LinkedHashMap<>());
    }
}
