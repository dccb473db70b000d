package io.crossvenue.core.session;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What any router needs to continue a trader's FIX session. It trails the session: a router that goes on from it asks for
 * some messages again and repeats some reports, and misses none. It is stored, so components are only added at the end.
 *
 * @param connection the last to log on, and the only one that may save; 0 if there has been none
 * @param serial rises with each of that connection's saves
 * @param origin where the session stood when its sequence numbers began
 * @param confirmed the last checkpoint that the trader is known to have read
 * @param latest a later one, which releases up to 0.3.0 stored; nothing goes by it
 * @param nextOut the router's next sequence number when this was saved
 * @param refusedThrough any of the trader's messages through this one may have been refused
 * @param refusing the connection may have refused more since, because its refusals do not wait to be saved
 * @param refused the later messages that may have been refused
 * @param pastUnknown it began with no checkpoint, and its engine has yet to confirm a catch-up
 * @param numbering changes whenever the engine's sequence numbers begin again; 0 if that has just happened
 */
public record FixSession(
        Id id,
        long connection,
        long serial,
        Checkpoint origin,
        Checkpoint confirmed,
        @Nullable Checkpoint latest,
        long nextOut,
        long refusedThrough,
        boolean refusing,
        List<Long> refused,
        boolean pastUnknown,
        long numbering) {
    public FixSession {
        refused = Objects.requireNonNullElse(refused, List.of());
    }

    /** A trader may have a session for each of its engines. */
    public record Id(String trader, String senderCompId) {}

    /**
     * A moment in a session. A trader who has read all that was sent before {@code nextOut} has the answers to its
     * messages before {@code nextIn}, and every report through the cursor.
     *
     * @param cursor of the trader's stream of orders; empty if not known
     */
    public record Checkpoint(long nextIn, long nextOut, List<Long> cursor) {
        public static final Checkpoint START = new Checkpoint(1, 1, List.of());

        public Checkpoint renumbered() {
            return START.at(cursor);
        }

        public Checkpoint at(List<Long> otherCursor) {
            return new Checkpoint(nextIn, nextOut, otherCursor);
        }
    }

    /** A session of which nothing is known, so anything may have been refused in it, and missed since this cursor. */
    static FixSession unknown(Id id, List<Long> cursor) {
        Checkpoint start = Checkpoint.START.at(cursor);
        return new FixSession(id, 0, 0, start, start, null, 1, 0, true, List.of(), false, 0);
    }

    /** The new connection will move the trader's sequence numbers on, after which they say nothing of {@code latest}. */
    FixSession takenBy(long newConnection, boolean reset) {
        return reset
                ? new FixSession(
                        id,
                        newConnection,
                        0,
                        confirmed.renumbered(),
                        confirmed.renumbered(),
                        null,
                        1,
                        0,
                        true,
                        List.of(),
                        pastUnknown,
                        0)
                : new FixSession(
                        id,
                        newConnection,
                        0,
                        origin,
                        confirmed,
                        null,
                        nextOut,
                        refusedThrough,
                        refusing,
                        refused,
                        pastUnknown,
                        numbering);
    }

    /** An equal session that brings no second copy of what has not changed, for the collector to move. */
    FixSession sharingWith(FixSession before) {
        return new FixSession(
                before.id,
                connection,
                serial,
                before.own(origin),
                before.own(confirmed),
                latest == null ? null : before.own(latest),
                nextOut,
                refusedThrough,
                refusing,
                refused,
                pastUnknown,
                numbering);
    }

    private Checkpoint own(Checkpoint equal) {
        if (latest != null && latest.equals(equal)) {
            return latest;
        }
        return confirmed.equals(equal) ? confirmed : origin.equals(equal) ? origin : equal;
    }
}
