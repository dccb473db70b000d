package io.crossvenue.api.fix;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.router.front.Front;
import java.util.concurrent.TimeUnit;

/** Renews the lease that a Logon asked for, whenever the engine is heard from. The lease does not end with the session. */
final class SessionLease {
    /** A busy engine's messages share renewals. The last of them is followed by one, this much later at most. */
    private static final long GAP_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final SessionTasks tasks;
    private final Front front;
    private final Lease lease;
    private long heardNs;
    private boolean resting;
    private boolean owed;

    SessionLease(SessionTasks tasks, Front front, Lease lease) {
        this.tasks = tasks;
        this.front = front;
        this.lease = lease;
    }

    /** Call it before the message is handled, so that an order follows the renewal that it needs. */
    void heard() {
        heardNs = tasks.loop().nowNs();
        renewSoon();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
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
        front.renewLease(lease, front.now()).whenComplete((saved, failure) -> {
            if (failure != null) {
                tasks.run(() -> refused(ClusterRequests.refusalIn(failure)));
            }
        });
    }

    /** An engine must not trade on in the belief that it has a lease. Nor may repeats keep a silent engine's lease alive. */
    private void refused(Refusal refusal) {
        if (refusal.code() == RefusalCode.TOO_MANY) {
            tasks.session().end("the lease cannot begin: " + refusal.detail());
        } else if (tasks.loop().nowNs() - heardNs < TimeUnit.MILLISECONDS.toNanos(lease.ttlMillis()) / 2) {
            renewSoon();
        }
    }
}
