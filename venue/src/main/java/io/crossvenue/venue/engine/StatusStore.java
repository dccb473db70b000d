package io.crossvenue.venue.engine;

import io.crossvenue.venue.child.ChildHistory;
import io.crossvenue.venue.child.ChildTimeline;
import io.crossvenue.venue.child.CorrectionLog;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.child.VenueFill;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.VenueBranch;
import io.crossvenue.venuefix.orders.Dialect;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Reply.State;
import io.crossvenue.venuefix.orders.ReplyWriter.Terms;
import io.crossvenue.venuefix.orders.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Answers status queries. Unless the venue is ordered, it knows only what had happened {@code statusLagMs} ago. */
public final class StatusStore {
    private static final Terms NO_TERMS = new Terms("", false, 0);

    private final Context context;
    private final Engine engine;
    private final Recorder recorder;

    public StatusStore(Context context, Engine engine, Recorder recorder) {
        this.context = context;
        this.engine = engine;
        this.recorder = recorder;
    }

    /** The answer's pages. */
    public List<EngineReport> answer(Request.Query query) {
        recorder.query(query.id(), Reason.NONE);
        long now = context.clock().seal();
        long asOf = asOf(now);
        ChildHistory history = engine.history(query.id());
        State state = history == null ? State.NOT_FOUND : history.stateAsOf(asOf);
        List<VenueFill> fills = history == null ? List.of() : history.fillsAsOf(asOf);
        long filled = sizeOf(fills);
        Terms terms = new Terms(query.symbol(), query.buy(), history == null ? 0 : history.size());

        Reason reason = history == null ? Reason.NONE : history.reasonAsOf(asOf);
        List<EngineReport> pages = new ArrayList<>();
        List<Reply.Trade> all = trades(after(query.afterSize(), fills), asOf);
        for (int from = 0; from == 0 || from < all.size(); from += Dialect.FILLS_PER_ANSWER) {
            List<Reply.Trade> trades = all.subList(from, Math.min(all.size(), from + Dialect.FILLS_PER_ANSWER));
            pages.add(new EngineReport(
                    new Reply.Status(query.id(), now, query.queryId(), asOf, state, filled, trades, reason), terms));
        }
        if (pages.size() > 1) {
            context.host().count(VenueBranch.ANSWER_PAGED);
        }
        return pages;
    }

    public EngineReport refuse(Request.Query query, Reason reason) {
        recorder.query(query.id(), reason);
        Reply refusal = new Reply.QueryRefused(query.id(), context.clock().now(), query.queryId(), reason);
        return new EngineReport(refusal, new Terms(query.symbol(), query.buy(), 0));
    }

    /**
     * One page of a session's children: the open ones by arrival, and then the finished ones as they ended, so that one
     * which ends between two pages is not missed. A positive cursor is the last arrival listed. A negative one is the
     * complement of the next finished child's number. A list of fills has no open part, and names a child for each fill.
     */
    public EngineReport list(String session, Request.MassStatus request) {
        recorder.massStatus(request, Reason.NONE);
        long now = context.clock().seal();
        long asOf = asOf(now);
        List<Reply.Listed> page = new ArrayList<>();
        ChildTimeline timeline = request.ofFills() ? engine.fillsOf(session) : engine.endingsOf(session);
        long cursor = request.cursor();
        int room = Dialect.ORDERS_PER_PAGE;
        if (cursor >= 0 && request.ofFills()) {
            cursor = ~timeline.firstSince(request.sinceMicros());
        } else if (cursor >= 0) {
            for (VenueChild child : engine.openOf(session).tailMap(cursor, false).values().stream()
                    .limit(room)
                    .toList()) {
                add(page, child.id(), child.order().symbol(), child.order().buy(), asOf);
                cursor = child.arrival();
                room--;
            }
            // A child that ended after the as-of time was open then, however late a time the request gives.
            cursor = room == 0 ? cursor : ~timeline.firstSince(Math.min(request.sinceMicros(), asOf));
        }
        if (cursor < 0) {
            List<ChildTimeline.Moment> ended = timeline.from(~cursor, room);
            ended.forEach(child -> add(page, child.id(), child.symbol(), child.buy(), asOf));
            long next = ~cursor + ended.size();
            cursor = next < timeline.count() ? ~next : 0;
        }
        return new EngineReport(new Reply.MassStatus(request.id(), now, asOf, page, cursor), NO_TERMS);
    }

    public EngineReport refuse(Request.MassStatus request, Reason reason) {
        recorder.massStatus(request, reason);
        return new EngineReport(
                new Reply.MassStatusRefused(request.id(), context.clock().now(), reason), NO_TERMS);
    }

    /** One page of a session's corrections. A cursor counts them, and one beyond their end is from another record. */
    public EngineReport corrections(String session, Request.Corrections request, Reason refusal) {
        recorder.correctionsQuery(request, refusal);
        long now = context.clock().seal();
        List<CorrectionLog.Entry> all = engine.corrections().ofSession(session);
        int from = request.cursor() > all.size() ? 0 : (int) request.cursor();
        List<Reply.Corrected> page = all.subList(from, all.size()).stream()
                .limit(refusal == Reason.NONE ? Dialect.CORRECTIONS_PER_PAGE : 0)
                .takeWhile(entry -> entry.atMicros() <= asOf(now))
                .map(this::corrected)
                .toList();
        return new EngineReport(new Reply.Corrections(request.id(), now, page, from + page.size()), NO_TERMS);
    }

    private Reply.Corrected corrected(CorrectionLog.Entry entry) {
        ChildHistory history = Objects.requireNonNull(engine.history(entry.childId()));
        return new Reply.Corrected(entry.childId(), history.filled(), entry.trade());
    }

    private static List<VenueFill> after(long size, List<VenueFill> fills) {
        int first = 0;
        for (long left = size; first < fills.size() && left >= fills.get(first).size(); first++) {
            left -= fills.get(first).size();
        }
        return fills.subList(first, Math.min(fills.size(), first + Dialect.FILLS_PER_QUERY));
    }

    /** The fills, and then their corrections. */
    private List<Reply.Trade> trades(List<VenueFill> fills, long asOf) {
        List<Reply.Trade> trades = new ArrayList<>();
        fills.forEach(fill -> trades.add(fill.asTrade(context.config())));
        for (int i = 0; i < fills.size(); i++) {
            CorrectionLog.Entry entry =
                    engine.corrections().ofFill(trades.get(i).execId());
            if (entry != null && entry.atMicros() <= asOf) {
                trades.add(entry.trade());
            }
        }
        return trades;
    }

    private void add(List<Reply.Listed> page, String id, String symbol, boolean buy, long asOf) {
        ChildHistory history = Objects.requireNonNull(engine.history(id));
        State state = history.stateAsOf(asOf);
        if (state != State.NOT_FOUND) {
            long filled = sizeOf(history.fillsAsOf(asOf));
            long left = state == State.WORKING ? history.size() - filled : 0;
            page.add(new Reply.Listed(id, symbol, buy, state, filled, left, history.reasonAsOf(asOf)));
        }
    }

    private long asOf(long now) {
        return context.ordered() ? now : now - Math.round(context.settings().statusLagMs() * 1000);
    }

    private static long sizeOf(List<VenueFill> fills) {
        return fills.stream().mapToLong(VenueFill::size).sum();
    }
}
