package io.crossvenue.router.legacy;

import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.order.Holding;
import io.crossvenue.router.shard.leader.ArchiveLookup;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.util.List;

/** After an upgrade, carries the net sizes that the archive holds into the ledger's positions, a page at a time. */
public final class PositionCarrier {
    private static final long RETRY_NS = 200 * Time.MILLIS;

    private final LeaderTerm term;
    private final ArchiveLookup lookup;

    public PositionCarrier(LeaderTerm term, ArchiveLookup lookup) {
        this.term = term;
        this.lookup = lookup;
    }

    public void start() {
        if (!term.leader.ahead().positions().complete()) {
            carryAfter("", "");
        }
    }

    private void carryAfter(String trader, String contract) {
        lookup.read(
                orders -> orders.holdingsAfter(trader, contract),
                this::carry,
                busy -> term.after(RETRY_NS, () -> carryAfter(trader, contract)));
    }

    private void carry(List<Holding.Named> page, long through) {
        term.leader.propose(new PositionCommand.CarryPositions(through, page, page.isEmpty()));
        if (!page.isEmpty()) {
            Holding.Named last = page.get(page.size() - 1);
            term.whenCommitted(() -> carryAfter(last.trader(), last.contract()));
        }
    }
}
