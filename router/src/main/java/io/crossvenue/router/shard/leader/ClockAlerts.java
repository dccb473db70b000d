package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.router.clock.WrongClocks;
import java.util.Map;

/** Raises an alert for each clock that goes wrong. Every router hears all clocks, so one shard's leader is enough. */
public final class ClockAlerts {
    private static final long CHECK_EVERY_NS = 1_000 * Time.MILLIS;

    private final LeaderTerm term;
    private final WrongClocks wrong;
    private Map<Integer, String> raised = Map.of();

    public ClockAlerts(LeaderTerm term, WrongClocks wrong) {
        this.term = term;
        this.wrong = wrong;
    }

    public void start() {
        term.after(CHECK_EVERY_NS, this::check);
    }

    private void check() {
        Map<Integer, String> warnings = wrong.warnings();
        warnings.forEach((router, warning) -> {
            if (!raised.containsKey(router)) {
                term.leader.propose(new ShardCommand.Alert("clocks", warning));
            }
        });
        raised = warnings;
        start();
    }
}
