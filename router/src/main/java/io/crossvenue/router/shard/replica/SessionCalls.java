package io.crossvenue.router.shard.replica;

import io.crossvenue.core.ledger.SessionCommand;
import io.crossvenue.core.session.FixSessions;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.leader.CallHandlers;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;

/** Answers the calls by which fronts keep traders' FIX sessions on shard 0. */
record SessionCalls(RouterContext context, LeaderTerm term) {
    void addTo(CallHandlers handlers) {
        handlers.on(Call.OpenSession.class, this::open);
        handlers.on(Call.SaveSessions.class, this::save);
        handlers.on(Call.ShowEpoch.class, this::show);
        handlers.on(Call.RecallEpoch.class, this::recall);
    }

    private void open(Caller caller, Call.OpenSession open) {
        context.lastWord(caller).checkAge(); // Its engine may be on another connection by now.
        SessionEpoch epoch = term.leader.ahead().epochs().next(open.id(), term.wallMicros());
        Notice was = new Notice.SessionWas(caller.id(), term.leader.ahead().session(open.id()), epoch);
        term.leader.propose(new SessionCommand.RaiseEpoch(epoch));
        term.leader.propose(new SessionCommand.OpenSession(open.id(), open.connection(), open.reset()));
        term.leader.propose(new SessionCommand.MakeRoomForSessions(open.id().trader()));
        term.tellWhenCommitted(caller, was);
    }

    private void show(Caller caller, Call.ShowEpoch show) {
        term.tellWhenCommitted(
                caller,
                new Notice.EpochIs(caller.id(), term.leader.ahead().epochs().lastLogon(show.id())));
    }

    private void recall(Caller caller, Call.RecallEpoch recall) {
        term.leader.propose(new SessionCommand.RaiseEpoch(recall.epoch()));
        term.leader.propose(
                new SessionCommand.MakeRoomForSessions(recall.epoch().session().trader()));
        term.tellWhenCommitted(caller, new Notice.Saved(caller.id()));
    }

    private void save(Caller caller, Call.SaveSessions save) {
        term.leader.propose(new SessionCommand.SaveSessions(save.sessions()));
        term.tellWhenCommitted(
                caller,
                new Notice.SessionsSaved(
                        caller.id(),
                        term.leader.ahead().displaced(save.sessions()),
                        FixSessions.takenOver(save.sessions(), term.leader.ahead()::session),
                        term.leader.ahead().epochs().notAlone(save.sessions())));
    }
}
