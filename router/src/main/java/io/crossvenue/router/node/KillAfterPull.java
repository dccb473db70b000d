package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.history.History;
import io.crossvenue.core.history.OutageState;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.front.PartlySaved;
import io.crossvenue.router.venues.PullReport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for the desk's kill switch after a pull, until the cluster has saved it. Nothing is kept on disk: the pull calls the
 * desk stopped only once this router's death could not change that.
 */
final class KillAfterPull {
    private static final Logger LOG = LoggerFactory.getLogger(KillAfterPull.class);
    private static final long RETRY_NS = 100 * Time.MILLIS;

    /** The second is for the error of the clocks by which a new leader measures the outage. */
    private static final long LONG_OUTAGE_NS = OutageState.LONG_MICROS * 1_000 + 1_000 * Time.MILLIS;

    /** A leader may have come and gone while this process was paused for so long. */
    private static final long PAUSE_NS = 2_000 * Time.MILLIS;

    private final Loop loop;
    private final Supplier<Front> front;
    private final BooleanSupplier alone;
    private final Consumer<Boolean> pending;

    /** Who asked; empty unless the kill has yet to be saved. */
    private String by = "";

    private boolean saved;
    private long leaderSeenNs;
    private long lookedNs;
    private Runnable stopWatching = () -> {};

    /** @param alone whether the cluster has one router, which waits for no operator after an outage */
    KillAfterPull(Loop loop, Supplier<Front> front, BooleanSupplier alone, Consumer<Boolean> pending) {
        this.loop = loop;
        this.front = front;
        this.alone = alone;
        this.pending = pending;
    }

    void start(String operator) {
        if (by.isEmpty()) {
            by = History.PULL_BY + operator;
            saved = false;
            leaderSeenNs = loop.nowNs();
            pending.accept(true);
            LOG.warn("After a {}, this router turns on the desk's kill switch as soon as it reaches a leader", by);
            watchForLeaders();
            submit();
        }
    }

    PullReport.Stop stop() {
        if (saved) {
            return PullReport.Stop.KILL_SWITCH;
        }
        return !by.isEmpty() && !alone.getAsBoolean() && lookedNs - leaderSeenNs > LONG_OUTAGE_NS
                ? PullReport.Stop.LONG_OUTAGE
                : PullReport.Stop.NOT_YET;
    }

    /** A leader that comes and goes before it has saved the kill has ended the outage all the same. */
    private void watchForLeaders() {
        if (front.get().anyLeaderInReach() || loop.nowNs() - lookedNs > PAUSE_NS) {
            leaderSeenNs = loop.nowNs();
        }
        lookedNs = loop.nowNs();
        stopWatching = loop.schedule(RETRY_NS, this::watchForLeaders)::cancel;
    }

    /** The change may be saved although another shard is still away. Making it again could undo an operator's answer. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void submit() {
        int before = front.get().desk().revision();
        front.get().change(by, new DeskChange.SetKill(Kill.DESK, true)).whenComplete((changed, failure) -> {
            Desk desk = front.get().desk();
            if (failure == null
                    || failure instanceof PartlySaved
                    || (before > 0 && desk.revision() > before && desk.kills().contains(Kill.DESK))) {
                LOG.warn("The desk's kill switch is on, after a {}", by);
                by = "";
                saved = true;
                stopWatching.run();
                pending.accept(false);
            } else {
                loop.schedule(RETRY_NS, this::submit);
            }
        });
    }
}
