package io.crossvenue.router.shard.reads;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.RemovedTrades;
import io.crossvenue.core.position.CustomerPage;
import io.crossvenue.core.position.CustomerStakes;
import io.crossvenue.core.position.PositionState;
import io.crossvenue.core.position.PositionView;
import io.crossvenue.core.position.Settlements;
import io.crossvenue.core.position.Stakes;
import io.crossvenue.core.position.TraderPosition;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.SpanStart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Answers reads of positions. The shard's thread only freezes them and looks their marks up, in slices. Other threads do the sums. */
public final class PositionReads {
    /** A sum of the whole desk visits every position, so only a few may wait for the worker. */
    private static final int SUMS_MAX = 8;

    private final Loop loop;
    private final Executor worker;
    private final CommittedLedger committed;
    private final ToLongFunction<String> marks;

    /** The first is under way. */
    private final Deque<Sum> sums = new ArrayDeque<>();

    private record Sum(Caller caller, Call.SumPositions call) {}

    public PositionReads(Loop loop, Executor worker, CommittedLedger committed, ToLongFunction<String> marks) {
        this.loop = loop;
        this.worker = worker;
        this.committed = committed;
        this.marks = marks;
    }

    public void addTo(ReplicaReads reads) {
        reads.on(Call.ShowPositions.class, this::show);
        reads.on(Call.SumPositions.class, this::sum);
        reads.on(Call.ShowStakes.class, this::stakes);
        reads.on(Call.ShowCustomerStakes.class, this::customerStakes);
        reads.on(Call.ShowSettlements.class, this::settlements);
    }

    private void show(Caller caller, Call.ShowPositions call) {
        PositionView view = committed.positions(call.holder());
        Desk desk = committed.desk();
        long version = committed.version();
        List<String> own = call.contract().isEmpty()
                ? view.contractsOf(call.holder(), call.after(), call.limit())
                : List.of(call.contract());
        CustomerPage customers = new CustomerPage(view, call.holder(), call.contract(), call.after(), call.limit());
        Consumer<Map<String, Long>> answer = found -> caller.tellLazily(() -> {
            List<Valuation> rows = new ArrayList<>();
            for (String contract : own) {
                TraderPosition position = view.of(call.holder(), contract);
                if (position != null) {
                    long mark = found.getOrDefault(contract, Valuation.NO_MARK);
                    rows.add(Valuation.of(contract, position, desk.ends().lastResults(contract), mark));
                }
            }
            return new Notice.PositionsAre(caller.id(), rows, customers.rows(desk, found), view.retired(desk), version);
        });
        if (!customers.step()) {
            withMarks(customers.contractsWith(own), answer);
            return;
        }
        loop.inSlices(() -> {
            boolean goesOn = customers.step();
            if (!goesOn) {
                withMarks(customers.contractsWith(own), answer);
            }
            return goesOn;
        });
    }

    private void stakes(Caller caller, Call.ShowStakes call) {
        PositionView view = viewSince(call.holder(), call.sinceMicros());
        Desk desk = committed.desk();
        long version = committed.version();
        PositionState.Start start = committed.positionsStart();
        caller.tellLazily(() -> new Notice.StakesAre(
                caller.id(),
                new Stakes(view.stakesOf(call.holder(), desk), version, start, view.hasCustomers(call.holder()))));
    }

    private void customerStakes(Caller caller, Call.ShowCustomerStakes call) {
        PositionView view = viewSince(call.broker(), call.sinceMicros());
        Desk desk = committed.desk();
        long version = committed.version();
        caller.tellLazily(() -> new Notice.CustomerStakesAre(
                caller.id(), CustomerStakes.read(view, call.broker(), call.afterAccount(), desk, version)));
    }

    private PositionView viewSince(String holder, long micros) {
        new SpanStart(micros).requireAfterBookings(new RemovedTrades(committed.forgottenMicros(), 0, 0));
        return committed.positions(holder);
    }

    private void settlements(Caller caller, Call.ShowSettlements call) {
        Settlements.Part part = committed.settlements(call.after(), call.freedAtStart());
        Predicate<String> wanted =
                holder -> (call.trader().isEmpty() || call.trader().equals(Holders.trader(holder)))
                        && (call.account().isEmpty() || call.account().equals(Holders.account(holder)));
        caller.tellLazily(() -> {
            try {
                return new Notice.SettlementsAre(caller.id(), part.read(wanted, call.throughNumber()));
            } catch (Refusal unknown) {
                return new Notice.Refused(caller.id(), unknown.code(), unknown.detail());
            }
        });
    }

    private void sum(Caller caller, Call.SumPositions call) {
        if (sums.size() == SUMS_MAX) {
            throw new Refusal(
                    RefusalCode.NO_CAPACITY, "too many sums of the desk's positions are under way; try again shortly");
        }
        sums.add(new Sum(caller, call));
        if (sums.size() == 1) {
            sumNext();
        }
    }

    /** A sum can take seconds, so none begins for a caller who has gone. */
    private void sumNext() {
        sums.removeIf(waiting -> waiting.caller.gone());
        if (!sums.isEmpty()) {
            try {
                beginSum(sums.element().caller, sums.element().call);
            } catch (Refusal incomplete) {
                sums.remove().caller.refuse(incomplete);
                sumNext();
            }
        }
    }

    private void beginSum(Caller caller, Call.SumPositions call) {
        PositionView view = committed.positions(call.holder());
        Desk desk = committed.desk();
        long version = committed.version();

        List<String> contracts = !call.contract().isEmpty()
                ? List.of(call.contract())
                : Holders.isCustomer(call.holder())
                        ? view.contractsOf(call.holder(), "", Integer.MAX_VALUE)
                        : committed.heldContracts();
        withMarks(
                contracts,
                found -> worker.execute(() -> {
                    Notice answer = summed(
                            caller.id(),
                            () -> new Notice.PositionsAre(
                                    caller.id(),
                                    call.by().sum(view, desk, found),
                                    List.of(),
                                    view.retired(desk),
                                    version));
                    loop.execute(() -> {
                        sums.remove();
                        caller.tellLazily(() -> answer);
                        sumNext();
                    });
                }));
    }

    /** A task that throws on a worker would halt the router. */
    private static Notice summed(long id, Supplier<Notice> sum) {
        try {
            return sum.get();
        } catch (ArithmeticException tooLarge) {
            return new Notice.Refused(id, RefusalCode.UNAVAILABLE, "the positions are too large to add up");
        }
    }

    private void withMarks(List<String> contracts, Consumer<Map<String, Long>> then) {
        Map<String, Long> found = new HashMap<>();
        Iterator<String> left = contracts.iterator();
        loop.inSlices(() -> {
            if (!left.hasNext()) {
                then.accept(found);
                return false;
            }
            String contract = left.next();
            found.put(contract, marks.applyAsLong(contract));
            return true;
        });
    }
}
