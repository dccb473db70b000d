package io.crossvenue.venuekalshi.orders;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.RestPool;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Deletes the order groups that get no more children, since an account may have only so many. Deleting a group cancels its
 * orders, so each waits until nothing rests in it.
 */
final class SpentGroups {
    /** A group stays this long, so that its last children arrive. */
    private static final long KEPT_NS = 60_000 * Time.MILLIS;

    private static final long TURN_NS = 1_000 * Time.MILLIS;

    private final Loop loop;
    private final RestPool writes;
    private final Map<String, Spent> byId = new LinkedHashMap<>();
    private final Map<String, Set<String>> restingByGroup = new HashMap<>();
    private boolean allRestingListed;

    /** @param inherited another session made it, so only a list shows what rests in it */
    private record Spent(OrderGroups.Fence group, long dueNs, boolean inherited) {}

    SpentGroups(Loop loop, RestPool writes) {
        this.loop = loop;
        this.writes = writes;
        loop.schedule(TURN_NS, this::turn);
    }

    void add(OrderGroups.Fence group, boolean inherited) {
        byId.putIfAbsent(group.id(), new Spent(group, loop.nowNs() + KEPT_NS, inherited));
    }

    /** A list can show a new group before the answer that says whose it is. Each new group also earns a deletion, so that those keep up. */
    void made(String groupId) {
        byId.remove(groupId);
        deleteOne();
    }

    void rests(String groupId, String childId) {
        restingByGroup.computeIfAbsent(groupId, first -> new HashSet<>()).add(childId);
    }

    /** Two sessions' names can give the same mark. A group that has had another's order is not ours to delete. */
    void usedByAnother(String groupId) {
        if (byId.containsKey(groupId)) {
            rests(groupId, "");
        }
    }

    void ended(String groupId, String childId) {
        Set<String> resting = restingByGroup.get(groupId);
        if (resting != null && resting.remove(childId) && resting.isEmpty()) {
            restingByGroup.remove(groupId);
        }
    }

    void emptied(String groupId) {
        restingByGroup.remove(groupId);
    }

    void allRestingListed() {
        allRestingListed = true;
    }

    private void turn() {
        if (!writes.isClosed()) {
            deleteOne();
            loop.schedule(TURN_NS, this::turn);
        }
    }

    private void deleteOne() {
        byId.values().stream()
                .filter(spent -> loop.nowNs() - spent.dueNs >= 0
                        && (allRestingListed || !spent.inherited)
                        && !restingByGroup.containsKey(spent.group.id()))
                .findFirst()
                .ifPresent(this::delete);
    }

    /** It goes to the back, in case the request fails. */
    private void delete(Spent spent) {
        String id = spent.group.id();
        byId.remove(id);
        add(spent.group, spent.inherited);
        writes.send(HttpMethod.DELETE, spent.group.uri(""), null, answer -> {
            if (OrderGroups.isClosedBy(answer)) {
                byId.remove(id);
            }
        });
    }
}
