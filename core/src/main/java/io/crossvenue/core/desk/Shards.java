package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderIds;
import org.jspecify.annotations.Nullable;

/**
 * The shards that can take contracts, and which has each contract, by one version of the desk.
 *
 * @param founding how many the cluster was made with. A contract that names no shard is hashed over these.
 */
public record Shards(int founding, Desk desk) {

    public static final int UNKNOWN = -1;

    public int count() {
        return founding + desk.addedShards().size();
    }

    public boolean isReserved(int shard) {
        return shard >= founding && desk.addedShards().get(shard - founding).reserved();
    }

    public int of(Contract contract) {
        return of(contract, founding);
    }

    public static int of(Contract contract, int founding) {
        return of(contract.name(), contract.shard(), founding);
    }

    public static int of(Retired retired, int founding) {
        return of(retired.contract(), retired.shard(), founding);
    }

    /** A retired contract keeps its shard while its name is taken. Any other name gives {@link #UNKNOWN}. */
    public int find(String name) {
        Contract contract = desk.contract(name);
        if (contract != null) {
            return of(contract);
        }
        Retired retired = desk.ends().retired(name);
        return retired == null ? UNKNOWN : of(retired, founding);
    }

    /** As {@link #find}, but an unknown name has a shard too, which answers for it. */
    public int of(String name) {
        int shard = find(name);
        return shard == UNKNOWN ? of(name, null, founding) : shard;
    }

    /** For a request that reached the wrong shard, as one can that races with its contract's listing. */
    public static Refusal elsewhere(String contract, int shard) {
        return new Refusal(Refusal.Kind.UNAVAILABLE, contract + " trades on shard " + shard + "; repeat the request");
    }

    private static int of(String name, @Nullable Integer stated, int founding) {
        return stated != null ? stated : OrderIds.shardOfContract(name, founding);
    }
}
