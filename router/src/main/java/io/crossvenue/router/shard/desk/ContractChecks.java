package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.ContractRules;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.ContractUse;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.Relisting;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.position.Renaming;
import io.crossvenue.core.position.SymbolUse;
import io.crossvenue.core.position.TraderPosition;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.shard.desk.FilledSymbols.Place;
import io.crossvenue.router.shard.leader.ArchiveLookup;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What only a contract's own shard can say of an edit, because it alone knows the orders, the positions and the books.
 * A position is kept under its contract's name, so a name must stand for one market for as long as anyone holds it.
 */
public final class ContractChecks {
    private static final String OTHER_MARKET =
            ", which would count against the market that takes this name. List that market under"
                    + " a name of its own, or first take the positions out with 'admin adjust', and wait until the last fill is retentionDays old";
    private static final String TURNED =
            ", which would count as its opposite. Take the positions there out with 'admin adjust', and remove that"
                    + " listing, or retire the contract if it has no other. Once its last fill is retentionDays old, or at once under another"
                    + " contract's name, list it rightly and book what is really held";

    /** By then an edit is too old to be saved, and one that was has had time to arrive. */
    static final long EDIT_MICROS_MAX = Timing.DECIDED_AGE_MAX_MICROS + 5_000_000;

    private final LeaderTerm term;
    private final Market market;
    private final ArchiveLookup lookup;
    private final long retentionMillis;

    public ContractChecks(LeaderTerm term, Market market, ArchiveLookup lookup, long retentionMillis) {
        this.lookup = lookup;
        this.retentionMillis = retentionMillis;
        this.term = term;
        this.market = market;
    }

    /** Runs the task if the contracts may be saved. Otherwise it throws a {@link Refusal}, or refuses the caller later. */
    public void checkListings(Caller caller, List<Contract> proposed, Runnable fit) {
        List<Place> unrecorded = proposed.stream().flatMap(this::placesToLookUp).toList();
        if (unrecorded.isEmpty()) {
            checkListings(proposed, place -> null);
            fit.run();
            return;
        }
        FilledSymbols filled = new FilledSymbols(term, lookup, caller, unrecorded);
        filled.search(() -> {
            checkListings(proposed, filled::at);
            fit.run();
        });
    }

    private Stream<Place> placesToLookUp(Contract next) {
        return useIfRelisted(next).stream()
                .flatMap(use -> ahead().desk().venues().stream()
                        .map(VenueTerms::name)
                        .filter(venue -> needsLastFill(next, use, venue))
                        .map(venue -> new Place(next.name(), venue)));
    }

    /** Whether size is held there under a symbol that was not recorded, or the edit could pass over a fill that no position shows. */
    private boolean needsLastFill(Contract next, SymbolUse use, String venue) {
        Listing listing = next.on(venue);
        Listing recorded = use.recordedOn(venue);
        boolean changes = listing != null && !listing.equals(recorded);
        return (listing != null && recorded == null && use.otherThan(listing).isPresent())
                || ((changes || isAnotherMarket(next)) && use.mayHideFillOn(venue));
    }

    private void checkListings(List<Contract> proposed, Function<Place, @Nullable Child> lastFilled) {
        ContractRules.check(ahead().desk(), new DeskChange.PutContracts(proposed));
        proposed.forEach(next -> new Renaming(ahead().positions()).requireNoneLeftBehind(next, ahead().desk()));
        Relisting.check(ahead(), proposed, this::isAnotherMarket);
        proposed.forEach(next -> useIfRelisted(next)
                .ifPresent(use ->
                        checkHeld(next, use.knowing(venue -> lastFilled.apply(new Place(next.name(), venue))))));
        term.leader.propose(new PositionCommand.AwaitRelisting(
                proposed.stream()
                        .filter(next -> market.keeps(ahead().desk(), next.name())
                                && Relisting.swapsListing(ahead().desk(), next))
                        .map(Contract::name)
                        .toList(),
                EDIT_MICROS_MAX));
    }

    /** The same for taking a contract out of the desk. */
    public void checkRetirement(String name) {
        refuseIf(new ContractUse(ahead(), Set.of(name))
                .unfinished(name)
                .or(() -> unpaid(name).map(held -> held + "; resolve the contract first"))
                .map(why -> name + " cannot retire while " + why));
    }

    /** The same for lifting the kill switch of a contract that a pick may have moved from this shard to another. */
    public void checkNoneLeftBehind(String name) {
        Desk desk = ahead().desk();
        if (desk.contract(name) == null || market.keeps(desk, name)) {
            return;
        }
        int shard = ahead().ids().shard();
        refuseIf(new ContractUse(ahead(), Set.of(name))
                .unfinished(name)
                .map(why -> "the kill switch of " + name + " stays on while " + why + " on its old shard, " + shard));
        refuseIf(new Renaming(ahead().positions())
                .uncounted(desk).stream()
                        .filter(held -> held.contract().equals(name))
                        .map(held -> held.describeUncounted(shard))
                        .findFirst());
    }

    /** The same for an adjustment that {@link Adjustment#onlyReduces}. If its id has been booked, shard 0 judges it as a repeat. */
    public void checkAdjustment(Adjustment asked) {
        Desk desk = ahead().desk();
        ContractRules.check(desk, new DeskChange.Adjust(List.of(asked)));
        ahead().positions().requireComplete();
        if (desk.adjustments().get(asked.id()) != null || !asked.onlyReduces(desk)) {
            return;
        }
        TraderPosition held = ahead().positions().of(asked.holder(), asked.contract());
        if (asked.carried()) {
            checkCarried(asked, held.carried());
        } else {
            Refusal.require(
                    isPart(-asked.size(), held.sizeOn(asked.venue())),
                    asked.trader()
                            + (asked.account().isEmpty()
                                    ? " is a broker, so its adjustment must name a customer in account"
                                    : " is not a broker, so its adjustment takes no account")
                            + ", unless it only reduces a position from before its role changed");
        }
    }

    private static boolean isPart(long size, long whole) {
        return Math.min(0, whole) <= size && size <= Math.max(0, whole);
    }

    private static void checkCarried(Adjustment asked, long carried) {
        if (!isPart(asked.size(), carried)) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    carried == 0
                            ? asked.trader() + " has no carried size in " + asked.contract()
                            : "%s has %s carried in %s, and %s is no part of that; book parts that offset each other as ordinary adjustments"
                                    .formatted(
                                            asked.trader(),
                                            Sizes.text(carried),
                                            asked.contract(),
                                            Sizes.text(asked.size())));
        }
    }

    /** Refuses listings that a position in the contract may have nothing to do with. */
    private void checkHeld(Contract next, SymbolUse use) {
        String name = next.name();
        if (isAnotherMarket(next)) {
            refuseIf(unpaid(name)
                    .or(() -> use.filledOn(venue -> true))
                    .map(held -> held + " in " + name + OTHER_MARKET));
        }
        listingsOf(next)
                .filter(listing -> !use.lastFilledUnder(listing))
                .forEach(listing -> refuseIf(use.otherThan(listing)
                        .map(held -> held + " in " + name + (use.turns(listing) ? TURNED : OTHER_MARKET))));
    }

    /** Empty unless the contract is one of this shard's, and its listings change. */
    private Optional<SymbolUse> useIfRelisted(Contract next) {
        Desk desk = ahead().desk();
        return Optional.ofNullable(desk.contract(next.name()))
                .filter(old ->
                        market.keeps(desk, old.name()) && !next.listings().equals(old.listings()))
                .map(old -> ahead().positions().symbolUse(desk, old, term.wallMicros() - retentionMillis * 1_000));
    }

    private Stream<Listing> listingsOf(Contract contract) {
        return ahead().desk().venues().stream().flatMap(venue -> Stream.ofNullable(contract.on(venue.name())));
    }

    /**
     * A symbol that was wrong is corrected beside others that go on trading. Any other new symbol may be that of the
     * next market.
     */
    private boolean isAnotherMarket(Contract next) {
        Contract old = ahead().desk().contract(next.name());
        if (old == null || !next.hasSymbolBeyond(old, ahead().desk().venues())) {
            return false;
        }
        Map<Boolean, List<Book>> byKept = market.books(next.name()).stream()
                .collect(Collectors.partitioningBy(
                        book -> book.listing().symbol().equals(next.symbolOn(book.venue()))));
        return byKept.getOrDefault(true, List.of()).stream()
                        .noneMatch(book -> book.state() == Book.State.OPEN || book.stale())
                || byKept.getOrDefault(false, List.of()).stream()
                        .anyMatch(book -> book.state() == Book.State.CLOSED && next.on(book.venue()) != null);
    }

    private Optional<String> unpaid(String name) {
        return ahead().positions().unpaid(name, ahead().desk().ends().resolution(name));
    }

    private static void refuseIf(Optional<String> why) {
        if (why.isPresent()) {
            throw new Refusal(Refusal.Kind.CONFLICT, why.get());
        }
    }

    private Ledger ahead() {
        return term.leader.ahead();
    }
}
