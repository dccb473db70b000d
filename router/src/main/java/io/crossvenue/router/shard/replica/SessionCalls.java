package io.crossvenue.router.shard.replica;

import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.ledger.SessionCommand;
import io.crossvenue.core.session.RefusedNames;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.leader.CallHandlers;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import io.crossvenue.router.shard.reads.SharedConfirmations;

/** Answers the calls by which fronts keep traders' FIX sessions on shard 0. */
record SessionCalls(RouterContext context, LeaderTerm term, SharedConfirmations confirmations) {
    void addTo(CallHandlers handlers) {
        handlers.on(Call.OpenSession.class, this::open);
        handlers.on(Call.SaveSessions.class, this::save);
        handlers.on(Call.SaveRefusedNames.class, this::saveRefusedNames);
        handlers.on(Call.ShowRefusedName.class, this::showRefusedName);
    }

    private void open(Caller caller, Call.OpenSession open) {
        context.lastWord(caller).checkAge(); // Its engine may be on another connection by now.
        Notice was = new Notice.SessionWas(caller.id(), term.leader.ahead().session(open.id()));
        term.leader.propose(new SessionCommand.OpenSession(open.id(), open.connection(), open.reset()));
        term.tellWhenCommitted(caller, was);
    }

    private void save(Caller caller, Call.SaveSessions save) {
        term.leader.propose(new SessionCommand.SaveSessions(save.sessions()));
        term.tellWhenCommitted(
                caller,
                new Notice.SessionsSaved(caller.id(), term.leader.ahead().displaced(save.sessions())));
    }

    private void saveRefusedNames(Caller caller, Call.SaveRefusedNames save) {
        term.leader.propose(new SessionCommand.SaveRefusedNames(save.names()));
        term.tellWhenCommitted(caller, new Notice.Saved(caller.id()));
    }

    private void showRefusedName(Caller caller, Call.ShowRefusedName show) {
        confirmations.whenConfirmed(() -> {
            RefusedNames.Name name = term.leader.ahead().refusedNames().get(show.key());
            term.tellWhenCommitted(
                    caller,
                    name == null
                            ? new Notice.Refused(caller.id(), RefusalCode.NOT_FOUND, "unknown order")
                            : new Notice.NameIs(caller.id(), name));
        });
    }
}
