package io.crossvenue.replication.recovery;

import io.crossvenue.replication.log.Witness;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A newcomer's title to an {@link Inheritance}. It is noted beside the witness, so a newcomer that restarts can ask again
 * under the same name. The note is deleted before the replica first votes or acknowledges.
 *
 * @param epoch the shard's, in which this router became one of its replicas
 * @param name a random number, by which the {@link Bequests} tell one heir from another
 * @param former the shard's routers before that
 * @param hasSpoken whether a peer may rely on what it has claimed or answered in a {@link Recovery}
 * @param claim the last generation that it has claimed, or 0
 * @param otherLife the newest generation of its rank that it has heard of and did not claim itself
 */
public record Heir(long epoch, long name, List<Integer> former, boolean hasSpoken, long claim, long otherLife) {
    private static final String NOTE = "heir";
    private static final long NAMES = 1L << 60;

    Heir(long epoch, long name, List<Integer> former) {
        this(epoch, name, former, false, 0, 0);
    }

    public static Heir named(RandomGenerator random, long epoch, List<Integer> former) {
        return new Heir(epoch, random.nextLong(1, NAMES), former);
    }

    public static @Nullable Heir notedBy(Witness witness) {
        return witness.note(NOTE).read(Heir::read);
    }

    public static void renounce(Witness witness) {
        witness.note(NOTE).delete();
    }

    /** Call it before a recovery's answer leaves. */
    static void noteAnswer(Witness witness) {
        Heir heir = notedBy(witness);
        if (heir != null) {
            heir.havingSpoken(heir.claim, heir.otherLife).noteBeside(witness);
        }
    }

    /** Call it before the claim leaves, with the newest generation that was known of the rank until then. */
    static void noteClaim(Witness witness, long known, long claim) {
        Heir heir = notedBy(witness);
        if (heir != null) {
            heir.havingSpoken(claim, known > heir.claim ? known : heir.otherLife)
                    .noteBeside(witness);
        }
    }

    /** Whether peers have shown that the rank's only lives after this generation are this heir's, which never voted. */
    public boolean directlyFollows(long generation) {
        return claim > 0 && otherLife <= generation;
    }

    public void noteBeside(Witness witness) {
        witness.note(NOTE).write(4 * Long.BYTES + (1 + former.size()) * Integer.BYTES, to -> {
            to.putLong(epoch).putLong(name).putInt(former.size());
            former.forEach(to::putInt);
            if (hasSpoken) {
                to.putLong(claim).putLong(otherLife);
            }
        });
    }

    private static Heir read(ByteBuffer from) {
        Heir heir = new Heir(
                from.getLong(),
                from.getLong(),
                Stream.generate(from::getInt).limit(from.getInt()).toList());
        return from.hasRemaining() ? heir.havingSpoken(from.getLong(), from.getLong()) : heir;
    }

    private Heir havingSpoken(long lastClaim, long newestOtherLife) {
        return new Heir(epoch, name, former, true, lastClaim, newestOtherLife);
    }
}
