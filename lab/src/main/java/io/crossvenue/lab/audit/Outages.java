package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells when a shard could work, without asking any router. The simulator records every fault, so there a shard could
 * work at any other time. A real machine can stall unseen, so in any run a shard also counts as working while the
 * records show it serving new orders, and in a real run only then.
 */
final class Outages {
    /** What a fault's start or end may cost a shard: an election, new sessions, and learning what its children did. */
    private static final long FAILOVER_MICROS = 3_000_000;

    /** A cold or overloaded leader bears a stalled wire thread for up to a second. A sound peer then takes over and logs on. */
    private static final long HANDOVER_MICROS = 1_300_000;

    /** A shard was serving a venue for this long around any child that reached it as soon after its submit. */
    private static final long PROMPT_MICROS = 250_000;

    private static final long SECOND_MICROS = 1_000_000;

    private final Spans failovers = new Spans();
    private final Spans stalls = new Spans();
    private final Spans afterStalls = new Spans();
    private final Spans switches = new Spans();
    private final Spans mostWereSlow = new Spans();
    private final Map<String, Spans> withoutMajority = new HashMap<>();
    private final Map<String, Spans> wireStalls = new HashMap<>();
    private final Map<String, Spans> awaitingHandover = new HashMap<>();
    private final Map<String, Spans> slowClocks = new HashMap<>();
    private final Map<List<String>, Spans> routing = new HashMap<>();
    private final Map<List<String>, Set<Long>> secondsServed = new HashMap<>();
    private final Map<String, Spans> acknowledging = new HashMap<>();
    private final Map<String, Spans> heldUp = new HashMap<>();
    private final Map<List<String>, Spans> ordersHeld = new HashMap<>();
    private final Map<String, Spans> commitsHeld = new HashMap<>();
    /** By shard and venue: when each lost packet of the feed was sent, by when it arrived. */
    private final Map<List<String>, NavigableMap<Long, Long>> feedsHeld = new HashMap<>();

    private final Map<String, Spans> stranded = new HashMap<>();
    private final Map<String, Long> clocksInDoubtFrom = new HashMap<>();
    private final Map<String, Long> storedAt = new HashMap<>();
    private final Set<String> breached = new HashSet<>();
    private final Map<String, List<UnsentChild>> unsent = new HashMap<>();
    private boolean complete;
    private long jitterMicros;

    /** A child that was planned at the first time, and given up at the second. */
    record UnsentChild(String venue, long price, long size, long from, long until) {}

    /** Takes a line of the simulator's record. */
    void read(LineFields fields) {
        long t = fields.whole("t", 0);
        switch (fields.text("event")) {
            case "start" -> {
                complete = true;
                jitterMicros = fields.whole("jitterMicros", 0);
            }
            case "fault" -> failovers.add(t, t + FAILOVER_MICROS);
            case "routerStalled" -> {
                stalls.add(fields.whole("from", 0), t + jitterMicros);
                afterStalls.add(t, t + FAILOVER_MICROS);
            }
            case "killSwitch" -> switches.add(t, Spans.FOR_EVER);
            case "breached" -> breached.add(fields.text("orderId"));
            case "mostWereSlow" -> mostWereSlow.add(t, Spans.FOR_EVER);
            case "clocksInDoubt" -> clocksInDoubtFrom.merge(fields.textOrEmpty("shard"), t, Math::min);
            case "noMajority" -> addSpan(withoutMajority, fields);
            case "slowClocks" -> addSpan(slowClocks, fields);
            case "heldUp" -> of(heldUp, fields.text("venue")).add(fields.whole("from", 0), t + jitterMicros);
            case "wireStalled" -> addWireStall(fields, t);
            case "ordersHeld" -> of(ordersHeld, routeOf(fields)).add(fields.whole("from", 0), t + jitterMicros);
            case "commitsHeld" ->
                of(commitsHeld, fields.textOrEmpty("shard")).add(fields.whole("from", 0), t + jitterMicros);
            case "childHeld" ->
                unsent.computeIfAbsent(fields.text("orderId"), first -> new ArrayList<>())
                        .add(new UnsentChild(
                                fields.text("venue"),
                                fields.money("price"),
                                fields.size("size", 1),
                                fields.whole("from", 0),
                                t));
            case "feedHeld" -> addLostPacket(fields, t);
            case "stranded" -> of(stranded, fields.text("trader")).add(fields.whole("from", 0), t);
            case "stored" -> storedAt.merge(fields.text("orderId"), t, Math::min);
            default -> {}
        }
    }

    private void addWireStall(LineFields fields, long until) {
        String shard = fields.textOrEmpty("shard");
        long from = fields.whole("from", 0);
        long borneMicros = fields.wholeOr("soundPeers", 0) > 0 ? HANDOVER_MICROS : FAILOVER_MICROS;
        of(wireStalls, shard).add(from, until + jitterMicros);
        of(awaitingHandover, shard).add(from, Math.min(until, from + borneMicros) + jitterMicros);
    }

    void add(Parent parent) {
        Line submit = parent.submit;
        if (submit == null) {
            return;
        }
        if (submit.ackedAt - submit.t < SECOND_MICROS) {
            addSlice(of(acknowledging, shardOf(submit)), submit.ackedAt, SECOND_MICROS);
        }
        for (Child child : parent.children) {
            List<String> route = List.of(shardOf(submit), child.order.venue);
            if (child.order.t - submit.t < SECOND_MICROS) {
                secondsServed.computeIfAbsent(route, first -> new HashSet<>()).add(child.order.t / SECOND_MICROS);
            }
            if (child.order.t - submit.t < PROMPT_MICROS) {
                addSlice(of(routing, route), child.order.t, PROMPT_MICROS);
            }
        }
    }

    /** Whether the run's faults are all known. */
    boolean complete() {
        return complete;
    }

    /** The longest that the simulator's network, disks and threads can hold one step up without any fault. */
    long jitterMicros() {
        return jitterMicros;
    }

    /** How much of this time no fault could keep the order's shard from working. It is 0 unless all faults are known. */
    long faultless(Line submit, Spans time) {
        return ableToCancel(submit, time.without(of(wireStalls, submit.shard)));
    }

    /** The same, but a stalled wire thread counts only until its leader should have been replaced. */
    long ableToCancel(Line submit, Spans time) {
        return complete
                ? withRightClocks(submit, time)
                        .without(failovers)
                        .without(stalls)
                        .without(of(awaitingHandover, submit.shard))
                        .without(of(withoutMajority, submit.shard))
                        .length()
                : 0;
    }

    /** Whether all of this time was faultless, and none of it soon after a stall, which upsets a router's measures of its venues. */
    boolean steady(Line submit, Spans time) {
        return faultless(submit, time.without(afterStalls)) == time.length();
    }

    /** How much of this time the order's shard was sending new orders to the venue. Call it once all are added. */
    long routing(Line submit, String venue, Spans time) {
        return withRightClocks(submit, time).shared(of(routing, List.of(shardOf(submit), venue)));
    }

    /** In how many whole seconds of this time the order's shard sent the venue a new order. Call it once all are added. */
    long secondsServed(Line submit, String venue, Spans time) {
        Spans judged = withRightClocks(submit, time);
        return secondsServed.getOrDefault(List.of(shardOf(submit), venue), Set.of()).stream()
                .map(second -> Spans.of(second * SECOND_MICROS, (second + 1) * SECOND_MICROS))
                .filter(second -> second.shared(judged) == SECOND_MICROS)
                .count();
    }

    /** How much of this time the order's shard was acknowledging new orders. Call it once all are added. */
    long acknowledging(Line submit, Spans time) {
        return withRightClocks(submit, time).shared(of(acknowledging, shardOf(submit)));
    }

    /** Whether the order's shard had slow clocks at any point of this time. One alone cannot set the agreed time back. */
    boolean mostClocksSlow(Line submit, long from, long until) {
        return mostWereSlow.meets(from, until) && of(slowClocks, submit.shard).meets(from, until);
    }

    /** When a pause or a cut link could come between some router and the venue. */
    Spans heldUp(String venue) {
        return of(heldUp, venue);
    }

    /** When what the order's shard had sent the venue waited for a lost packet. */
    Spans ordersHeld(Line submit, String venue) {
        return of(ordersHeld, List.of(submit.shard, venue));
    }

    /** When lost packets kept the order's shard from committing. */
    Spans commitsHeld(Line submit) {
        return of(commitsHeld, submit.shard);
    }

    /** The order's children that never left, and whose commits lost packets had held up. */
    List<UnsentChild> childrenHeld(String orderId, Line submit) {
        return unsent.getOrDefault(orderId, List.of()).stream()
                .filter(child -> commitsHeld(submit).meets(child.from, child.until))
                .toList();
    }

    /** When the order's shard was waiting for the venue's feed, as far as that meets this time. */
    Spans feedHeld(Line submit, String venue, long from, long until) {
        Spans held = new Spans();
        feedsHeld
                .getOrDefault(List.of(submit.shard, venue), Collections.emptyNavigableMap())
                .tailMap(from, false)
                .entrySet()
                .stream()
                .takeWhile(wait -> wait.getValue() < until)
                .forEach(wait -> held.add(wait.getValue(), wait.getKey()));
        return held;
    }

    /** At the submit, the order's shard had what the venue's feed had sent before this time. A lost packet held up the rest. */
    long feedArrivedUpTo(Line submit, String venue) {
        Map.Entry<Long, Long> awaited = feedsHeld
                .getOrDefault(List.of(submit.shard, venue), Collections.emptyNavigableMap())
                .higherEntry(submit.t);
        return awaited == null ? submit.t : Math.min(submit.t, awaited.getValue());
    }

    /** When the order was known to have ended, and its trader could reach no router that would say so. */
    Spans endedUnheard(String orderId, String trader) {
        return of(stranded, trader).without(Spans.of(0, storedAt.getOrDefault(orderId, Spans.FOR_EVER)));
    }

    /** Whether the time of the order's shard may be wrong by then. It never goes back, so a fast clock's error lasts. */
    boolean clocksInDoubtBy(Line submit, long t) {
        return clocksInDoubtFrom.getOrDefault(submit.shard, Spans.FOR_EVER) <= t;
    }

    boolean killSwitchBy(long t) {
        return switches.meets(t, t + 1);
    }

    boolean stoppedForALoss(String orderId) {
        return breached.contains(orderId);
    }

    private Spans withRightClocks(Line submit, Spans time) {
        return time.without(of(slowClocks, submit.shard));
    }

    /** They come in the order of their sending. One that arrives no later than an earlier one holds up nothing more. */
    private void addLostPacket(LineFields fields, long arrivedAt) {
        NavigableMap<Long, Long> held = feedsHeld.computeIfAbsent(routeOf(fields), first -> new TreeMap<>());
        if (held.ceilingKey(arrivedAt) == null) {
            held.put(arrivedAt, fields.whole("from", 0));
        }
    }

    private static List<String> routeOf(LineFields fields) {
        return List.of(fields.textOrEmpty("shard"), fields.text("venue"));
    }

    private static void addSpan(Map<String, Spans> byShard, LineFields fields) {
        of(byShard, fields.textOrEmpty("shard")).add(fields.whole("from", 0), fields.whole("t", 0) + FAILOVER_MICROS);
    }

    private static void addSlice(Spans spans, long t, long slice) {
        spans.add(t - t % slice, t - t % slice + slice);
    }

    /** A record that names no shard has each contract stand for one. */
    private static String shardOf(Line submit) {
        return submit.shard.isEmpty() ? submit.contract : submit.shard;
    }

    private static <K> Spans of(Map<K, Spans> spans, K key) {
        return spans.computeIfAbsent(key, first -> new Spans());
    }
}
