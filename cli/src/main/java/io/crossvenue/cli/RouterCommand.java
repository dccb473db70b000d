package io.crossvenue.cli;

import io.crossvenue.api.process.RouterProcess;
import io.crossvenue.router.config.RouterConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@SuppressWarnings("NullAway.Init")
@Command(name = "router", description = "Run one router of a cluster that init has created.")
final class RouterCommand implements Callable<Integer> {
    private static final int WARM_UP_SEC_MAX = 60;

    @Option(names = "--config", required = true, paramLabel = "F", description = "The cluster's file.")
    Path file;

    @Option(names = "--id", paramLabel = "N", description = "Which of the file's routers this is, from 0.")
    @Nullable
    Integer id;

    @Option(
            names = "--warm-up",
            paramLabel = "SEC",
            description =
                    "How long to trade with simulated venues inside the process before reporting ready. Default: a second for each core, up to 5.")
    int warmUpSec = Math.min(5, Runtime.getRuntime().availableProcessors());

    @Override
    public Integer call() throws InterruptedException {
        if (warmUpSec < 0 || warmUpSec > WARM_UP_SEC_MAX) {
            throw new IllegalArgumentException("--warm-up must be from 0 to " + WARM_UP_SEC_MAX + " seconds");
        }
        Lifetime.endWithParent();
        RouterConfig config = RouterConfig.read(file);
        WarmUp warmUp = new WarmUp(Duration.ofSeconds(warmUpSec));
        RouterProcess process = RouterProcess.start(config, config.self(id), warmUp::isOver);
        Lifetime.atExit(process::close);
        warmUp.run(config, process.whenTrading());
        return Lifetime.untilSignalled();
    }
}
