package io.crossvenue.lab.sim;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Host;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.router.Codec;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.router.format.Cbor;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.virtual.DiskFullException;
import io.crossvenue.virtual.Halt;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks what the audit cannot see in the records: that replicas agree, that no process found itself broken, and that
 * amendments, late repeats, reads and kill switches did what they should.
 *
 * <p>A simulated run fails on these violations, which are found here and in {@code MoneyCheck}, {@code LossCheck}, {@code Restore} and
 * {@code Simulation}:
 *
 * <ul>
 *   <li>{@code halted}: A process stopped itself, other than for a full disk.
 *   <li>{@code diverged}: Two replicas stored different finished orders, or told one version of an order
 *       in two ways. Or an archive has a holding that no order explains.
 *   <li>{@code not-recovered}: 30 s after the last order, a replica is not ready or its archive is short.
 *   <li>{@code wrong-money}: A corrected or hand-settled child's size, value or fees are not its venue's, 10 s after
 *       the venue's last change.
 *   <li>{@code breach-missed}, {@code breach-invented}, {@code breach-ignored}: See {@link LossCheck}.
 *   <li>{@code not-archived}: A finished order is not stored as its trader heard it.
 *   <li>{@code paused-without-cause}: An order is left paused with no unsettled child on a {@code finality: none}
 *       venue.
 *   <li>{@code paid-for-speed-unasked}: A child says that it paid to save time, and its trader did not ask for that.
 *   <li>{@code formats-differ}: A finished order did not come back from its binary form as it does from CBOR.
 *   <li>{@code amendment-broken}, {@code last-word-undone}, {@code repeat-not-recognised}, {@code read-went-back}, {@code kill-switch-ignored}:
 *       That request did not do what it promises.
 *   <li>{@code bug-branch}: The ledger refused the planner's child or a logged command, a call failed on a leader, a
 *       replica's state differed, a venue seemed to contradict itself, a peer's message was malformed, or the desk
 *       stopped for lost history although none was lost, nobody vouched, and {@code FirstStop} has no excuse.
 *   <li>{@code restore-traded}: After the audit, up to a quarter of a campaign's seeds restore all disks from a copy
 *       made during their faults. A cluster that had forgotten an order did not stop, left a child live or, with one
 *       shard, sent a child. Or a router that then got its earlier disk back showed that order again.
 * </ul>
 */
final class InvariantChecker {
    /** Simulated venues never lie, so the router can only reach these branches by a mistake of its own. */
    static final List<Enum<?>> BUGS = List.of(
            RouterEvent.CALL_FAILED,
            RouterEvent.WATCHER_FAILED,
            RouterEvent.PLAN_FAILED,
            RouterEvent.LEADER_FAILED,
            RouterEvent.PROPOSAL_REFUSED,
            RouterEvent.STATE_DIFFERED,
            RoutingEvent.INTENT_REFUSED,
            RoutingEvent.VENUE_CONTRADICTED_ITSELF,
            RouterEvent.HISTORY_LOST,
            RouterEvent.FORGOTTEN_CHILD_LISTED,
            ReplicationEvent.MALFORMED_MESSAGE);

    private final Violations violations = new Violations();
    /** By the folder of a shard's archive: the longest history of finished orders that any replica has stored. */
    private final Map<Path, List<Order>> histories = new HashMap<>();

    private final Map<String, Order> newestHeard = new LinkedHashMap<>();
    private final Scenario scenario;
    private final Set<String> submitted = new HashSet<>();
    private final Set<String> submittedUnderKill = new HashSet<>();
    private long retentionMillis = Long.MAX_VALUE;
    private boolean stopIsRight;
    private boolean tradersLeft;
    private @Nullable Kill kill;
    private boolean halted;

    InvariantChecker(Scenario scenario) {
        this.scenario = scenario;
    }

    void halted(Halt halt) {
        for (Throwable cause = halt.cause(); cause != null; cause = cause.getCause()) {
            if (cause instanceof DiskFullException) {
                return;
            }
        }
        halted = true;
        violations.add("halted", halt + whereThrown(halt.cause()));
    }

    /** Call it once every archive has been inspected whole. From then on they may lack orders. */
    void retentionLowered(long toMillis) {
        retentionMillis = toMillis;
    }

    boolean ordersExpire() {
        return retentionMillis != Long.MAX_VALUE;
    }

    /** A vouch stops the desk for lost history, whether or not any was lost. It excuses no earlier stop. */
    void vouched(long historyLostSoFar) {
        stopIsRight |= historyLostSoFar == 0;
    }

    /** The desk's first stop was for a cancel by hand that it could not have told from a forgotten one. */
    void stoppedInDoubt() {
        stopIsRight = true;
    }

    /** Every router has been stopped for a restore. From then on the archives must agree only with each other. */
    void historyGivenUp() {
        histories.clear();
    }

    /** After such a halt a run is not worth going on with. */
    boolean sawHalt() {
        return halted;
    }

    /** From when the operator hears that a switch is on, until they first ask to turn it off, when it is null. */
    void killSwitch(@Nullable Kill inForce) {
        kill = inForce;
    }

    void submitting(String clientOrderId) {
        if (submitted.add(clientOrderId) && kill != null) {
            submittedUnderKill.add(clientOrderId);
        }
    }

    void repeated(Order finished, Front.Accepted answer) {
        Order told = answer.order();
        if (!Codec.decode(Codec.encode(finished), Order.class)
                .equals(Codec.decode(Cbor.encode(finished), Order.class))) {
            violations.add("formats-differ", finished.id() + " does not come back from its binary form as from CBOR");
        }
        boolean correctedSince = told.id().equals(finished.id())
                && told.ended().equals(finished.ended())
                && told.version() > finished.version()
                && told.status() == finished.status()
                && told.fills().equals(finished.fills());
        if (answer.changed() || !(told.equals(finished) || correctedSince)) {
            violations.add("repeat-not-recognised", "a repeat of " + finished.id() + " was answered with " + answer);
        }
    }

    void read(Order heardBefore, Order read) {
        if (read.version() < heardBefore.version()) {
            violations.add(
                    "read-went-back",
                    read.id() + " was read at version " + read.version() + " after " + heardBefore.version());
        }
        heard(read);
    }

    /** An order may be unknown only once it has been finished for longer than the retention. */
    void readRefused(Order heardBefore, Refusal refusal, long nowMicros) {
        Order newest = newestHeard.getOrDefault(heardBefore.id(), heardBefore);
        boolean removable = newest.isFinal() && (nowMicros - newest.updatedAtMicros()) / 1_000 > retentionMillis;
        if (!removable || refusal.kind() != Refusal.Kind.NOT_FOUND) {
            denied("read-went-back", heardBefore, refusal);
        }
    }

    /** A router may be unable to answer about an order that it has acknowledged, but may never deny it. */
    void denied(String kind, Order order, Refusal refusal) {
        if (refusal.kind() != Refusal.Kind.UNAVAILABLE
                && refusal.kind() != Refusal.Kind.FLOODED
                && refusal.kind() != Refusal.Kind.OUTCOME_UNKNOWN) {
            violations.add(kind, order.id() + ": " + refusal.detail());
        }
    }

    void lastWordUndone(Order order) {
        violations.add("last-word-undone", order.id() + " took a held-up amendment after a later one");
    }

    void heard(Order order) {
        if (kill != null && submittedUnderKill.contains(order.key().clientOrderId()) && defies(kill, order)) {
            violations.add("kill-switch-ignored", order.id() + " traded although " + kill.describe() + " was stopped");
        }
        if (order.stop() == Stop.LOSS_LIMIT && scenario.deskLimits().dailyLossMicros() == 0) {
            violations.add("breach-invented", order.id() + " was stopped for a loss, and the desk has no such limit");
        }
        Order before = newestHeard.get(order.id());
        if (before != null && before.version() == order.version() && !before.equals(order)) {
            violations.add("diverged", order.id() + " was told in two ways at version " + order.version());
        }
        if (before == null || before.version() < order.version()) {
            checkAmendment(before, order);
            checkPaidForSpeed(order);
            newestHeard.put(order.id(), order);
        }
    }

    /** No simulated trader has a default. */
    private void checkPaidForSpeed(Order order) {
        if (order.isFinal()
                && order.submitted().options().payForSpeedOr(0) == 0
                && order.children().stream().anyMatch(child -> child.intent().paidForSpeedMicros() > 0)) {
            violations.add("paid-for-speed-unasked", order.id() + " paid more to save time");
        }
    }

    /** Each replica's archive must be a prefix of one history, whenever it is looked at. */
    void inspect(String router, Path folder, OrderStore store) {
        List<Order> stored = new ArrayList<>();
        for (List<Order> page = store.after(0, Integer.MAX_VALUE);
                !page.isEmpty();
                page = store.after(page.get(page.size() - 1).version(), Integer.MAX_VALUE)) {
            stored.addAll(page);
        }
        List<Order> history = histories.computeIfAbsent(folder, unused -> new ArrayList<>());
        if (ordersExpire() && !history.isEmpty()) {
            long known = history.get(history.size() - 1).version();
            stored.stream()
                    .filter(order -> order.version() <= known && !history.contains(order))
                    .forEach(order -> violations.add("diverged", router + " stored " + order + ", and no other did"));
            return;
        }
        for (int i = 0; i < stored.size(); i++) {
            if (i == history.size()) {
                history.add(stored.get(i));
            } else if (!history.get(i).equals(stored.get(i))) {
                violations.add(
                        "diverged", router + " stored " + stored.get(i) + " where another stored " + history.get(i));
                return;
            }
        }
    }

    void inspectHoldings(String router, OrderStore store) {
        HoldingsCheck.inspect(router, store, violations);
    }

    /** The newest version of each order that its trader has heard. Call it before {@link #findings}. */
    List<Order> ordersHeard() {
        return List.copyOf(newestHeard.values());
    }

    Violations violations() {
        return violations;
    }

    boolean haveTradersLeft() {
        return tradersLeft;
    }

    void tradersLeft(MoneyCheck money) {
        tradersLeft = true;
        newestHeard.values().forEach(order -> money.check(order, violations));
    }

    void notRecovered(String what) {
        violations.add("not-recovered", what);
    }

    /** Call it last. With {@code quiesced}, every finished order has had time to reach the archives. */
    Violations findings(Map<String, Long> counts, boolean quiesced) {
        BUGS.stream()
                .filter(branch -> !stopIsRight || branch != RouterEvent.HISTORY_LOST)
                .map(Host::nameOf)
                .filter(counts::containsKey)
                .forEach(name -> violations.add("bug-branch", name + " was reached"));
        if (quiesced) {
            newestHeard.values().stream()
                    .filter(order -> order.status() == Status.PAUSED
                            && order.children().stream().noneMatch(this::awaitsOperator))
                    .forEach(order -> violations.add(
                            "paused-without-cause", order.id() + " has no child that only an operator could settle"));
            histories.values().forEach(history -> history.forEach(stored -> newestHeard.remove(stored.id(), stored)));
            newestHeard.values().stream()
                    .filter(Order::isFinal)
                    .forEach(order ->
                            violations.add("not-archived", order.id() + " is not stored as its trader heard it"));
        }
        return violations;
    }

    private boolean awaitsOperator(Child child) {
        return !child.settled()
                && Objects.requireNonNull(scenario.venues().get(child.venue())).finality()
                        == VenueSettings.Finality.NONE;
    }

    private static boolean defies(Kill kill, Order order) {
        return switch (kill.scope()) {
            case DESK -> true;
            case TRADER -> order.key().trader().equals(kill.name());
            case CONTRACT -> order.key().contract().equals(kill.name());
            case VENUE ->
                order.children().stream().anyMatch(child -> child.venue().equals(kill.name()));
        };
    }

    /** The audit knows only the submitted terms. It does check that these fills are the venues' own. */
    private void checkAmendment(@Nullable Order before, Order order) {
        if (order.filled() > order.terms().size()) {
            violations.add(
                    "amendment-broken",
                    order.id() + " filled " + Sizes.text(order.filled()) + " of "
                            + Sizes.text(order.terms().size()));
        }
        if (before == null || before.amending() != null || before.amendmentCount() != order.amendmentCount()) {
            return;
        }
        for (Fill fill : order.fills()) {
            if (fill.version() > before.version()
                    && before.terms().surplusMicros(fill.price(), fill.size(), fill.feeMicros()) < 0) {
                violations.add("amendment-broken", order.id() + ": " + fill + " breaks " + before.terms());
            }
        }
    }

    private static String whereThrown(@Nullable Throwable failure) {
        if (failure == null) {
            return "";
        }
        return failure.getCause() != null
                ? ", from " + failure.getCause() + whereThrown(failure.getCause())
                : Stream.of(failure.getStackTrace())
                        .limit(6)
                        .map(frame -> "\n      at " + frame)
                        .collect(Collectors.joining());
    }
}
