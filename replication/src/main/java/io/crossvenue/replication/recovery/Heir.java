package io.crossvenue.replication.recovery;

import io.crossvenue.replication.log.Witness;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A newcomer's title to an {@link Inheritance}. It is noted beside the witness, so a newcomer that restarts can ask again
 * under the same name. The note is deleted before the replica says anything that a peer could rely on.
 *
 * @param epoch the shard's, in which this router became one of its replicas
 * @param name a random number, by which the {@link Bequests} tell one heir from another
 * @param former the shard's routers before that
 */
public record Heir(long epoch, long name, List<Integer> former) {
    private static final String NOTE = "heir";
    private static final long NAMES = 1L << 60;

    public static Heir named(RandomGenerator random, long epoch, List<Integer> former) {
        return new Heir(epoch, random.nextLong(1, NAMES), former);
    }

    public static @Nullable Heir notedBy(Witness witness) {
        return witness.note(NOTE)
                .read(from -> new Heir(
                        from.getLong(),
                        from.getLong(),
                        Stream.generate(from::getInt).limit(from.getInt()).toList()));
    }

    public static void renounce(Witness witness) {
        witness.note(NOTE).delete();
    }

    public void noteBeside(Witness witness) {
        witness.note(NOTE).write(2 * Long.BYTES + (1 + former.size()) * Integer.BYTES, to -> {
            to.putLong(epoch).putLong(name).putInt(former.size());
            former.forEach(to::putInt);
        });
    }
}
