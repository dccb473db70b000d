package io.crossvenue.router.shard.leader;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.cancel.CancelAllBars;
import io.crossvenue.core.cancel.MassCancel;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.ledger.CancelCommand;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.LastWord;
import io.crossvenue.router.call.Notice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** A leader's answer to a trader's cancel of many orders. It saves one command, and the ledger's sweep does the rest. */
public final class CancelAllHandler {
    /** Every decision about an order looks through the sweeps, so a trader's further cancels wait for their turn. */
    static final int UNDER_WAY_MAX = 32;

    /** For each trader. It is more than the connections that one trader may have on a router. */
    static final int WAITING_MAX = 20_000;

    private static final long LOOK_NS = 2 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Map<String, Deque<Runnable>> waiting = new LinkedHashMap<>();

    public CancelAllHandler(RouterContext context, LeaderTerm term) {
        this.context = context;
        this.term = term;
    }

    public void addTo(CallHandlers handlers) {
        handlers.on(Call.CancelAll.class, this::take);
    }

    /** A misspelt name must not pass for a cancel that worked. */
    static void requireKnown(Desk desk, String contract) {
        if (desk.contract(contract) == null) {
            throw new Refusal(RefusalCode.UNKNOWN_CONTRACT, "unknown contract '" + contract + "'");
        }
    }

    private void take(Caller caller, Call.CancelAll call) {
        OrderSelection orders = call.orders();
        if (!orders.contract().isEmpty()) {
            requireKnown(term.leader.ahead().desk(), orders.contract());
        }
        if (hasRoom(orders.trader()) && !waiting.containsKey(orders.trader())) {
            save(caller, call);
            return;
        }
        if (waiting.isEmpty()) {
            term.after(LOOK_NS, this::serveWaiting);
        }
        Deque<Runnable> own = waiting.computeIfAbsent(orders.trader(), trader -> new ArrayDeque<>());
        if (own.size() >= WAITING_MAX) {
            throw new Refusal(RefusalCode.TOO_MANY, WAITING_MAX + " of your cancel-alls already wait for their turn");
        }
        own.add(() -> save(caller, call));
    }

    private void serveWaiting() {
        waiting.forEach((trader, own) -> {
            for (int served = 0; served < UNDER_WAY_MAX && !own.isEmpty() && hasRoom(trader); served++) {
                own.remove().run();
            }
        });
        waiting.values().removeIf(Deque::isEmpty);
        if (!waiting.isEmpty()) {
            term.after(LOOK_NS, this::serveWaiting);
        }
    }

    private boolean hasRoom(String trader) {
        return term.leader.ahead().kills().cancelsOf(trader) < UNDER_WAY_MAX;
    }

    private void save(Caller caller, Call.CancelAll call) {
        LastWord lastWord = context.lastWord(caller);
        long nowMicros = lastWord.nowMicros();
        ChangeDate date = lastWord.date().equals(ChangeDate.NONE) ? ChangeDate.at(nowMicros) : lastWord.date();
        long ageMicros = nowMicros - date.latestMicros();
        // An error of the clocks must leave no earlier order alive. But a very old cancel may be the repeat of one that
        // has been forgotten, and must then spare even the orders that followed at once.
        long doubtMicros = ageMicros < CancelAllBars.KEPT_MICROS / 2 ? LastWord.TOLERANCE_MICROS : 0;
        term.hurry();
        term.leader.propose(new CancelCommand.CancelAll(
                new MassCancel(call.orders(), date.latestMicros() + doubtMicros, nowMicros), date, call.name()));

        // Whatever the trader sends after the answer is then dated clearly after the cancel, on any router.
        long answerNs = term.nowNs() + (2 * LastWord.RESOLUTION_MICROS - ageMicros) * 1_000;
        term.whenCommitted(() ->
                term.after(Math.max(0, answerNs - term.nowNs()), () -> caller.tell(new Notice.Saved(caller.id()))));
    }
}
