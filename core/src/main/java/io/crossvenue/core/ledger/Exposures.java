package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One trader's {@link Exposure} in each contract. A copy shares all with its original until either changes it, so a new
 * leader neither copies the sums of a large book nor works them out again while orders wait.
 */
final class Exposures {
    private Map<String, Exposure> byContract = new HashMap<>();
    private boolean mapShared;
    /** Marks the sums that no copy shares. */
    private Object owner = new Object();

    Exposures copy() {
        Exposures copy = new Exposures();
        copy.byContract = byContract;
        copy.mapShared = true;
        mapShared = true;
        owner = new Object();
        return copy;
    }

    /** See {@link Exposure#most(Side, long)}. */
    long most(String contract, Side side, long throughVersion) {
        Exposure exposure = byContract.get(contract);
        return exposure == null ? 0 : exposure.most(side, throughVersion);
    }

    void put(@Nullable Order old, Order next) {
        change(next.key().contract(), exposure -> {
            if (old != null) {
                exposure.remove(old);
            }
            exposure.add(next);
        });
    }

    void evict(String contract, long version) {
        if (byContract.containsKey(contract)) {
            change(contract, exposure -> exposure.removeFinished(version));
        }
    }

    private void change(String contract, Consumer<Exposure> change) {
        if (mapShared) {
            byContract = new HashMap<>(byContract);
            mapShared = false;
        }
        Exposure known = byContract.get(contract);
        Exposure own = known == null ? new Exposure(owner) : known.ownedBy(owner);
        change.accept(own);
        if (own.isEmpty()) {
            byContract.remove(contract);
        } else if (!own.equals(known)) {
            byContract.put(contract, own);
        }
    }
}
