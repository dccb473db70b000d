package io.crossvenue.lab.cluster;

import io.crossvenue.lab.Packaged;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How to start the lab's processes: this JDK and these jars, with the options in {@code jvm/} and then these.
 *
 * @param mainClass the command's
 * @param routerCores gives each router this many cores to itself, with {@code taskset}; 0 to share them all
 */
public record Jvms(String mainClass, List<String> routerOptions, List<String> otherOptions, int routerCores) {
    /** For short, light work on few cores, where ten optimising compilers would crowd out the work itself. */
    public static final List<String> FRUGAL =
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xms128m", "-Xmn64m", "-Xmx1g");

    /** On fewer cores, the venues' and the load's optimising compilers would crowd out cold routers. See journal/cold-on-few-cores.md. */
    private static final int OPTIMISING_CORES_MIN = 9;

    private static final int SHARE_MIN = 4;
    private static final String SMALL_HEAP = "-Xmx(?!([2-9]|[1-9][0-9]+)[gG]$).*";
    private static final String LARGE_HEAP = "-Xmx([4-9]|[1-9][0-9]+)[gG]";
    private static final String COLLECTOR = "-XX:\\+Use\\w+GC";

    public static Jvms frugal(String mainClass) {
        return new Jvms(mainClass, FRUGAL, FRUGAL, 0);
    }

    List<String> router(int id, int routers, Path scratch, Path config) {
        List<String> arguments = List.of("--config", config.toString(), "--id", Integer.toString(id));
        List<String> options = new ArrayList<>();
        int all = Runtime.getRuntime().availableProcessors();
        if (routerCores == 0 && all > SHARE_MIN) {
            // Routers that share a machine must not each size their threads for all of it.
            options.add("-XX:ActiveProcessorCount=" + Math.max(SHARE_MIN, all / routers));
        }
        options.addAll(routerOptions);
        return command("router", cores(routers, id), options, scratch, arguments);
    }

    /** A venue or a load. */
    List<String> other(String role, int routers, Path scratch, List<String> arguments) {
        List<String> options = new ArrayList<>();
        if (Runtime.getRuntime().availableProcessors() < OPTIMISING_CORES_MIN) {
            options.add("-XX:TieredStopAtLevel=1");
        }
        options.addAll(otherOptions);
        return command(role, cores(routers, routers), options, scratch, arguments);
    }

    private List<String> command(
            String role, List<Integer> cores, List<String> options, Path scratch, List<String> arguments) {
        List<String> command = new ArrayList<>();
        if (!cores.isEmpty()) {
            command.addAll(
                    List.of("taskset", "-c", cores.stream().map(String::valueOf).collect(Collectors.joining(","))));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Stream.of("common", role)
                .flatMap(name -> Packaged.text("jvm/" + name + ".options").lines())
                .filter(line -> line.startsWith("-"))
                .forEach(command::add);
        if (options.stream().noneMatch(option -> option.matches(LARGE_HEAP))) {
            command.removeIf(option -> option.startsWith("-XX:G1MixedGCCountTarget"));
        }
        // Native libraries are unpacked there, and a killed process cannot clear them away.
        command.add("-Djava.io.tmpdir=" + scratch);
        for (String option : options) {
            // Of other options the last one wins, but two collectors are an error.
            command.removeIf(earlier -> option.matches(COLLECTOR) && earlier.matches(COLLECTOR));
            command.removeIf(earlier -> option.matches(SMALL_HEAP) && earlier.startsWith("-XX:NewSize"));
            command.add(option);
        }
        command.addAll(List.of("-cp", ClassPaths.of(role), mainClass, role));
        command.addAll(arguments);
        return command;
    }

    /** The cores of one router, or for {@code place == routers} those left over. Empty for no pinning. */
    private List<Integer> cores(int routers, int place) {
        if (routerCores == 0) {
            return List.of();
        }
        List<Integer> allowed = allowedCores();
        if (allowed.size() < routers * routerCores) {
            throw new IllegalArgumentException(
                    routers + " routers of " + routerCores + " cores need more than the " + allowed.size() + " here");
        }
        return allowed.subList(place * routerCores, place < routers ? (place + 1) * routerCores : allowed.size());
    }

    private static List<Integer> allowedCores() {
        try (Stream<String> status = Files.lines(Path.of("/proc/self/status"))) {
            return status.filter(line -> line.startsWith("Cpus_allowed_list:"))
                    .flatMap(
                            line -> Arrays.stream(line.replaceFirst(".*\\s", "").split(",")))
                    .map(range -> range.split("-"))
                    .flatMap(ends -> IntStream.rangeClosed(
                                    Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                            .boxed())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("giving routers cores of their own needs Linux", new IOException(e));
        }
    }
}
