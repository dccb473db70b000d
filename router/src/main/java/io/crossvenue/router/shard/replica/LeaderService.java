package io.crossvenue.router.shard.replica;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.lead.HealthCheck;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.Relisting;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.session.RefusedNames;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.Archive;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.desk.DeskKeeper;
import io.crossvenue.router.shard.history.HistoryCheck;
import io.crossvenue.router.shard.leader.ArchiveLookup;
import io.crossvenue.router.shard.leader.ClockAlerts;
import io.crossvenue.router.shard.leader.EntryDeadline;
import io.crossvenue.router.shard.leader.Housekeeping;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.OrderHandler;
import io.crossvenue.router.shard.leader.OrderQueue;
import io.crossvenue.router.shard.leader.Quarantines;
import io.crossvenue.router.shard.leader.RouterContext;
import io.crossvenue.router.shard.reads.CommittedLedger;
import io.crossvenue.router.shard.reads.SharedConfirmations;
import java.util.function.Predicate;

/** Takes the fronts' calls for one term, and hands each to the part that answers it. */
final class LeaderService {
    private static final long DESK_POLL_NS = 5 * Time.MILLIS;
    private static final int DESK_POLLS = 1_000;

    final LeaderTerm term;
    final HistoryCheck history;
    final DeskKeeper desk;

    private final RouterContext context;
    private final Ledger committed;
    private final Market market;
    private final ArchiveLookup lookup;
    private final OrderHandler orders;
    private final OrderQueue<Caller> queue;
    private final SharedConfirmations confirmations;

    LeaderService(RouterContext context, LeaderTerm term, Ledger committed, Market market, Archive archive) {
        this.context = context;
        this.term = term;
        this.committed = committed;
        this.market = market;
        lookup = new ArchiveLookup(context.host(), term, archive);
        orders = new OrderHandler(
                context,
                term,
                new CommittedLedger(() -> committed),
                lookup,
                new EntryDeadline(term, archive, context.settings().archive().retentionMillis()));
        new Housekeeping(context.settings(), term, committed, archive).start();
        if (committed.ids().shard() == 0) {
            new ClockAlerts(term, context.clock().wrong()).start();
        }
        desk = new DeskKeeper(context, term);
        history = new HistoryCheck(context, term, committed, lookup);
        new Quarantines(context, term, committed, lookup, history::unknownChild).start();
        queue = new OrderQueue<>(term, context.settings().answers().queue(), term.reports::lastedNs, new Queued());
        confirmations = new SharedConfirmations(term, term::whenConfirmed);
        // Only then are this term's versions above those of any history that was lost.
        term.whenCommitted(confirmations::start);
    }

    void take(Caller caller) {
        if (helpsCatchUp(caller)) {
            serve(caller);
        } else {
            term.absence.whenCaughtUp(() -> admit(caller));
        }
    }

    /** Such a call rests on nobody's key. */
    private boolean helpsCatchUp(Caller caller) {
        Call call = caller.envelope().call();
        return call instanceof Call.ShowHealth
                || call instanceof Call.AwaitDesk
                || (call instanceof Call.TakeStop take && take.relayed())
                || ((call instanceof Call.Revise || call instanceof Call.StageDesk)
                        && committed.desk().trader(caller.by()) == null);
    }

    /** Only new orders queue. A repeat of one that is in memory adds no work, and is never shed. */
    private void admit(Caller caller) {
        if (caller.envelope().call() instanceof Call.Submit submit
                && term.leader.ahead().orders().byKey(submit.key()) == null) {
            if (history.reopening().closed()) {
                history.reopening().await(caller, () -> take(caller));
            } else {
                queue.offer(submit.key().trader(), caller);
            }
        } else if (caller.envelope().call() instanceof Call.SetTombstone
                && history.reopening().closed()) {
            history.reopening().await(caller, () -> take(caller));
        } else {
            serve(caller);
        }
    }

    private final class Queued implements OrderQueue.Outcomes<Caller> {
        @Override
        public void admit(Caller caller) {
            serve(caller);
        }

        @Override
        public void shed(Caller caller) {
            context.host().count(RouterEvent.OVERLOADED);
            caller.tell(new Notice.Shed(caller.id()));
        }

        @Override
        public void timeOut(Caller caller) {
            context.host().count(RouterEvent.QUEUED_TOO_LONG);
            caller.refuse(new Refusal(Kind.UNAVAILABLE, "the shard's leader is behind; try again shortly"));
        }
    }

    private void serve(Caller caller) {
        // This shard may be unable to catch up, for the very reason that a stop has come straight to it.
        boolean urgent = caller.envelope().call() instanceof Call.TakeStop
                && committed.ids().shard() != 0;
        withDesk(
                caller,
                own -> urgent
                        || (own.revision() > 0
                                && own.past().supersedes(caller.envelope().desk())),
                () -> lookup.orRefuse(caller, () -> {
                    caller.checkKey(committed.desk());
                    dispatch(caller, caller.envelope().call());
                }),
                DESK_POLLS);
    }

    private void dispatch(Caller caller, Call call) {
        long id = caller.id();
        if (call instanceof Call.Submit submit) {
            orders.submit(caller, submit);
        } else if (call instanceof Call.SetTombstone tombstone) {
            orders.setTombstone(caller, tombstone);
        } else if (call instanceof Call.Cancel cancel) {
            term.hurry();
            orders.cancel(caller, cancel);
        } else if (call instanceof Call.ReadIndex) {
            confirmations.whenConfirmed(() -> caller.tell(new Notice.Confirmed(
                    id, committed.version(), committed.desk().version())));
        } else if (call instanceof Call.Amend amend) {
            orders.amend(caller, amend);
        } else if (call instanceof Call.SettleByHand settle) {
            orders.settleByHand(caller, settle);
        } else if (call instanceof Call.Resume resume) {
            orders.resume(caller, resume);
        } else if (call instanceof Call.Waive waive) {
            context.lastWord(caller).checkAge();
            term.leader.propose(new Command.Waive(waive.venue(), caller.by()));
            tell(caller, new Notice.Saved(id));
        } else if (call instanceof Call.OpenSession open) {
            context.lastWord(caller).checkAge(); // Its engine may be on another connection by now.
            Notice was = new Notice.SessionWas(id, term.leader.ahead().session(open.id()));
            term.leader.propose(new Command.OpenSession(open.id(), open.connection(), open.reset()));
            tell(caller, was);
        } else if (call instanceof Call.SaveSessions save) {
            term.leader.propose(new Command.SaveSessions(save.sessions()));
            tell(caller, new Notice.SessionsSaved(id, term.leader.ahead().displaced(save.sessions())));
        } else if (call instanceof Call.SaveRefusedNames save) {
            term.leader.propose(new Command.SaveRefusedNames(save.names()));
            tell(caller, new Notice.Saved(id));
        } else if (call instanceof Call.ShowRefusedName show) {
            confirmations.whenConfirmed(() -> {
                RefusedNames.Name name = term.leader.ahead().refusedNames().get(show.key());
                tell(
                        caller,
                        name == null
                                ? new Notice.Refused(id, Kind.NOT_FOUND, "unknown order")
                                : new Notice.NameIs(id, name));
            });
        } else if (call instanceof Call.ShowQuote show) {
            orders.quote(caller, show);
        } else if (call instanceof Call.ShowHealth) {
            int router = context.settings().membership().self();
            // A leader that has been replaced would show old switches as current.
            confirmations.whenConfirmed(() -> tell(
                    caller,
                    new Notice.HealthIs(
                            id, HealthCheck.of(committed, term.leader, market, router, term.wallMicros()))));
        } else if (call instanceof Call.Revise revise) {
            term.hurry(); // It may be a kill switch.
            tell(
                    caller,
                    new Notice.DeskAt(
                            id, desk.revise(revise.token(), caller.by(), revise.change(), context.lastWord(caller))));
        } else if (call instanceof Call.TakeStop take) {
            term.hurry();
            desk.take(take, context.lastWord(caller));
            tellDesk(caller);
        } else if (call instanceof Call.StageDesk stage) {
            context.lastWord(caller).checkAge();
            desk.stage(stage.token(), stage.index(), stage.slice());
            tellDesk(caller);
        } else if (call instanceof Call.CheckListings check) {
            Relisting.check(term.leader.ahead(), check.contracts());
            tellDesk(caller);
        } else if (call instanceof Call.ShowDesk) {
            confirmations.whenConfirmed(
                    () -> caller.tell(new Notice.DeskAt(id, committed.desk().version())));
        } else {
            DeskVersion awaited = ((Call.AwaitDesk) call).version();
            withDesk(caller, own -> own.past().includes(awaited), () -> tellDesk(caller), DESK_POLLS);
        }
    }

    /** A front can hear of a new contract or limit a moment before this shard has it. */
    private void withDesk(Caller caller, Predicate<Desk> recent, Runnable then, int polls) {
        if (caller.gone()) {
            context.host().count(RouterEvent.ABANDONED_CALL_DROPPED);
        } else if (recent.test(committed.desk())) {
            then.run();
        } else if (polls > 0) {
            term.after(DESK_POLL_NS, () -> withDesk(caller, recent, then, polls - 1));
        } else {
            caller.refuse(new Refusal(Kind.UNAVAILABLE, "the shard has not yet copied the desk's newest revision"));
        }
    }

    private void tellDesk(Caller caller) {
        tell(caller, new Notice.DeskAt(caller.id(), committed.desk().version()));
    }

    private void tell(Caller caller, Notice answer) {
        term.whenCommitted(() -> caller.tell(answer));
    }
}
