package io.crossvenue.router.shard.history;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.history.History;
import io.crossvenue.core.history.HistoryState;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.router.shard.leader.RouterContext;

/** What a shard's desk must show of a loss on another shard before this one reopens. */
final class OtherShardsLoss {

    private OtherShardsLoss() {}

    /** It asks shard 0 for the part that only this shard can know to be due, so call it until it holds. */
    static boolean isOnTheDesk(RouterContext context, Ledger ledger, ShardHealth other) {
        Desk desk = ledger.desk();
        if (other.lostHistory().startsWith(History.LOST)
                && mayPredateAReusedName(context, ledger.history().restart())
                && !desk.hashesInDoubt()
                && !desk.forked()) {
            context.reviser()
                    .accept(
                            Revision.UPKEEP,
                            DeskChange.IfStillAt.guarding(desk.version(), new DeskChange.DoubtHashes()));
            return false;
        }
        return other.lostHistory().isEmpty() || desk.kills().contains(Kill.DESK);
    }

    /** A retired contract's name stays taken for as long as orders are kept. The folders that init made have no age. */
    private static boolean mayPredateAReusedName(RouterContext context, HistoryState.Restart restart) {
        long keptMicros = context.settings().archive().retentionMillis() * 1_000;
        return restart.lastEntryMicros() <= Math.max(0, restart.atMicros() - keptMicros);
    }
}
