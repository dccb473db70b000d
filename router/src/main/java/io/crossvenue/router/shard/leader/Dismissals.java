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
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes a flood's refusals final, once its clients keep repeating them. A client must repeat an order in doubt until it
 * has a final answer. Were taking it the only such answer, the repeats would keep the flood going. A dismissal costs a small
 * part of what an order does: see journal/dismissing-repeats.md.
 *
 * <p>First attempts are dismissed too. Their repeats would wait behind all the others in their clients, for up to a minute.
 */
public final class Dismissals {
    /** Dismissed ids age in this many steps for each period of retention. A change of leader loses part of a step. */
    private static final int AGE_STEPS = 1_000;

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

    public void start(CallHandlers handlers) {
        ageLater();
        handlers.on(Call.TurnedAway.class, this::judge);
    }

    private void judge(Caller caller, Call.TurnedAway call) {
        long nowNs = term.nowNs();
        call.keys().forEach(key -> refusals.note(DismissedIds.fingerprint(key), nowNs));
        if (!call.waiting()) {
            caller.tell(verdict(caller, List.of()));
            return;
        }
        // Every key is looked up, since its order may leave memory during the read. The archive's filter spares most
        // the disk.
        lookup.read(
                caller,
                orders -> call.keys().stream()
                        .filter(key -> orders.byKey(key) != null)
                        .collect(Collectors.toSet()),
                (archived, through) -> dismiss(caller, call.keys(), archived));
    }

    /** @param archived those of the keys whose orders the archive has */
    private void dismiss(Caller caller, List<OrderKey> keys, Set<OrderKey> archived) {
        int room = room();
        List<Integer> places = new ArrayList<>();
        List<Long> added = new ArrayList<>();
        for (int place = 0; place < keys.size(); place++) {
            OrderKey key = keys.get(place);
            long fingerprint = DismissedIds.fingerprint(key);
            boolean known = dismissed().has(fingerprint);
            if ((known || added.size() < room)
                    && !inMemory(key)
                    && !archived.contains(key)
                    && !caller.keyMayBeRevoked(key.trader(), committed.desk())) {
                places.add(place);
                if (!known) {
                    added.add(fingerprint);
                }
            }
        }
        if (!added.isEmpty()) {
            host.count(RouterEvent.REPEATS_DISMISSED);
            // As long as an order would be kept. Part of the first step has passed already.
            term.leader.propose(new CancelCommand.DismissIds(added, retentionMicros + ageStepMicros()));
        }
        term.tellWhenCommitted(caller, verdict(caller, places));
    }

    private Notice verdict(Caller caller, List<Integer> places) {
        return new Notice.Dismissed(caller.id(), places, room() > 0 && refusals.overdueAreCommon());
    }

    private int room() {
        return knowsEveryOrder() ? dismissed().room() : 0;
    }

    private DismissedIds dismissed() {
        return term.leader.ahead().cancels().dismissed();
    }

    private boolean inMemory(OrderKey key) {
        return term.leader.ahead().orders().byKey(key) != null;
    }

    /** After a loss of history, an id that is in neither the ledger nor the archive may still have made an order. */
    private boolean knowsEveryOrder() {
        History history = term.leader.ahead().history();
        return !history.restart().closed()
                && !EntryDeadline.mayHaveLostSince(history, term.wallMicros() - retentionMicros);
    }

    private void ageLater() {
        term.after(ageStepMicros() * 1_000, () -> {
            term.leader.propose(new CancelCommand.AgeDismissedIds(ageStepMicros()));
            ageLater();
        });
    }

    private long ageStepMicros() {
        return Math.max(1_000_000, retentionMicros / AGE_STEPS);
    }
}
