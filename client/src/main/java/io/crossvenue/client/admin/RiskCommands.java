package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.config.LimitsEntry;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Kill switches and limits. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RiskCommands {
    private RiskCommands() {}

    @Command(name = "kill", description = "Turn a kill switch on: block new children, and cancel working ones.")
    static final class KillOn extends Switch {}

    @Command(
            name = "unkill",
            description =
                    "Turn a kill switch off, or lift a venue's quarantine or a trader's breach of the loss limit.")
    static final class KillOff extends Switch {}

    abstract static class Switch extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "desk|trader|contract|venue", description = "What it covers.")
        String scope;

        @Parameters(index = "1", arity = "0..1", paramLabel = "NAME", description = "Which one; none for the desk.")
        @Nullable
        String covered;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.call(
                            "PUT",
                            admin("kills"),
                            body().put("scope", scope).put("name", covered).put("on", this instanceof KillOn)),
                    (out, now) -> {
                        if (now.has("breachLifted")) {
                            out.line(
                                    now,
                                    "Lifted " + covered
                                            + "'s breach of the limit on daily loss. The loss counts afresh from now, so "
                                            + covered
                                            + " may lose the whole limit again today. To allow less, run 'admin limits --trader "
                                            + covered + " --daily-loss DOLLARS'.");
                        }
                        out.line(
                                now,
                                now.path("kills").isEmpty()
                                        ? "No kill switch is on."
                                        : "Kill switches that are on: {kills}");
                    });
        }
    }

    @Command(
            name = "limits",
            description =
                    "Show or change the desk's risk limits, or change a trader's. Give 'none' to remove one. A trader with none has the desk's.")
    static final class SetLimits extends OperatorCommand {
        @Option(names = "--trader", description = "Change this trader's own limits.")
        @Nullable
        String trader;

        @Option(names = "--order-size", description = "Contracts in one order.")
        @Nullable
        String orderSize;

        @Option(names = "--order-value", paramLabel = "DOLLARS", description = "What one order can lose.")
        @Nullable
        String orderValue;

        @Option(
                names = "--distance",
                paramLabel = "DOLLARS",
                description = "How far a limit may reach past the best price.")
        @Nullable
        String distance;

        @Option(names = "--position", description = "Net contracts in one contract, were every open order to fill.")
        @Nullable
        String position;

        @Option(names = "--messages-per-sec", description = "Submits and amendments on one shard.")
        @Nullable
        String messagesPerSec;

        @Option(names = "--children", description = "Children for each order.")
        @Nullable
        String children;

        @Option(names = "--desk-position", description = "As --position, for all traders together.")
        @Nullable
        String deskPosition;

        @Option(
                names = "--daily-loss",
                paramLabel = "DOLLARS",
                description = "Realized and unrealized loss since the day began. Past it, a trader may only close.")
        @Nullable
        String dailyLoss;

        @Option(
                names = "--day-starts",
                paramLabel = "HH:MM",
                description = "When the desk's day begins. At first, 00:00.")
        @Nullable
        String dayStarts;

        @Option(
                names = "--zone",
                description = "The time zone of --day-starts, such as America/New_York. At first, UTC.")
        @Nullable
        String zone;

        @Option(names = "--enter-within-ms", description = "Require an enterBy on every order, at most this far ahead.")
        @Nullable
        String enterWithinMs;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            Refusal.require(
                    trader == null || (dayStarts == null && zone == null),
                    "the day is the whole desk's, so give --day-starts and --zone without --trader");
            ObjectNode change = body().put("orderSize", orderSize)
                    .put("orderValue", orderValue)
                    .put("distance", distance)
                    .put("position", position)
                    .put("deskPosition", deskPosition)
                    .put("messagesPerSec", messagesPerSec)
                    .put("children", children)
                    .put("dailyLoss", dailyLoss)
                    .put("enterWithinMs", enterWithinMs);
            if (trader == null) {
                change.put("dayStarts", dayStarts).put("zone", zone);
            }
            boolean changing = change.valueStream().anyMatch(value -> !value.isNull());
            if (trader == null) {
                show(
                        changing ? api.call("PATCH", admin("limits"), change) : api.get(admin("limits")),
                        (out, limits) ->
                                out.table(List.of(limits), String.join(" ", LimitsEntry.NAMES) + " dayStarts zone"));
            } else {
                Refusal.require(changing, "give a limit to change; 'admin traders' shows each trader's");
                show(api.call("PATCH", admin("traders", trader, "limits"), change), TraderCommands::print);
            }
        }
    }
}
