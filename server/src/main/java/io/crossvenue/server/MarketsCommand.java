package io.crossvenue.server;

import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.config.RouterConfig;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.router.RouterSettings;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Asks a venue through its adapter, as a router would, so it needs no running cluster. */
@Command(
        name = "markets",
        description =
                "Prints a venue's open markets as a sheet for 'admin upload contracts'. Run it on a router's machine.")
@SuppressWarnings("NullAway.Init")
final class MarketsCommand implements Callable<Integer> {
    private static final long PATIENCE_MINUTES = 10;

    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "VENUE", description = "Its name in the cluster's file.")
    String venue;

    @Option(names = "--config", required = true, paramLabel = "F", description = "The cluster's file.")
    Path file;

    @Option(names = "--id", paramLabel = "N", description = "The router whose credentials to use. Default: 0.")
    int id;

    @Option(
            names = "--only",
            paramLabel = "KEY=VALUE",
            description = "A filter that the adapter knows. Kalshi's has series and event.")
    Map<String, String> filters = Map.of();

    @Override
    public Integer call() throws InterruptedException {
        RouterSettings.VenueEndpoint endpoint = RouterConfig.read(file).settings(id).venues().stream()
                .filter(each -> each.terms().name().equals(venue))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(file + " has no venue " + venue));
        MarketSheet sheet = new MarketSheet(venue);
        try (RealHost host = new RealHost()) {
            Loop loop = host.newLoop("markets");
            VenueAccess access =
                    new VenueAccess(endpoint.address(), loop, host.network(endpoint.tls()), "", loop::wallMicros);
            String text = CompletableFuture.runAsync(() -> endpoint.adapter().listMarkets(access, filters, sheet), loop)
                    .thenCompose(begun -> sheet.text)
                    .get(PATIENCE_MINUTES, TimeUnit.MINUTES);
            spec.commandLine().getOut().append(text).flush();
            return 0;
        } catch (ExecutionException | TimeoutException e) {
            spec.commandLine()
                    .getErr()
                    .println("crossvenue: " + venue + " did not list its markets: "
                            + (e.getCause() == null
                                    ? "it took too long"
                                    : e.getCause().getMessage()));
            return 1;
        }
    }
}
