package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Settles many children in one step. Each settlement asks its venue afresh, and is refused if the child has turned up. */
@Command(
        name = "settle-lost",
        description =
                "Show the children that their venues cannot find, with each one's last answer. Settle those that you name as unfilled, which ends their orders.")
final class SettleLostCommand extends OperatorCommand {
    /** Younger children are nearly always settled by their venue's next answer. */
    private static final long STUCK_MILLIS = 5_000;

    private static final String COLUMNS =
            "child=childId trader contract venue size ageMs queries lastAnswer answerAgeMs outcome?";

    @Parameters(paramLabel = "CHILD", description = "The ids of those to settle.")
    List<String> childIds = List.of();

    @Option(names = "--all-on", paramLabel = "VENUE", description = "Settle all that this venue cannot find.")
    @Nullable
    String venue;

    @Option(names = "--note", description = "Who at the venue confirmed it, and how.")
    @Nullable
    String note;

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        boolean settles = venue != null || !childIds.isEmpty();
        Refusal.require(
                settles == (note != null),
                settles ? "--note is missing" : "name the children to settle, or give --all-on");
        JsonNode health = api.get(admin("health"));
        List<ObjectNode> lost = lostIn(health);
        for (String id : childIds) {
            Refusal.require(
                    lost.stream()
                            .anyMatch(child -> id.equals(child.path("childId").asText())),
                    id + " is not among the lost children, so nothing was settled; 'admin settle' takes any child");
        }
        Refusal.require(
                venue == null
                        || health.findValues("venues").stream()
                                .flatMap(JsonNode::valueStream)
                                .anyMatch(each -> each.path("name").asText().equals(venue)),
                "there is no venue " + venue);
        for (ObjectNode child : lost) {
            if (childIds.contains(child.path("childId").asText())
                    || child.path("venue").asText().equals(venue)) {
                child.put("outcome", settle(api, child.path("childId").asText()));
            }
        }
        ObjectNode answer = body();
        answer.putArray("children").addAll(lost);
        show(answer, (out, all) -> out.table(all.path("children"), COLUMNS));
        int unknown = health.path("shards")
                .valueStream()
                .mapToInt(shard -> shard.path("unknownChildren").asInt())
                .sum();
        if (!health.path("unreachable").isEmpty() || unknown > lost.size()) {
            err().println(
                            "There may be more: a shard did not answer, has yet to ask its venue, or listed only its oldest hundred. Run this again.");
        }
    }

    /** With no session, the last answer may be out of date, and a settlement could not ask afresh. */
    private static boolean isLoggedOn(JsonNode shard, JsonNode venueName) {
        return shard.path("venues")
                .valueStream()
                .anyMatch(each -> each.path("name").equals(venueName)
                        && each.path("loggedOn").asBoolean());
    }

    private static List<ObjectNode> lostIn(JsonNode health) {
        return health.path("shards")
                .valueStream()
                .flatMap(shard -> shard.path("oldestUnknown")
                        .valueStream()
                        .filter(child -> isLoggedOn(shard, child.path("venue"))))
                .filter(child -> child.path("ageMs").asLong() >= STUCK_MILLIS
                        && List.of("not-found", "shut-out")
                                .contains(child.path("lastAnswer").asText()))
                .map(ObjectNode.class::cast)
                .toList();
    }

    /** One child's refusal does not stop the others. */
    private String settle(ApiClient api, String childId) throws IOException, InterruptedException {
        ObjectNode settlement = body().put("note", note);
        settlement.putArray("fills");
        try {
            api.call("POST", admin("children", childId, "settlement"), settlement);
            return "settled";
        } catch (IOException | IllegalStateException e) {
            failAfterwards();
            return String.valueOf(e.getMessage());
        }
    }
}
