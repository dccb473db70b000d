package io.crossvenue.core.desk;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A kill, a revocation or a breach of a loss limit that a shard has taken without shard 0. It is in force wherever it is known, until a revision
 * with its token takes its place. It is stored.
 *
 * @param token of its request, which shard 0 may have saved already
 * @param seenRevision it was checked against the desk through this one, so only later ones can overtake it
 */
public record DeskStop(long token, String by, ChangeDate date, int seenRevision, DeskChange change) {
    /** The author of a kill that was made with a router's rescue key. No trader can have this name, and no desk can revoke it. */
    public static final String RESCUER = "rescue key";

    /** The author of the merges in logs of releases before 0.7.0. They overtake nothing. */
    private static final String REPAIR = "desk repair";

    /** Whether a shard may take this change by itself: it only ever stops something, whatever else has happened. */
    public static boolean fits(DeskChange change) {
        return change instanceof DeskChange.RevokeKey
                || isBreach(change)
                || (change instanceof DeskChange.SetKill set && set.on());
    }

    public static boolean isBreach(DeskChange change) {
        return change instanceof DeskChange.BreachLossLimits || change instanceof DeskChange.BreachLossLimit;
    }

    /** The stops with one more. Of two for the same thing, the later does all that the earlier would. */
    public static List<DeskStop> plus(List<DeskStop> stops, DeskStop stop) {
        return stop.coveredBy(stops)
                ? stops
                : Stream.concat(stops.stream().filter(other -> !other.change.equals(stop.change)), Stream.of(stop))
                        .toList();
    }

    public boolean coveredBy(List<DeskStop> stops) {
        return stops.stream()
                .anyMatch(other -> other.token == token
                        || (other.change.equals(change) && other.date.latestMicros() > date.latestMicros()));
    }

    public DeskStop seeing(int revision) {
        return new DeskStop(token, by, date, Math.max(seenRevision, revision), change);
    }

    /** The revision with which shard 0 saves it. It is refused while a restore has taken its name, or it would end as nothing. */
    public Revision savedAfter(Desk desk, long atMicros) {
        if (!canFollow(desk)) {
            throw new Refusal(Refusal.Kind.UNAVAILABLE, "shard 0's copy of the desk lacks what this stop names");
        }
        DeskChange late = new DeskChange.Together(List.of(new DeskChange.Late(date.latestMicros()), effectOn(desk)));
        return Revision.following(desk.version(), token, by, atMicros, late).with(date);
    }

    /** Whether {@link #savedAfter} would pass. */
    public boolean canFollow(Desk desk) {
        return isNamedIn(desk) || namesRetiredContract(desk);
    }

    private boolean namesRetiredContract(Desk desk) {
        return change instanceof DeskChange.SetKill set
                && set.kill().scope() == Kill.Scope.CONTRACT
                && desk.ends().retired(set.kill().name()) != null;
    }

    private boolean isNamedIn(Desk desk) {
        if (change instanceof DeskChange.BreachLossLimit breach) {
            return desk.trader(breach.trader()) != null;
        } else if (change instanceof DeskChange.BreachLossLimits all) {
            return all.rows().stream().allMatch(breach -> desk.trader(breach.trader()) != null);
        }
        return change instanceof DeskChange.SetKill set
                ? desk.knows(set.kill())
                : desk.trader(((DeskChange.RevokeKey) change).trader()) != null;
    }

    /** What is left of it after the changes that were asked for later. It is nothing while the desk lacks its name. */
    DeskChange effectOn(Desk desk) {
        if (change instanceof DeskChange.BreachLossLimits) {
            return change;
        }
        Stream<Revision> later = desk.past().after(seenRevision).stream()
                .filter(revision -> revision.dated().earliestMicros() > date.latestMicros())
                .filter(revision -> !revision.by().equals(REPAIR));
        if (!isNamedIn(desk)) {
            return new DeskChange.Together(List.of());
        } else if (change instanceof DeskChange.BreachLossLimit) {
            return change;
        }
        if (change instanceof DeskChange.SetKill set) {
            DeskChange lift = new DeskChange.SetKill(set.kill(), false);
            return later.filter(revision -> DeskChanges.each(revision.change(), DeskChange.SetKill.class)
                            .anyMatch(lift::equals))
                    .findFirst()
                    .<DeskChange>map(lifted -> new DeskChange.MissedKill(set.kill(), lifted.atMicros()))
                    .orElse(set);
        }
        DeskChange.RevokeKey revoke = (DeskChange.RevokeKey) change;
        if (!revoke.keyHash().isEmpty()) {
            // A restored desk may not hold the key, and a newer copy must not bring it back.
            return new DeskChange.Together(List.of(revoke, new DeskChange.PutRevokedKeys(List.of(revoke.keyHash()))));
        }
        Trader trader = Objects.requireNonNull(desk.trader(revoke.trader()));
        Set<String> newer = later.flatMap(revision -> DeskChanges.keysGiven(revision.change()))
                .collect(Collectors.toSet());
        return trader.keyHashes().stream().noneMatch(newer::contains)
                ? revoke
                : new DeskChange.Together(trader.keyHashes().stream()
                        .filter(key -> !newer.contains(key))
                        .<DeskChange>map(key -> new DeskChange.RevokeKey(trader.name(), key))
                        .toList());
    }
}
