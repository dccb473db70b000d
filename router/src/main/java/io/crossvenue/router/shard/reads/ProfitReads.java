package io.crossvenue.router.shard.reads;

import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.ledger.LastMarket;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.position.PositionView;
import io.crossvenue.core.position.TraderPosition;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Values traders' positions for the limit on daily loss. The shard's thread only freezes them and looks up each contract's mark once. */
final class ProfitReads {
    /** A replica that has just started waits this long for its feeds. Otherwise a day could open at last night's prices. */
    private static final long FEEDS_NS = 10_000 * Time.MILLIS;

    private final Loop loop;
    private final Executor worker;
    private final CommittedLedger committed;
    private final ToLongFunction<String> marks;
    private final Predicate<String> awaitsPrices;
    /** A loss must not vanish with its market's bids or its feed. */
    private final Map<String, Long> lastMarks = new HashMap<>();

    private int prunedAtSize;
    private @Nullable Long firstReadNs;

    private record Held(String trader, PositionView view) {
        List<String> contracts() {
            return view.contractsOf(trader, "", Desk.ROWS_MAX);
        }
    }

    ProfitReads(
            Loop loop,
            Executor worker,
            CommittedLedger committed,
            ToLongFunction<String> marks,
            Predicate<String> awaitsPrices) {
        this.loop = loop;
        this.worker = worker;
        this.committed = committed;
        this.marks = marks;
        this.awaitsPrices = awaitsPrices;
    }

    void show(Caller caller, Call.ShowProfits call) {
        List<Held> held = call.traders().stream()
                .map(trader -> new Held(trader, committed.positions(trader)))
                .toList();
        Desk desk = committed.desk();
        firstReadNs = firstReadNs == null ? Long.valueOf(loop.nowNs()) : firstReadNs;
        boolean patient = loop.nowNs() - firstReadNs < FEEDS_NS;
        if (lastMarks.size() > 2 * prunedAtSize) {
            lastMarks.keySet().removeIf(contract -> desk.contract(contract) == null);
            prunedAtSize = lastMarks.size();
        }
        worker.execute(() -> {
            Set<String> contracts = new HashSet<>();
            held.forEach(each -> contracts.addAll(each.contracts()));
            Iterator<String> left = contracts.iterator();
            Map<String, Long> found = new HashMap<>();
            loop.execute(() -> loop.inSlices(() -> {
                if (left.hasNext()) {
                    String contract = left.next();
                    found.put(contract, lastKnownMark(contract));
                    if (patient && !lastMarks.containsKey(contract) && awaitsPrices.test(contract)) {
                        caller.tell(new Notice.Refused(
                                caller.id(),
                                RefusalCode.UNAVAILABLE,
                                "this router has yet to hear a price of " + contract));
                        return false;
                    }
                    return true;
                }
                worker.execute(() -> {
                    Notice answer = profits(caller.id(), held, desk, found);
                    loop.execute(() -> caller.tell(answer));
                });
                return false;
            }));
        });
    }

    /** A replica that has seen no mark takes the middle of the prices that a leader last logged. */
    private long lastKnownMark(String contract) {
        long mark = marks.applyAsLong(contract);
        if (mark != Valuation.NO_MARK) {
            lastMarks.put(contract, mark);
            return mark;
        }
        LastMarket logged = committed.lastMarket(contract);
        return lastMarks.getOrDefault(
                contract,
                logged == null ? mark : (logged.toBuy() + logged.toSell()) * Dollars.MICROS_PER_PRICE_UNIT / 2);
    }

    private static Notice profits(long id, List<Held> held, Desk desk, Map<String, Long> marks) {
        try {
            return new Notice.ProfitsAre(
                    id, held.stream().map(each -> profit(each, desk, marks)).toList());
        } catch (ArithmeticException tooLarge) {
            return new Notice.Refused(id, RefusalCode.UNAVAILABLE, "the positions are too large to add up");
        }
    }

    private static long profit(Held held, Desk desk, Map<String, Long> marks) {
        long micros = held.view.retired(desk).realizedMicros();
        for (String contract : held.contracts()) {
            TraderPosition position = Objects.requireNonNull(held.view.of(held.trader, contract));
            Valuation value = Valuation.of(
                    contract,
                    position,
                    desk.ends().lastResults(contract),
                    marks.getOrDefault(contract, Valuation.NO_MARK));
            micros += value.realizedMicros() + value.unrealizedMicros();
        }
        return micros;
    }
}
