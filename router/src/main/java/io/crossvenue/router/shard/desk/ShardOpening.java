package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.AddedShard;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.SessionCommand;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.LeaseKeeper;
import io.crossvenue.router.shard.leader.RouterContext;

/**
 * An added shard's leader asks shard 0 to open it, once that can refuse no order: it has the desk and a briefing, it has
 * heard from the venues, and it waits for no operator. It asks again until the desk shows that.
 */
public record ShardOpening(RouterContext context, LeaderTerm term, Ledger committed, LeaseKeeper leases) {

    private static final long LOOK_NS = 100 * Time.MILLIS;
    private static final long LOOK_WHILE_OPEN_NS = 1_000 * Time.MILLIS;

    public void start() {
        if (committed.ids().shard() >= context.settings().membership().shards()) {
            term.after(LOOK_NS, () -> look(false));
        }
    }

    /** It goes on looking, since a restored cluster's desk may lose the opening. */
    private void look(boolean asked) {
        int shard = committed.ids().shard();
        ShardPlacement.Added added = context.growth().placement().shard(shard).added();
        boolean due = openShards() == shard && added != null && added.founded() && isReady();
        if (due && added != null) {
            DeskChange open = new DeskChange.OpenShard(new AddedShard(shard, added.reserved()));
            getBriefed(() -> context.reviser().accept(Revision.UPKEEP, open));
        } else if (asked && openShards() > shard) {
            getBriefed(() -> {}); // For the leases that began or were renewed meanwhile.
        }
        term.after(openShards() > shard ? LOOK_WHILE_OPEN_NS : LOOK_NS, () -> look(due));
    }

    private void getBriefed(Runnable then) {
        context.growth()
                .briefing(
                        committed.ids().shard(),
                        briefing -> term.execute(() -> {
                            leases.adopt(briefing.leases());
                            briefing.logons().stream()
                                    .filter(logon ->
                                            term.leader.ahead().epochs().isLater(logon))
                                    .forEach(logon -> term.leader.propose(new SessionCommand.RaiseEpoch(logon)));
                            term.whenCommitted(then);
                        }));
    }

    private int openShards() {
        return context.shards(committed.desk()).count();
    }

    private boolean isReady() {
        return committed.desk().revision() > 0
                && term.deskCaughtUp()
                && !term.leader.ahead().history().restart().closed()
                && !committed.history().restart().closed()
                && !committed.history().outages().held();
    }
}
