package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.peer.PeerPort;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds a peer for {@link WitnessDeposits}. A peer counts only if it votes and can sync, since a recovery needs both of it. */
public final class KeeperSearch {
    private static final String SERVICE = "keeper";
    private static final byte[] WORD = {0};
    private static final long PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private final ReplicaGroup group;
    private final List<Integer> inReach;
    private final Set<Integer> sound = new TreeSet<>();
    private final Consumer<Optional<Integer>> then;
    private boolean over;

    private KeeperSearch(ReplicaGroup group, List<Integer> inReach, Consumer<Optional<Integer>> then) {
        this.group = group;
        this.inReach = inReach;
        this.then = then;
    }

    /** Answers the others' searches. {@code afterAWrite} runs a task once this replica has synced its log, and never if it has no vote. */
    public static void serve(ReplicaGroup group, PeerPort port, Consumer<Runnable> afterAWrite) {
        port.serve(
                group.service(SERVICE),
                group.loop(),
                () -> new Errand(null, (link, frame) -> afterAWrite.accept(() -> link.send(WORD)), () -> {}));
    }

    /** Finds none if enough others could answer a recovery, or too few are in reach to trade with. */
    public static void start(ReplicaGroup group, PeerPort port, Consumer<Optional<Integer>> then) {
        KeeperSearch search = new KeeperSearch(
                group, group.others().stream().filter(port::hears).toList(), then);
        for (int router : search.inReach) {
            port.dial(
                    router,
                    group.service(SERVICE),
                    group.loop(),
                    new Errand(
                            WORD,
                            (link, frame) -> {
                                link.close();
                                search.answered(router);
                            },
                            () -> {}));
        }
        group.loop().schedule(search.inReach.isEmpty() ? 0 : PATIENCE_NS, search::finish);
    }

    private void answered(int router) {
        sound.add(router);
        if (sound.size() == inReach.size()) {
            finish();
        }
    }

    private void finish() {
        if (!over) {
            over = true;
            boolean needed = sound.size() < group.majority() && inReach.size() >= group.majority() - 1;
            then.accept(
                    Stream.concat(sound.stream(), inReach.stream()).findFirst().filter(keeper -> needed));
        }
    }
}
