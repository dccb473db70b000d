package io.crossvenue.venue.engine;

import io.crossvenue.venue.child.Fill;
import io.crossvenue.venue.child.History;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.VenueBranch;
import io.crossvenue.wire.orders.Dialect;
import io.crossvenue.wire.orders.Reply;
import io.crossvenue.wire.orders.Reply.Reason;
import io.crossvenue.wire.orders.Reply.State;
import io.crossvenue.wire.orders.ReplyWriter.Terms;
import io.crossvenue.wire.orders.Request;
import java.util.ArrayList;
import java.util.List;

/** Answers status queries. Unless the venue is ordered, it knows only what had happened {@code statusLagMs} ago. */
public final class StatusStore {
    private final Context context;
    private final Engine engine;
    private final Recorder recorder;

    public StatusStore(Context context, Engine engine, Recorder recorder) {
        this.context = context;
        this.engine = engine;
        this.recorder = recorder;
    }

    /** The answer's pages. */
    public List<Report> answer(Request.Query query) {
        recorder.query(query.id(), Reason.NONE);
        long now = context.clock().seal();
        long asOf =
                context.ordered() ? now : now - Math.round(context.settings().statusLagMs() * 1000);
        History history = engine.history(query.id());
        State state = history == null ? State.NOT_FOUND : history.stateAsOf(asOf);
        List<Fill> fills = history == null ? List.of() : history.fillsAsOf(asOf);
        long filled = fills.stream().mapToLong(Fill::size).sum();
        Terms terms = new Terms(query.symbol(), query.buy(), history == null ? 0 : history.size());

        List<Report> pages = new ArrayList<>();
        for (int from = 0; from == 0 || from < fills.size(); from += Dialect.FILLS_PER_ANSWER) {
            List<Reply.Trade> trades =
                    fills.subList(from, Math.min(fills.size(), from + Dialect.FILLS_PER_ANSWER)).stream()
                            .map(fill -> fill.asTrade(context.config().name()))
                            .toList();
            pages.add(
                    new Report(new Reply.Status(query.id(), now, query.queryId(), asOf, state, filled, trades), terms));
        }
        if (pages.size() > 1) {
            context.host().count(VenueBranch.ANSWER_PAGED);
        }
        return pages;
    }

    public Report refuse(Request.Query query, Reason reason) {
        recorder.query(query.id(), reason);
        Reply refusal = new Reply.QueryRefused(query.id(), context.clock().now(), query.queryId(), reason);
        return new Report(refusal, new Terms(query.symbol(), query.buy(), 0));
    }
}
