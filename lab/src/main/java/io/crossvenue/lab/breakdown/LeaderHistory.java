package io.crossvenue.lab.breakdown;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Which router led each shard when, by the routers' logs. */
final class LeaderHistory {
    private static final Pattern WON = Pattern.compile("^(\\S+Z) .*Shard (\\d+): router (\\d+) leads in term");

    private final Map<String, NavigableMap<Long, Integer>> byShard = new HashMap<>();

    /** Empty if the folder has no logs, as after a simulation. */
    static LeaderHistory of(Path logs) throws IOException {
        LeaderHistory history = new LeaderHistory();
        if (Files.isDirectory(logs)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(logs, "router-*.log")) {
                for (Path file : files) {
                    // A killed router may have left half a character, which this encoding never refuses.
                    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
                        lines.forEach(line -> history.read(file.getFileName().toString(), line));
                    }
                }
            }
        }
        return history;
    }

    boolean leads(int router, String shard, long micros) {
        Map.Entry<Long, Integer> latest = wins(shard).floorEntry(micros);
        return latest != null && latest.getValue() == router;
    }

    Set<Long> elections(String shard) {
        return wins(shard).keySet();
    }

    /** Only the winner's own line counts, because a router that returns hears of an election late. */
    private void read(String file, String logLine) {
        Matcher line = WON.matcher(logLine);
        if (line.find() && file.equals("router-" + line.group(3) + ".log")) {
            long micros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(line.group(1)));
            wins(line.group(2)).put(micros, Integer.parseInt(line.group(3)));
        }
    }

    private NavigableMap<Long, Integer> wins(String shard) {
        return byShard.computeIfAbsent(shard, first -> new TreeMap<>());
    }
}
