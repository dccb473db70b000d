package io.crossvenue.labcli;

import io.crossvenue.lab.cluster.Jvms;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.server.Crossvenue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the commands that start a local cluster run its JVMs. */
final class LabOptions {
    private static final int FEW_CORES = 4;
    private static final int LIGHT_UPDATES_PER_SEC = 20_000;

    @Option(names = "--router-heap", paramLabel = "SIZE", description = "Each router's heap, such as 4g. Default: 2g.")
    @Nullable
    String routerHeap;

    @Option(
            names = "--router-cores",
            paramLabel = "N",
            description = "Give each router N cores to itself. Needs Linux's taskset.")
    int routerCores;

    @Option(names = "--router-jvm", paramLabel = "OPTION", description = "One more JVM option for routers.")
    List<String> routerOptions = new ArrayList<>();

    @Option(names = "--other-jvm", paramLabel = "OPTION", description = "One more JVM option for venues and load.")
    List<String> otherOptions = new ArrayList<>();

    /**
     * Saves memory and compiling on a small machine; the gain was not measured. It is off for a heavy market or a large machine
     * because it slows the routers that a run times, so journal/large-jobs.md turns it off. Turn it on to try a scenario on a laptop.
     */
    @Option(
            names = "--frugal",
            negatable = true,
            description =
                    "Start small JVMs that compile little. Default: only for a light market on four cores or fewer.")
    @Nullable
    Boolean frugal;

    Jvms jvms(Scenario played) {
        if (routerCores < 0) {
            throw new IllegalArgumentException("--router-cores must be at least 1");
        }
        boolean light = Runtime.getRuntime().availableProcessors() <= FEW_CORES
                && played.market().updatesPerSec() <= LIGHT_UPDATES_PER_SEC;
        List<String> forAll = Objects.requireNonNullElse(frugal, light) ? Jvms.FRUGAL : List.of();
        List<String> forOthers = new ArrayList<>(forAll);
        forOthers.addAll(otherOptions);
        List<String> forRouters = new ArrayList<>(forAll);
        if (routerHeap != null) {
            if (!routerHeap.matches("[1-9][0-9]*[mMgG]")) {
                throw new IllegalArgumentException("--router-heap must be like 512m or 4g, not " + routerHeap);
            }
            forRouters.addAll(List.of("-Xms" + routerHeap, "-Xmx" + routerHeap));
        }
        forRouters.addAll(routerOptions);
        return new Jvms(Crossvenue.class.getName(), forRouters, forOthers, routerCores);
    }
}
