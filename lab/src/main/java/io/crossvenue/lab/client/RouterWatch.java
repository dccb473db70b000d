package io.crossvenue.lab.client;

import io.crossvenue.platform.Loop;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Which routers are worth using. A paused router closes no connection, so each is probed all the time, and one verdict
 * moves all of its traders. Time is counted in ticks, so that a stall of this process condemns nobody.
 *
 * <p>A move costs handshakes and repeats, which feed an overload. So a doubt is enough to send new lines elsewhere
 * ({@link #fit}), but not to give up those that the router has ({@link #failing}).
 */
final class RouterWatch {
    private static final long TICK_NS = 25_000_000;
    private static final int SILENT_TICKS = 6;
    /** A silence that ends sooner than this was only slowness, which moving traders about would make worse. */
    private static final int SLOW_TICKS = 40;
    /** Longer than an election, in which every router is unready and there is nowhere better to go. */
    private static final int UNREADY_TICKS = 16;

    private static final double PATIENCE_KEPT_PER_TICK = 0.995;
    private static final int PROBE_AGAIN_TICKS = 80;

    private final Loop loop;
    private final Dialer dialer;
    private final IntConsumer leave;
    private final Runnable back;
    private final Watched[] routers;
    /** Doubles after each false alarm, and creeps back. */
    private double patienceTicks = SILENT_TICKS;

    private boolean stopped;

    /** {@code leave} is told, on every tick, of each router that is failing while another is ready, and {@code back} when a suspected one is ready again. */
    RouterWatch(Loop loop, Dialer dialer, int count, IntConsumer leave, Runnable back) {
        this.loop = loop;
        this.dialer = dialer;
        this.leave = leave;
        this.back = back;
        routers = new Watched[count];
        for (int router = 0; router < count; router++) {
            routers[router] = new Watched();
        }
    }

    void tick() {
        if (stopped) {
            return;
        }
        patienceTicks = Math.max(SILENT_TICKS, patienceTicks * PATIENCE_KEPT_PER_TICK);
        boolean anyReady = false;
        for (int router = 0; router < routers.length; router++) {
            probe(router);
            anyReady |= ready(router);
        }
        for (int router = 0; router < routers.length; router++) {
            Watched watched = routers[router];
            watched.unheardTicks++;
            watched.unreadyTicks = watched.ready || !anyReady ? 0 : watched.unreadyTicks + 1;
            if (anyReady && failing(router)) {
                leave.accept(router);
            }
        }
        loop.schedule(TICK_NS, this::tick);
    }

    void stop() {
        stopped = true;
    }

    /** A connection to it has just failed. It is unfit until a probe says otherwise. */
    void suspect(int router) {
        routers[router].suspected = true;
    }

    /** Something has come on one of its lines. */
    void heard(int router) {
        routers[router].unheardTicks = 0;
    }

    /** Whether it has stayed unready, or neither answers probes nor sends anything on its lines. */
    boolean failing(int router) {
        Watched watched = routers[router];
        return watched.unreadyTicks >= UNREADY_TICKS || (!answers(router) && watched.unheardTicks >= patienceTicks);
    }

    boolean ready(int router) {
        return routers[router].ready && fit(router);
    }

    /**
     * A fit router, or else one that answers, or else any. It is {@code not} only if no other is as good, and the others
     * are spread evenly by {@code turn}. Without a quorum no router becomes fit again, and one that answers can refuse.
     */
    int another(int not, int turn) {
        int router = find(not, turn, this::fit);
        if (router < 0) {
            router = find(not, turn, this::answers);
        }
        return router < 0 ? (not + 1) % routers.length : router;
    }

    /** Whether no router is fit, but one answers. Such a router may well turn every line away. */
    boolean onlyUnfitAnswer() {
        int best = another(0, 0);
        return !fit(best) && answers(best);
    }

    private int find(int last, int turn, IntPredicate good) {
        int others = routers.length - 1;
        for (int i = 0; i < others; i++) {
            int router = (last + 1 + (turn + i) % others) % routers.length;
            if (good.test(router)) {
                return router;
            }
        }
        return good.test(last) ? last : -1;
    }

    private boolean answers(int router) {
        return !routers[router].down && routers[router].silentTicks < patienceTicks;
    }

    boolean fit(int router) {
        Watched watched = routers[router];
        return !watched.suspected && answers(router) && watched.unreadyTicks < UNREADY_TICKS;
    }

    private void probe(int router) {
        Watched watched = routers[router];
        if (watched.asking && ++watched.silentTicks % PROBE_AGAIN_TICKS != 0) {
            return;
        }
        watched.asking = true;
        dialer.probe(router, found -> {
            boolean ready = found == Probed.READY;
            boolean returned = ready && watched.suspected;
            watched.asking = false;
            watched.ready = ready;
            watched.down = found == Probed.DOWN;
            watched.suspected = !ready && (watched.suspected || watched.silentTicks >= patienceTicks);
            if (watched.silentTicks >= patienceTicks && watched.silentTicks < SLOW_TICKS) {
                patienceTicks = Math.min(SLOW_TICKS, 2 * patienceTicks);
            }
            watched.silentTicks = 0;
            if (returned && !stopped) {
                watched.unreadyTicks = 0;
                back.run();
            }
        });
    }

    private static final class Watched {
        boolean asking;
        boolean ready;
        boolean down;
        boolean suspected;
        int silentTicks;
        int unheardTicks = SLOW_TICKS;
        int unreadyTicks;
    }
}
