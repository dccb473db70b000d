package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The adjustments that stand for lost fills. Each one's id follows from its fill, and its note names the child. */
final class EarlierBookings {
    private static final String PREFIX = "missing-";

    private final Map<String, JsonNode> byId = new HashMap<>();
    private final Map<String, List<String>> idsByChild = new HashMap<>();

    EarlierBookings(ApiClient api) throws IOException, InterruptedException {
        for (String cursor = ""; cursor != null; ) {
            JsonNode page =
                    api.get(OperatorCommand.admin("adjustments") + "?limit=1000&cursor=" + ApiClient.escape(cursor));
            page.path("adjustments").forEach(this::add);
            cursor = page.path("nextCursor").textValue();
        }
    }

    static String idOf(RecordedFill fill) {
        return PREFIX + UUID.nameUUIDFromBytes(fill.identity().toString().getBytes(StandardCharsets.UTF_8));
    }

    static String noteOf(RecordedFill fill) {
        return "reconciled: " + fill.execId() + " of " + fill.childId();
    }

    @Nullable
    JsonNode of(RecordedFill fill) {
        return byId.isEmpty() ? null : byId.get(idOf(fill));
    }

    boolean undone(RecordedFill fill) {
        return byId.containsKey(idOf(fill) + "~undo");
    }

    List<String> idsOfChild(String childId) {
        return idsByChild.getOrDefault(childId, List.of());
    }

    private void add(JsonNode adjustment) {
        String id = adjustment.path("id").asText();
        if (id.startsWith(PREFIX)) {
            String note = adjustment.path("note").asText();
            byId.put(id, adjustment);
            idsByChild
                    .computeIfAbsent(note.substring(note.lastIndexOf(' ') + 1), child -> new ArrayList<>())
                    .add(id);
        }
    }
}
