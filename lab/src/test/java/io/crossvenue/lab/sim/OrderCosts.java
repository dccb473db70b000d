package io.crossvenue.lab.sim;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.ThreadMXBean;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.lab.Packaged;
import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.World;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a simulated run cost, for each order that it acknowledged.
 *
 * @param venueMessages the children, cancels and queries that the venues read
 * @param commands those that the shards committed
 * @param kilobytes allocated by all threads of all routers, their simulated disks and sockets included
 */
record OrderCosts(double plans, double children, double venueMessages, double commands, double kilobytes) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String FILE = "costs.json";

    /**
     * The JIT removes allocations in these three ways, at moments that differ from run to run. The heap's size decides how
     * long a reference is.
     */
    private static final List<String> EXACT_ALLOCATION = List.of(
            "-XX:-DoEscapeAnalysis",
            "-XX:-EliminateAutoBox",
            "-XX:-OptimizeStringConcat",
            "-XX:+UseSerialGC",
            "-Xmx3g");

    /** A packaged scenario, played in a JVM of its own. */
    static final class Run implements AutoCloseable {
        private final Path folder;
        private final Process jvm;

        /** Each of {@code sets} changes a key, as {@code --set} does. */
        Run(String scenario, List<String> sets, Path parent) throws IOException {
            folder = Files.createDirectory(parent.resolve(scenario));
            List<String> command = new ArrayList<>();
            command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
            command.add("@../jvm/common.options");
            command.addAll(EXACT_ALLOCATION);
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), OrderCosts.class.getName()));
            command.addAll(List.of(folder.toString(), scenario));
            command.addAll(sets);
            jvm = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(folder.resolve("output").toFile())
                    .start();
        }

        OrderCosts await() throws IOException, InterruptedException {
            if (jvm.waitFor() != 0) {
                throw new AssertionError(
                        folder.getFileName() + " failed: " + Files.readString(folder.resolve("output")));
            }
            return JSON.readValue(folder.resolve(FILE).toFile(), OrderCosts.class);
        }

        @Override
        public void close() {
            jvm.destroyForcibly();
        }
    }

    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        Scenario scenario = ScenarioFile.parse(
                Packaged.text("scenarios/" + args[1] + ".yaml"),
                args[1],
                List.of(args).subList(2, args.length));
        World world = new World(scenario.seed());
        RouterAllocation allocation = new RouterAllocation();
        world.onTurns(allocation);
        world.countsCosts = true;

        SimResult result = Simulation.run(Setup.plain(scenario, Policy.STANDARD), world, folder, progress -> {});

        Map<String, Long> counts = result.report().counts();
        if (!result.clean() || counts.get("refused") > 0) {
            throw new AssertionError(counts + " " + result.report().violations());
        }
        double orders = counts.get("acknowledged");
        JSON.writeValue(
                folder.resolve(FILE).toFile(),
                new OrderCosts(
                        world.countOf(RoutingEvent.ORDER_PLANNED) / orders,
                        counts.get("children") / orders,
                        (counts.get("children") + counts.get("cancels") + counts.get("queries")) / orders,
                        world.countOf(RouterEvent.COMMAND_COMMITTED) / orders,
                        allocation.bytes / orders / 1_000));
    }

    /** The whole world runs on one real thread, so this adds up what that allocates during the routers' turns. */
    private static final class RouterAllocation implements World.TurnListener {
        private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        private long bytes;

        @Override
        public void began(Machine machine) {
            bytes -= allocatedIfRouter(machine);
        }

        @Override
        public void ended(Machine machine) {
            bytes += allocatedIfRouter(machine);
        }

        private long allocatedIfRouter(Machine machine) {
            return machine.name().startsWith("router") ? threads.getCurrentThreadAllocatedBytes() : 0;
        }
    }
}
