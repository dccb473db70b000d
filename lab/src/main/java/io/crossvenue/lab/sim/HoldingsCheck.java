package io.crossvenue.lab.sim;

import io.crossvenue.core.order.Holding;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.router.archive.OrderStore;

/** Checks that an archive has no holding. Only orders from before an upgrade make one, and a simulated cluster has none. */
final class HoldingsCheck {
    private HoldingsCheck() {}

    static void inspect(String router, OrderStore store, Violations violations) {
        store.holders((trader, contract) -> {
            Holding held = store.holding(trader, contract);
            if (held.netYes() != 0) {
                violations.add(
                        "diverged",
                        router + " has " + held + " for " + trader + " in " + contract + ", which no order explains");
            }
        });
    }
}
