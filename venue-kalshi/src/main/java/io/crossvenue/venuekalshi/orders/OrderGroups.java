package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.core.Time;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Fences, made of Kalshi's order groups. Each child joins a group, and a group that has been triggered takes no more orders, so
 * a child that is lost on the way can be shut out. Triggering also cancels the group's resting orders. So takers have groups of
 * their own, and only a few resting children share one. A child goes without a fence if no group is ready.
 */
final class OrderGroups {
    private static final String PATH = "/portfolio/order_groups";

    /** A group costs two writes, so this adds a tenth to what resting children cost. */
    private static final int RESTING_PER_GROUP = 20;

    /** The highest that Kalshi takes. A group triggers itself if it fills more within 15 s. */
    private static final int CONTRACTS_LIMIT = 1_000_000;

    private static final int TRIGGERED_KEPT = 10_000;
    private static final long RETRY_NS = 500 * Time.MILLIS;

    /** An account has only so many groups. A triggered one stays this long, so that a successor can tell why its orders ended. */
    private static final long DELETE_AFTER_NS = 60_000 * Time.MILLIS;

    private final Loop loop;
    private final RestPool writes;
    private final Map<Kind, Group> current = new HashMap<>();
    private final Map<Kind, Long> askedNs = new HashMap<>();
    private final Map<String, Group> byId = new HashMap<>();

    /** The groups whose triggering has been asked for, oldest first, and whether the venue has confirmed it. */
    private final Map<String, Boolean> triggered = new LinkedHashMap<>();

    private record Kind(int exchange, boolean rests) {}

    /** One that this session has made. */
    private static final class Group {
        final String id;
        final Kind kind;
        final Set<String> liveChildren = new HashSet<>();
        int given;

        Group(String id, Kind kind) {
            this.id = id;
            this.kind = kind;
        }
    }

    /** A group, as it is committed with a child. */
    private record Fence(int exchange, String id) {
        static @Nullable Fence of(VenueOrder child) {
            String[] parts = child.fence().split(":", 2);
            return parts.length < 2 ? null : new Fence(Integer.parseInt(parts[0]), parts[1]);
        }

        String uri(String action) {
            return RestPool.uri(PATH + RestPool.segment(id) + action, "exchange_index", exchange);
        }
    }

    OrderGroups(Loop loop, RestPool writes) {
        this.loop = loop;
        this.writes = writes;
    }

    /** Makes the first groups on each exchange shard, and learns which groups earlier sessions have triggered. */
    void prepare(RestPool reads, Runnable whenReady) {
        reads.get(
                PATH,
                answer -> answer.body().path("order_groups").forEach(group -> {
                    if (group.path("is_auto_cancel_enabled").asBoolean()) {
                        noteTriggered(KalshiJson.text(group, "id"), true);
                    }
                }));
        reads.get("/exchange/status", answer -> {
            Set<Integer> exchanges = new TreeSet<>(Set.of(0));
            answer.body()
                    .path("exchange_index_statuses")
                    .forEach(each -> exchanges.add(each.path("exchange_index").asInt()));
            Runnable made = () -> {
                if (current.size() >= 2 * exchanges.size()) {
                    whenReady.run();
                }
            };
            for (int exchange : exchanges) {
                create(new Kind(exchange, false), made);
                create(new Kind(exchange, true), made);
            }
        });
    }

    String fence(int exchange, boolean rests) {
        Kind kind = new Kind(exchange, rests);
        Group group = current.get(kind);
        if (group == null || (rests && ++group.given >= RESTING_PER_GROUP)) {
            create(kind, () -> {});
        }
        return group == null ? "" : exchange + ":" + group.id;
    }

    /** Puts the child's order in its group, if it has one. */
    void join(VenueOrder child, ObjectNode order) {
        Fence fence = Fence.of(child);
        if (fence != null) {
            order.put("order_group_id", fence.id).put("exchange_index", fence.exchange);
            Group group = byId.get(fence.id);
            if (group != null && group.kind.rests) {
                group.liveChildren.add(child.childId());
            }
        }
    }

    void ended(VenueOrder child) {
        Fence fence = Fence.of(child);
        if (fence != null) {
            ended(fence.id, child.childId());
        }
    }

    void ended(String groupId, String childId) {
        Group group = byId.get(groupId);
        if (group != null) {
            group.liveChildren.remove(childId);
        }
    }

    /** The venue has refused the child because its group has triggered itself or is gone. */
    void refused(VenueOrder child) {
        Fence fence = Fence.of(child);
        if (fence != null) {
            noteTriggered(fence.id, true);
        }
    }

    /** Whether the group's orders may have been cancelled by its triggering. */
    boolean wasTriggered(String groupId) {
        return triggered.containsKey(groupId);
    }

    /** Whether the venue has confirmed that the child can no longer enter. */
    boolean shutsOut(VenueOrder child) {
        Fence fence = Fence.of(child);
        return fence != null && triggered.getOrDefault(fence.id, false);
    }

    void shutOut(VenueOrder child) {
        Fence fence = Fence.of(child);
        if (fence != null && !shutsOut(child)) {
            noteTriggered(fence.id, false);
            writes.send(HttpMethod.PUT, fence.uri("/trigger"), KalshiJson.object(), answer -> {
                if (answer.ok() && !byId.containsKey(fence.id)) {
                    loop.schedule(DELETE_AFTER_NS, () -> delete(fence));
                }
                if (answer.ok() || answer.code().equals("order_group_not_found")) {
                    noteTriggered(fence.id, true);
                }
            });
        }
    }

    private void noteTriggered(String groupId, boolean confirmed) {
        triggered.merge(groupId, confirmed, Boolean::logicalOr);
        if (triggered.size() > TRIGGERED_KEPT) {
            triggered.remove(triggered.keySet().iterator().next());
        }
        Group group = byId.get(groupId);
        if (group != null && current.remove(group.kind, group)) {
            deleteOnceEmpty(group);
            create(group.kind, () -> {});
        }
    }

    private void create(Kind kind, Runnable then) {
        Long lastNs = askedNs.get(kind);
        if (lastNs != null && loop.nowNs() - lastNs < RETRY_NS) {
            return;
        }
        askedNs.put(kind, loop.nowNs());
        JsonNode terms =
                KalshiJson.object().put("contracts_limit", CONTRACTS_LIMIT).put("exchange_index", kind.exchange);
        writes.send(HttpMethod.POST, PATH + "/create", terms, answer -> {
            if (answer.ok()) {
                askedNs.remove(kind);
                Group group = new Group(KalshiJson.text(answer.body(), "order_group_id"), kind);
                byId.put(group.id, group);
                Group replaced = current.put(kind, group);
                if (replaced != null) {
                    deleteOnceEmpty(replaced);
                }
                then.run();
            }
        });
    }

    /** Deleting a group cancels its orders. */
    private void deleteOnceEmpty(Group group) {
        loop.schedule(DELETE_AFTER_NS, () -> {
            if (group.liveChildren.isEmpty() || wasTriggered(group.id)) {
                byId.remove(group.id);
                delete(new Fence(group.kind.exchange, group.id));
            } else if (!writes.isClosed()) {
                deleteOnceEmpty(group);
            }
        });
    }

    private void delete(Fence fence) {
        writes.send(HttpMethod.DELETE, fence.uri(""), null, answer -> {});
    }
}
