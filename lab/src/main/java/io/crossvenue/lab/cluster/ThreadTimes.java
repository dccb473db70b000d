package io.crossvenue.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The CPU time that one member's threads have used since a start, over all of its lives, from Linux's {@code /proc}. */
final class ThreadTimes {
    /** {@code USER_HZ}, which Linux fixes at 100 for programs. */
    private static final Duration TICK = Duration.ofMillis(10);

    /** The places of utime and stime among the fields that follow the name. */
    private static final int USER = 11;

    private static final int SYSTEM = 12;

    /** What a pool adds to its threads' names, perhaps cut short: Linux keeps 15 characters. */
    private static final Pattern NUMBERING = Pattern.compile("(#\\d*|-\\d+-\\d*)$");

    private final Map<Path, Reading> first = new HashMap<>();
    private final Map<Path, Reading> latest = new HashMap<>();

    /** Time used before this sample does not count. */
    void begin(Path process) {
        sample(process);
        first.putAll(latest);
    }

    /** {@code process} is its folder under {@code /proc}. A thread that has ended keeps its last reading. */
    void sample(Path process) {
        List<Path> threads;
        try (Stream<Path> listed = Files.list(process.resolve("task"))) {
            threads = listed.toList();
        } catch (IOException | UncheckedIOException endedOrNotLinux) {
            return;
        }
        threads.forEach(this::read);
    }

    /** The threads of one pool are added together. */
    Map<String, Duration> byName() {
        Map<String, Duration> used = new TreeMap<>();
        latest.forEach((thread, now) -> {
            Reading before = first.get(thread);
            used.merge(now.name, TICK.multipliedBy(now.ticks - (before == null ? 0 : before.ticks)), Duration::plus);
        });
        return used;
    }

    private void read(Path thread) {
        String stat;
        try {
            stat = Files.readString(thread.resolve("stat"), StandardCharsets.ISO_8859_1);
        } catch (IOException ended) {
            return;
        }
        int nameEnd = stat.lastIndexOf(')');
        String name = stat.substring(stat.indexOf('(') + 1, nameEnd);
        String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
        long ticks = Long.parseLong(fields[USER]) + Long.parseLong(fields[SYSTEM]);
        latest.put(thread, new Reading(NUMBERING.matcher(name).replaceFirst(""), ticks));
    }

    private record Reading(String name, long ticks) {}
}
