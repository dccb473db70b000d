package io.crossvenue.api.fix;

import io.crossvenue.api.ReadClock;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Renews the lease that a Logon asked for, whenever the engine is heard from. The lease does not end with the session. */
final class SessionLease {
    /** A busy engine's messages share renewals. The last of them is followed by one, this much later at most. */
    private static final long GAP_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final SessionTasks tasks;
    private final Front front;
    private final Lease lease;
    private final Runnable leaveRouter;
    private final ReadClock.Line line;
    private Timing heard = Timing.NONE;
    private @Nullable SessionEpoch epoch;
    private long heardNs;
    private long renewedNs;
    private long renewedAsOfMicros;
    private long relayedAsOfMicros;
    private boolean resting;
    private boolean owed;
    private boolean inquiring;

    SessionLease(SessionTasks tasks, Front front, ReadClock.Line line, Lease lease, Runnable leaveRouter) {
        this.line = line;
        this.tasks = tasks;
        this.front = front;
        this.lease = lease;
        this.leaveRouter = leaveRouter;
        renewedNs = tasks.loop().nowNs();
    }

    /** From now on a later Logon voids this connection's renewals. */
    void opened(SessionEpoch first) {
        epoch = first;
    }

    /** Call it before the message is handled, so that an order follows the renewal that it needs. */
    void heard() {
        heardNs = tasks.loop().nowNs();
        ReadClock.Span came = line.read();
        // A thread that has stalled knows only that the message came since then. The kernel knows when the last one
        // did.
        OptionalLong quietNs =
                came.heldAt(heardNs) && !came.resent() ? tasks.session().quietForNs() : OptionalLong.empty();
        if (quietNs.isPresent()) {
            came = new ReadClock.Span(heardNs - quietNs.getAsLong(), heardNs - quietNs.getAsLong(), false);
        }
        heard = line.next(came).ageless();
        // The next stall may come before the rest is over.
        if (resting && heard.wantedAtMicros() - renewedAsOfMicros > 2 * GAP_NS / 1_000) {
            renew();
        } else {
            renewSoon();
        }
    }

    /** The router has stopped reading the socket. Only a new Logon can show whether the engine lives, and that takes time. */
    void cannotHear() {
        if (tasks.loop().nowNs() - heardNs >= ttlNs() / 3) {
            tasks.session()
                    .end("too many messages are waiting for any more to be read; log on again to keep the lease");
        }
    }

    private void renewSoon() {
        owed = resting;
        if (resting) {
            return;
        }
        resting = true;
        tasks.later(GAP_NS, () -> {
            resting = false;
            if (owed) {
                renewSoon();
            }
        });
        renew();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void renew() {
        renewedAsOfMicros = heard.wantedAtMicros();
        Timing timing = epoch == null ? heard : heard.in(epoch);
        front.renewLease(lease, timing).whenComplete((saved, failure) -> {
            if (failure == null) {
                renewedNs = tasks.loop().nowNs();
            } else {
                tasks.run(() -> refused(ClusterRequests.refusalIn(failure)));
                relay(timing, ClusterRequests.refusalIn(failure)); // Also if the session has ended meanwhile.
            }
        });
    }

    /** The engine can talk to only one router. Four renewals in a lease are enough, and add little to an overload. */
    private void relay(Timing timing, Refusal refusal) {
        boolean due = Math.abs(timing.wantedAtMicros() - relayedAsOfMicros) >= ttlNs() / 4_000;
        if (due && timing.epoch() != null && ClusterRequests.passing(refusal)) {
            relayedAsOfMicros = timing.wantedAtMicros();
            front.renewLeaseElsewhere(lease, timing);
        }
    }

    /** An engine must not trade on in the belief that it has a lease. A repeat keeps the date of the last message. */
    private void refused(Refusal refusal) {
        if (refusal.code() == RefusalCode.TOO_MANY) {
            tasks.session().end("the lease cannot begin: " + refusal.detail());
        } else if (refusal.code() == RefusalCode.SUPERSEDED) {
            front.recallEpochs(Objects.requireNonNull(epoch).session());
            tasks.session().end(refusal.detail() + "; log on again");
        } else if (mayLapseElsewhere()) {
            leaveRouter.run();
        } else {
            leaveIfAnotherRouterIsBetter();
            if (tasks.loop().nowNs() - heardNs < ttlNs() / 2) {
                renewSoon();
            }
        }
    }

    /** A router that has lost only some shards keeps its engines, unless another could renew the lease there. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void leaveIfAnotherRouterIsBetter() {
        if (inquiring || front.shardsOutOfReach().isEmpty()) {
            return;
        }
        inquiring = true;
        front.anotherRouterIsBetter()
                .thenAccept(better -> tasks.run(() -> {
                    inquiring = false;
                    if (better && runsOutOfReach()) {
                        leaveRouter.run();
                    }
                }));
    }

    /** Leaders that this router cannot reach go on counting, and the engine needs the rest of the lease to log on elsewhere. */
    private boolean mayLapseElsewhere() {
        return !front.anyLeaderInReach() && runsOutOfReach();
    }

    private boolean runsOutOfReach() {
        return tasks.loop().nowNs() - renewedNs >= ttlNs() / 3
                && !front.shardsOutOfReach().isEmpty();
    }

    private long ttlNs() {
        return TimeUnit.MILLISECONDS.toNanos(lease.ttlMillis());
    }
}
