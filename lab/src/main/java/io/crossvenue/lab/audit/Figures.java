package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Line.Kind;
import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds orders up into a report. All but the counts are over the timed orders. */
final class Figures {
    private static final int WINDOW_SEC = 10;
    private static final int HELD_LISTED = 1000;

    private final RunFacts run;
    private final OrderTrace.Listener listener;
    private final OrderGroup all = new OrderGroup();
    private final Map<String, OrderGroup> byInterface = new TreeMap<>();
    private final OrderGroup bursts = new OrderGroup();
    private final OrderGroup otherContracts = new OrderGroup();
    private final Map<Long, Samples> windows = new TreeMap<>();
    private final Samples toAck = new Samples();
    private final Samples toCancel = new Samples();
    private final Samples clientDelay = new Samples();
    private final Gaps ackGaps = new Gaps();
    private final Gaps routeGaps = new Gaps();
    private final VenueCosts costs = new VenueCosts();
    private final List<String> held = new ArrayList<>();
    private final Map<String, Long> counts = new LinkedHashMap<>();
    private long timedAcknowledged;
    private long filled;
    private long restingOrdered;
    private long restingFilled;

    Figures(RunFacts run, OrderTrace.Listener listener) {
        this.run = run;
        this.listener = listener;
        for (String name :
                List.of("submitted", "timed", "acknowledged", "refused", "unknownOutcome", "final", "paused")) {
            counts.put(name, 0L);
        }
    }

    void addUnacknowledged(Line submit, boolean refused) {
        count("submitted", 1);
        count(refused ? "refused" : "unknownOutcome", 1);
        if (submit.timed) {
            addTimed(submit, List.of(), run.end());
            ackGaps.neverServed(submit);
            routeGaps.neverServed(submit);
            if (submit.ioc) {
                listener.traced(OrderTrace.of(submit, OrderTrace.NEVER, run.end(), List.of()));
            }
        }
    }

    void add(Parent parent, boolean isHeld) {
        filled += parent.filled();
        counts.put("contractsFilled", filled / Line.CONTRACT);
        count(
                "childrenNotDone",
                parent.children.stream().filter(child -> child.done == null).count());
        Line submit = parent.submit;
        if (submit == null) {
            return;
        }
        Line ending = parent.ending();
        count("submitted", 1);
        count("acknowledged", 1);
        count("final", ending == null ? 0 : 1);
        count("paused", isHeld ? 1 : 0);
        if (isHeld && held.size() < HELD_LISTED) {
            held.add(parent.id);
        }
        if (!submit.timed) {
            return;
        }
        long doneAt = ending == null ? run.end() : ending.t;
        timedAcknowledged++;
        addTimed(submit, parent.children, isHeld ? Line.NEVER : doneAt);
        restingFilled += submit.ioc ? 0 : parent.filled();
        costs.add(parent, doneAt);
        ackGaps.served(submit, submit.ackedAt);
        addRouting(submit, parent.children);
        if (!isHeld) {
            toAck.add(submit.ackedAt - submit.t);
            if (submit.ioc) {
                List<OrderTrace.Trip> trips = parent.children.stream()
                        .map(child -> OrderTrace.Trip.of(parent, child, doneAt))
                        .toList();
                listener.traced(OrderTrace.of(submit, submit.ackedAt, doneAt, trips));
            }
            if (submit.cancelAt != Line.NEVER && doneAt >= submit.cancelAt) {
                toCancel.add(doneAt - submit.cancelAt);
            }
        }
    }

    Report report(List<Report.Violation> violations) {
        Report.Slice whole = all.slice();
        Map<String, Report.Slice> interfaces = new LinkedHashMap<>();
        byInterface.forEach((via, group) -> interfaces.put(via, group.slice()));
        count("reports", run.lines(Kind.REPORT));
        count("children", run.lines(Kind.CHILD));
        count("fills", run.lines(Kind.FILL));
        count("cancels", run.lines(Kind.CANCEL));
        count("queries", run.lines(Kind.QUERY));
        count("retries", run.retries);
        count("readsFailed", run.readsFailed);
        return new Report(
                Report.VERSION,
                violations,
                whole.timeToDone(),
                toAck.times(),
                whole.timeToVenue(),
                toCancel.times(),
                run.toRefusal.times(),
                run.timeToRead(),
                whole.fillShare(),
                whole.orderFillShare(),
                OrderGroup.ratio((double) restingFilled, restingOrdered),
                whole.surplusCents(),
                OrderGroup.ratio((double) costs.children, timedAcknowledged),
                OrderGroup.ratio((double) costs.queries, costs.children),
                costs.rateLimited,
                OrderGroup.ratio((double) costs.rateLimited, costs.messages),
                whole.missShare(),
                ackGaps.longestMs(),
                routeGaps.longestMs(),
                run.perTimedSec(timedAcknowledged),
                run.updatesPerSec(),
                run.perTimedSec(costs.reroutes),
                costs.cancelFillRaces,
                run.lines(Kind.ANSWERED) == 0 ? null : costs.peakUnknownChildren(),
                counts.getOrDefault("refused", 0L),
                costs.selfTrades,
                clientDelay.times(),
                interfaces,
                run.hasBursts() ? bursts.slice() : null,
                run.hasBursts() ? otherContracts.slice() : null,
                windows.entrySet().stream()
                        .map(window -> new Report.Window(
                                window.getKey() * WINDOW_SEC,
                                window.getValue().count(),
                                window.getValue().times()))
                        .toList(),
                held,
                counts);
    }

    private void addTimed(Line submit, List<Child> children, long doneAt) {
        count("timed", 1);
        all.add(submit, children, doneAt);
        if (!submit.via.isEmpty()) {
            byInterface.computeIfAbsent(submit.via, first -> new OrderGroup()).add(submit, children, doneAt);
        }
        if (submit.burst) {
            bursts.add(submit, children, doneAt);
        } else if (run.hasBursts() && !run.hadBurst(submit.contract)) {
            otherContracts.add(submit, children, doneAt);
        }
        if (submit.began != Line.NEVER) {
            clientDelay.add(submit.began - submit.t);
        }
        restingOrdered += submit.ioc ? 0 : submit.size;
        if (submit.ioc && doneAt != Line.NEVER) {
            long window = (submit.t - run.timedFrom()) / (WINDOW_SEC * 1_000_000L);
            windows.computeIfAbsent(window, first -> new Samples()).add(doneAt - submit.t);
        }
    }

    /** Only an immediate order that got a child was waiting for one: any other may have had nowhere to go. */
    private void addRouting(Line submit, List<Child> children) {
        for (int i = 0; i < children.size(); i++) {
            if (i == 0 && submit.ioc) {
                routeGaps.served(submit, children.get(i).order.t);
            } else {
                routeGaps.servedAgain(submit, children.get(i).order.t);
            }
        }
    }

    private void count(String name, long more) {
        counts.merge(name, more, Long::sum);
    }
}
