package io.crossvenue.router.shard;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.lead.HealthCheck;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.Market;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.Archive;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import java.util.List;

/** Takes the fronts' calls for one term, and hands each to the part that answers it. */
final class Service {
    private static final long DESK_POLL_NS = 5 * Time.MILLIS;
    private static final int DESK_POLLS = 1_000;

    final Term term;
    final Lists lists;
    final Upkeep upkeep;

    private final Site site;
    private final Ledger committed;
    private final Market market;
    private final Lookup lookup;
    private final OrderCalls orders;
    private final Intake<Caller> intake;

    Service(Site site, Term term, Ledger committed, Market market, Archive archive) {
        this.site = site;
        this.term = term;
        this.committed = committed;
        this.market = market;
        lookup = new Lookup(site.host(), term, archive);
        orders = new OrderCalls(
                site.host(),
                term,
                committed,
                lookup,
                new EntryDeadline(term, archive, site.settings().archive().retentionMillis()));
        lists = new Lists(site.host(), term, committed, lookup);
        upkeep = new Upkeep(site.settings(), term, committed, archive);
        new Distrust(site, term, committed, lookup).start();
        intake = new Intake<>(term, this::serve, this::shed);
    }

    /** Only new orders queue. A repeat of one that is in memory adds no work, and is never shed. */
    void take(Caller caller) {
        if (caller.ask().call() instanceof Call.Submit submit
                && term.leader.ahead().orders().byKey(submit.key()) == null) {
            intake.offer(caller);
        } else {
            serve(caller);
        }
    }

    private void shed(Caller caller) {
        site.host().count(RouterEvent.OVERLOADED);
        caller.tell(new Notice.Shed(caller.id()));
    }

    private void serve(Caller caller) {
        withDesk(
                caller,
                Math.max(1, caller.ask().deskRevision()),
                () -> lookup.orRefuse(caller, () -> {
                    checkKey(caller);
                    dispatch(caller, caller.ask().call());
                }),
                DESK_POLLS);
    }

    private void dispatch(Caller caller, Call call) {
        long id = caller.id();
        if (call instanceof Call.Submit submit) {
            orders.submit(caller, submit);
        } else if (call instanceof Call.Cancel cancel) {
            orders.cancel(caller, cancel);
        } else if (call instanceof Call.Get get) {
            orders.get(caller, get);
        } else if (call instanceof Call.Amend amend) {
            orders.amend(caller, amend);
        } else if (call instanceof Call.Settle settle) {
            orders.settle(caller, settle);
        } else if (call instanceof Call.Resume resume) {
            orders.resume(caller, resume);
        } else if (call instanceof Call.Newest newest) {
            lists.newest(caller, newest);
        } else if (call instanceof Call.Finished finished) {
            lists.finished(caller, finished);
        } else if (call instanceof Call.Follow follow) {
            lists.follow(caller, follow);
        } else if (call instanceof Call.Unfollow unfollow) {
            lists.unfollow(caller, unfollow);
        } else if (call instanceof Call.ShowBook show) {
            tell(caller, new Notice.BookIs(id, term.leader.book(show.contract(), show.outcome())));
        } else if (call instanceof Call.ShowQuote show) {
            tell(caller, new Notice.QuoteIs(id, term.leader.quote(show.contract(), show.terms())));
        } else if (call instanceof Call.ShowHealth) {
            int router = site.settings().membership().self();
            tell(
                    caller,
                    new Notice.HealthIs(id, HealthCheck.of(committed, term.leader, market, router, term.wallMicros())));
        } else if (call instanceof Call.Revise revise) {
            tell(caller, new Notice.DeskAt(id, upkeep.revise(revise.token(), caller.by(), revise.change())));
        } else {
            int revision = ((Call.AwaitDesk) call).revision();
            withDesk(caller, revision, () -> tell(caller, new Notice.DeskAt(id, revision)), DESK_POLLS);
        }
    }

    /** A front can hear of a new contract or limit a moment before this shard has it. */
    private void withDesk(Caller caller, int revision, Runnable then, int polls) {
        if (committed.desk().revision() >= revision) {
            then.run();
        } else if (polls > 0) {
            term.after(DESK_POLL_NS, () -> withDesk(caller, revision, then, polls - 1));
        } else {
            caller.refuse(new Refusal(Kind.UNAVAILABLE, "the shard has not yet copied the desk's newest revision"));
        }
    }

    /** A router that is cut off from shard 0 must not go on honouring a revoked key. */
    private void checkKey(Caller caller) {
        if (caller.by().isEmpty()) {
            return;
        }
        List<Revision> history = committed.desk().history();
        for (Revision unseen : history.subList(caller.ask().deskRevision(), history.size())) {
            if (mayRevoke(unseen.change(), caller.by())) {
                throw new Refusal(Kind.UNAVAILABLE, "this router has not yet heard of a change to your keys");
            }
        }
    }

    private static boolean mayRevoke(DeskChange change, String trader) {
        return (change instanceof DeskChange.RevokeKey revoke && revoke.trader().equals(trader))
                || (change instanceof DeskChange.PutTraders put
                        && put.traders().stream().anyMatch(each -> each.name().equals(trader)))
                || (change instanceof DeskChange.Together all
                        && all.changes().stream().anyMatch(part -> mayRevoke(part, trader)));
    }

    private void tell(Caller caller, Notice answer) {
        term.whenCommitted(() -> caller.tell(answer));
    }
}
