package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.core.Time;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fences, made of Kalshi's order groups. Each child joins a group, and a group that has been triggered takes no more orders, so
 * a child that is lost on the way can be shut out. Triggering also cancels the group's resting orders. So takers have groups of
 * their own, and only a few resting children share one. A child gets no fence if no group is ready, and is then not sent.
 */
final class OrderGroups {
    private static final String PATH = "/portfolio/order_groups";

    /** A group costs two writes, so this adds a tenth to what resting children cost. */
    private static final int RESTING_PER_GROUP = 20;

    /** The highest that Kalshi takes. A group triggers itself if it fills more within 15 s. */
    private static final int CONTRACTS_LIMIT = 1_000_000;

    /** A group has no name. So each session lowers that limit by a number below this, by which its successors know its groups. */
    private static final int MARKS = 50_000;

    private static final int TRIGGERED_KEPT = 10_000;
    private static final long READ_AGAIN_NS = 5_000 * Time.MILLIS;
    private static final long RETRY_NS = 500 * Time.MILLIS;
    private static final long LOOK_NS = 10 * Time.MILLIS;

    /** An order's end is dated by the engine, whose clock may trail the stream's. */
    private static final long SKEW_MICROS = 250_000;

    final SpentGroups spent;

    private final Loop loop;
    private final RestPool writes;
    private final RestPool reads;
    private final LongSupplier venueMicros;
    private final long contractsLimit;
    private final Map<Kind, Group> current = new HashMap<>();
    private final Map<Kind, Long> askedNs = new HashMap<>();

    /** The groups whose triggering has been asked for or heard of, oldest first. */
    private final Map<String, Trigger> triggered = new LinkedHashMap<>();

    private boolean everRead;

    private record Kind(int exchange, boolean rests) {}

    /** @param notBeforeMicros on the venue's clock, or 0 if this session did not cause it, since Kalshi gives no time */
    private record Trigger(long notBeforeMicros, boolean confirmed) {}

    /** One that this session has made. */
    private static final class Group {
        final String id;
        final Kind kind;
        int given;

        Group(String id, Kind kind) {
            this.id = id;
            this.kind = kind;
        }
    }

    /** A group, as it is committed with a child. */
    record Fence(int exchange, String id) {
        static @Nullable Fence of(VenueOrder child) {
            String[] parts = child.fence().split(":", 2);
            return parts.length < 2 ? null : new Fence(Integer.parseInt(parts[0]), parts[1]);
        }

        String uri(String action) {
            return RestPool.uri(PATH + RestPool.segment(id) + action, "exchange_index", exchange);
        }
    }

    OrderGroups(Loop loop, String session, RestPool writes, RestPool reads, LongSupplier venueMicros) {
        this.venueMicros = venueMicros;
        this.loop = loop;
        this.writes = writes;
        this.reads = reads;
        contractsLimit = CONTRACTS_LIMIT - 1L - Math.floorMod(session.hashCode(), MARKS);
        spent = new SpentGroups(loop, writes, id -> noteTriggered(id, false));
    }

    /** Whether the answer to a trigger or a deletion shows that the group takes no more orders. */
    static boolean isClosedBy(RestAnswer answer) {
        return answer.ok() || answer.code().equals("order_group_not_found");
    }

    /** Learns which groups have been triggered, and which earlier sessions have left. The task runs only if that succeeds. */
    void read(Runnable then) {
        reads.get(PATH, answer -> {
            if (answer.ok()) {
                everRead = true;
                answer.body().path("order_groups").forEach(this::learn);
                then.run();
            }
        });
    }

    private void learn(JsonNode group) {
        String id = KalshiJson.text(group, "id");
        if (group.path("is_auto_cancel_enabled").asBoolean()) {
            noteTriggered(id, true);
        }
        if (group.path("contracts_limit_fp").asDouble() == (double) contractsLimit && inUse(id) == null) {
            spent.add(new Fence(group.path("exchange_index").asInt(), id), true);
        }
    }

    private void readUntilAnswered() {
        if (!everRead && !reads.isClosed()) {
            read(() -> {});
            loop.schedule(READ_AGAIN_NS, this::readUntilAnswered);
        }
    }

    /** Makes the first groups on each exchange shard. */
    void prepare(Runnable whenReady) {
        readUntilAnswered();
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

    /** Runs the task once there is such a group, or once a repeated request for it has had its time. */
    void whenMade(int exchange, boolean rests, Runnable then) {
        await(new Kind(exchange, rests), loop.nowNs() + 2 * RETRY_NS, then);
    }

    private void await(Kind kind, long untilNs, Runnable then) {
        loop.schedule(
                LOOK_NS,
                current.containsKey(kind) || loop.nowNs() >= untilNs ? then : () -> await(kind, untilNs, then));
    }

    /** Puts the child's order in its group, if it has one. */
    void join(VenueOrder child, ObjectNode order) {
        Fence fence = Fence.of(child);
        if (fence != null) {
            order.put("order_group_id", fence.id).put("exchange_index", fence.exchange);
            if (!child.immediate()) {
                spent.rests(fence.id, child.childId());
            }
        }
    }

    void ended(VenueOrder child) {
        Fence fence = Fence.of(child);
        if (fence != null) {
            spent.ended(fence.id, child.childId());
        }
    }

    /** The venue has refused the child because its group has triggered itself or is gone. */
    void refused(VenueOrder child) {
        Fence fence = Fence.of(child);
        if (fence != null) {
            noteTriggered(fence.id, true);
        }
    }

    /** Whether the triggering of its group may be what ended the order. A mere request may have failed, and only empty groups are deleted. */
    boolean mayHaveCancelled(KalshiOrder order) {
        Trigger trigger = triggered.get(order.group());
        return trigger != null
                && trigger.confirmed
                && (order.updatedMicros() == 0 || order.updatedMicros() >= trigger.notBeforeMicros);
    }

    /** Whether the venue has confirmed that the child can no longer enter. */
    boolean shutsOut(VenueOrder child) {
        Fence fence = Fence.of(child);
        Trigger trigger = fence == null ? null : triggered.get(fence.id);
        return trigger != null && trigger.confirmed;
    }

    void shutOut(VenueOrder child) {
        Fence fence = Fence.of(child);
        if (fence != null && !shutsOut(child)) {
            noteTriggered(fence.id, false);
            writes.send(HttpMethod.PUT, fence.uri("/trigger"), KalshiJson.object(), answer -> {
                if (isClosedBy(answer)) {
                    noteTriggered(fence.id, true);
                    spent.emptied(fence.id);
                }
            });
        }
    }

    /** One that is not confirmed is this session's own request. It is the group's first, unless the groups have yet to be read. */
    private void noteTriggered(String groupId, boolean confirmed) {
        long notBeforeMicros = !confirmed && everRead ? venueMicros.getAsLong() - SKEW_MICROS : 0;
        triggered.merge(
                groupId,
                new Trigger(notBeforeMicros, confirmed),
                (first, next) -> new Trigger(first.notBeforeMicros, first.confirmed || confirmed));
        if (triggered.size() > TRIGGERED_KEPT) {
            triggered.remove(triggered.keySet().iterator().next());
        }
        Group group = inUse(groupId);
        if (group != null) {
            current.remove(group.kind);
            retire(group);
            create(group.kind, () -> {});
        }
    }

    private @Nullable Group inUse(String groupId) {
        return current.values().stream()
                .filter(group -> group.id.equals(groupId))
                .findAny()
                .orElse(null);
    }

    private void create(Kind kind, Runnable then) {
        Long lastNs = askedNs.get(kind);
        if (lastNs != null && loop.nowNs() - lastNs < RETRY_NS) {
            return;
        }
        askedNs.put(kind, loop.nowNs());
        JsonNode terms =
                KalshiJson.object().put("contracts_limit", contractsLimit).put("exchange_index", kind.exchange);
        writes.send(HttpMethod.POST, PATH + "/create", terms, answer -> {
            if (answer.ok()) {
                askedNs.remove(kind);
                Group group = new Group(KalshiJson.text(answer.body(), "order_group_id"), kind);
                spent.made(group.id);
                Group replaced = current.put(kind, group);
                if (replaced != null) {
                    retire(replaced);
                }
                then.run();
            } else {
                loop.schedule(RETRY_NS, () -> {
                    if (!writes.isClosed() && !current.containsKey(kind)) {
                        create(kind, then);
                    }
                });
            }
        });
    }

    private void retire(Group group) {
        spent.add(new Fence(group.kind.exchange, group.id), false);
    }
}
