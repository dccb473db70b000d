package io.crossvenue.router.shard.leader;

import io.crossvenue.core.cancel.DismissedIds;
import io.crossvenue.core.history.History;
import io.crossvenue.core.ledger.CancelCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.platform.Host;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses for good the submits that a flood has been refusing for seconds. A client must repeat an order in doubt until it
 * has a final answer. Were taking it the only such answer, the repeats would keep the flood going. A dismissal costs a small
 * part of what an order does: see journal/dismissing-repeats.md.
 */
public final class Dismissals {
    /** Ids are forgotten in this many steps for each period of retention. */
    private static final int GENERATIONS = 4;

    private final Host host;
    private final LeaderTerm term;
    private final Ledger committed;
    private final ArchiveLookup lookup;
    private final long retentionMicros;
    private final FirstRefusals refusals;

    public Dismissals(RouterContext context, LeaderTerm term, Ledger committed, ArchiveLookup lookup) {
        host = context.host();
        this.term = term;
        this.committed = committed;
        this.lookup = lookup;
        refusals = new FirstRefusals(context.settings().answers().queue().dismissAfterMillis());
        retentionMicros = context.settings().archive().retentionMillis() * 1_000;
    }

    public void addTo(CallHandlers handlers) {
        handlers.on(Call.TurnedAway.class, this::judge);
    }

    private void judge(Caller caller, Call.TurnedAway call) {
        DismissedIds earlier = term.leader.ahead().cancels().dismissed();
        int room = knowsEveryOrder() ? earlier.room() : 0;
        long nowNs = term.nowNs();
        List<Integer> places = new ArrayList<>();
        List<Long> added = new ArrayList<>();
        for (int place = 0; place < call.keys().size(); place++) {
            OrderKey key = call.keys().get(place);
            long fingerprint = DismissedIds.fingerprint(key);
            boolean known = earlier.has(fingerprint);
            boolean due = known || (refusals.isOverdue(fingerprint, nowNs) && added.size() < room);
            if (due && madeNoOrder(key) && !caller.keyMayBeRevoked(key.trader(), committed.desk())) {
                places.add(place);
                if (!known) {
                    added.add(fingerprint);
                }
            }
        }
        boolean common = room > 0 && refusals.overdueAreCommon();
        if (places.isEmpty() || !call.waiting()) {
            caller.tell(new Notice.Dismissed(caller.id(), List.of(), common));
            return;
        }
        if (!added.isEmpty()) {
            host.count(RouterEvent.REPEATS_DISMISSED);
            term.leader.propose(new CancelCommand.DismissIds(added, keptUntilMicros()));
        }
        term.tellWhenCommitted(caller, new Notice.Dismissed(caller.id(), places, common));
    }

    /** After a loss of history, an id that is in neither the ledger nor the archive may still have made an order. */
    private boolean knowsEveryOrder() {
        History history = term.leader.ahead().history();
        return !history.restart().closed()
                && !EntryDeadline.mayHaveLostSince(history, term.wallMicros() - retentionMicros);
    }

    /** It reads no disk, so it is false for a few ids that made none. Those go on being refused until they are taken. */
    private boolean madeNoOrder(OrderKey key) {
        return term.leader.ahead().orders().byKey(key) == null && lookup.surelyNew(key) != null;
    }

    /** At least as long as the repeat of an order that did enter is recognised. */
    private long keptUntilMicros() {
        long stepMicros = Math.max(1, retentionMicros / GENERATIONS);
        return ((term.wallMicros() + retentionMicros) / stepMicros + 1) * stepMicros;
    }
}
