package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Invariant;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.platform.Host;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.Archive;
import io.crossvenue.router.archive.FinishedOrders;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the archive on a leader's behalf. An order is always in the ledger or the archive, but may move while a read is
 * under way. So a read counts only if the archive had then reached all that the ledger has evicted by now.
 */
public final class ArchiveLookup {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveLookup.class);
    private static final long RETRY_NS = 10 * Time.MILLIS;
    private static final int TRIES = 100;

    private final Host host;
    private final LeaderTerm term;
    private final Archive archive;

    public ArchiveLookup(Host host, LeaderTerm term, Archive archive) {
        this.host = host;
        this.term = term;
        this.archive = archive;
    }

    /** Hears a read, and the archive's position for it. It may throw a {@link Refusal}. */
    public interface Then<T> {
        void accept(T found, long through);
    }

    /** What the archive would say of a key that it surely lacks. Null if it has to be read. */
    Command.@Nullable Checked surelyNew(OrderKey key) {
        long through = archive.storedThrough();
        return through >= evicted() && !archive.mayHold(key) ? new Command.Checked(through, Holding.NONE) : null;
    }

    public <T> void read(Caller caller, Function<FinishedOrders, T> read, Then<T> then) {
        read(read, (found, through) -> orRefuse(caller, () -> then.accept(found, through)), caller::refuse, TRIES);
    }

    /** For the leader's own use. */
    public <T> void read(Function<FinishedOrders, T> read, Then<T> then, Consumer<Refusal> failed) {
        read(read, then, failed, TRIES);
    }

    /** A refusal waits like any answer, since it may rest on something not yet committed. */
    public void orRefuse(Caller caller, Runnable work) {
        long progress = term.leader.ahead().progress();
        try {
            work.run();
        } catch (Refusal refusal) {
            term.whenCommitted(() -> caller.refuse(refusal));
        } catch (RuntimeException failure) {
            failed(caller, failure, term.leader.ahead().progress() != progress);
        }
    }

    /** The caller always hears first, or its front would take the same call to the next leader. */
    private void failed(Caller caller, RuntimeException failure, boolean halfDone) {
        LOG.error("A call to {} failed", caller.envelope().call().getClass().getSimpleName(), failure);
        host.count(RouterEvent.CALL_FAILED);
        caller.refuse(new Refusal(
                halfDone ? Refusal.Kind.OUTCOME_UNKNOWN : Refusal.Kind.UNAVAILABLE,
                "the shard's leader failed on this request, and has logged why"));
        caller.link().flush();
        if (failure instanceof Invariant.Broken) {
            throw failure;
        } else if (halfDone) {
            term.stepDown();
        }
    }

    private <T> void read(Function<FinishedOrders, T> read, Then<T> then, Consumer<Refusal> failed, int tries) {
        long through = archive.storedThrough();
        Runnable again = () -> {
            host.count(RouterEvent.ARCHIVE_CHECK_REPEATED);
            if (tries > 1) {
                term.after(RETRY_NS, () -> read(read, then, failed, tries - 1));
            } else {
                failed.accept(
                        new Refusal(Refusal.Kind.UNAVAILABLE, "the leader's archive of finished orders is behind"));
            }
        };
        Consumer<T> done = found -> term.whileLeading(through >= evicted() ? () -> then.accept(found, through) : again)
                .run();
        if (through < evicted() || !archive.read(read, done)) {
            again.run();
        }
    }

    private long evicted() {
        return term.leader.ahead().evictedThrough();
    }
}
