package io.crossvenue.server;

import io.crossvenue.server.process.RouterProcess;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@SuppressWarnings("NullAway.Init")
@Command(name = "router", description = "Run one router of a cluster that init has created.")
final class RouterCommand implements Callable<Integer> {

    @Option(names = "--config", required = true, paramLabel = "F", description = "The cluster's file.")
    Path file;

    @Option(names = "--id", paramLabel = "N", description = "Which of the file's routers this is, from 0.")
    @Nullable
    Integer id;

    @Override
    public Integer call() throws InterruptedException {
        Lifetime.endWithParent();
        RouterProcess process = RouterProcess.start(file, id);
        Lifetime.atExit(process::close);

        return Lifetime.untilSignalled();
    }
}
