package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Begins or renews a lease, once or for as long as this process lives. */
@Command(name = "lease", description = "Begin or renew a lease. Orders sent under it are cancelled when it lapses.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class LeaseCommand extends ApiCommand {
    @Parameters(paramLabel = "NAME", description = "Your own name for it.")
    String lease;

    @Option(
            names = "--ttl-ms",
            paramLabel = "MS",
            description = "It lapses this long after its last renewal. Default: ${DEFAULT-VALUE}.")
    long ttlMillis = 10_000;

    @Option(names = "--keep", description = "Go on renewing it until Ctrl-C.")
    boolean keep;

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        String path = "/v1/leases/" + ApiClient.escape(lease);
        JsonNode body = body().put("ttlMs", ttlMillis);
        String until = keep ? "the end of this command" : "its last renewal";
        show(
                api.call("PUT", path, body),
                (out, held) -> out.line(held, "Lease {name} lapses {ttlMs} ms after " + until + "."));
        out().flush();
        long triedNs = System.nanoTime();
        while (keep) {
            TimeUnit.NANOSECONDS.sleep(triedNs + TimeUnit.MILLISECONDS.toNanos(ttlMillis / 5) - System.nanoTime());
            triedNs = System.nanoTime();
            try {
                api.renew(path, body, Duration.ofMillis(ttlMillis / 3));
            } catch (IOException e) {
                err().println("crossvenue: the lease is not renewed, so trying again: " + e.getMessage());
            }
        }
    }
}
