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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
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

    /** A request that fails is repeated so often, at doubling intervals. After that, only a child that needs the group asks for it. */
    private static final int RETRIES = 5;

    private static final long LOOK_NS = 10 * Time.MILLIS;

    final SpentGroups spent;

    private final Loop loop;
    private final RestPool writes;
    private final RestPool reads;
    private final LongSupplier venueMicros;
    private final long contractsLimit;
    private final Map<Kind, Group> current = new HashMap<>();
    private final Map<Kind, Long> askedNs = new HashMap<>();

    /** The groups that Kalshi has shown to take no more orders, oldest first, each with when it did so on its own clock. */
    private final Map<String, Long> triggered = new LinkedHashMap<>();

    /** The groups whose lost child the router has been told of, until they are triggered. */
    private final Set<String> beingEmptied = new HashSet<>();

    private boolean everRead;

    private record Kind(int exchange, boolean rests) {}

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
            return of(child.fence());
        }

        static @Nullable Fence of(String text) {
            String[] parts = text.split(":", 2);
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
        spent = new SpentGroups(loop, writes);
    }

    /** Whether the answer to a trigger or a deletion shows that the group takes no more orders. */
    static boolean isClosedBy(RestAnswer answer) {
        return answer.ok() || answer.code().equals("order_group_not_found");
    }

    private void learn(JsonNode group) {
        String id = KalshiJson.text(group, "id");
        if (group.path("contracts_limit_fp").asDouble() == (double) contractsLimit && inUse(id) == null) {
            spent.add(new Fence(group.path("exchange_index").asInt(), id), true);
        }
    }

    /** Learns which groups earlier sessions have left. The list does not show which have been triggered. */
    private void readUntilAnswered() {
        if (!everRead && !reads.isClosed()) {
            reads.get(PATH, answer -> {
                if (answer.ok()) {
                    everRead = true;
                    answer.body().path("order_groups").forEach(this::learn);
                }
            });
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
        if (current.containsKey(kind) || loop.nowNs() >= untilNs || writes.isClosed()) {
            loop.schedule(LOOK_NS, then);
        } else {
            create(kind, () -> {});
            loop.schedule(LOOK_NS, () -> await(kind, untilNs, then));
        }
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
            noteTriggered(fence.id);
        }
    }

    /** Whether the child could no longer enter at that time. A read that holds for an earlier one may have missed it. */
    boolean hadShutOut(VenueOrder child, long asOfMicros) {
        Fence fence = Fence.of(child);
        return fence != null && triggered.getOrDefault(fence.id, Long.MAX_VALUE) <= asOfMicros;
    }

    /**
     * If the child could still enter its group, that gets no new children, and the task runs after this call. For a group of
     * resting children it runs only once Kalshi has answered the request for the next group. Their cancels would otherwise go
     * to a host that may have stalled, and a cancel whose answer is lost ends its order.
     */
    void ifOpen(VenueOrder child, Runnable then) {
        Fence fence = Fence.of(child);
        if (fence == null || triggered.containsKey(fence.id)) {
            return;
        }
        if (child.immediate() || beingEmptied.contains(fence.id)) {
            replace(fence.id);
            loop.execute(then);
        } else {
            stopUsing(fence.id);
            create(new Kind(fence.exchange, true), () -> {
                beingEmptied.add(fence.id);
                then.run();
            });
        }
    }

    void trigger(String text) {
        Fence fence = Objects.requireNonNull(Fence.of(text));
        writes.send(HttpMethod.PUT, fence.uri("/trigger"), KalshiJson.object(), answer -> {
            if (isClosedBy(answer)) {
                noteTriggered(fence.id);
                spent.emptied(fence.id);
            }
        });
    }

    private void noteTriggered(String groupId) {
        beingEmptied.remove(groupId);
        if (triggered.putIfAbsent(groupId, venueMicros.getAsLong()) == null && triggered.size() > TRIGGERED_KEPT) {
            triggered.remove(triggered.keySet().iterator().next());
        }
        replace(groupId);
    }

    private void replace(String groupId) {
        Group group = stopUsing(groupId);
        if (group != null) {
            create(group.kind, () -> {});
        }
    }

    private @Nullable Group stopUsing(String groupId) {
        Group group = inUse(groupId);
        if (group != null) {
            current.remove(group.kind);
            retire(group);
        }
        return group;
    }

    private @Nullable Group inUse(String groupId) {
        return current.values().stream()
                .filter(group -> group.id.equals(groupId))
                .findAny()
                .orElse(null);
    }

    /** The task runs once Kalshi has made the group or refused it, and not at all if it was asked a moment ago. */
    private void create(Kind kind, Runnable then) {
        create(kind, 0, then);
    }

    private void create(Kind kind, int failures, Runnable then) {
        Long lastNs = askedNs.get(kind);
        if (lastNs != null && loop.nowNs() - lastNs < RETRY_NS) {
            return;
        }
        Long nowNs = loop.nowNs();
        askedNs.put(kind, nowNs);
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
            } else if (isRefusal(answer)) {
                then.run();
            } else if (failures < RETRIES) {
                loop.schedule(RETRY_NS << failures, () -> {
                    // A later request has its own retries.
                    if (!writes.isClosed() && !current.containsKey(kind) && nowNs.equals(askedNs.get(kind))) {
                        create(kind, failures + 1, then);
                    }
                });
            }
        });
    }

    /** Such as on an exchange shard where the account has never had money. */
    private static boolean isRefusal(RestAnswer answer) {
        return OrderRefusals.isFinal(answer) && !answer.unsent() && !answer.rateLimited();
    }

    private void retire(Group group) {
        spent.add(new Fence(group.kind.exchange, group.id), false);
    }
}
