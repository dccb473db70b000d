package io.crossvenue.venue.engine;

import io.crossvenue.venue.account.Account;
import io.crossvenue.venue.book.BookSide;
import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.book.Listings;
import io.crossvenue.venue.book.Matcher;
import io.crossvenue.venue.child.ChildHistory;
import io.crossvenue.venue.child.ChildTimeline;
import io.crossvenue.venue.child.CorrectionLog;
import io.crossvenue.venue.child.FinishedChildren;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.child.VenueFill;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.record.RecordReplay;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.VenueBranch;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Reply.State;
import io.crossvenue.venuefix.orders.ReplyWriter.Terms;
import io.crossvenue.venuefix.orders.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The life of the desk's children: it decides, records, and returns the reports. Delivering them is not its job. */
public final class Engine {
    private static final int CANCELLED_BY_HAND_KEPT = 1_000;

    private final Context context;
    private final Books books;
    private final Matcher matcher;
    private final Recorder recorder;
    private final FinishedChildren finished;
    private final Account account;
    private final Corrector corrector;
    private final ExpiryTimer expiries;
    private final BiConsumer<VenueChild, EngineReport> unasked;
    private final Map<String, VenueChild> open = new LinkedHashMap<>();
    private final Map<String, NavigableMap<Long, VenueChild>> openBySession = new HashMap<>();
    private final List<VenueChild> cancelledByHand = new ArrayList<>();
    private List<EngineReport> arrivalReports = new ArrayList<>();
    private long lastArrival;
    private long lastFill;

    /** {@code unasked} gets the reports that answer no request, such as a resting child's fill. */
    public Engine(
            Context context,
            Books books,
            Matcher.OtherFirms others,
            Recorder recorder,
            FinishedChildren finished,
            Account account,
            BiConsumer<VenueChild, EngineReport> unasked) {
        this.context = context;
        this.books = books;
        expiries = new ExpiryTimer(context, this::expire);
        this.matcher = new Matcher(context.clock(), books, this::filled, this::expireIfDue, others);
        this.recorder = recorder;
        this.finished = finished;
        this.account = account;
        this.unasked = unasked;
        corrector = new Corrector(context, books, account, recorder, this::corrected);
    }

    public Matcher matcher() {
        return matcher;
    }

    /** The child's fills, each followed by its bust or new price if it has one. */
    public List<Reply.Trade> tradesOf(String childId) {
        ChildHistory history = history(childId);
        List<Reply.Trade> trades = new ArrayList<>();
        for (VenueFill fill : history == null ? List.<VenueFill>of() : history.fillsAsOf(Long.MAX_VALUE)) {
            Reply.Trade trade = fill.asTrade(context.config());
            trades.add(trade);
            CorrectionLog.Entry correction = corrector.log().ofFill(trade.execId());
            if (correction != null) {
                trades.add(correction.trade());
            }
        }
        return trades;
    }

    /** The first thousand. */
    public List<VenueChild> cancelledByHand() {
        return cancelledByHand;
    }

    public boolean rests(VenueChild child) {
        return child.equals(open.get(child.id()));
    }

    public int openCount() {
        return open.size();
    }

    /** Carries on from an earlier run. A child that had not reached the engine never will. */
    public void resume(RecordReplay earlier) {
        lastArrival = earlier.lastArrival();
        lastFill = earlier.lastFill();
        corrector.resume(earlier.corrections());
        for (VenueChild child : earlier.resting()) {
            boolean trades = books.trading(child.contract()) == Trading.OPEN;
            if (child.history().left() > 0 && trades && !context.settings().cancelOnDisconnect()) {
                rest(child);
            } else {
                endInterrupted(child);
            }
        }
        for (VenueChild child : earlier.interrupted()) {
            if (child.history().filled() > 0) {
                endInterrupted(child);
            } else {
                recorder.lost(child);
            }
        }
    }

    /** Records a new-order message that has just been read. One of enter, reject and lose must follow. */
    public VenueChild see(String session, long connection, Request.NewOrder order, long sentMicros) {
        VenueChild child = new VenueChild(++lastArrival, session, connection, order, context.contract(order.symbol()));
        recorder.order(child, sentMicros);
        return child;
    }

    public void lose(VenueChild child) {
        recorder.lost(child);
    }

    public EngineReport reject(VenueChild child, Reason reason) {
        child.history().enter(context.clock().now());
        return end(child, State.REJECTED, reason);
    }

    /** Returns all the reports that the child's arrival causes. */
    public List<EngineReport> enter(VenueChild child, double realShare) {
        Reason objection = objection(child);
        if (objection == Reason.NONE && !account.covers(child, feeToCover(child))) {
            objection = Reason.NO_FUNDS;
        }
        if (objection != Reason.NONE) {
            return List.of(reject(child, objection));
        }
        child.history().enter(context.clock().now());
        arrivalReports = new ArrayList<>();
        arrivalReports.add(report(child, State.WORKING, null, Reason.NONE));
        if (matcher.take(child, realShare, resting -> strangers(child, resting), this::makeWay)) {
            context.host().count(VenueBranch.SELF_TRADE);
            arrivalReports.add(end(child, State.CANCELLED, Reason.SELF_TRADE));
        } else if (child.history().left() > 0 && (child.order().immediate() || expiries.due(child))) {
            arrivalReports.add(end(child, State.CANCELLED, Reason.NONE));
        } else if (child.history().left() > 0) {
            recorder.rest(child);
            rest(child);
        }
        return arrivalReports;
    }

    public EngineReport cancel(Request.Cancel cancel) {
        VenueChild child = open.get(cancel.id());
        if (halted(child) || child == null) {
            return refuse(cancel, halted(child) ? Reason.HALTED : Reason.UNKNOWN_ORDER);
        }
        recorder.cancel(cancel.id(), Reason.NONE, false);
        return withdraw(child, Reason.REQUESTED);
    }

    public EngineReport refuse(Request.Cancel cancel, Reason reason) {
        ChildHistory history = reason == Reason.UNKNOWN_ORDER ? history(cancel.id()) : null;
        boolean lostToFill = history != null && history.state() == State.FILLED;
        if (lostToFill) {
            context.host().count(VenueBranch.CANCEL_LOST_TO_FILL);
        }
        recorder.cancel(cancel.id(), reason, lostToFill);
        Reply refusal = new Reply.CancelRefused(cancel.id(), context.clock().now(), reason);
        return new EngineReport(refusal, new Terms(cancel.symbol(), cancel.buy(), 0));
    }

    /** The child keeps its place. A size that it already has is confirmed again. */
    public EngineReport reduce(Request.Reduce reduce, boolean admitted) {
        VenueChild child = open.get(reduce.id());
        Reason reason = admitted ? objection(reduce, child) : Reason.RATE_LIMIT;
        Terms terms = new Terms(reduce.symbol(), reduce.buy(), reduce.size());
        if (child == null || reason != Reason.NONE) {
            recorder.reductionRefused(reduce.id(), reason);
            return new EngineReport(
                    new Reply.CancelRefused(reduce.id(), context.clock().now(), reason), terms);
        }
        sideOf(child).reduce(child, child.history().size() - reduce.size());
        child.history().reduceTo(reduce.size());
        account.hold(child, feeToCover(child));
        recorder.reduce(child);
        return new EngineReport(
                new Reply.Reduced(
                        reduce.id(),
                        context.clock().now(),
                        reduce.size(),
                        child.history().filled()),
                terms);
    }

    private Reason objection(Request.Reduce reduce, @Nullable VenueChild child) {
        if (halted(child) || child == null) {
            return halted(child) ? Reason.HALTED : Reason.UNKNOWN_ORDER;
        }
        boolean valid = context.settings().reduces()
                && reduce.size() > child.history().filled()
                && reduce.size() % books.step() == 0
                && reduce.size() <= child.history().size()
                && reduce.size() >= books.listings().of(child.contract()).minSize();
        return valid ? Reason.NONE : Reason.INVALID;
    }

    /** Cancels resting children on the venue's own account. */
    public void cancelAll(Predicate<VenueChild> which, Reason reason) {
        for (VenueChild child : open.values().stream().filter(which).toList()) {
            unasked.accept(child, withdraw(child, reason));
        }
    }

    /** Cancels the oldest such child as if the desk had asked, although no session did. A halted venue cancels nothing. */
    public void cancelByHand(Predicate<VenueChild> which) {
        open.values().stream()
                .filter(which.and(child -> !halted(child)))
                .findFirst()
                .ifPresent(child -> {
                    recorder.cancelByHand(child);
                    if (cancelledByHand.size() < CANCELLED_BY_HAND_KEPT) {
                        cancelledByHand.add(child);
                    }
                    unasked.accept(child, withdraw(child, Reason.REQUESTED));
                });
    }

    private boolean halted(@Nullable VenueChild child) {
        return child == null ? context.inForce().halted() : context.inForce().halted(child.contract());
    }

    @Nullable
    ChildHistory history(String id) {
        VenueChild child = open.get(id);
        return child == null ? finished.find(id) : child.history();
    }

    /** By arrival. */
    NavigableMap<Long, VenueChild> openOf(String session) {
        return openBySession.computeIfAbsent(session, unused -> new TreeMap<>());
    }

    ChildTimeline endingsOf(String session) {
        return finished.endings(session);
    }

    ChildTimeline fillsOf(String session) {
        return finished.fills(session);
    }

    CorrectionLog corrections() {
        return corrector.log();
    }

    private Reason objection(VenueChild child) {
        Request.NewOrder order = child.order();
        if (context.settings().finality() == VenueSettings.Finality.DEADLINE
                && order.lastEntryMicros() != 0
                && context.clock().now() > order.lastEntryMicros()) {
            context.host().count(VenueBranch.PAST_LAST_ENTRY);
            return Reason.TOO_LATE;
        }
        if (context.settings().expiry() == VenueSettings.Expiry.EXACT && expiries.due(child)) {
            return Reason.TOO_LATE;
        }
        if (open.containsKey(order.id())) {
            return Reason.DUPLICATE;
        }
        Listings.Terms terms = books.listings().of(child.contract());
        if (!terms.validPrice(order.price())
                || !context.settings().expiry().takes(order.expireMicros())
                || order.size() < (order.immediate() ? 1 : terms.minSize())
                || order.size() % books.step() != 0
                || order.size() > Books.SIZE_MAX) {
            return Reason.INVALID;
        }
        return switch (books.trading(child.contract())) {
            case UNLISTED -> Reason.INVALID;
            case CLOSED -> Reason.CLOSED;
            case OPEN ->
                halted(child)
                        ? Reason.HALTED
                        : order.postOnly()
                                        && books.side(child.contract(), !order.buy())
                                                .reachedBy(order.price())
                                ? Reason.WOULD_TAKE
                                : Reason.NONE;
        };
    }

    private boolean strangers(VenueChild one, VenueChild other) {
        String account = one.order().account();
        return context.settings().selfTradeScope() == VenueSettings.SelfTradeScope.ACCOUNT
                && !account.isEmpty()
                && !other.order().account().isEmpty()
                && !account.equals(other.order().account());
    }

    /** Returns whether a resting child that another of the desk's has reached is now out of its way. */
    private boolean makeWay(VenueChild resting) {
        if (context.settings().selfTrade() == VenueSettings.SelfTrade.CANCEL_NEW) {
            return false;
        }
        context.host().count(VenueBranch.SELF_TRADE);
        unasked.accept(resting, withdraw(resting, Reason.SELF_TRADE));
        return true;
    }

    private boolean expireIfDue(VenueChild resting) {
        boolean due = expiries.due(resting);
        if (due) {
            expire(resting);
        }
        return due;
    }

    private void expire(VenueChild resting) {
        context.host().count(VenueBranch.CHILD_EXPIRED);
        unasked.accept(resting, withdraw(resting, Reason.EXPIRED));
    }

    private void filled(VenueChild child, int price, long size, boolean maker, @Nullable VenueChild against) {
        long feeMicros = books.listings()
                .of(child.contract())
                .chargeMicros(
                        context.settings().fee(),
                        price,
                        size,
                        maker,
                        child.order().buy());
        VenueFill fill = new VenueFill(++lastFill, context.clock().now(), price, size, feeMicros, maker);
        child.history().add(fill);
        finished.traded(child, fill);
        account.book(child.contract(), child.order().buy(), fill);
        recorder.fill(child, fill, against);
        corrector.filled(child, fill);
        if (child.history().left() == 0) {
            finish(child, State.FILLED, Reason.NONE, fill.atMicros());
        } else if (maker) {
            account.hold(child, feeToCover(child));
        }
        EngineReport report = report(child, child.history().state(), fill.asTrade(context.config()), Reason.NONE);
        if (maker) {
            unasked.accept(child, report);
        } else {
            arrivalReports.add(report);
        }
    }

    /** A taker's fee on all that is left of the child. */
    private long feeToCover(VenueChild child) {
        return books.listings()
                .of(child.contract())
                .chargeMicros(
                        context.settings().fee(),
                        child.order().price(),
                        child.history().left(),
                        false,
                        child.order().buy());
    }

    private void corrected(VenueChild child, Reply.Trade trade) {
        unasked.accept(
                child,
                report(child, child.history().state(), trade, child.history().reasonAsOf(Long.MAX_VALUE)));
    }

    private void rest(VenueChild child) {
        open.put(child.id(), child);
        account.hold(child, feeToCover(child));
        expiries.add(child);
        openOf(child.session()).put(child.arrival(), child);
        sideOf(child).add(child.order().price(), child, child.history().left());
    }

    private EngineReport withdraw(VenueChild child, Reason reason) {
        sideOf(child).remove(child);
        return end(child, State.CANCELLED, reason);
    }

    private void endInterrupted(VenueChild child) {
        end(child, child.history().left() == 0 ? State.FILLED : State.CANCELLED, Reason.NONE);
    }

    private EngineReport end(VenueChild child, State state, Reason reason) {
        finish(child, state, reason, context.clock().now());
        return report(child, state, null, reason);
    }

    private void finish(VenueChild child, State state, Reason reason, long atMicros) {
        child.history().end(state, reason, atMicros);
        recorder.done(child, reason);
        open.remove(child.id(), child);
        account.release(child);
        expiries.remove(child);
        openOf(child.session()).remove(child.arrival());
        finished.add(child);
    }

    /** A report of the child as it stands now. */
    public EngineReport report(VenueChild child, State state, Reply.@Nullable Trade trade, Reason reason) {
        Request.NewOrder order = child.order();
        return new EngineReport(
                new Reply.Execution(
                        order.id(),
                        context.clock().now(),
                        state,
                        child.history().filled(),
                        trade,
                        reason),
                new Terms(order.symbol(), order.buy(), child.history().size()));
    }

    private BookSide sideOf(VenueChild child) {
        return books.side(child.contract(), child.order().buy());
    }
}
