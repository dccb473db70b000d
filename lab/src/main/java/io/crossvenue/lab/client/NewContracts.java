package io.crossvenue.lab.client;

import io.crossvenue.lab.scenario.NewShard;
import io.crossvenue.lab.scenario.Scenario;

/** Which of the contracts that events list the traders have seen. Nobody sends an order for one before that. */
final class NewContracts {

    private static final long LOOK_NS = 200_000_000;

    private final TradingFloor floor;
    private final int trader;

    /** Contracts are listed in the order of their numbers. */
    private int listed;

    NewContracts(TradingFloor floor, Scenario scenario, int trader) {
        this.floor = floor;
        this.trader = trader;
        listed = scenario.contracts();
    }

    boolean isListed(String contract) {
        return Scenario.contractNumber(contract) < listed;
    }

    /** A book is served before the venues have filled it, so the traders start a look later. */
    void watch(NewShard added, int turn) {
        int end = added.firstContract() + added.contracts();
        if (listed < end) {
            floor.dialer().readBook(turn % floor.routers(), trader, Scenario.contractName(end - 1), served -> {
                if (served) {
                    floor.later(LOOK_NS, () -> listed = Math.max(listed, end));
                }
            });
            floor.later(LOOK_NS, () -> watch(added, turn + 1));
        }
    }
}
