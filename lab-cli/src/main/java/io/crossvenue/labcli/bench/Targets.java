package io.crossvenue.labcli.bench;

import static io.crossvenue.labcli.bench.Trial.real;
import static io.crossvenue.labcli.bench.Trial.simulated;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one machine can show of the router's speed. Policies are compared in the simulator, and all else is real. */
final class Targets {
    private static final String DONE = "/timeToDone/p99";
    private static final String CORES = "/routers/cpuCores";
    private static final String ACK_GAP = "/longestAckGapMs";
    private static final String ROUTE_GAP = "/longestRouteGapMs";
    private static final String SURPLUS = "/surplusCents";
    private static final String FILLED = "/fillShare";

    private static final Trial PEAK = real("peak", "desk-peak");
    private static final Trial PUNCTUAL = real("punctual", "desk-peak")
            .with("faults={lateAck: 0, lostAck: 0, lateOrder: 0, lostOrder: 0, lateAnswer: 0, lostAnswer: 0,"
                    + " lateReport: 0, lostReport: 0, vagueReject: 0}");
    private static final Trial ALONE = real("router-only", "router-only", "--probe-commit");
    private static final Trial STORM = real("reroute-storm", "reroute-storm");
    private static final Trial HOT = real("hot-contract", "hot-contract");
    private static final Trial NOT_HOT = real("no-bursts", "hot-contract").with("events=[]");
    private static final Trial LIMITED = real("real-limits", "real-limits");
    private static final Trial KILLS = real("kills", "failover").with(leaderFaults("kill"));
    private static final Trial PAUSES = real("pauses", "failover").with(leaderFaults("pause"));
    private static final Trial SMALL = real("four-cores", "desk-peak", "--router-cores=4");
    /** It trades in the warm-up, since the audit rejects a run with no fill. */
    private static final Trial IDLE = real("idle", "failover")
            .with(
                    "orders={perSec: 20, iocShare: 1}",
                    "market={movesPerSec: 0, rivalTakesPerSec: 0}",
                    "events=[{atSec: 0, do: rate, perSec: 0, updatesPerSec: 0}]");

    private static final Trial TEN = real("ten-desks", "ten-desks", "--router-cores=8", "--router-heap=8g");
    private static final Trial TEN_LESS_ONE = real(
                    "ten-desks-kill", "ten-desks", "--router-cores=8", "--router-heap=8g")
            .with("events=[{atSec: 20, do: kill, target: leader, forSec: 30}]");

    static final List<Check> ALL = List.of(
            atMost(
                    "peak",
                    "p99 to done (ms), over that with no late, lost or vague replies",
                    PEAK.at(DONE),
                    PUNCTUAL.at(DONE),
                    1.5),
            atMost("peak", "queries for each child", PEAK.at("/queriesPerChild"), null, 0.3),
            atMost("peak", "elections", PEAK.at("/elections"), null, 0),
            versus("wait", "p99 to done (ms)", "desk-peak", DONE, "wait", true, 0.05),
            atMost(
                    "router-time",
                    "p99 to a venue over HTTP (ms), over a bare commit's",
                    ALONE.at("/byInterface/http/timeToVenue/p99"),
                    ALONE.at("/bareCommit/p99"),
                    2),
            atMost(
                    "router-time",
                    "p99 to a venue over FIX (ms), over a bare commit's",
                    ALONE.at("/byInterface/fix/timeToVenue/p99"),
                    ALONE.at("/bareCommit/p99"),
                    2),
            versus(
                    "late-acks",
                    "most children unknown at once",
                    "late-acks",
                    "/peakUnknownChildren",
                    "wait",
                    true,
                    0.1),
            versus("late-acks", "share filled", "late-acks", FILLED, "wait", false, 1),
            atLeast("reroute-storm", "re-routes a second", STORM.at("/reroutesPerSec"), null, 1000),
            atLeast("reroute-storm", "cancels that lost to a fill", STORM.at("/cancelFillRaces"), null, 1),
            atMost("reroute-storm", "p99 to cancel (ms)", STORM.at("/timeToCancel/p99"), null, 100),
            versus(
                    "hot-contract",
                    "bursts' share missed",
                    "hot-contract",
                    "/burstOrders/missShare",
                    "no-claims",
                    true,
                    0.25),
            versus(
                    "hot-contract",
                    "bursts' share filled",
                    "hot-contract",
                    "/burstOrders/fillShare",
                    "no-claims",
                    false,
                    1),
            atMost(
                    "hot-contract",
                    "other contracts' p99 to done (ms), over a run with no bursts",
                    HOT.at("/otherContracts" + DONE),
                    NOT_HOT.at(DONE),
                    1.2),
            versus("price", "surplus (cents)", "desk-peak", SURPLUS, "wait", false, 1),
            versus("price", "surplus (cents)", "desk-peak", SURPLUS, "no-claims", false, 1),
            versus("price", "surplus (cents)", "desk-peak", SURPLUS, "one-venue", false, 1),
            atMost("real-limits", "share of messages rate-limited", LIMITED.at("/rateLimitedShare"), null, 0.001),
            atLeast("real-limits", "share filled, over the peak's", LIMITED.at(FILLED), PEAK.at(FILLED), 0.9),
            atMost("failover", "after a kill, no acknowledgement for (ms)", KILLS.at(ACK_GAP), null, 250),
            atMost("failover", "after a kill, no child for (ms)", KILLS.at(ROUTE_GAP), null, 250),
            atMost("failover", "after a pause, no acknowledgement for (ms)", PAUSES.at(ACK_GAP), null, 400),
            atMost("failover", "after a pause, no child for (ms)", PAUSES.at(ROUTE_GAP), null, 400),
            atMost("cost", "cores used by the busiest router, of 4", SMALL.at(CORES), null, 2),
            atMost("idle", "cores used by the busiest router", IDLE.at(CORES), null, 0.1),
            atMost("ten-desks", "p99 to done (ms), over the peak's", TEN.at(DONE), PEAK.at(DONE), 1.25),
            atLeast(
                    "ten-desks",
                    "parents a second in a clean run with a router killed",
                    TEN_LESS_ONE.at("/parentsPerSec"),
                    null,
                    6600));

    private Targets() {}

    /** A report has one longest gap, so kills and pauses each get a run, at the times of the scenario's three faults. */
    private static String leaderFaults(String fault) {
        return "events=[{atSec: 5, %1$s}, {atSec: 20, %1$s}, {atSec: 35, %1$s}]"
                .formatted("do: " + fault + ", target: leader, forSec: 3");
    }

    private static Check atMost(String row, String what, Figure figure, @Nullable Figure over, double target) {
        return new Check(row, what, figure, over, true, target);
    }

    private static Check atLeast(String row, String what, Figure figure, @Nullable Figure over, double target) {
        return new Check(row, what, figure, over, false, target);
    }

    private static Check versus(
            String row, String what, String scenario, String pointer, String policy, boolean atMost, double target) {
        return new Check(
                row,
                what + ", over the " + policy + " policy's",
                simulated(scenario, "standard").at(pointer),
                simulated(scenario, policy).at(pointer),
                atMost,
                target);
    }
}
