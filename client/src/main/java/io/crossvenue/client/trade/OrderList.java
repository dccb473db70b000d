package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import io.crossvenue.client.TimeRange;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads pages of orders, and prints them as one list. */
public abstract class OrderList extends ApiCommand {
    private static final int PAGE_MAX = 1_000;

    @Option(names = "--limit", description = "How many to show. Default: ${DEFAULT-VALUE}.")
    int limit = 50;

    @Option(names = "--contract", description = "Only this contract's.")
    String contract = "";

    @Option(names = "--id", description = "Only those with this clientOrderId.")
    String clientOrderId = "";

    @Option(names = "--account", description = "Only this account's.")
    @Nullable
    String account;

    @Option(names = "--status", description = "Only those with one of these statuses, such as filled,expired.")
    String status = "";

    @Mixin
    TimeRange entered = new TimeRange();

    /** Ready for more parameters. */
    protected abstract String path();

    /** Whether the router leaves out finished orders, unless it is given a status or a start. */
    protected boolean openByDefault() {
        return false;
    }

    @Override
    protected final void run(ApiClient api) throws IOException, InterruptedException {
        ObjectNode all = body();
        ArrayNode orders = all.putArray("orders");
        String cursor = "";
        String filter = "contract=%s&clientOrderId=%s%s&status=%s&%s&"
                .formatted(
                        ApiClient.escape(contract),
                        ApiClient.escape(clientOrderId),
                        ApiClient.andIfGiven("account", account),
                        ApiClient.escape(status),
                        entered.query());
        do {
            JsonNode page = api.get(path() + filter + "limit=" + Math.min(PAGE_MAX, limit - orders.size()) + "&cursor="
                    + ApiClient.escape(cursor));
            page.path("orders").forEach(orders::add);
            cursor = page.path("nextCursor").textValue();
        } while (cursor != null && orders.size() < limit);
        show(all.put("nextCursor", cursor), (out, list) -> {
            out.table(
                    orders,
                    "order=orderId trader contract side outcome size limit tif=timeInForce status filled traded=traded/size netPrice=traded/averageNetPrice fees=traded/fees created=createdAt"
                            + OrderView.optionColumns(orders));
            if (list.hasNonNull("nextCursor")) {
                out.line(list, "There may be more; raise --limit.");
            } else if (openByDefault() && status.isEmpty() && entered.from == null) {
                out.line(list, "Finished orders are left out; add --from or --status to search them too.");
            }
        });
    }
}
