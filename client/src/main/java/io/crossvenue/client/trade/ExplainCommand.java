package io.crossvenue.client.trade;

import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Tells an order's story. */
@Command(name = "explain", description = "Show why an order went where it did.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExplainCommand extends ApiCommand {
    @Parameters(paramLabel = "ORDER", description = "Its id, or one of its children's.")
    String orderId;

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        show(api.get(OrderCommands.pathOfOrderOrChild(orderId) + "/explanation"), (out, story) -> {
            OrderView.saving(OrderView.summary(out, story.path("order")), story);
            out.section("Best free prices on arrival", story.path("seen"), "venue price netPrice size")
                    .section("History", story.path("history"), "at event child=childId what=text");
        });
    }
}
