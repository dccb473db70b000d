package io.crossvenue.router.loss;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.position.DayLosses;
import io.crossvenue.core.position.LossBook;
import io.crossvenue.core.position.LossBook.Mark;
import io.crossvenue.core.position.PositionView;
import io.crossvenue.core.position.Positions;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.leader.CallHandlers;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader's {@link LossBook}, and tells routers what traders have lost on its shard. It works in passes. Each freezes the
 * positions, then looks up the marks, so that no mark is older than a fill, then adds up on a worker, and logs what has changed.
 */
public final class LossKeeper {
    private static final long SECOND_MICROS = 1_000_000;
    /** While nobody asks, marks are logged this often, for a limit that is set later. */
    private static final long IDLE_NS = 10_000 * Time.MILLIS;
    /** Routers ask at the same moment of each second, and share a pass. */
    private static final long SHARED_NS = 250 * Time.MILLIS;
    /** A day that is opened later than this, or by a new leader after a gap, takes no mark from before then. */
    private static final long LATE_MICROS = 5 * SECOND_MICROS;
    /** Such a day waits so long into the term, so that most contracts have a sure price. */
    private static final long FEEDS_NS = 2_000 * Time.MILLIS;

    /** There is no gap if a leader was keeping the marks so shortly before the day. */
    private static final long EVE_MICROS = 3 * SECOND_MICROS;

    /** By so long into a term, venues have repeated the results that came while the shard had no leader. */
    private static final long RESULTS_MICROS = 30 * SECOND_MICROS;

    private static final long SLICE_REST_NS = 2 * Time.MILLIS;
    private static final int PAGE_ROWS = 5_000;

    private final LeaderTerm term;
    private final Executor worker;
    private final long startNs;
    private final long startMicros;
    private final List<Caller> waiting = new ArrayList<>();
    /** As of the last pass. */
    private Desk counted = Desk.EMPTY;

    private @Nullable Result last;
    private long passedNs;
    private boolean passing;

    private record Result(long endedNs, long dayMicros, int revision, NavigableMap<String, Long> micros) {}

    public LossKeeper(LeaderTerm term, Executor worker) {
        this.term = term;
        this.worker = worker;
        startNs = term.nowNs();
        startMicros = term.wallMicros();
        passedNs = startNs;
    }

    public void start(CallHandlers handlers) {
        handlers.on(Call.ShowLosses.class, this::show);
        tick();
    }

    /** Days begin on the minute. */
    private void tick() {
        term.after((SECOND_MICROS - term.wallMicros() % SECOND_MICROS) * 1_000, this::tick);
        passIfDue();
    }

    private void show(Caller caller, Call.ShowLosses call) {
        if (last != null
                && (!call.after().isEmpty() || (suits(last, caller) && term.nowNs() - last.endedNs < SHARED_NS))) {
            answer(caller, last);
        } else if (call.after().isEmpty()) {
            waiting.add(caller);
            passIfDue();
        } else {
            throw new Refusal(Refusal.Kind.UNAVAILABLE, "the shard's leader has changed");
        }
    }

    /** A pass knows only the limits and the lifted breaches of its own desk. */
    private static boolean suits(Result result, Caller caller) {
        return result.revision >= caller.envelope().desk().revision();
    }

    /** Call it when the desk changes too: a lifted breach or an adjustment must be counted before the next fill or move. */
    public void passIfDue() {
        waiting.removeIf(Caller::gone);
        Ledger ledger = term.leader.ahead();
        Positions positions = ledger.positions();
        LossBook book = positions.losses();
        Desk desk = ledger.desk();
        if (passing
                || book == null
                || !positions.complete()
                || !positions.afterPicks().doubt().isEmpty()) {
            return;
        }
        long day;
        long daySoon;
        try {
            day = TradingDays.start(desk, term.wallMicros());
            daySoon = TradingDays.start(desk, term.wallMicros() + EVE_MICROS);
        } catch (DateTimeException unknownZone) {
            alert(TradingDays.whyUnknown(
                    desk, "the leader of shard " + ledger.ids().shard()));
            return;
        }
        if (daySoon > Math.max(day, book.eveMicros)
                && term.nowNs() - startNs >= FEEDS_NS
                && !book.marks().isEmpty()) {
            propose(new LossBook.Rows(0, List.of(), List.of(), daySoon, List.of()));
        }
        boolean afterGap = day - startMicros < FEEDS_NS / 1_000 && book.eveMicros != day;
        boolean late = day > book.dayMicros && (term.wallMicros() - day > LATE_MICROS || afterGap);
        boolean idle = term.nowNs() - passedNs >= IDLE_NS;
        boolean counts = !waiting.isEmpty()
                || day > book.dayMicros
                || movesOpenings(desk)
                || (idle && !book.unpriced().isEmpty());
        counted = counts ? counted : desk;
        if ((counts || idle)
                && !(late
                        && term.nowNs() - startNs < FEEDS_NS
                        && !positions.contracts().isEmpty())) {
            passing = true;
            counted = desk;
            pass(desk, book, counts ? positions.view("") : null, day, late);
        }
    }

    private boolean movesOpenings(Desk desk) {
        return !desk.adjustments().equals(counted.adjustments())
                || counted.revision() == 0
                || desk.tradersChangedSince(counted).stream().anyMatch(this::wasLifted);
    }

    private boolean wasLifted(Trader trader) {
        Trader before = counted.trader(trader.name());
        return trader.lossCount().liftedAtMicros()
                != (before == null ? 0 : before.lossCount().liftedAtMicros());
    }

    /** @param view null if only the marks are due */
    private void pass(Desk desk, LossBook book, @Nullable PositionView view, long day, boolean late) {
        Positions positions = term.leader.ahead().positions();
        Iterator<String> held = positions.contracts().iterator();
        Iterator<Mark> marked = book.marks().iterator();
        List<Mark> moved = new ArrayList<>();
        term.inSlices(() -> {
            if (held.hasNext()) {
                String contract = held.next();
                Mark was = book.mark(contract);
                Mark now = isHeld(contract) ? term.leader.marks().next(contract, was, late) : null;
                if (now != null && !now.equals(was)) {
                    moved.add(now);
                }
            } else if (marked.hasNext()) {
                String contract = marked.next().contract();
                if (!isHeld(contract)) {
                    moved.add(new Mark(contract, Valuation.NO_MARK, false));
                }
            } else {
                log(moved, slice -> new LossBook.Rows(0, slice, List.of()), () -> {
                    if (view == null) {
                        end();
                    } else {
                        addUp(desk, book, moved, view, day);
                    }
                });
                return false;
            }
            return true;
        });
    }

    private boolean isHeld(String contract) {
        return !term.leader.ahead().positions().in(contract).traders().isEmpty();
    }

    @SuppressWarnings(
            "FutureReturnValueIgnored") // A throw on a worker would halt the router, so it is brought back here.
    private void addUp(Desk desk, LossBook book, List<Mark> moved, PositionView view, long day) {
        int shard = term.leader.ahead().ids().shard();
        CompletableFuture.supplyAsync(
                        () -> new DayLosses(view, book, moved, desk, shard, day, startMicros + RESULTS_MICROS), worker)
                .whenComplete((losses, failure) -> term.execute(() -> {
                    if (failure == null) {
                        log(losses.entries, slice -> new LossBook.Rows(0, List.of(), slice), () -> {
                            propose(new LossBook.Rows(day > book.dayMicros ? day : 0, List.of(), List.of()));
                            publish(new Result(term.nowNs(), day, desk.revision(), losses.micros));
                        });
                    } else {
                        alert("shard " + shard + " cannot add up its traders' losses: " + failure.getCause());
                        term.after(IDLE_NS, this::end);
                    }
                }));
    }

    /** Rests between slices, so that no replica's thread is held up. */
    private <T> void log(List<T> rows, Function<List<T>, LossBook.Rows> change, Runnable then) {
        int count = Math.min(rows.size(), DeskChanges.SLICE_ROWS);
        propose(change.apply(List.copyOf(rows.subList(0, count))));
        if (count == rows.size()) {
            then.run();
        } else {
            term.after(SLICE_REST_NS, () -> log(rows.subList(count, rows.size()), change, then));
        }
    }

    private void propose(LossBook.Rows rows) {
        if (!rows.equals(LossBook.Rows.NONE)) {
            term.leader.propose(new PositionCommand.KeepLosses(rows));
        }
    }

    /** A leader that has been replaced may have missed fills. */
    private void publish(Result result) {
        term.whenCommitted(() -> term.whenConfirmed(() -> {
            last = result;
            waiting.stream().filter(caller -> suits(result, caller)).forEach(caller -> answer(caller, result));
            waiting.removeIf(caller -> suits(result, caller));
            end();
        }));
    }

    private void end() {
        passing = false;
        passedNs = term.nowNs();
        passIfDue();
    }

    private static void answer(Caller caller, Result result) {
        String after = ((Call.ShowLosses) caller.envelope().call()).after();
        caller.tellLazily(() -> {
            NavigableMap<String, Long> page = new TreeMap<>();
            result.micros.tailMap(after, false).entrySet().stream()
                    .limit(PAGE_ROWS)
                    .forEach(row -> page.put(row.getKey(), row.getValue()));
            String next = page.size() == PAGE_ROWS ? page.lastKey() : "";
            return new Notice.LossesAre(caller.id(), result.dayMicros, result.revision, page, next);
        });
    }

    private void alert(String text) {
        if (term.leader.ahead().alerts().stream().noneMatch(old -> old.text().equals(text))) {
            term.leader.propose(new ShardCommand.Alert("loss limit", text));
        }
    }
}
