package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.api.json.Words;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.Refused;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Status;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Asks the cluster whether it has lost a child. An export that lacks a fill proves nothing, since positions may count it all the same. */
final class LostChildren {
    private static final Pattern CHILD_ID = Pattern.compile("[0-9A-Z]{7,32}-[0-9A-Z]{1,9}");

    private final ApiClient api;
    private final Map<String, Answer> answers = new HashMap<>();
    private final Map<String, String> refusals = new HashMap<>();

    /** The venues of the few lost children that alerts name. The cluster keeps no venue for the others. */
    private final Map<String, String> alerted = new HashMap<>();

    /**
     * What the cluster knows of a child. Each part is empty if there is none.
     *
     * @param doubt why positions may count its fills, now or later
     */
    record Answer(String doubt, String venue, String contract) {}

    LostChildren(ApiClient api) throws IOException, InterruptedException {
        this.api = api;
        for (JsonNode alerts : api.get(OperatorCommand.admin("health")).findValues("alerts")) {
            alerts.forEach(alert -> CHILD_ID.matcher(alert.path("text").asText())
                    .results()
                    .forEach(id -> alerted.put(id.group(), alert.path("by").asText())));
        }
        alerted.values().retainAll(api.get("/v1/venues").findValuesAsText("name"));
    }

    Answer about(String childId) throws IOException, InterruptedException {
        Answer answer = answers.get(childId);
        if (answer == null) {
            answer = ask(childId);
            answers.put(childId, answer);
        }
        return answer;
    }

    /** Empty if the venue has listed the child to the cluster with this side and symbol, as in "buy RAIN-5", and this size filled. */
    String whyNotListed(RecordedFill fill, String trade, long size) throws IOException, InterruptedException {
        String[] sideAndSymbol = trade.split(" ", 2);
        String path = "/v1/admin/children/%s/lost-fills?venue=%s&symbol=%s&side=%s&size=%s"
                .formatted(
                        fill.childId(),
                        ApiClient.escape(fill.venue()),
                        ApiClient.escape(sideAndSymbol[1]),
                        sideAndSymbol[0],
                        Sizes.text(size));
        if (!refusals.containsKey(path)) {
            refusals.put(path, refusalOf(path));
        }
        return refusals.get(path);
    }

    private String refusalOf(String check) throws IOException, InterruptedException {
        try {
            api.get(check);
            return "";
        } catch (Refused refusal) {
            if (refusal.is(RefusalCode.CONFLICT) || refusal.is(RefusalCode.INVALID)) {
                return String.valueOf(refusal.getMessage());
            }
            throw refusal;
        }
    }

    static boolean isChildId(String id) {
        return CHILD_ID.matcher(id).matches() && OrderIds.placeOf(id) > 0;
    }

    private Answer ask(String childId) throws IOException, InterruptedException {
        if (!isChildId(childId)) {
            return new Answer("its id is not that of a child of the desk", "", "");
        }
        try {
            return in(api.get("/v1/orders/" + OrderIds.parentOf(childId)), childId);
        } catch (Refused refusal) {
            if (refusal.is(RefusalCode.LOST)) {
                return new Answer("", alerted.getOrDefault(childId, ""), "");
            } else if (refusal.is(RefusalCode.NOT_FOUND) || refusal.is(RefusalCode.NOT_KEPT)) {
                return new Answer("its order is not kept, and positions may count it", "", "");
            }
            throw refusal;
        }
    }

    /** A restore can keep an order and lose its later children. */
    private Answer in(JsonNode order, String childId) {
        String contract = order.path("contract").asText();
        for (JsonNode child : order.path("children")) {
            if (child.path("id").asText().equals(childId)) {
                return new Answer(
                        "the desk has this child, and books its fills itself",
                        child.path("venue").asText(),
                        contract);
            }
        }
        if (OrderIds.placeOf(childId)
                <= order.path("children").size() + order.path("trimmedChildren").asInt()) {
            return new Answer("the desk had this child, and books its fills itself", "", contract);
        }
        boolean ended = Words.choice("status", order.path("status").asText(), Status.class)
                .isFinal();
        return new Answer(ended ? "" : "its order has not ended", alerted.getOrDefault(childId, ""), contract);
    }
}
