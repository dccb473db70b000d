package io.crossvenue.labcli;

import io.crossvenue.config.YamlFile;
import io.crossvenue.server.Lifetime;
import io.crossvenue.venue.VenueProcess;
import io.crossvenue.venue.config.VenueConfig;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@SuppressWarnings("NullAway.Init")
@Command(name = "venue", description = "Run one simulated venue.")
final class VenueCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "F", description = "The venue's file.")
    Path file;

    @Override
    public Integer call() throws InterruptedException {
        Lifetime.endWithParent();
        VenueConfig config = YamlFile.read(file, VenueConfig.class);
        VenueProcess venue = VenueProcess.start(config);
        Lifetime.atExit(venue::close);
        LoggerFactory.getLogger(VenueProcess.class)
                .info(
                        "Venue {} takes orders on {}, feeds on {} and is controlled at http://{}",
                        config.name(),
                        venue.fixAddress(),
                        venue.feedAddress(),
                        venue.controlAddress());
        return Lifetime.untilSignalled();
    }
}
