package io.crossvenue.router.front;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.replication.Placement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * One front's clients, which grow with the cluster. A shard gets its client as soon as it is placed, so that the links are up by
 * the time that it opens. Until then, no call for all shards includes it.
 */
final class ShardClients {

    private final IntFunction<ShardClient> newClient;
    private final List<ShardClient> placed = new ArrayList<>();
    private final List<ShardClient> open = new ArrayList<>();
    private final Set<Runnable> onOpened = new LinkedHashSet<>();
    private Consumer<ShardClient> link = client -> {};
    private Desk desk = Desk.EMPTY;
    private int founded;

    ShardClients(int founding, IntFunction<ShardClient> newClient) {
        this.newClient = newClient;
        opened(founding);
    }

    /** Links every client, now and later. */
    void link(Consumer<ShardClient> each) {
        link = each;
        placed.forEach(each);
    }

    /** By number. The list grows. */
    List<ShardClient> open() {
        return open;
    }

    /** The open ones, and then those that are being added. */
    List<ShardClient> placed() {
        return placed;
    }

    /** The task runs whenever more shards have opened. Returns what ends that. */
    Runnable onOpened(Runnable task) {
        onOpened.add(task);
        return () -> onOpened.remove(task);
    }

    void placed(Placement placement) {
        placed(placement.shards().size());
        founded = (int) placement.shards().stream()
                .takeWhile(shard -> !shard.isFounding())
                .count();
    }

    private void placed(int count) {
        while (placed.size() < count) {
            ShardClient client = newClient.apply(placed.size());
            placed.add(client);
            client.links.deskHeard(desk);
            link.accept(client);
        }
    }

    void opened(int count) {
        if (count > open.size()) {
            placed(count);
            open.addAll(placed.subList(open.size(), count));
            List.copyOf(onOpened).forEach(Runnable::run);
        }
    }

    /** How many have had a leader, and so may have found the orders of an earlier life. */
    int founded() {
        return Math.max(founded, open.size());
    }

    void deskHeard(Desk newer) {
        desk = newer;
        List.copyOf(placed).forEach(client -> client.links.deskHeard(newer));
    }
}
