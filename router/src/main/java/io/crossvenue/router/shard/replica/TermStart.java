package io.crossvenue.router.shard.replica;

import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Replica;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's next term as leader: it stands by, is elected, waits until it is able to lead, and inherits the open orders. */
final class TermStart {
    private static final Logger LOG = LoggerFactory.getLogger(TermStart.class);
    private static final long CLOCK_POLL_NS = 2 * Time.MILLIS;
    private static final long STAND_BY_AGAIN_NS = 100 * Time.MILLIS;
    private static final long HAND_OVER_AFTER_NS = 500 * Time.MILLIS;

    private final RouterContext context;
    private final Loop loop;
    private final int shard;
    private final Replica replica;
    private final Supplier<LeaderTerm> newTerm;
    private final Consumer<LeaderTerm> serve;
    /** The term that this replica will lead in next. Null from its election until it stops leading. */
    private @Nullable LeaderTerm standby;
    /** The standby, or the term that it has become. */
    private LeaderTerm latest;
    /** It has been elected in a new cluster, and started on an empty folder. */
    private boolean lacksFirstDesk;
    /** Gives up a term that has not begun to serve. */
    private Runnable abandon = () -> {};

    /** @param serve takes a term that is ready for calls, and ends it in time */
    TermStart(
            RouterContext context,
            Loop loop,
            int shard,
            Replica replica,
            Supplier<LeaderTerm> newTerm,
            Consumer<LeaderTerm> serve) {
        this.context = context;
        this.loop = loop;
        this.shard = shard;
        this.replica = replica;
        this.newTerm = newTerm;
        this.serve = serve;
        latest = newStandby();
        standby = latest;
    }

    LeaderTerm latest() {
        return latest;
    }

    void follow(List<Order> changed) {
        LeaderTerm next = standby;
        if (next != null) {
            next.guard(() -> changed.forEach(next.leader::follow));
        }
    }

    /** Replaces the standby, as a new ledger needs. */
    void standBy() {
        if (standby != null) {
            standby.end();
        }
        standby = newStandby();
        latest = standby;
    }

    private LeaderTerm newStandby() {
        LeaderTerm term = newTerm.get();
        term.onFailure(() -> loop.schedule(STAND_BY_AGAIN_NS, () -> {
            if (term.equals(standby)) {
                standBy();
            }
        }));
        return term;
    }

    void standByIfSpent() {
        if (standby == null) {
            standBy();
        }
    }

    void elected(long number, Ledger ledger) {
        lacksFirstDesk = shard == 0
                && ledger.desk().revision() == 0
                && context.settings().firstDesk().get() == null;
        beginOnceAble(number, ledger, loop.nowNs());
    }

    void abandon() {
        lacksFirstDesk = false;
        abandon.run();
        abandon = () -> {};
    }

    /** What it lacks before it can lead, or empty. */
    String waitingFor() {
        if (!context.clock().ofShard(shard).known()) {
            return "the clocks of most of the shard's routers, which it must be able to dial";
        }
        return lacksFirstDesk ? "a leader whose data folder has the first-desk file that init made" : "";
    }

    /** The replicas that elected this one are in reach, so their clocks are a moment away, unless it cannot dial them. */
    private void beginOnceAble(long number, Ledger ledger, long electedNs) {
        if (!waitingFor().isEmpty()) {
            if (loop.nowNs() - electedNs >= HAND_OVER_AFTER_NS) {
                replica.passOn();
            }
            abandon = loop.schedule(CLOCK_POLL_NS, () -> beginOnceAble(number, ledger, electedNs))::cancel;
            return;
        }
        LOG.info(
                "Shard {}: leading in term {}, with {} open orders",
                shard,
                number,
                ledger.orders().openCount());
        if (!latest.leading()) {
            standBy();
        }
        LeaderTerm term = Objects.requireNonNull(standby);
        standby = null;
        abandon = term::end;
        term.onFailure(term::stepDown);
        term.guard(() -> {
            term.begin(number);
            serveOnceInherited(term);
        });
    }

    private void serveOnceInherited(LeaderTerm term) {
        if (term.leader.inheriting()) {
            term.after(0, () -> {
                term.leader.inheritMore();
                serveOnceInherited(term);
            });
            return;
        }
        serve.accept(term);
        abandon = () -> {};
    }
}
