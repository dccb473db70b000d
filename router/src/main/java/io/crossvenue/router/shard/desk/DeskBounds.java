package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.ContractRules;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Trader;

/** How far a change may grow the desk. No ledger checks this, so a log replays whatever the bounds have become. */
public final class DeskBounds {
    static final int KEYS_MAX = 100;

    /** A replica tells every front of its stops ten times a second. */
    static final int STOPS_MAX = 500;

    private DeskBounds() {}

    public static void check(Desk desk, DeskChange change) {
        checkRows(
                "contracts",
                desk.contracts().size(),
                DeskChanges.each(change, DeskChange.PutContracts.class)
                        .flatMap(put -> put.contracts().stream())
                        .filter(contract -> desk.contract(contract.name()) == null)
                        .count());
        checkRows(
                "adjustments",
                desk.adjustments().all().size(),
                DeskChanges.each(change, DeskChange.Adjust.class)
                        .flatMap(adjust -> adjust.rows().stream())
                        .filter(adjustment -> !adjustment.isUndo()) // Each has one at most, and a wrong one needs it.
                        .count());
        ContractRules.check(desk, change);
        requireNewBreach(desk, change);
        checkRows(
                "traders",
                desk.traders().size(),
                DeskChanges.each(change, DeskChange.PutTraders.class)
                        .flatMap(put -> put.traders().stream())
                        .filter(trader -> desk.trader(trader.name()) == null)
                        .count());
        DeskChanges.each(change, DeskChange.AddKey.class).forEach(add -> {
            Trader trader = desk.trader(add.trader());
            Refusal.require(
                    trader == null || trader.keyHashes().size() < KEYS_MAX,
                    "a trader may have at most " + KEYS_MAX + " keys; revoke one first");
        });
    }

    static void checkStop(Desk desk, DeskChange change) {
        requireNewBreach(desk, change);
        // Breaches take none of this room. Each must stop another trader, which bounds them.
        long waiting = desk.stops().stream()
                .filter(stop -> !DeskStop.isBreach(stop.change()))
                .count();
        if (waiting >= STOPS_MAX
                && !DeskStop.isBreach(change)
                && !change.equals(new DeskChange.SetKill(Kill.DESK, true))) {
            throw new Refusal(
                    Refusal.Kind.UNAVAILABLE,
                    STOPS_MAX + " kills and revocations already wait for shard 0; the desk's own switch still works");
        }
    }

    /** Every router finds a breach, and one record of it is enough. */
    private static void requireNewBreach(Desk desk, DeskChange change) {
        if (change instanceof DeskChange.BreachLossLimits all
                && all.rows().stream().noneMatch(row -> row.isNewsTo(desk))) {
            throw new Refusal(Refusal.Kind.CONFLICT, "the breaches are already in force, or have been lifted");
        }
    }

    private static void checkRows(String what, int held, long added) {
        Refusal.require(
                added == 0 || held + added <= Desk.ROWS_MAX, "a desk may have at most " + Desk.ROWS_MAX + " " + what);
    }
}
