package io.crossvenue.router.venues;

/** A session that logs on once for one job, with no ledger behind it. */
public interface BriefSession {
    boolean isDone();

    /** Logs out, and leaves the job undone. */
    void close();
}
