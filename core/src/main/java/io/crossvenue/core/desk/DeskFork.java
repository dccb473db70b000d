package io.crossvenue.core.desk;

import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.order.Listing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two branches of the desk: the one that shard 0 has kept, and one that it has lost. A row that both have changed is
 * merged value by value, and where both changed the same value, shard 0's is the later word.
 */
final class DeskFork {
    private final Desk kept;
    private final Desk lost;
    private final int shared;

    /** Shard 0's revisions since the fork that may outweigh the lost branch. */
    private final List<Revision> later;

    /** The desk at the fork, and after each revision since, as far as history tells. Filled on first use. */
    private final List<Step> steps = new ArrayList<>();

    private final Set<String> unmerged = new LinkedHashSet<>();

    private record Step(Desk desk, boolean outweighs) {}

    DeskFork(Desk kept, Desk lost) {
        this.kept = kept;
        this.lost = lost;
        shared = lastShared(kept.past(), lost.past());
        later = kept.past().after(shared).stream().filter(this::outweighs).toList();
    }

    /**
     * After thousands of revisions, the lost branch has dropped the lines around the fork. Shard 0 made its own revisions
     * after all of the lost ones, so those that are older than the next line which the lost branch has are shared.
     */
    private static int lastShared(DeskHistory kept, DeskHistory lost) {
        int known = kept.lastSharedWith(lost);
        return lost.after(known).stream()
                .limit(1)
                .flatMap(next -> kept.after(known).stream()
                        .takeWhile(own -> own.number() < next.number() && own.atMicros() < next.atMicros()))
                .mapToInt(Revision::number)
                .max()
                .orElse(known);
    }

    /** When the last revision that both have was made; 0 if there is none. */
    long atMicros() {
        return kept.history().stream()
                .filter(revision -> revision.number() <= shared)
                .mapToLong(Revision::atMicros)
                .max()
                .orElse(0);
    }

    /** Shard 0's own revisions. */
    RevisionSpan later() {
        return new RevisionSpan(later, kept.past().after(shared).size() == kept.revision() - shared);
    }

    /** The lost revisions that no earlier repair has taken in. A mend that repeats some of those counts as a gap. */
    RevisionSpan missed() {
        int taken = lost.past().lines().stream()
                .map(DeskHistory.Line::version)
                .filter(kept.past()::hasRepaired)
                .mapToInt(DeskVersion::revision)
                .reduce(shared, Math::max);
        List<Revision> missed = lost.past().after(taken).stream()
                .filter(revision -> DeskHistory.repairedBy(revision).noneMatch(kept.past()::hasRepaired))
                .toList();
        return new RevisionSpan(missed, missed.size() == lost.revision() - taken);
    }

    /** The number of the last revision that both have. */
    int shared() {
        return shared;
    }

    /**
     * The version whose changes the lost branch brings. That is its own, unless it has done nothing but take in one other
     * branch, as when that was mended without shard 0.
     */
    DeskVersion source() {
        List<Revision> own = lost.past().after(shared);
        List<DeskVersion> taken = own.stream()
                .flatMap(revision -> DeskChanges.each(revision.change(), DeskChange.Repaired.class))
                .map(DeskChange.Repaired::branch)
                .toList();
        return own.stream()
                .map(revision -> DeskHistory.repairedBy(revision).toList())
                .filter(versions -> taken.size() == own.size() && versions.containsAll(taken))
                .map(versions -> versions.get(0))
                .findFirst()
                .orElse(lost.version());
    }

    /** What shard 0 has done since the fork. */
    DeskChange since() {
        return new DeskChange.Together(later.stream().map(Revision::change).toList());
    }

    /** The part of that which operators asked for. */
    DeskChange ordered() {
        return new DeskChange.Together(later.stream()
                .filter(revision -> !revision.by().equals(DeskRepair.AUTHOR))
                .map(Revision::change)
                .toList());
    }

    /** The rows that stay as shard 0 has them, because history does not tell what they were at the fork. */
    Set<String> unmerged() {
        return unmerged;
    }

    VenueTerms venue(VenueTerms own, VenueTerms other) {
        Row<VenueTerms> row = new Row<>("venue " + own.name(), desk -> desk.venue(own.name()), own, other);
        VenueTerms merged = other.with(
                        row.pick(VenueTerms::finality),
                        row.pick(VenueTerms::tick),
                        row.pick(VenueTerms::messagesPerSec),
                        row.pick(VenueTerms::queriesPerSec))
                .with(row.pick(VenueTerms::selfTrade))
                .withSizeStep(row.pick(VenueTerms::sizeStep));
        // A change of fee holds only what was said, so it is simply made again.
        Desk fees = Desk.EMPTY.recalling(new Revision(0, 0, "", 0, new DeskChange.PutVenues(List.of(merged))));
        for (Revision revision : later) {
            fees = fees.recalling(revision.with(new DeskChange.Together(
                    DeskChanges.each(revision.change(), DeskChange.class)
                            .filter(part -> part instanceof DeskChange.AnnounceFee
                                    || part instanceof DeskChange.WithdrawFee
                                    || part instanceof DeskChange.SetFee)
                            .toList())));
        }
        return Objects.requireNonNull(fees.venue(own.name()));
    }

    Contract contract(Contract own, Contract other) {
        Row<Contract> row = new Row<>("contract " + own.name(), desk -> desk.contract(own.name()), own, other);
        Contract merged = new Contract(own.name(), row.pick(Contract::title), listings(row));
        Contract owns = own.with(merged.title(), merged.listings());
        Contract others = other.with(merged.title(), merged.listings());
        for (String venue : Stream.concat(own.terms().keySet().stream(), other.terms().keySet().stream())
                .toList()) {
            Row<ListingTerms> terms = row.part(each -> each.termsOn(venue), owns, others);
            merged = merged.withTerms(
                    venue,
                    ListingTerms.of(
                                    terms.pick(ListingTerms::tick),
                                    terms.pick(ListingTerms::minSize),
                                    new FeeParts(
                                            terms.sideOf(each -> each.feeParts().taker())
                                                    .feeParts()
                                                    .taker(),
                                            terms.sideOf(each -> each.feeParts().maker())
                                                    .feeParts()
                                                    .maker(),
                                            terms.sideOf(each -> each.feeParts().roundToMicros())
                                                    .feeParts()
                                                    .roundToMicros(),
                                            terms.sideOf(each -> each.feeParts().rounding())
                                                    .feeParts()
                                                    .rounding()))
                            .withSizeStep(terms.pick(ListingTerms::sizeStep)));
        }
        for (Listing listing : Stream.concat(owns.confirmed().stream(), others.confirmed().stream())
                .toList()) {
            merged = merged.confirming(listing);
        }
        return merged.inEvent(row.pick(Contract::event)).closingAt(row.pick(Contract::closesAtMicros));
    }

    /** Venue by venue, unless a branch has the contract trade everywhere under its name. */
    private List<Listing> listings(Row<Contract> row) {
        List<Listing> merged = Stream.concat(row.own.listings().stream(), row.other.listings().stream())
                .map(Listing::venue)
                .distinct()
                .flatMap(venue ->
                        Stream.ofNullable(row.sideOf(each -> each.on(venue)).on(venue)))
                .toList();
        return merged.isEmpty()
                        || row.own.listings().isEmpty()
                        || row.other.listings().isEmpty()
                ? row.pick(Contract::listings)
                : merged;
    }

    /** Its keys are left to the caller. A role that the lost branch lacks stays only if shard 0 is known to have given it. */
    Trader trader(Trader own, Trader other, List<String> keyHashes) {
        Row<Trader> row = new Row<>("trader " + own.name(), desk -> desk.trader(own.name()), own, other);
        Role role = row.pick(Trader::role);
        return new Trader(
                own.name(),
                !other.operator() && !row.known() ? other.role() : role,
                keyHashes,
                limits(row.part(Trader::limits, own, other)),
                row.pick(Trader::payForSpeed));
    }

    Limits limits() {
        return limits(new Row<>("the desk's limits", Desk::limits, kept.limits(), lost.limits()));
    }

    private static Limits limits(Row<Limits> row) {
        return new Limits(
                row.pick(Limits::orderContracts),
                row.pick(Limits::orderValueMicros),
                row.pick(Limits::distance),
                row.pick(Limits::positionContracts),
                row.pick(Limits::messagesPerSec),
                row.pick(Limits::children),
                row.pick(Limits::enterWithinMillis),
                row.pick(Limits::deskPositionContracts));
    }

    /** The cluster's file is older than anything that an operator did, and so is a repair from earlier on the lost branch. */
    private boolean outweighs(Revision revision) {
        return revision.number() > Math.max(1, shared)
                && !revision.by().equals(Revision.CONFIGURATION)
                && DeskChanges.each(revision.change(), DeskChange.Repaired.class)
                        .noneMatch(repair -> lost.past().supersedes(repair.branch()));
    }

    private List<Step> steps() {
        if (steps.isEmpty()) {
            Desk desk = Desk.EMPTY;
            int last = 0;
            for (Revision revision : kept.history()) {
                desk = (revision.number() == last + 1 ? desk : Desk.EMPTY).recalling(revision);
                last = revision.number();
                if (last <= shared) {
                    steps.clear();
                }
                steps.add(new Step(desk, outweighs(revision)));
            }
            steps.add(new Step(kept, true));
        }
        return steps;
    }

    /** One row in both branches, or a part of one. */
    private final class Row<T> {
        private final String name;
        private final Function<Desk, @Nullable T> in;
        private final T own;
        private final T other;

        Row(String name, Function<Desk, @Nullable T> in, T own, T other) {
            this.name = name;
            this.in = in;
            this.own = own;
            this.other = other;
        }

        <P> Row<P> part(Function<T, P> part, T owns, T others) {
            Function<Desk, @Nullable P> partIn = desk -> {
                T whole = in.apply(desk);
                return whole == null ? null : part.apply(whole);
            };
            return new Row<>(name, partIn, part.apply(owns), part.apply(others));
        }

        <V> V pick(Function<T, V> value) {
            return value.apply(sideOf(value::apply));
        }

        /** The row of the branch that has the last word on this value. */
        T sideOf(Function<T, @Nullable Object> value) {
            if (later.isEmpty() || Objects.equals(value.apply(own), value.apply(other))) {
                return other;
            } else if (!known()) {
                unmerged.add(name);
                return own;
            }
            T before = null;
            for (Step step : steps()) {
                T after = in.apply(step.desk());
                if (after != null) {
                    if (before != null
                            && step.outweighs()
                            && !Objects.equals(value.apply(before), value.apply(after))) {
                        return own;
                    }
                    before = after;
                }
            }
            return other;
        }

        /** Whether history tells what it was before shard 0's operators changed it. */
        boolean known() {
            return steps().stream()
                    .filter(step -> in.apply(step.desk()) != null)
                    .findFirst()
                    .filter(step -> !step.outweighs())
                    .isPresent();
        }
    }
}
