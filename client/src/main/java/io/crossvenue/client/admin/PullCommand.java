package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.time.Duration;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Cancels the desk's children from one router, and waits until the venues have confirmed it and the desk is stopped. */
@Command(
        name = "pull",
        description =
                "With no majority, cancel all of the desk's children from one router. Its logon displaces any leader's at each venue."
                        + " It then waits, for about 30 s at most, until the desk is sure to stay stopped.")
final class PullCommand extends OperatorCommand {
    private static final long POLL_MILLIS = 200;
    private static final Duration STOP_WITHIN = Duration.ofSeconds(45);
    private static final String UNCLEAR =
            "Children may still be live where a failure is shown. Pull again, or call that venue.";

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
        String children = clear ? covered(report) : UNCLEAR;
        if (isUnstopped(report)) {
            // The wait is long, and the operator must hear of the children at once.
            err().println(
                            children + " The desk is not stopped yet: waiting for a leader to save the kill switch,"
                                    + " or for 30 s without one. If this is interrupted, run 'crossvenue admin kill desk' once a majority is back.");
        }
        long deadline = System.nanoTime() + STOP_WITHIN.toNanos();
        while (isUnstopped(report) && System.nanoTime() - deadline < 0) {
            Thread.sleep(POLL_MILLIS);
            report = one.get(admin("pull"));
        }
        show(
                report,
                (out, pulled) -> out.table(pulled.path("sessions"), "shard venue found stillLive=live failure")
                        .gap()
                        .line(pulled, children)
                        .line(pulled, stopInWords(pulled)));
        if (!clear || isUnstopped(report)) {
            failAfterwards();
        }
    }

    /** A router that has been away cannot know that the desk has no other venue. */
    private static String covered(JsonNode report) {
        JsonNode sessions = report.path("sessions");
        int lastShard = sessions.findValues("shard").stream()
                .mapToInt(JsonNode::asInt)
                .max()
                .orElse(0);
        return "No child is live at " + String.join(" or ", new TreeSet<>(sessions.findValuesAsText("venue")))
                + (lastShard == 0 ? ", on shard 0" : ", on shards 0 to " + lastShard)
                + ". If a venue was added while this router was away, pull from a router that has it.";
    }

    private static boolean isUnstopped(JsonNode report) {
        return report.path("stop").asText().equals("not-yet");
    }

    private static String stopInWords(JsonNode report) {
        return switch (report.path("stop").asText()) {
            case "kill-switch" ->
                "The desk is stopped: its kill switch is on. To trade again: crossvenue admin unkill desk";
            case "long-outage" ->
                "No leader has been in reach for 30 s, so the desk is stopped, unless a majority is running beyond a partition."
                        + " To trade once one is back: crossvenue admin reopen, and then crossvenue admin unkill desk";
            default ->
                "The desk is not stopped yet. This router turns on the kill switch when it reaches a leader."
                        + " If it restarts first, run: crossvenue admin kill desk";
        };
    }
}
