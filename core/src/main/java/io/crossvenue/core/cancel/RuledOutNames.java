package io.crossvenue.core.cancel;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.session.SessionEpoch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ClOrdIDs of which a FIX engine has lately been told that no order has them. Its epoch keeps its own earlier messages
 * out. This does so for the trader's other senders, whose messages nothing orders against the answer.
 */
public final class RuledOutNames {
    /** Stands for an answer that keeps a request out whatever its date. */
    public static final long ANY_DATE = Long.MAX_VALUE;

    /** For the shard. Past it, the oldest come to bar every name of their traders, but only for requests that are as old. */
    static final int ANSWERS_MAX = 10_000;

    /** A FIX request that was held up for no longer than this is dated by its arrival. */
    static final long UNSEEN_DELAY_MICROS = 50_000;

    private static final long EVERY_NAME = 0;
    private static final long SEVERAL_ENGINES = 0;

    /** By name, with the one that was last asked about at the end. Each has one answer for each engine, the oldest first. */
    private final Map<Long, List<Answer>> byName = new LinkedHashMap<>();

    private final Map<String, Answer> mergedByTrader = new TreeMap<>();
    private int answers;

    /** It is stored. The name and the engine's SenderCompID are fingerprints. */
    public record Answer(String trader, long name, long engine, long atMicros) {}

    public RuledOutNames(List<Answer> stored) {
        stored.forEach(this::put);
    }

    public List<Answer> all() {
        List<Answer> all = new ArrayList<>(mergedByTrader.values());
        byName.values().forEach(all::addAll);
        return all;
    }

    public void add(OrderKey name, String senderCompId, long atMicros) {
        put(new Answer(name.trader(), DismissedIds.fingerprint(name), Fingerprint.of(senderCompId), atMicros));
        for (Iterator<List<Answer>> oldest = byName.values().iterator(); answers > ANSWERS_MAX; oldest.remove()) {
            List<Answer> dropped = oldest.next();
            answers -= dropped.size();
            dropped.forEach(this::merge);
        }
    }

    /**
     * A request may give an order this name only if it was sent after the time returned, which is 0 if it always may. No
     * engine's clock is trusted for that, unless it sends the request anew, and has logged on since or has been told too.
     *
     * @param sender null over HTTP
     */
    public long barredThroughMicros(OrderKey name, @Nullable SessionEpoch sender, boolean resent) {
        if (answers == 0 && mergedByTrader.isEmpty()) {
            return 0;
        }
        Answer merged = mergedByTrader.get(name.trader());
        long micros = merged == null || wasTold(sender, merged) ? 0 : merged.atMicros;
        List<Answer> told = byName.getOrDefault(DismissedIds.fingerprint(name), List.of());
        for (Answer answer : told) {
            if (sender == null) {
                micros = Math.max(micros, answer.atMicros);
            } else if (!wasTold(sender, answer)) {
                micros = Math.max(micros, resent ? ANY_DATE : barsAnEngineThrough(answer, sender, told));
            }
        }
        return micros;
    }

    private static long barsAnEngineThrough(Answer answer, SessionEpoch sender, List<Answer> told) {
        if (sender.logon() > answer.atMicros || wasTold(sender, told.get(told.size() - 1))) {
            return answer.atMicros;
        }
        return told.stream().anyMatch(own -> wasTold(sender, own)) ? answer.atMicros + UNSEEN_DELAY_MICROS : ANY_DATE;
    }

    /** Returns whether any had had its time. */
    public boolean forgetOld(long atMicros) {
        int before = answers;
        for (Iterator<List<Answer>> oldest = byName.values().iterator(); oldest.hasNext(); oldest.remove()) {
            List<Answer> told = oldest.next();
            if (!isOld(told.get(told.size() - 1), atMicros)) {
                break;
            }
            answers -= told.size();
        }
        return mergedByTrader.values().removeIf(merged -> isOld(merged, atMicros)) || answers < before;
    }

    private static boolean isOld(Answer answer, long atMicros) {
        return Math.abs(atMicros - answer.atMicros) > CancelAllBars.KEPT_MICROS;
    }

    private static boolean wasTold(@Nullable SessionEpoch sender, Answer answer) {
        return sender != null
                && answer.engine == Fingerprint.of(sender.session().senderCompId());
    }

    private void put(Answer answer) {
        if (answer.name == EVERY_NAME) {
            merge(answer);
            return;
        }
        List<Answer> told = new ArrayList<>(byName.getOrDefault(answer.name, List.of()));
        answers += told.removeIf(earlier -> earlier.engine == answer.engine) ? 0 : 1;
        told.add(answer);
        byName.remove(answer.name);
        byName.put(answer.name, List.copyOf(told));
    }

    private void merge(Answer answer) {
        Answer old = mergedByTrader.getOrDefault(answer.trader, answer);
        long engine = old.engine == answer.engine ? answer.engine : SEVERAL_ENGINES;
        mergedByTrader.put(
                answer.trader, new Answer(answer.trader, EVERY_NAME, engine, Math.max(old.atMicros, answer.atMicros)));
    }
}
