package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells when a shard has been away, and so may have missed a kill or a revocation. It has then caught up once it has
 * whatever every other shard's leader has. A shard that is down cannot say, so after a while it is enough to have this
 * router's copy of the desk, which by then has heard from every router in reach.
 */
public final class DeskCatchUp {
    private static final long LOOK_NS = 20 * Time.MILLIS;

    /** Longer than a failover, and shorter than a front waits before it says that a shard lacks a change. */
    private static final long AWAY_NS = 1_000 * Time.MILLIS;

    /** Two seconds. They are counted in looks, so that a pause of this process does not use them up. */
    private static final int PATIENCE_LOOKS = 100;

    private final RouterContext context;
    private final Loop loop;
    private final int shard;
    private final Replica replica;
    private final Deque<Runnable> held = new ArrayDeque<>();
    private long workingAtNs;
    private Return latest;
    private boolean looking;

    /** What it needs to know of the shard's replica on this router. */
    public interface Replica {
        /** Whether it is caught up, and leads or has a leader. */
        boolean working();

        boolean leads();

        Desk committed();

        Desk routersCopy();
    }

    public DeskCatchUp(RouterContext context, Loop loop, int shard, Replica replica) {
        this.context = context;
        this.loop = loop;
        this.shard = shard;
        this.replica = replica;
        workingAtNs = loop.nowNs();
        latest = new Return();
        looking = context.shardsPlaced() > 1 || shard > 0;
        if (looking) {
            loop.schedule(LOOK_NS, this::look);
        }
    }

    /** The cluster has several shards. One that led alone until now has missed nothing. */
    public void notAlone() {
        if (!looking) {
            looking = true;
            workingAtNs = loop.nowNs();
            latest.over = replica.leads();
            loop.schedule(LOOK_NS, this::look);
        }
    }

    public boolean caughtUp() {
        return !looking || (latest.over && !isAway());
    }

    /** Tasks run in the order given. */
    public void whenCaughtUp(Runnable task) {
        if (held.isEmpty() && caughtUp()) {
            task.run();
        } else {
            held.add(task);
        }
    }

    public void dropTasks() {
        held.clear();
    }

    private void look() {
        loop.schedule(LOOK_NS, this::look);
        if (isAway()) {
            latest = new Return();
        }
        if (replica.working()) {
            workingAtNs = loop.nowNs();
            latest.advance();
        }
        while (!held.isEmpty() && caughtUp()) {
            held.removeFirst().run();
        }
    }

    private boolean isAway() {
        return loop.nowNs() - workingAtNs >= AWAY_NS;
    }

    /** What has been heard since one absence. */
    private final class Return {
        private final Set<Integer> answered = new HashSet<>();
        private final Set<Integer> asked = new HashSet<>();
        private Desk heard = Desk.EMPTY;
        private int looks;
        private boolean over;

        void advance() {
            if (over) {
                return;
            }
            List<Integer> unheard = IntStream.range(
                            0, context.shards(replica.routersCopy()).count())
                    .filter(other -> other != shard && !answered.contains(other))
                    .boxed()
                    .toList();
            looks += has(replica.routersCopy()) ? 1 : 0;
            over = looks >= PATIENCE_LOOKS || (unheard.isEmpty() && has(heard));
            if (replica.leads()) {
                unheard.stream().filter(asked::add).forEach(this::ask);
            }
        }

        private void ask(int other) {
            context.health()
                    .ask(
                            other,
                            (health, desk) -> loop.execute(() -> {
                                asked.remove(other);
                                heard = desk;
                                if (health != null) {
                                    answered.add(other);
                                }
                            }));
        }

        private boolean has(Desk theirs) {
            Desk own = replica.committed();
            return own.past().supersedes(theirs.version())
                    && theirs.stops().stream()
                            .allMatch(stop -> own.past().madeBy(stop.token()) != null || stop.coveredBy(own.stops()));
        }
    }
}
