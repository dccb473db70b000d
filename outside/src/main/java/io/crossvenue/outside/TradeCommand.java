package io.crossvenue.outside;

import io.crossvenue.outside.client.Client;
import io.crossvenue.outside.client.ClientOptions;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "trade", description = "Trade on a running cluster, and record what is sent and heard.")
final class TradeCommand implements Callable<Integer> {
    @Mixin
    private final ClientOptions options = new ClientOptions();

    @Override
    public Integer call() throws Exception {
        Client.run(options);
        return 0;
    }
}
