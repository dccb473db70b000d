package io.crossvenue.router.shard.replica;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.gateway.VenueFunds;
import io.crossvenue.core.history.History;
import io.crossvenue.core.lead.HealthCheck;
import io.crossvenue.core.lead.UnheardFills;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.Market;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.leader.CallHandlers;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import io.crossvenue.router.shard.reads.SharedConfirmations;
import java.util.Map;
import java.util.TreeMap;

/** Answers the calls about the shard as a whole: how far it has committed, its health, and its wait for a venue. */
record ShardCalls(
        RouterContext context, LeaderTerm term, Ledger committed, Market market, SharedConfirmations confirmations) {
    void addTo(CallHandlers handlers) {
        handlers.on(Call.ReadIndex.class, (caller, read) -> readIndex(caller));
        handlers.on(Call.ShowHealth.class, (caller, show) -> showHealth(caller));
        handlers.on(Call.CheckHeard.class, this::checkHeard);
        handlers.on(Call.ShowBalances.class, (caller, show) -> showBalances(caller));
        handlers.on(Call.Waive.class, this::waive);
    }

    private void readIndex(Caller caller) {
        confirmations.whenConfirmed(() -> caller.tell(new Notice.Confirmed(
                caller.id(), committed.version(), committed.desk().version())));
    }

    private void showHealth(Caller caller) {
        int router = context.settings().membership().self();
        // A leader that has been replaced would show old switches as current.
        confirmations.whenConfirmed(() -> term.tellWhenCommitted(
                caller,
                new Notice.HealthIs(
                        caller.id(), HealthCheck.of(committed, term.leader, market, router, term.wallMicros()))));
    }

    private void checkHeard(Caller caller, Call.CheckHeard check) {
        confirmations.whenConfirmed(() -> UnheardFills.before(
                        check.beforeMicros(), check.owner(), term.leader, term.wallMicros())
                .ifPresentOrElse(caller::refuse, () -> term.tellWhenCommitted(caller, new Notice.Saved(caller.id()))));
    }

    private void showBalances(Caller caller) {
        Map<String, VenueFunds.Balance> balances = new TreeMap<>();
        committed
                .desk()
                .venues()
                .forEach(venue -> balances.computeIfAbsent(
                        venue.name(), name -> term.leader.gateway(name).funds().reported()));
        caller.tell(new Notice.BalancesAre(caller.id(), balances));
    }

    private void waive(Caller caller, Call.Waive waive) {
        context.lastWord(caller).checkAge();
        History history = term.leader.ahead().history();
        if (waive.nothingRestored()
                && history.loss().startsWith(History.LOST)
                && history.lastLossMicros() >= history.restart().atMicros()) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    "history has been found lost since the last start, so waive without saying that nothing was restored");
        }
        term.leader.propose(new HistoryCommand.Waive(waive.venue(), caller.by(), waive.nothingRestored()));
        term.tellWhenCommitted(caller, new Notice.Saved(caller.id()));
    }
}
