package io.crossvenue.router.shard.leader;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.cancel.CancelAllBars;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.ledger.KillSweeps;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.RiskCheck;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.LastWord;
import io.crossvenue.router.call.Notice;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A leader's answer to a trader's cancel of many orders. It saves one command, and the ledger's sweep does the rest. */
public final class CancelAllHandler {
    /** Every decision about an order looks through the sweeps, so a trader's further cancels wait for their turn. */
    public static final int UNDER_WAY_MAX = 32;

    /** Once the shard has this many sweeps, each line has one at a time. */
    private static final int OF_SHARD_UNDER_WAY_MAX = 256;

    /** Of a waiting cancel's attempts, the latest are answered. The callers of the others have given up. */
    private static final int ATTEMPTS_KEPT = 4;

    /**
     * A line that is this long grows by only one cancel for each selection that has orders, so those orders bound it.
     */
    public static final int WAITING_MAX = 20_000;

    /** While all lines together fill their part of the heap, each is full at this length. */
    private static final int WAITING_IN_FULL_SHARD_MAX = 8;

    private static final long LOOK_NS = 2 * Time.MILLIS;
    private static final int LINES_PER_LOOK = 64;

    /** A look at the shard's room for bars visits every trader, so it is taken only after this many cancels. */
    private static final int SAVES_PER_LOOK = 100;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Map<Line, Map<Request, Waiting>> waiting = new LinkedHashMap<>();

    /** Only for the lines that are full. */
    private final Map<Line, OpenSelections> selections = new HashMap<>();

    private long saves;
    private int waitingCallers;

    /** A trader's cancels of all its orders wait apart, so that no number of narrower ones delays or refuses them. */
    private record Line(String trader, boolean ofAll) {}

    /** What the attempts of one cancel have in common. */
    private record Request(OrderSelection orders, long source, long sequence) {}

    private record Waiting(Call.CancelAll call, ChangeDate date, Deque<Caller> callers) {}

    public CancelAllHandler(RouterContext context, LeaderTerm term) {
        this.context = context;
        this.term = term;
    }

    public void addTo(CallHandlers handlers) {
        handlers.on(Call.CancelAll.class, this::take);
    }

    /** A misspelt name must not pass for a cancel that worked. */
    static void requireKnown(Ledger ledger, String name) {
        Contract contract = ledger.desk().contract(name);
        if (contract == null) {
            throw new Refusal(RefusalCode.UNKNOWN_CONTRACT, "unknown contract '" + name + "'");
        }
        RiskCheck.requireOwn(ledger, contract);
    }

    private void take(Caller caller, Call.CancelAll call) {
        OrderSelection orders = call.orders();
        if (!orders.contract().isEmpty()) {
            requireKnown(term.leader.ahead(), orders.contract());
        }
        Line line = new Line(orders.trader(), orders.isAll());
        ChangeDate date = context.lastWord(caller).date();
        Refusal.require(date.source() != 0, "a cancel-all must say when and where it was asked for");
        if ((hasRoom(line) && !waiting.containsKey(line))
                || term.leader.ahead().cancels().cancelAlls().has(new CancelAllBars.Bar(orders, date, call.name()))) {
            save(call, date, List.of(caller));
        } else {
            queue(line, caller, call, date);
        }
    }

    /** A repeat joins its first attempt. At the back of a long line, its caller would time out again, and add another. */
    private void queue(Line line, Caller caller, Call.CancelAll call, ChangeDate date) {
        if (waiting.isEmpty()) {
            term.after(LOOK_NS, this::serveWaiting);
        }
        Map<Request, Waiting> own = waiting.computeIfAbsent(line, first -> new LinkedHashMap<>());
        Request request = new Request(call.orders(), date.source(), date.sequence());
        boolean pastShare = own.size() >= WAITING_IN_FULL_SHARD_MAX && shardIsFull();
        if (!own.containsKey(request)) {
            if (call.name().equals(CancelAllBars.RequestName.NONE) && (pastShare || own.size() >= WAITING_MAX)) {
                merge(line, own, caller, call, date);
                return;
            } else if (pastShare) {
                // Only FIX names its cancels, and its port repeats each until it is saved.
                throw new Refusal(RefusalCode.TOO_MANY, alreadyWait(own));
            }
        }
        Deque<Caller> callers =
                own.computeIfAbsent(request, first -> new Waiting(call, date, new ArrayDeque<>(1))).callers;
        add(caller, callers, ATTEMPTS_KEPT);
    }

    private static String alreadyWait(Map<Request, Waiting> own) {
        return own.size() + " of your cancel-alls already wait for their turn";
    }

    private boolean shardIsFull() {
        return waitingCallers >= BarBudget.beside(OrderBudget.of(context)).waitingCancelAllsMax();
    }

    private void add(Caller caller, Deque<Caller> callers, int most) {
        if (callers.size() < most) {
            waitingCallers++;
        } else {
            callers.remove().refuse(new Refusal(Refusal.Kind.OUTCOME_UNKNOWN, "it waits for its turn, so repeat it"));
        }
        callers.add(caller);
    }

    /** Of two cancels with one selection, the later stops and bars all that the earlier does, so it is saved for both. */
    private void merge(Line line, Map<Request, Waiting> own, Caller caller, Call.CancelAll call, ChangeDate date) {
        if (!selections
                .computeIfAbsent(line, full -> new OpenSelections())
                .anyOrderIn(call.orders(), term.leader.ahead())) {
            throw new Refusal(RefusalCode.TOO_MANY, "this selects no open order, and " + alreadyWait(own));
        }
        Deque<Caller> callers = own.merge(
                        new Request(call.orders(), 0, 0),
                        new Waiting(call, date, new ArrayDeque<>(1)),
                        (old, unused) -> old.date.latestMicros() >= date.latestMicros()
                                ? old
                                : new Waiting(call, date, old.callers))
                .callers;
        add(caller, callers, shardIsFull() ? ATTEMPTS_KEPT : WAITING_MAX);
    }

    private void serveWaiting() {
        waiting.keySet().stream().limit(LINES_PER_LOOK).toList().forEach(this::serve);
        if (!waiting.isEmpty()) {
            term.after(LOOK_NS, this::serveWaiting);
        }
    }

    /** What is left of the line goes to the back. */
    private void serve(Line line) {
        Map<Request, Waiting> own = Objects.requireNonNull(waiting.remove(line));
        Iterator<Waiting> oldest = own.values().iterator();
        for (int served = 0; served < UNDER_WAY_MAX && oldest.hasNext() && hasRoom(line); served++) {
            Waiting next = oldest.next();
            oldest.remove();
            waitingCallers -= next.callers.size();
            save(next.call, next.date, next.callers);
        }
        if (own.size() < WAITING_IN_FULL_SHARD_MAX / 2) {
            selections.remove(line);
        }
        if (!own.isEmpty()) {
            waiting.put(line, own);
        }
    }

    /** Sweeps share one pace, so a trader's narrower cancels leave most of it to its cancel of everything. */
    private boolean hasRoom(Line line) {
        KillSweeps sweeps = term.leader.ahead().kills();
        boolean givesWay = sweeps.sweeps().size() >= OF_SHARD_UNDER_WAY_MAX
                || (!line.ofAll && sweeps.cancelsOf(line.trader, true) > 0);
        return sweeps.cancelsOf(line.trader, line.ofAll) < (givesWay ? 1 : UNDER_WAY_MAX);
    }

    private void save(Call.CancelAll call, ChangeDate date, Collection<Caller> callers) {
        LastWord lastWord = context.lastWord(callers.iterator().next());
        long ageMicros = lastWord.nowMicros() - date.latestMicros();
        CancelReach reach = CancelReach.of(
                term.leader.ahead(), call, date, lastWord.timing().epoch(), lastWord.nowMicros());
        term.hurry();
        term.leader.propose(reach.command());
        if (saves++ % SAVES_PER_LOOK == 0) {
            term.leader.propose(BarBudget.beside(OrderBudget.of(context)).folding());
        }

        // Whatever the trader sends after the answer is then dated clearly after the cancel, on any router.
        long answerNs = term.nowNs() + (2 * LastWord.RESOLUTION_MICROS - ageMicros) * 1_000;
        term.whenCommitted(() -> term.after(
                Math.max(0, answerNs - term.nowNs()),
                () -> callers.forEach(caller -> caller.tell(
                        reach.leavesDoubt() ? new Notice.SparedInDoubt(caller.id()) : new Notice.Saved(caller.id())))));
    }
}
