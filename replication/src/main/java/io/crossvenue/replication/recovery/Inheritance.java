package io.crossvenue.replication.recovery;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.copy.CopyClient;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.peer.PeerPort;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Lets a newcomer vote without a {@link Recovery}, which would need every other replica of three. After a move it goes on
 * with the life of the replica that left. In a rank that was added, it begins the first life, with the newest log among a
 * majority of the former replicas. Each of the {@link Bequests} goes to one heir, so no life is ever lived twice.
 */
public final class Inheritance {
    /** Lower than any generation that a recovery claims. */
    private static final long FIRST_GENERATION = 1;

    private static final long ANSWER_WITHIN_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long COPY_WITHIN_NS = TimeUnit.SECONDS.toNanos(30);

    private final ReplicaGroup group;
    private final PeerPort port;
    private final CopyClient copies;
    private final Consumer<Bequest> onInherited;
    private final String service;
    private final boolean rankIsNew;
    private final List<Integer> givers;
    private final long heir;
    private final RecoveryRounds rounds;
    private Runnable onLate = () -> {};
    private Loop.Timer patience = () -> {};
    private int failedCopies;
    private boolean asking;
    private boolean abandoned;

    /**
     * What the givers had.
     *
     * @param generation that of the life which the log is from
     * @param mayGoOn false if no witness vouched for the log, or the rank has had a later life. Only a recovery may then use it.
     */
    public record Bequest(ReplicaCopy copy, long generation, boolean mayGoOn) {}

    public Inheritance(
            ReplicaGroup group, PeerPort port, CopyClient copies, Heir title, Consumer<Bequest> onInherited) {
        this.group = group;
        this.port = port;
        this.copies = copies;
        this.onInherited = onInherited;
        List<Integer> former = title.former();
        service = Bequests.service(group, former.size(), group.rank());
        rankIsNew = group.rank() >= former.size();
        givers = rankIsNew ? former : List.of(former.get(group.rank()));
        heir = title.name();
        rounds = new RecoveryRounds(group, router -> 0, new RecoveryRounds.Listener() {
            @Override
            public void heard(DurableState durableState) {}

            @Override
            public void changed() {
                consider();
            }
        });
    }

    /** Runs the task once if the givers are away, slow, or have nothing to give, and still goes on asking them. */
    public void start(Runnable whenLate) {
        onLate = whenLate;
        boolean inReach = givers.stream().filter(port::hears).count() >= needed();
        beLateIn(inReach ? ANSWER_WITHIN_NS : 0);
        rounds.open(port, givers, service);
        ask();
    }

    public void abandon() {
        abandoned = true;
        asking = false;
        patience.cancel();
        rounds.close();
    }

    private int needed() {
        return givers.size() / 2 + 1;
    }

    private void ask() {
        asking = !abandoned;
        rounds.nextRound(heir);
    }

    /** The second round shows that they all counted by the new majority at one moment, which no later restore undoes. */
    private void consider() {
        if (!asking) {
            return;
        }
        NavigableMap<Integer, DurableState> confirmed = rounds.confirmations();
        if (confirmed.size() >= needed()) {
            asking = false;
            take(confirmed);
        } else if (rounds.answers().size() >= needed()) {
            ask();
        }
    }

    private void take(NavigableMap<Integer, DurableState> states) {
        Map.Entry<Integer, DurableState> source = states.entrySet().stream()
                .max(Comparator.comparing(each -> each.getValue().last()))
                .orElseThrow();
        Position newest = source.getValue().last();
        long generation = rankIsNew ? FIRST_GENERATION : source.getValue().generation();
        HardState known = states.values().stream()
                .map(DurableState::hardState)
                .reduce(source.getValue().hardState(), this::merged)
                .withGeneration(group.rank(), generation);
        boolean mayGoOn = known.generation(group.rank()) == generation
                && source.getValue().phase() == DurableState.Phase.VOTING;
        beLateIn(mayGoOn ? COPY_WITHIN_NS : 0);
        copies.fetch(source.getKey(), true, copy -> {
            if (abandoned) {
                return;
            }
            if (copy.isPresent() && !newest.isAfter(copy.get().log().last())) {
                abandon();
                onInherited.accept(new Bequest(copy.get().with(known), generation, mayGoOn));
            } else {
                // Another giver may serve. A recovery would count this replica as a lost disk.
                beLateIn(++failedCopies < givers.size() ? group.timeoutNs() + ANSWER_WITHIN_NS : 0);
                group.loop().schedule(group.timeoutNs(), this::ask);
            }
        });
    }

    private HardState merged(HardState one, HardState other) {
        HardState both =
                one.withVote(Math.max(one.term(), other.term()), group.self()).withLossWarnings(other.lossWarnings());
        for (int rank = 0; rank < other.generations().size(); rank++) {
            both = both.withGeneration(rank, other.generation(rank));
        }
        return both;
    }

    private void beLateIn(long delayNs) {
        patience.cancel();
        patience = group.loop().schedule(delayNs, () -> {
            Runnable once = onLate;
            onLate = () -> {};
            once.run();
        });
    }
}
