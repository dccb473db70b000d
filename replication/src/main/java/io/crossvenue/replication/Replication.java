package io.crossvenue.replication;

import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.replication.peer.Peers;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** One router's part in the cluster's replication. */
@SuppressWarnings("DoNotCallSuggester")
public final class Replication {
    /** Binds the peer port. Call it from outside any loop. */
    public Replication(
            Host host, Network network, Membership membership, Path dataDir, Path witnessDir, Options options) {}

    /** Eight characters of 0-9 and A-Z. */
    public static String newIdentity(RandomGenerator random) {
        return random.ints(8, 0, 36)
                .mapToObj(digit -> Integer.toString(digit, 36))
                .collect(Collectors.joining())
                .toUpperCase(Locale.ROOT);
    }

    /** Makes one router's folder for a new cluster. Refuses a folder that is in use. */
    public static void create(Disk disk, Path dataDir, String identity, Membership membership) {
        throw new UnsupportedOperationException();
    }

    /** Deletes the witnesses of a cluster that will not run again. */
    public static void deleteWitnesses(Disk memory, Path witnessDir, String identity) {
        throw new UnsupportedOperationException();
    }

    public Peers peers() {
        throw new UnsupportedOperationException();
    }

    /** Tells the cluster's identity once, on any thread: at once if the disk has it, else when peers have told it. */
    public void whenIdentified(Consumer<String> listener) {
        throw new UnsupportedOperationException();
    }

    /** Starts this router's replica of a shard. Call it on that loop, once the identity is known. */
    public Replica join(int shard, Loop loop, StateMachine machine) {
        throw new UnsupportedOperationException();
    }
}
