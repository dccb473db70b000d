package io.crossvenue.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A thread's {@code stat} file in Linux's {@code /proc}.
 *
 * @param name without the numbers that a pool adds
 * @param onDisk whether it is in uninterruptible sleep
 */
record ThreadStat(String name, boolean onDisk, long userTicks, long kernelTicks) {
    /** The places of the state, utime and stime among the fields that follow the name. */
    private static final int STATE = 0;

    private static final int USER = 11;
    private static final int SYSTEM = 12;

    /** What a pool adds to its threads' names, perhaps cut short: Linux keeps 15 characters. */
    private static final Pattern NUMBERING = Pattern.compile("(#\\d*|-\\d+-\\d*)$");

    /** The folders of a process's threads. There are none if it has ended, or where there is no {@code /proc}. */
    static List<Path> threadsOf(Path process) {
        try (Stream<Path> listed = Files.list(process.resolve("task"))) {
            return listed.toList();
        } catch (IOException | UncheckedIOException endedOrNotLinux) {
            return List.of();
        }
    }

    /** Empty if the thread has ended. */
    static Optional<ThreadStat> of(Path thread) {
        return text(thread.resolve("stat")).map(stat -> {
            int nameEnd = stat.lastIndexOf(')');
            String name = stat.substring(stat.indexOf('(') + 1, nameEnd);
            String[] fields = stat.substring(nameEnd + 2).split(" ", SYSTEM + 2);
            return new ThreadStat(
                    NUMBERING.matcher(name).replaceFirst(""),
                    fields[STATE].equals("D"),
                    Long.parseLong(fields[USER]),
                    Long.parseLong(fields[SYSTEM]));
        });
    }

    /** Any of a thread's files, unless it has ended. */
    static Optional<String> text(Path file) {
        try {
            return Optional.of(Files.readString(file, StandardCharsets.ISO_8859_1))
                    .filter(text -> !text.isEmpty());
        } catch (IOException ended) {
            return Optional.empty();
        }
    }
}
