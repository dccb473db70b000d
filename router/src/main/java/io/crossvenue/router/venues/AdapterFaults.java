package io.crossvenue.router.venues;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Host;
import io.crossvenue.router.RouterEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells operators what one router's adapters have thrown, on any thread. Only a shard's leader can store an alert. */
public final class AdapterFaults {
    private static final Logger LOG = LoggerFactory.getLogger(AdapterFaults.class);

    /** An adapter may throw again on each new session. */
    private static final long TOLD_EVERY_NS = 60_000 * Time.MILLIS;

    private static final int TEXT_MAX = 200;

    private final Host host;
    private final Map<String, Long> toldNs = new HashMap<>();
    private final List<BiConsumer<String, String>> leaders = new ArrayList<>();

    public AdapterFaults(Host host) {
        this.host = host;
    }

    /** The leader is given a venue, and a text to follow its name. Returns what ends that. */
    public synchronized Runnable alertThrough(BiConsumer<String, String> leader) {
        leaders.add(leader);
        return () -> {
            synchronized (this) {
                leaders.remove(leader);
            }
        };
    }

    public synchronized void add(String venue, String session, Throwable thrown, long nowNs) {
        host.count(RouterEvent.ADAPTER_THREW);
        String key = venue + " " + session;
        Long last = toldNs.get(key);
        if (last == null || nowNs - last >= TOLD_EVERY_NS) {
            toldNs.put(key, nowNs);
            LOG.error("ALERT: the adapter of {} threw, so its {} is opened again", venue, session, thrown);
            String what = thrown.toString();
            String text = "lost its " + session + ", because its adapter threw "
                    + what.substring(0, Math.min(what.length(), TEXT_MAX)) + ". The router's log has the stack trace";
            leaders.stream().limit(1).forEach(leader -> leader.accept(venue, text));
        }
    }
}
