package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.AddedShard;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.function.Supplier;

/**
 * An added shard's leader asks shard 0 to open it, once that can refuse no order: it has the desk, it has heard from the
 * venues, and it waits for no operator. It asks again until the desk shows that.
 */
public record ShardOpening(RouterContext context, LeaderTerm term, Ledger committed, Supplier<Placement> placement) {

    private static final long LOOK_NS = 100 * Time.MILLIS;
    private static final long ASK_AGAIN_NS = 1_000 * Time.MILLIS;

    public void start() {
        if (committed.ids().shard() >= context.settings().membership().shards()) {
            look();
        }
    }

    /** It goes on looking, since the desk of a restored cluster may lose the opening. */
    private void look() {
        int shard = committed.ids().shard();
        int open = context.shards(committed.desk()).count();
        ShardPlacement.Added added = placement.get().shard(shard).added();
        boolean due = open == shard && added != null && added.founded() && isReady();
        if (due) {
            context.reviser()
                    .accept(Revision.UPKEEP, new DeskChange.OpenShard(new AddedShard(shard, added.reserved())));
        }
        term.after(due || open > shard ? ASK_AGAIN_NS : LOOK_NS, this::look);
    }

    private boolean isReady() {
        return committed.desk().revision() > 0
                && term.deskCaughtUp()
                && !term.leader.ahead().history().restart().closed()
                && !committed.history().restart().closed()
                && !committed.history().outages().held();
    }
}
