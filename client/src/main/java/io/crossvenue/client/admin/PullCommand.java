package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Cancels the desk's children from one router, and waits for the venues to confirm it. */
@Command(
        name = "pull",
        description =
                "With no majority, cancel all of the desk's children from one router. Its logon displaces any leader's at each venue."
                        + " The router turns on the desk's kill switch when it next reaches a leader.")
final class PullCommand extends OperatorCommand {
    private static final long POLL_MILLIS = 200;

    @Parameters(paramLabel = "ROUTER", description = "The id of a running router that can reach the venues.")
    int router;

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        ApiClient one = api.only(router);
        err().println("Router " + router + " is to log on to every venue, which displaces any leader's logon.");
        JsonNode report = one.call("POST", admin("pull"), null);
        while (!report.path("done").asBoolean()) {
            Thread.sleep(POLL_MILLIS);
            report = one.get(admin("pull"));
        }
        boolean clear = report.path("sessions")
                .valueStream()
                .allMatch(session -> session.path("failure").asText().isEmpty());
        show(
                report,
                (out, pulled) -> out.table(pulled.path("sessions"), "shard venue found stillLive=live failure")
                        .gap()
                        .line(
                                pulled,
                                clear
                                        ? "No child is live at any venue."
                                        : "Children may still be live where a failure is shown. Pull again, or call that venue.")
                        .line(
                                pulled,
                                pulled.has("killRequestUnsaved")
                                        ? "The kill request could not be saved ({killRequestUnsaved}). If this router restarts before a leader is back, use: crossvenue admin kill desk"
                                        : "The desk's kill switch goes on when this router reaches a leader. To trade after that: crossvenue admin unkill desk")
                        .line(
                                pulled,
                                "No kill is saved in the cluster yet. If this router goes down first, new orders can trade until you use: crossvenue admin kill desk"));
        if (!clear) {
            failAfterwards();
        }
    }
}
