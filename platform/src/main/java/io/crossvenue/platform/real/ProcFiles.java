package io.crossvenue.platform.real;

import io.crossvenue.platform.ProcessorTimes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** Reads {@link ProcessorTimes} from Linux's {@code /proc}, in clock ticks. No disk is involved. */
final class ProcFiles {
    private static final String ALLOWED = "Cpus_allowed_list:";

    /** The places of the fields in a processor's line of {@code stat}. */
    private static final int USER = 1;

    private static final int NICE = 2;
    private static final int SYSTEM = 3;
    private static final int IDLE = 4;
    private static final int IO_WAIT = 5;
    private static final int STEAL = 8;

    /** The place of utime among the fields that follow a process's name. Its stime is next. */
    private static final int OWN_USER = 11;

    private ProcFiles() {}

    /** They are unknown where the files are missing, or are not as Linux writes them. */
    static ProcessorTimes processorTimes(Path proc) {
        try {
            BitSet allowed = allowed(lines(proc.resolve("self/status")));
            long own = ownTicks(String.join(" ", lines(proc.resolve("self/stat"))));
            long busy = 0;
            long stolen = 0;
            long idle = 0;
            for (String line : lines(proc.resolve("stat"))) {
                if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
                    continue;
                }
                String[] fields = line.substring("cpu".length()).split(" ", -1);
                if (allowed.get(Integer.parseInt(fields[0]))) {
                    busy += Long.parseLong(fields[USER]) + Long.parseLong(fields[SYSTEM]);
                    idle += Long.parseLong(fields[NICE])
                            + Long.parseLong(fields[IDLE])
                            + Long.parseLong(fields[IO_WAIT]);
                    stolen += Long.parseLong(fields[STEAL]);
                }
            }
            return new ProcessorTimes(own, busy - own, stolen, idle);
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException notLinux) {
            return ProcessorTimes.UNKNOWN;
        }
    }

    private static BitSet allowed(List<String> status) {
        BitSet allowed = new BitSet();
        for (String line : status) {
            if (line.startsWith(ALLOWED)) {
                for (String range : line.substring(ALLOWED.length()).trim().split(",", -1)) {
                    String[] ends = range.split("-", -1);
                    allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
                }
            }
        }
        return allowed;
    }

    private static long ownTicks(String stat) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return Long.parseLong(fields[OWN_USER]) + Long.parseLong(fields[OWN_USER + 1]);
    }

    private static List<String> lines(Path file) throws IOException {
        return Files.readAllLines(file, StandardCharsets.ISO_8859_1);
    }
}
