package io.crossvenue.router.front;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.DeskWatchers;
import io.crossvenue.router.call.Call;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One front's desk: its router's copy, under every stop that a replica has told of. It passes each stop on to the shards
 * that lack it, until shard 0 has saved it.
 */
final class DeskView {
    private static final long RELAY_EVERY_NS = 100 * Time.MILLIS;

    private final Host host;
    private final Loop loop;
    private final ShardClients clients;
    private final List<ShardClient> shards;
    private final int foundingShards;
    private final List<Runnable> listeners = new ArrayList<>();

    /** The shards that have yet to answer their last relay. */
    private final Set<ShardClient> asked = new HashSet<>();

    /** The shards whose last leader was reopening. */
    private final Set<ShardClient> reopening = new HashSet<>();

    private Desk desk = Desk.EMPTY;
    private Shards placing;
    private boolean knowsKeys;
    private boolean relaying;

    DeskView(Host host, Loop loop, ShardClients clients) {
        this.host = host;
        this.loop = loop;
        this.clients = clients;
        shards = clients.open();
        foundingShards = shards.size();
        placing = new Shards(foundingShards, desk);
        watchAll();
        clients.onOpened(this::watchAll);
    }

    /** A replica tells of an added shard before any answer, so a call for all shards never ends without it. */
    private void watchAll() {
        shards.forEach(shard -> shard.links.watch(stops -> {
            clients.opened(shard.links.shardsTold());
            roleHeard(stops);
        }));
    }

    Shards shards() {
        return placing;
    }

    Desk desk() {
        return desk;
    }

    void onChange(Runnable task) {
        listeners.add(task);
    }

    /** See {@link Front#knowsKeys}. */
    boolean knowsKeys() {
        return knowsKeys;
    }

    /** Why it does not know the keys. */
    String doubt() {
        return IntStream.range(0, shards.size())
                .filter(shard -> shards.get(shard).links.leader() == null)
                .mapToObj(shard -> "shard " + shard + " has no leader in reach of this router")
                .findFirst()
                .orElse("it has yet to catch up with every shard's desk");
    }

    /** The router's copy has changed. */
    void heard(Desk newer) {
        if (newer.revision() > 0) {
            show(newer.under(desk.stops()));
        }
    }

    private void roleHeard(List<DeskStop> news) {
        List<DeskStop> known = desk.stops();
        for (DeskStop stop : news) {
            known = stop.coveredBy(known) || desk.past().madeBy(stop.token()) != null
                    ? known
                    : DeskStop.plus(known, stop);
        }
        if (!known.equals(desk.stops())) {
            show(desk.under(known));
        }
        judge();
    }

    private void show(Desk newer) {
        desk = newer;
        placing = new Shards(foundingShards, newer);
        clients.opened(placing.count());
        // The listeners end what revoked keys had open, before the shards pass on what they held back.
        List.copyOf(listeners).forEach(listener -> DeskWatchers.run(host, listener));
        clients.deskHeard(newer);
        judge();
        relaySoon();
    }

    /** A shard that is reopening may have been restored from a backup, and then only the others know of a revocation. */
    private void judge() {
        boolean all = true;
        boolean allInReach = true;
        boolean anyOpen = false;
        for (ShardClient shard : shards) {
            boolean caughtUp = shard.links.hasCaughtUp();
            all &= caughtUp;
            allInReach &= caughtUp || shard.links.leader() == null;
            anyOpen |= caughtUp && !shard.reopening();
            if (shard.reopening() && reopening.add(shard)) {
                knowsKeys = false;
            } else if (!shard.reopening() && shard.links.leader() != null) {
                reopening.remove(shard);
            }
        }
        knowsKeys |= all || (allInReach && anyOpen);
    }

    private void relaySoon() {
        if (!relaying && desk.revision() > 0 && !desk.stops().isEmpty()) {
            relaying = true;
            loop.schedule(RELAY_EVERY_NS, () -> {
                relaying = false;
                shards.forEach(this::relay);
                relaySoon();
            });
        }
    }

    private void relay(ShardClient shard) {
        LinkedReplica leader = shard.links.leader();
        if (leader != null && asked.add(shard)) {
            Futures.when(
                    Futures.all(desk.stops().stream()
                            .filter(stop -> !stop.coveredBy(leader.role().stops()))
                            .map(stop -> shard.calls.call("", new Call.TakeStop(stop, true), Function.identity()))
                            .toList()),
                    taken -> asked.remove(shard),
                    refusal -> asked.remove(shard));
        }
    }
}
