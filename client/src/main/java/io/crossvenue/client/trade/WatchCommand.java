package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Follows a trader's orders, and resumes on the next router when one dies, falls silent or loses its leaders. */
@Command(name = "watch", description = "Print each change to your orders as it happens, until Ctrl-C.")
public final class WatchCommand extends ApiCommand {

    @Option(names = "--count", description = "Stop after this many updates.")
    long count = Long.MAX_VALUE;

    @Option(names = "--cursor", description = "Resume after the update that had this cursor.")
    String cursor = "";

    @Option(
            names = "--small",
            description = "With --json, ask for small updates, without ended children and earlier fills.")
    boolean small;

    @Option(names = "--desk", description = "Every trader's orders. It needs an auditor's or an operator's key.")
    boolean desk;

    @Override
    protected boolean needsOperator() {
        return desk;
    }

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        String path =
                (desk ? "/v1/admin/stream" : "/v1/stream") + "?live=true&heartbeat=true&small=" + (small || !json);
        StreamReader.read(api, () -> path + "&cursor=" + ApiClient.escape(cursor), err(), this::print);
    }

    private boolean print(JsonNode message) throws IOException {
        cursor = message.path("cursor").asText(cursor);
        if (message.has("gap")) {
            show(
                    message,
                    (out, gap) -> out.line(
                            gap, "Gap: orders of shard {shard} that ended after the cursor are no longer kept."));
        } else if (message.has("orderId") && count-- > 0) {
            show(
                    message,
                    (out, order) -> out.line(
                            order,
                            "{updatedAt}  {orderId}  " + (desk ? "{trader}  " : "")
                                    + "{side} {contract} {outcome} {limit}  {status}" + OrderView.progress(order)));
        }
        return count > 0 && !out().checkError(); // An error means that whatever read our output has gone.
    }
}
