package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.trade.OrderList;
import io.crossvenue.client.trade.OrderView;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Seeing what the desk has done, and freeing orders that are stuck. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class OversightCommands {
    private OversightCommands() {}

    @Command(
            name = "orders",
            description = "List everyone's open orders, newest first. With --status or --from, finished ones too.")
    static final class Orders extends OrderList {
        @Option(names = "--trader", description = "Only this trader's.")
        String owner = "";

        @Override
        protected String path() {
            return OperatorCommand.admin("orders") + "?trader=" + ApiClient.escape(owner) + "&";
        }

        @Override
        protected boolean openByDefault() {
            return true;
        }
    }

    @Command(name = "history", description = "Show who changed what, newest first.")
    static final class History extends OperatorCommand {
        @Option(names = "--limit", description = "How many to show, up to 1000. Default: ${DEFAULT-VALUE}.")
        int limit = 50;

        @Option(names = "--before", description = "Only changes with lower numbers.")
        int before = Integer.MAX_VALUE;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.get(admin("history") + "?limit=" + limit + "&before=" + before),
                    (out, history) -> out.table(history.path("changes"), "number at by summary"));
        }
    }

    @Command(
            name = "settle",
            description = "End a stuck child on your word. Its order takes no more children, unless you add --route.")
    static final class Settle extends OperatorCommand {
        private static final Pattern FILL = Pattern.compile("(.+):([0-9]{1,18}(?:\\.[0-9]{1,18})?)@([^:]+):([^:]+)");

        @Parameters(paramLabel = "CHILD", description = "Its id, as 'admin health' shows it.")
        String childId;

        @Option(names = "--note", required = true, description = "Who at the venue confirmed it, and how.")
        String note;

        @Option(
                names = "--fill",
                paramLabel = "EXEC:SIZE@PRICE:FEE",
                description = "A fill that the order does not show yet, such as e-9:40@0.50:0.70. Repeat for more.")
        List<String> fills = List.of();

        @Option(names = "--no-more-fills", description = "Say so if there are none.")
        boolean none;

        @Option(
                names = "--route",
                description =
                        "Route what the child did not fill. If you are wrong about its fills, the order can overfill.")
        boolean route;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            Refusal.require(none == fills.isEmpty(), "give either --fill or --no-more-fills");
            ObjectNode settlement = body().put("note", note).put("route", route);
            ArrayNode listed = settlement.putArray("fills");
            for (String fill : fills) {
                Matcher parts = FILL.matcher(fill);
                Refusal.require(parts.matches(), "--fill '" + fill + "' is not EXEC:SIZE@PRICE:FEE");
                listed.addObject()
                        .put("execId", parts.group(1))
                        .put("size", new BigDecimal(parts.group(2)))
                        .put("price", parts.group(3))
                        .put("fee", parts.group(4));
            }
            show(api.call("POST", admin("children", childId, "settlement"), settlement), OrderView::print);
        }
    }

    @Command(name = "resume", description = "Let an order that reached its cap on children go on.")
    static final class Resume extends OperatorCommand {
        @Parameters(paramLabel = "ORDER", description = "Its orderId.")
        String orderId;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(api.call("POST", admin("orders", orderId, "resume"), null), OrderView::print);
        }
    }
}
