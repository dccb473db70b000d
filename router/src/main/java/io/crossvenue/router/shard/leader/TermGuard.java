package io.crossvenue.router.shard.leader;

import io.crossvenue.platform.Host;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs all of one term's work. A leader applies a command before it logs it, so after a throw its ledger may be ahead of its
 * log. Nothing more then runs in that term, and the process lives.
 */
final class TermGuard implements Executor {
    private final Host host;
    private final Consumer<Throwable> failed;
    private boolean running;
    private boolean over;
    private boolean inReplica;

    TermGuard(Host host, Consumer<Throwable> failed) {
        this.host = host;
        this.failed = failed;
    }

    /** Only the outermost call catches, so that no caller carries on with work that is half done. */
    @Override
    public void execute(Runnable work) {
        if (over) {
            return;
        } else if (running) {
            work.run();
            return;
        }
        running = true;
        try {
            work.run();
        } catch (RuntimeException | StackOverflowError failure) {
            if (inReplica || !host.survivesBugs()) {
                throw failure;
            }
            over = true;
            failed.accept(failure);
        } finally {
            running = false;
        }
    }

    /** For a call into the log, which may apply an entry. A throw there must still stop the process. */
    void unguarded(Runnable replicas) {
        inReplica = true;
        replicas.run();
        inReplica = false;
    }

    boolean over() {
        return over;
    }

    void end() {
        over = true;
    }
}
