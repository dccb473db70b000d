package io.crossvenue.router.speed;

import io.crossvenue.core.Time;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/**
 * Which of a shard's replicas would be slow leaders. One is slow if, in half of the last ten seconds, the same other
 * replica would have saved each order 5 ms. A second that would have saved 40 ms counts twice if the one before would have too:
 * the routers' figures are up to a second apart, so trouble that strikes all at once first shows in one alone. It stays so until ten
 * seconds have passed with no such saving.
 *
 * <p>The saving is in links, disks and venues' replies. The orders' wait for the leader's thread is saved too, but only by a move
 * from a machine that is short of processors to one that has ample. Any other wait would follow the lead.
 */
public final class SpeedRanking {
    private static final long WORTH_A_MOVE_NS = 5 * Time.MILLIS;
    private static final long COUNTS_TWICE_NS = 40 * Time.MILLIS;
    static final int SECONDS_KEPT = 10;

    /** For each pair of a slower and a quicker router, two bits for each recent second, which say how often it counts. */
    private final Map<List<Integer>, Integer> outrun = new HashMap<>();

    /** By router, the last figure for its disk. An idle log says nothing of its disk, so it makes no router the quicker. */
    private final Map<Integer, Long> lastSyncNs = new HashMap<>();

    /** By slow router, the latest reason. */
    private final Map<Integer, String> slow = new HashMap<>();

    /** The pairs whose last second would have saved so much that it may count twice. */
    private Set<List<Integer>> farOutrun = Set.of();

    private Map<Integer, SpeedMessage.Figures> latest = Map.of();

    /** What each order would have gained in one second from another leader. */
    private record Saving(long ns, long worthAMoveNs, Supplier<String> reason) {}

    /** Takes one second's figures, of any routers, and how long the shard's orders wait for its leader, or 0 if that is unknown. */
    public void add(Map<Integer, SpeedMessage.Figures> figures, List<Integer> replicas, long orderWaitNs) {
        latest = figures;
        figures.forEach(
                (router, each) -> lastSyncNs.merge(router, each.syncNs(), (last, now) -> now == 0 ? last : now));
        outrun.replaceAll((pair, seconds) -> aSecondLater(seconds, 2));
        outrun.values().removeIf(seconds -> seconds == 0);
        Set<List<Integer>> farOutrunBefore = farOutrun;
        farOutrun = new HashSet<>();
        for (int router : replicas) {
            replicas.stream()
                    .filter(this::isWilling)
                    .forEach(other -> saving(router, other, replicas, orderWaitNs)
                            .ifPresent(saving -> count(List.of(router, other), saving, farOutrunBefore)));
        }
        slow.keySet()
                .removeIf(router ->
                        outrun.keySet().stream().noneMatch(pair -> pair.get(0).equals(router)));
    }

    /** Ages a set of bits, which has so many for each recent second. */
    static int aSecondLater(int seconds, int bitsEach) {
        return (seconds << bitsEach) & ((1 << (SECONDS_KEPT * bitsEach)) - 1);
    }

    /** Whether the router is a good place for the lead, as far as speed goes. */
    public boolean isQuick(int router) {
        return !slow.containsKey(router);
    }

    public boolean isWilling(int router) {
        SpeedMessage.Figures figures = latest.get(router);
        return figures != null && figures.stance() == SpeedMessage.Stance.WILLING;
    }

    /** Why the router should give up the lead now. Empty if it should not. */
    public Optional<String> reasonToLeave(int router) {
        boolean stillOutrun = outrun.entrySet().stream()
                .anyMatch(pair -> pair.getKey().get(0) == router && (pair.getValue() & 1) == 1);
        boolean opposed = latest.values().stream().anyMatch(each -> each.stance() == SpeedMessage.Stance.OPPOSED);
        return Optional.ofNullable(slow.get(router)).filter(reason -> stillOutrun && !opposed);
    }

    private void count(List<Integer> pair, Saving saving, Set<List<Integer>> farOutrunBefore) {
        if (saving.ns >= COUNTS_TWICE_NS) {
            farOutrun.add(pair);
        }
        int bits = farOutrun.contains(pair) && farOutrunBefore.contains(pair) ? 0b11 : 0b01;
        if (saving.ns >= saving.worthAMoveNs
                && 2 * Integer.bitCount(outrun.merge(pair, bits, (seconds, now) -> seconds | now)) >= SECONDS_KEPT) {
            slow.put(pair.get(0), saving.reason.get());
        }
    }

    private Optional<Saving> saving(int router, int other, List<Integer> replicas, long orderWaitNs) {
        if (orderWaitNs < WORTH_A_MOVE_NS
                || !has(router, SpeedMessage.Processors.SHORT)
                || !has(other, SpeedMessage.Processors.AMPLE)) {
            return savingOnTheWay(router, other, replicas);
        }
        return Optional.of(new Saving(
                orderWaitNs,
                WORTH_A_MOVE_NS,
                () -> "its orders wait, and its machine is short of processors, where router " + other + "'s is not"));
    }

    private boolean has(int router, SpeedMessage.Processors processors) {
        SpeedMessage.Figures figures = latest.get(router);
        return figures != null && figures.processors() == processors;
    }

    private Optional<Saving> savingOnTheWay(int router, int other, List<Integer> replicas) {
        OptionalLong own = commitNs(
                router,
                replicas,
                each -> Objects.requireNonNull(latest.get(each)).syncNs());
        OptionalLong theirs = commitNs(other, replicas, each -> lastSyncNs.getOrDefault(each, 0L));
        if (own.isEmpty() || theirs.isEmpty()) {
            return Optional.empty();
        }
        SpeedMessage.Figures ownFigures = Objects.requireNonNull(latest.get(router));
        SpeedMessage.Figures theirFigures = Objects.requireNonNull(latest.get(other));
        // If replies were late for the other router too, the venues are to blame.
        long repliesNs = ownFigures.replyWaitNs() - theirFigures.replyWaitNs();
        long venuesNs = fartherFromVenuesNs(ownFigures, theirFigures)
                + (theirFigures.replyWaitNs() < WORTH_A_MOVE_NS ? repliesNs : Math.min(0, repliesNs));
        return Optional.of(new Saving(
                own.getAsLong() - theirs.getAsLong() + venuesNs,
                Math.max(WORTH_A_MOVE_NS, theirs.getAsLong() / 2),
                () -> String.format(
                        Locale.ROOT,
                        "its links and disk need %.1f ms for a commit, where router %d's need %.1f ms, and its round trip to the venues is %.1f ms %s",
                        (double) own.getAsLong() / 1e6,
                        other,
                        (double) theirs.getAsLong() / 1e6,
                        Math.abs((double) venuesNs) / 1e6,
                        venuesNs < 0 ? "shorter" : "longer")));
    }

    /** Until the router's own disk has an entry, and enough others to make a majority. */
    private OptionalLong commitNs(int router, List<Integer> replicas, IntToLongFunction syncNs) {
        SpeedMessage.Figures own = latest.get(router);
        if (own == null) {
            return OptionalLong.empty();
        }
        return latest.entrySet().stream()
                .filter(other ->
                        replicas.contains(other.getKey()) && own.roundTripsNs().containsKey(other.getKey()))
                .mapToLong(other -> Math.max(
                        syncNs.applyAsLong(router),
                        own.roundTripsNs().getOrDefault(other.getKey(), 0L) + syncNs.applyAsLong(other.getKey())))
                .sorted()
                .skip(Math.max(0, replicas.size() / 2 - 1))
                .findFirst();
    }

    /** The mean over the venues that both hear, there and back. */
    private static long fartherFromVenuesNs(SpeedMessage.Figures own, SpeedMessage.Figures other) {
        return 2
                * (long) own.feedLeadsNs().entrySet().stream()
                        .filter(venue -> other.feedLeadsNs().containsKey(venue.getKey()))
                        .mapToLong(venue -> other.feedLeadsNs().getOrDefault(venue.getKey(), 0L) - venue.getValue())
                        .average()
                        .orElse(0);
    }
}
