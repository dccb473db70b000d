package io.crossvenue.lab.cluster;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Counts the elections that a router won. The rise in terms would say too many, because a lost election uses one up,
 * and a recovery after reboots skips to a term that it takes from the clock.
 */
final class ElectionCount {
    private static final Pattern WON = Pattern.compile("Shard (\\d+): router \\d+ leads in term (\\d+)");

    private final Map<Integer, Long> firstTerms;
    private final Set<Map.Entry<Integer, Long>> won = new HashSet<>();

    /** @param firstTerms each shard's term when the count begins */
    ElectionCount(Map<Integer, Long> firstTerms) {
        this.firstTerms = firstTerms;
    }

    /** Takes a line of any router's log. Each replica logs the same election, and again after a restart. */
    void read(String logLine) {
        Matcher line = WON.matcher(logLine);
        if (line.find()) {
            led(Integer.parseInt(line.group(1)), Long.parseLong(line.group(2)));
        }
    }

    void led(int shard, long term) {
        if (term > firstTerms.getOrDefault(shard, 0L)) {
            won.add(Map.entry(shard, term));
        }
    }

    int total() {
        return won.size();
    }
}
