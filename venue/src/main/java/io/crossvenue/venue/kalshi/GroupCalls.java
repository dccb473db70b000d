package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venue.config.ExchangeShards;
import io.crossvenue.venue.engine.Engine;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Order groups. A group that has been triggered or deleted takes no order, and loses those that rest. Their limit on volume is not simulated. */
final class GroupCalls {
    private static final int GROUPS_MAX = 100_000;

    private final Context context;
    private final Engine engine;
    private final AccountOrders orders;
    private final Recorder recorder;
    private final Map<String, Long> limitById = new HashMap<>();
    private final Map<String, Integer> exchangeById = new LinkedHashMap<>();
    private final Set<String> triggered = new HashSet<>();

    GroupCalls(Context context, Engine engine, AccountOrders orders, Recorder recorder) {
        this.recorder = recorder;
        this.context = context;
        this.engine = engine;
        this.orders = orders;
    }

    /** Why an order on that exchange shard cannot join the group, if it cannot. */
    @Nullable
    ApiError objection(String group, long exchange) {
        if (!group.isEmpty() && exchangeById.getOrDefault(group, -1) != exchange) {
            return new ApiError(404, "order_group_not_found");
        }
        return triggered.contains(group) ? new ApiError(400, "exceeded_order_group_contracts_limit") : null;
    }

    void create(RestCall call) {
        int exchange = call.body.path("exchange_index").asInt();
        if (exchange < 0 || exchange >= ExchangeShards.COUNT || exchangeById.size() == GROUPS_MAX) {
            throw new ApiError(400, "invalid_parameters", "no such exchange_index, or too many groups");
        }
        String id = AccountOrders.Ids.GROUP.of(context.clock().seal());
        exchangeById.put(id, exchange);
        limitById.put(id, 100 * call.body.path("contracts_limit").asLong());
        recorder.group("groupMade", id);
        call.answer(
                201,
                KalshiJson.object()
                        .put("order_group_id", id)
                        .put("subaccount", 0)
                        .put("exchange_index", exchange));
    }

    void close(RestCall call, String id, boolean delete) {
        if (exchangeById.getOrDefault(id, -1) != call.number("exchange_index", 0)) {
            throw new ApiError(404, "order_group_not_found");
        }
        if (delete) {
            exchangeById.remove(id);
            limitById.remove(id);
            triggered.remove(id);
        } else {
            triggered.add(id);
        }
        recorder.group(delete ? "groupDeleted" : "groupTriggered", id);
        engine.cancelAll(child -> orders.of(child).group().equals(id), Reply.Reason.NONE);
        call.answer(200, KalshiJson.object());
    }

    JsonNode list() {
        ObjectNode json = KalshiJson.object();
        ArrayNode groups = json.putArray("order_groups");
        exchangeById.forEach((id, exchange) -> groups.addObject()
                .put("id", id)
                .put("contracts_limit_fp", KalshiJson.sizeText(limitById.getOrDefault(id, 0L)))
                .put("is_auto_cancel_enabled", true)
                .put("exchange_index", exchange));
        return json;
    }
}
