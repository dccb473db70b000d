package io.crossvenue.core.desk;

import io.crossvenue.core.Invariant;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Venues, contracts and their results, traders, limits, adjustments and kill switches, as the sum of their revisions. Immutable. */
public final class Desk {
    public static final Desk EMPTY = new Desk();

    /** Of contracts, of traders, and of adjustments. Input is checked against it, and stored data never. */
    public static final int ROWS_MAX = 200_000;

    private DeskHistory history = DeskHistory.EMPTY;
    private Map<String, VenueTerms> venues = Map.of();
    private List<String> retiredVenues = List.of();
    private ContractTable contracts = ContractTable.EMPTY;
    private ContractEnds ends = ContractEnds.NONE;
    private Adjustments adjustments = Adjustments.NONE;
    private Roster roster = Roster.EMPTY;
    private List<Kill> kills = List.of();
    private Limits limits = Limits.DEFAULT;
    private List<AddedShard> addedShards = List.of();
    private boolean hashesInDoubt;

    /** See {@link #keptCopies}. */
    private List<DeskChange.CopyPart> copyParts = List.of();

    private List<DeskStop> stops = List.of();

    /** The same desk without its stops; null if it has none. */
    private @Nullable Desk saved;

    private Desk() {}

    /** From all of its revisions, as the first release stored it. They were checked when they were made. */
    public static Desk of(List<Revision> history) {
        Desk desk = EMPTY;
        for (Revision revision : history) {
            desk = desk.unchecked(revision);
        }
        return desk;
    }

    /** From what {@link #whole} gave. */
    public static Desk of(DeskChange whole) {
        return of(whole, EMPTY);
    }

    /** The same, sharing the contracts that a similar desk already has, so that later comparisons of the two are quick. */
    public static Desk of(DeskChange whole, Desk similar) {
        Desk desk = new Desk();
        Set<String> names = DeskChanges.each(whole, DeskChange.PutContracts.class)
                .flatMap(put -> put.contracts().stream())
                .map(Contract::name)
                .collect(Collectors.toSet());
        desk.contracts = similar.contracts.without(similar.contracts().stream()
                .map(Contract::name)
                .filter(name -> !names.contains(name))
                .toList());
        desk.apply(whole, 0);
        desk.history = DeskHistory.of(DeskChanges.each(whole, DeskChange.PutHistory.class)
                .flatMap(put -> put.lines().stream())
                .toList());
        desk.copyParts = DeskChanges.each(whole, DeskChange.CopyPart.class).toList();
        if (DeskChanges.each(whole, DeskChange.PutRevokedKeys.class).findAny().isEmpty()) {
            desk.roster = desk.roster.withRevocationsIn(desk.history);
        }
        return desk;
    }

    /** This desk's revisions, with those of these stops in force that none of them has saved. */
    public Desk under(List<DeskStop> known) {
        Desk base = saved();
        List<DeskStop> unsaved = known.stream()
                .filter(stop -> history.madeBy(stop.token()) == null)
                .toList();
        if (unsaved.isEmpty()) {
            return base;
        }
        int inForce = unsaved.size() >= stops.size()
                        && unsaved.subList(0, stops.size()).equals(stops)
                ? stops.size()
                : 0;
        Desk stopped = inForce == 0 ? base.copy() : copy();
        unsaved.subList(inForce, unsaved.size()).forEach(stop -> stopped.apply(stop.effectOn(base), 0));
        stopped.stops = unsaved;
        stopped.saved = base;
        return stopped;
    }

    /** Those that are in force here, and in no revision yet. */
    public List<DeskStop> stops() {
        return stops;
    }

    public List<Long> stopTokens() {
        return stops.isEmpty() ? List.of() : stops.stream().map(DeskStop::token).toList();
    }

    /** Whether a stop that is not among these may have taken a key from this trader. */
    public boolean revokedUnseen(String trader, List<Long> seenTokens) {
        return !stops.isEmpty()
                && stops.stream()
                        .anyMatch(stop ->
                                DeskChanges.mayRevoke(stop.change(), trader) && !seenTokens.contains(stop.token()));
    }

    /** Throws the {@link Refusal} that shard 0 would give a kill or a revocation. */
    public void checkStop(DeskChange change) {
        Desk next = copy();
        next.apply(change, 0);
        requireOperatorIn(next);
    }

    /** The same desk without its stops. */
    public Desk saved() {
        return saved == null ? this : saved;
    }

    /** All that its revisions have made, for a snapshot, or for a copy that cannot catch up by them. */
    public DeskChange whole() {
        if (saved != null) {
            return saved.whole();
        }
        return new DeskChange.Together(Stream.<DeskChange>concat(
                        Stream.of(
                                new DeskChange.PutHistory(history.lines()),
                                new DeskChange.PutVenues(List.copyOf(venues())),
                                new DeskChange.PutContracts(List.copyOf(contracts())),
                                new DeskChange.Resolve(ends.payouts()),
                                new DeskChange.Retire(List.copyOf(ends.retired())),
                                new DeskChange.Adjust(List.copyOf(adjustments.all())),
                                new DeskChange.PutTraders(List.copyOf(traders())),
                                new DeskChange.PutRevokedKeys(roster.everRevoked()),
                                new DeskChange.SetLimits("", limits)),
                        Stream.of(
                                        kills.stream().map(kill -> new DeskChange.SetKill(kill, true)),
                                        addedShards.stream().map(DeskChange.OpenShard::new),
                                        Stream.of(new DeskChange.DoubtHashes()).filter(doubt -> hashesInDoubt),
                                        copyParts.stream())
                                .flatMap(parts -> parts))
                .toList());
    }

    /** The desk after one more revision, or a {@link Refusal}. It has no stops. */
    public Desk after(Revision revision) {
        Invariant.check(revision.number() == revision() + 1, "desk revisions out of order");
        DeskGuards.requireStillAt(history, revision(), revision.parentHash());
        DeskGuards.check(history, revision.change());
        Desk next = saved().unchecked(revision);
        next.checkTerms(revision.change(), revision.atMicros());
        if (DeskChanges.each(revision.change(), DeskChange.Late.class).findAny().isEmpty()) {
            saved().requireOperatorIn(next);
        }
        return next;
    }

    /** Throws a {@link Refusal} if the change, which this desk already has, left listings or size steps that do not fit. */
    private void checkTerms(DeskChange change, long atMicros) {
        DeskChanges.each(change, DeskChange.PutContracts.class).forEach(put -> checkListings(put.contracts()));
        SizeSteps.check(this, change, atMicros);
    }

    private void requireOperatorIn(Desk next) {
        Refusal.require(
                !roster.hasOperator() || next.roster.hasOperator(),
                "this would leave no operator with a key; add another first");
    }

    /** Refuses a change that would bring a revoked key back. Older logs hold such changes, so only a leader asks. */
    public void requireNoRevokedKey(DeskChange change) {
        Refusal.require(
                DeskChanges.keysGiven(change).noneMatch(this::revoked),
                "that key has been revoked, and can never be used again");
    }

    /** Whether it waits for an operator to pick one of its {@link DeskCopies}. */
    public boolean forked() {
        Revision last = history.last();
        return last != null && last.by().equals(DeskCopies.AUTHOR);
    }

    /** Whether it is forked, or ever was. */
    public boolean hasForked() {
        return !copyParts.isEmpty();
    }

    /** While it is forked, each copy whole. Otherwise, the {@link OwnRows} of each copy that has been dropped. */
    Map<DeskVersion, DeskChange> keptCopies() {
        return copyParts.stream()
                .collect(Collectors.groupingBy(
                        DeskChange.CopyPart::copy,
                        LinkedHashMap::new,
                        Collectors.mapping(
                                DeskChange.CopyPart::slice,
                                Collectors.collectingAndThen(Collectors.toList(), DeskChanges::join))));
    }

    List<DeskChange.CopyPart> copyParts() {
        return copyParts;
    }

    /** The desk after a revision that begins or ends a fork. */
    Desk keeping(Revision revision, DeskVersion made, Stream<DeskChange.CopyPart> parts) {
        Desk next = unchecked(revision, made);
        next.copyParts = parts.toList();
        return next;
    }

    boolean hasOperator() {
        return roster.hasOperator();
    }

    private Desk unchecked(Revision revision) {
        return unchecked(revision, version().next(revision));
    }

    private Desk unchecked(Revision revision, DeskVersion made) {
        Desk next = copy();
        next.history = history.plus(revision, made);
        next.apply(revision.change(), revision.atMicros());
        return next;
    }

    private Desk copy() {
        Desk next = new Desk();
        next.history = history;
        next.venues = venues;
        next.retiredVenues = retiredVenues;
        next.contracts = contracts;
        next.ends = ends;
        next.adjustments = adjustments;
        next.roster = roster;
        next.kills = kills;
        next.limits = limits;
        next.addedShards = addedShards;
        next.hashesInDoubt = hashesInDoubt;
        next.copyParts = copyParts;
        return next;
    }

    /** The rows after a change, whose parts about unknown rows are left out. Its history stays as it is. */
    Desk recalling(DeskChange change, long atMicros) {
        Desk next = copy();
        DeskChanges.each(change, DeskChange.class).forEach(part -> next.applyIfPossible(part, atMicros));
        return next;
    }

    private boolean applyIfPossible(DeskChange part, long atMicros) {
        try {
            apply(part, atMicros);
            return true;
        } catch (Refusal unknownRow) {
            return false;
        }
    }

    /** The number of the last revision. It is 0 until the cluster's first leader has saved the configured desk. */
    public int revision() {
        return version().revision();
    }

    public DeskVersion version() {
        return history.version();
    }

    public DeskHistory past() {
        return history;
    }

    /** The revisions that {@link #past} still keeps, oldest first. */
    public List<Revision> history() {
        return history.after(0);
    }

    public Collection<VenueTerms> venues() {
        return venues.values();
    }

    /** Those that have not retired. */
    public List<VenueTerms> venuesInUse() {
        return venues.values().stream().filter(venue -> !venue.retired()).toList();
    }

    public List<String> retiredVenues() {
        return retiredVenues;
    }

    public @Nullable VenueTerms venue(String name) {
        return venues.get(name);
    }

    /** In the order of their names. */
    public Collection<Contract> contracts() {
        return contracts.byName.values();
    }

    /** The names of the contracts that were added, changed or retired since the other desk. It is quick if they are few. */
    public List<String> contractsChangedSince(Desk other) {
        return contracts.byName.differences(other.contracts.byName);
    }

    public @Nullable Contract contract(String name) {
        return contracts.byName.get(name);
    }

    /** Whether orders may be kept under this name: it is a contract's, or still taken by one that has retired. */
    public boolean knowsContract(String name) {
        return contract(name) != null || ends.retired(name) != null;
    }

    /** For a refusal, when the desk has no contract of this name. */
    public String whyNoContract(String name) {
        return ends.retired(name) == null ? "unknown contract '" + name + "'" : "contract " + name + " has retired";
    }

    /** In the order of their numbers. See {@link Shards}. */
    public List<AddedShard> addedShards() {
        return addedShards;
    }

    /** See {@link DeskChange.DoubtHashes}. */
    public boolean hashesInDoubt() {
        return hashesInDoubt;
    }

    public ContractEnds ends() {
        return ends;
    }

    public Adjustments adjustments() {
        return adjustments;
    }

    /** Hears each row of the large tables that differs from the other desk's, as it is there and then as it is here. */
    public void compareRows(Desk other, BiConsumer<@Nullable Object, @Nullable Object> changed) {
        compare(other.contracts.byName, contracts.byName, changed);
        compare(other.ends.resolutions, ends.resolutions, changed);
        compare(other.ends.retired, ends.retired, changed);
        compare(other.adjustments.byId, adjustments.byId, changed);
        compare(other.roster.byName.byName, roster.byName.byName, changed);
    }

    private static <V> void compare(
            SortedRows<V> old, SortedRows<V> now, BiConsumer<@Nullable Object, @Nullable Object> changed) {
        now.differences(old).forEach(name -> changed.accept(old.get(name), now.get(name)));
    }

    public Collection<Trader> traders() {
        return roster.all();
    }

    public @Nullable Trader trader(String name) {
        return roster.named(name);
    }

    /** It is quick, and may be false of an equal copy. */
    public boolean hasSameTradersAs(Desk other) {
        return roster.equals(other.roster);
    }

    /** Those that were added or changed since the other desk. It is quick if they are few. */
    public List<Trader> tradersChangedSince(Desk other) {
        return roster.byName.changedSince(other.roster.byName);
    }

    /** The traders whose breach of the limit on daily loss the earlier desk does not have. */
    public List<Trader> breachedSince(Desk earlier) {
        return tradersChangedSince(earlier).stream()
                .filter(trader -> trader.breachedAtMicros() != 0)
                .filter(trader -> {
                    Trader before = earlier.trader(trader.name());
                    return before == null || before.breachedAtMicros() != trader.breachedAtMicros();
                })
                .toList();
    }

    public @Nullable Trader traderWithKeyHash(String keyHash) {
        return roster.holderOf(keyHash);
    }

    /** The hashes of all keys that were once valid and no longer are. */
    public Stream<String> revokedKeys() {
        return roster.everRevoked().stream().filter(this::revoked);
    }

    /** An earlier release may have given a revoked key out again, and then it is valid. */
    public boolean revoked(String keyHash) {
        return roster.revoked(keyHash);
    }

    /** Whether this may be a key that an earlier release revoked and then forgot. */
    public boolean mayHaveRevoked(String keyHash) {
        return roster.mayHaveRevoked(keyHash);
    }

    public List<Kill> kills() {
        return kills;
    }

    public Limits limits() {
        return limits;
    }

    public Limits limitsOf(String trader) {
        Trader known = trader(trader);
        if (known == null) {
            return limits;
        }
        // The desk's message rate is meant for one person or program, and a broker speaks for many.
        return known.limits().orElse(known.broker() ? limits.forBrokers() : limits);
    }

    /** The limit on daily loss that applies, or 0. */
    public long dailyLossOf(@Nullable Trader trader) {
        return trader == null || trader.broker()
                ? 0
                : trader.limits().orElse(limits).dailyLossMicros();
    }

    public boolean isBroker(String trader) {
        Trader known = trader(trader);
        return known != null && known.broker();
    }

    /** Whose position a new order with these terms would change. See {@link Holders}. */
    public String holderOf(String trader, Terms terms) {
        String account = terms.options().account();
        return account.isEmpty() || !isBroker(trader) ? trader : Holders.name(trader, account);
    }

    /** The switch, if any, that stops this order. */
    public @Nullable Kill killOf(OrderKey key) {
        for (Kill kill : kills) {
            if (kill.covers(key)) {
                return kill;
            }
        }
        return null;
    }

    /** A retired venue has no switch, and is off for good. */
    public boolean venueKilled(String venue) {
        return retiredVenues.contains(venue) || (!kills.isEmpty() && kills.contains(new Kill(Kill.Scope.VENUE, venue)));
    }

    /** Only for a desk that nobody has seen yet. */
    private void apply(DeskChange change, long atMicros) {
        if (change instanceof DeskChange.PutVenues put) {
            venues = with(venues, put.venues(), VenueTerms::name);
            retiredVenues = venues.values().stream()
                    .filter(VenueTerms::retired)
                    .map(VenueTerms::name)
                    .toList();
            kills = kills.stream().filter(kill -> !isOfRetiredVenue(kill)).toList();
        } else if (change instanceof DeskChange.PutContracts put) {
            contracts = contracts.with(put.contracts());
        } else if (change instanceof DeskChange.Resolve resolve) {
            ends = ends.resolving(resolve.rows(), atMicros);
        } else if (change instanceof DeskChange.CorrectResult correct) {
            ends = ends.correcting(correct.payout(), atMicros);
        } else if (change instanceof DeskChange.WithdrawResults withdraw) {
            Contract contract = known("contract", this::contract, withdraw.contract());
            ends = ends.withdrawing(
                    contract.name(), word -> !word.reported() || contract.on(word.venue()) == null, atMicros);
        } else if (change instanceof DeskChange.Retire retire) {
            retire(retire.rows(), atMicros);
        } else if (change instanceof DeskChange.FreeNames free) {
            adjustments = adjustments.without(free.rows().stream()
                    .filter(name -> ends.retired(name) != null)
                    .toList());
            ends = ends.forgetting(free.rows());
        } else if (change instanceof DeskChange.Adjust adjust) {
            adjustments = adjustments.with(adjust.rows(), atMicros);
        } else if (change instanceof DeskChange.SetLimits set && set.trader().isEmpty()) {
            limits = set.limits();
        } else if (change instanceof DeskChange.SetFee set) {
            changeVenue(set.venue(), venue -> venue.withOnlyFee(set.fee(), set.fromMicros(), atMicros));
        } else if (change instanceof DeskChange.AnnounceFee set) {
            changeVenue(set.venue(), venue -> venue.withFee(set.fee(), set.fromMicros(), atMicros));
        } else if (change instanceof DeskChange.WithdrawFee withdraw) {
            changeVenue(withdraw.venue(), venue -> venue.withoutFee(withdraw.fromMicros(), atMicros));
        } else if (change instanceof DeskChange.SetKill set) {
            setKill(set.kill(), set.on());
            if (!set.on() && set.kill().scope() == Kill.Scope.TRADER) {
                roster = roster.liftingBreachOf(set.kill().name(), atMicros);
            }
        } else if (change instanceof DeskChange.OpenShard open) {
            if (addedShards.stream()
                    .allMatch(added -> added.shard() < open.shard().shard())) {
                addedShards = Stream.concat(addedShards.stream(), Stream.of(open.shard()))
                        .toList();
            }
        } else if (change instanceof DeskChange.DoubtHashes) {
            hashesInDoubt = true;
        } else if (change instanceof DeskChange.Together all) {
            all.changes().forEach(part -> apply(part, atMicros));
        } else {
            roster = roster.after(change);
        }
    }

    private void changeVenue(String name, UnaryOperator<VenueTerms> change) {
        venues = with(venues, List.of(change.apply(known("venue", this::venue, name))), VenueTerms::name);
    }

    private void retire(List<Retired> names, long atMicros) {
        ends = ends.retiring(
                names.stream()
                        .map(name -> name.onShardOf(contract(name.contract())))
                        .toList(),
                atMicros);
        contracts = contracts.without(names.stream().map(Retired::contract).toList());
        kills = kills.stream()
                .filter(kill -> kill.scope() != Kill.Scope.CONTRACT || contract(kill.name()) != null)
                .toList();
    }

    private void checkListings(List<Contract> changed) {
        for (Contract contract : changed) {
            contract.listings().forEach(listing -> known("venue", this::venue, listing.venue()));
            venues.keySet().forEach(venue -> contracts.requireOwnSymbol(contract, venue));
        }
    }

    boolean knows(Kill kill) {
        return copy().applyIfPossible(new DeskChange.SetKill(kill, true), 0);
    }

    private boolean isOfRetiredVenue(Kill kill) {
        return kill.scope() == Kill.Scope.VENUE && retiredVenues.contains(kill.name());
    }

    private void setKill(Kill kill, boolean on) {
        if (isOfRetiredVenue(kill)) {
            if (!on) {
                throw new Refusal(Refusal.Kind.CONFLICT, kill.name() + " has retired, and cannot be switched on again");
            }
            return;
        }
        switch (kill.scope()) {
            case DESK -> Refusal.require(kill.name().isEmpty(), "the desk's kill switch takes no name");
            case TRADER -> known("trader", this::trader, kill.name());
            case CONTRACT -> known("contract", this::contract, kill.name());
            case VENUE -> known("venue", this::venue, kill.name());
        }
        kills = Stream.concat(
                        kills.stream().filter(other -> !other.equals(kill)), on ? Stream.of(kill) : Stream.empty())
                .toList();
    }

    static <T> T known(String what, Function<String, @Nullable T> lookUp, String name) {
        T found = lookUp.apply(name);
        if (found == null) {
            throw new Refusal(Refusal.Kind.NOT_FOUND, "unknown " + what + " '" + name + "'");
        }
        return found;
    }

    static <T> Map<String, T> with(Map<String, T> old, List<T> changed, Function<T, String> name) {
        Map<String, T> all = new LinkedHashMap<>(old);
        changed.forEach(item -> all.put(name.apply(item), item));
        return Collections.unmodifiableMap(all);
    }
}
