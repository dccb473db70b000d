package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.position.AfterPicks;
import io.crossvenue.core.position.Renaming;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.OwnKill;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.HashMap;
import java.util.Map;

/** Keeps a contract's kill switch on while this shard holds some of it that the contract's own shard cannot count. */
public final class UncountedPositions {
    private static final long LOOK_EVERY_NS = 100 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Ledger committed;

    /** When each switch was found to be off. */
    private Map<Kill, Long> offMicros = Map.of();

    public UncountedPositions(RouterContext context, LeaderTerm term, Ledger committed) {
        this.context = context;
        this.term = term;
        this.committed = committed;
    }

    public void start() {
        term.whenCommitted(this::look);
    }

    private void look() {
        Map<Kill, Long> off = new HashMap<>();
        for (AfterPicks.Renamed held : new Renaming(committed.positions()).uncounted(committed.desk())) {
            Kill kill = new Kill(Kill.Scope.CONTRACT, held.contract());
            if (!committed.desk().kills().contains(kill)) {
                if (!offMicros.containsKey(kill)) {
                    term.leader.propose(new ShardCommand.Alert(
                            DeskCopies.AUTHOR,
                            held.describeUncounted(committed.ids().shard())));
                }
                off.put(kill, offMicros.getOrDefault(kill, term.wallMicros()));
            }
        }
        off.forEach((kill, foundMicros) -> OwnKill.turnOn(context, term, committed, kill, foundMicros));
        offMicros = off;
        term.after(LOOK_EVERY_NS, this::look);
    }
}
