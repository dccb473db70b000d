package io.crossvenue.router.clock;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices the routers whose clocks stay far from the cluster's time. Any thread may ask which they are. */
public final class WrongClocks {
    private static final Logger LOG = LoggerFactory.getLogger(WrongClocks.class);
    private static final long FAR_MICROS = 1_000_000;

    /** Readings that were held up on the way look slow for a moment, so one check proves nothing. */
    private static final int CHECKS_IN_A_ROW = 10;

    private Map<Integer, Integer> checksFailed = Map.of();
    private volatile Map<Integer, String> warnings = Map.of();

    WrongClocks() {}

    /** What to tell an operator, by router. A warning keeps its words for as long as that clock stays wrong. */
    public Map<Integer, String> warnings() {
        return warnings;
    }

    void check(Map<Integer, Long> offsetsMicros, long clusterOffsetMicros) {
        Map<Integer, Integer> failed = new HashMap<>();
        Map<Integer, String> next = new TreeMap<>();
        offsetsMicros.forEach((router, offset) -> {
            long aheadMicros = offset - clusterOffsetMicros;
            if (Math.abs(aheadMicros) > FAR_MICROS) {
                int checks = Math.min(CHECKS_IN_A_ROW, checksFailed.getOrDefault(router, 0) + 1);
                failed.put(router, checks);
                if (checks == CHECKS_IN_A_ROW) {
                    String earlier = warnings.get(router);
                    next.put(router, earlier != null ? earlier : warn(router, aheadMicros));
                }
            }
        });
        checksFailed = failed;
        warnings = next;
    }

    private static String warn(int router, long aheadMicros) {
        String warning =
                "router %d's clock is %d s %s the cluster's time. Check the routers' clocks before you restart any"
                        .formatted(
                                router,
                                Math.round(Math.abs((double) aheadMicros) / 1e6),
                                aheadMicros > 0 ? "ahead of" : "behind");
        LOG.warn("{}", warning);
        return warning;
    }
}
