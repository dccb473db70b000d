package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settles the shards of contracts that are about to be saved. A new one that names none goes to the unreserved shard with
 * the fewest contracts that have no result yet.
 */
public final class ShardChooser {

    private final Shards shards;

    /** By shard. They are counted when first needed, since that reads the whole desk. */
    private int @Nullable [] contracts;

    private ShardChooser(Shards shards) {
        this.shards = shards;
    }

    /** Throws a {@link Refusal} if one of them names a shard that does not exist, or that is not its own. */
    public static List<Contract> place(Shards shards, List<Contract> edited) {
        ShardChooser chooser = new ShardChooser(shards);
        return edited.stream().map(chooser::place).toList();
    }

    /** Throws a {@link Refusal} if the contract names a shard that cannot take it. */
    public static void requireOpen(Shards shards, Contract contract) {
        Refusal.require(
                contract.shard() == null || contract.shard() < shards.count(),
                contract.name() + " names shard " + contract.shard() + ", and the last shard is " + (shards.count() - 1)
                        + "; 'admin add-shard' adds one");
    }

    private Contract place(Contract next) {
        Contract old = shards.desk().contract(next.name());
        if (old != null) {
            if (shards.of(next) != shards.of(old)) {
                throw new Refusal(
                        Refusal.Kind.CONFLICT,
                        old.name() + " trades on shard " + shards.of(old) + ", and a contract cannot move");
            }
            return next.onShard(old.shard());
        }
        requireOpen(shards, next);
        int[] held = counted();
        int shard = next.shard() != null ? next.shard() : emptiest(held);
        held[shard]++;
        return next.onShard(shard);
    }

    private int emptiest(int[] held) {
        int best = 0;
        for (int shard = 1; shard < held.length; shard++) {
            best = held[shard] < held[best] && !shards.isReserved(shard) ? shard : best;
        }
        return best;
    }

    private int[] counted() {
        if (contracts == null) {
            int[] held = new int[shards.count()];
            Desk desk = shards.desk();
            for (Contract contract : desk.contracts()) {
                held[shards.of(contract)] +=
                        desk.ends().resolution(contract.name()).isEmpty() ? 1 : 0;
            }
            contracts = held;
        }
        return contracts;
    }
}
