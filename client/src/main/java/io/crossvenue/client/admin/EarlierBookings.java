package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.api.json.Words;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.desk.BookedFill;
import io.crossvenue.core.money.Sizes;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The adjustments that may stand for lost fills. One that surely does has an id that follows from its fill, and a note that
 * names the child.
 */
final class EarlierBookings {
    private static final String UNDO = "~undo";

    private final Map<String, JsonNode> byId = new HashMap<>();
    private final Map<String, List<String>> idsByChild = new HashMap<>();
    private final Map<List<String>, List<JsonNode>> byHand = new HashMap<>();
    private final Set<String> undos = new HashSet<>();

    EarlierBookings(ApiClient api) throws IOException, InterruptedException {
        for (String cursor = ""; cursor != null; ) {
            JsonNode page =
                    api.get(OperatorCommand.admin("adjustments") + "?limit=1000&cursor=" + ApiClient.escape(cursor));
            page.path("adjustments").forEach(this::add);
            cursor = page.path("nextCursor").textValue();
        }
    }

    static String idOf(RecordedFill fill) {
        return BookedFill.ID_PREFIX
                + UUID.nameUUIDFromBytes(fill.identity().toString().getBytes(StandardCharsets.UTF_8));
    }

    static String noteOf(RecordedFill fill) {
        return BookedFill.note(fill.execId(), fill.childId());
    }

    @Nullable
    JsonNode of(RecordedFill fill) {
        return byId.isEmpty() ? null : byId.get(lastIdOf(fill));
    }

    boolean undone(RecordedFill fill) {
        return undos.contains(lastIdOf(fill) + UNDO);
    }

    /** The cluster books a fill again if it has come back and been lost again. */
    String lastIdOf(RecordedFill fill) {
        String id = idOf(fill);
        while (byId.containsKey(BookedFill.nextId(id))) {
            id = BookedFill.nextId(id);
        }
        return id;
    }

    /** Those with ids of an operator's own that could repair a fill of this time. A transfer's halves cancel out. */
    Stream<JsonNode> byHandSince(List<String> position, long venuesMicros) {
        return byHand.getOrDefault(position, List.of()).stream()
                .filter(each -> !undos.contains(each.path("id").asText() + UNDO))
                .filter(each ->
                        Words.micros("at", each.path("at").asText()) >= venuesMicros - FillPair.APART_MICROS_MAX)
                .collect(Collectors.groupingBy(each -> each.path("price")))
                .values()
                .stream()
                .filter(atOnePrice -> !cancelOut(atOnePrice, "size") || !cancelOut(atOnePrice, "fee"))
                .flatMap(List::stream);
    }

    private static boolean cancelOut(List<JsonNode> adjustments, String field) {
        return adjustments.stream()
                        .map(each -> new BigDecimal(each.path(field).asText("0")))
                        .reduce(BigDecimal.ZERO, BigDecimal::add)
                        .signum()
                == 0;
    }

    static List<String> positionOf(JsonNode adjustment) {
        return List.of(
                adjustment.path("venue").asText(), adjustment.path("contract").asText());
    }

    static long sizeOf(JsonNode adjustment) {
        return Sizes.of(adjustment.path("size").decimalValue());
    }

    /** Whatever their fees. */
    static boolean sameTrade(JsonNode one, JsonNode other) {
        return positionOf(one).equals(positionOf(other))
                && sizeOf(one) == sizeOf(other)
                && one.path("price").equals(other.path("price"));
    }

    List<String> idsOfChild(String childId) {
        return idsByChild.getOrDefault(childId, List.of());
    }

    private void add(JsonNode adjustment) {
        String id = adjustment.path("id").asText();
        if (id.endsWith(UNDO)) {
            undos.add(id);
        } else if (BookedFill.isId(id)) {
            String note = adjustment.path("note").asText();
            byId.put(id, adjustment);
            idsByChild
                    .computeIfAbsent(note.substring(note.lastIndexOf(' ') + 1), child -> new ArrayList<>())
                    .add(BookedFill.firstId(id));
        } else if (!adjustment.path("carried").asBoolean()) {
            byHand.computeIfAbsent(positionOf(adjustment), position -> new ArrayList<>())
                    .add(adjustment);
        }
    }
}
