package io.crossvenue.client.trade;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lists a trader's orders. */
@Command(name = "list", description = "List your orders, newest first.")
public final class ListCommand extends OrderList {
    @Option(names = "--open", description = "Only those that are not final.")
    boolean open;

    @Override
    protected String path() {
        return "/v1/orders?open=" + open + "&";
    }
}
