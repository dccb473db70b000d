package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an order in the market for which it was entered. An edit that would replace a listing under working orders is
 * refused by {@link #check}. Orders can still arrive before the edit reaches their shard, so the ledger also ends every
 * order that a revision has {@link #displaced}.
 */
public final class Relisting {
    private Relisting() {}

    /** The working orders that a change ends. A revision of the first release ended none, and must replay so. */
    static List<Order> displaced(OrderTable orders, Desk before, Desk after, Revision newest) {
        Set<String> replaced = after.contractsChangedSince(before).stream()
                .filter(name -> replaces(before, before.contract(name), after.contract(name))
                        || moves(before.contract(name), after.contract(name)))
                .collect(Collectors.toSet());
        if (newest.parentHash() == 0 || replaced.isEmpty()) {
            return List.of();
        }
        return orders.open()
                .filter(order ->
                        order.stop() == null && replaced.contains(order.key().contract()))
                .toList();
    }

    /** Only a pick can do that. */
    private static boolean moves(@Nullable Contract old, @Nullable Contract next) {
        return old != null && next != null && !Objects.equals(old.shard(), next.shard());
    }

    /** Whether the contract loses a listing, or has one with another symbol or side. A new venue changes nothing. */
    private static boolean replaces(Desk before, @Nullable Contract old, @Nullable Contract next) {
        if (old == null || old.equals(next)) {
            return false;
        }
        for (VenueTerms venue : before.venues()) {
            Listing was = old.on(venue.name());
            if (was != null && (next == null || !was.equals(next.on(venue.name())))) {
                return true;
            }
        }
        return false;
    }

    /** Whether the contract would lose a listing and gain another, on any venue. */
    public static boolean swapsListing(Desk desk, Contract next) {
        return replaces(desk, desk.contract(next.name()), next) && gainsListing(desk, next);
    }

    private static boolean gainsListing(Desk desk, Contract next) {
        Contract old = desk.contract(next.name());
        return old != null
                && desk.venues().stream()
                        .flatMap(venue -> Stream.ofNullable(next.on(venue.name())))
                        .anyMatch(listing -> !listing.equals(old.on(listing.venue())));
    }

    /** Its fills would count as those of the new listing's market. */
    private static void checkUnsettled(Child child, @Nullable Contract gaining, Predicate<Contract> isAnotherMarket) {
        if (gaining != null
                && (!child.intent().listing().equals(gaining.on(child.venue())) || isAnotherMarket.test(gaining))) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    "child " + child.id() + " of " + gaining.name() + " may yet fill on " + child.venue()
                            + ", so the contract cannot move to what may be another market; repeat this once that child has ended");
        }
    }

    /**
     * Refuses contracts that would move a working order of this shard, or take a symbol on which another contract's
     * child may still be live. The two contracts would count each other's children as free size, and trade with them.
     *
     * @param isAnotherMarket whether a contract's new symbols may be those of another market than the ones that it keeps
     */
    public static void check(Ledger ledger, List<Contract> proposed, Predicate<Contract> isAnotherMarket) {
        Desk desk = ledger.desk();
        Set<String> replaced = new HashSet<>();
        Map<List<String>, String> owners = new HashMap<>();
        Map<String, Contract> gaining = new HashMap<>();
        for (Contract contract : proposed) {
            if (gainsListing(desk, contract)) {
                gaining.put(contract.name(), contract);
            }
            if (replaces(desk, desk.contract(contract.name()), contract)) {
                replaced.add(contract.name());
            }
            for (VenueTerms venue : desk.venues()) {
                Listing listing = contract.on(venue.name());
                if (listing != null) {
                    owners.put(market(listing), contract.name());
                }
            }
        }
        ledger.orders().open().forEach(order -> {
            String contract = order.key().contract();
            if (order.stop() == null && replaced.contains(contract)) {
                throw new Refusal(
                        Refusal.Kind.CONFLICT,
                        contract + " has working orders, such as " + order.id()
                                + ", so its symbols cannot be replaced or removed; have them cancelled, or end them all with"
                                + " 'admin kill contract " + contract + "', and repeat this");
            }
            order.children().stream()
                    .filter(child -> !child.state().ended())
                    .forEach(child -> checkLive(child, contract, owners));
            order.unsettledChildren().forEach(child -> checkUnsettled(child, gaining.get(contract), isAnotherMarket));
        });
        ledger.followUps().strays().values().stream()
                .filter(Stray::mayRest)
                .forEach(stray -> checkLive(stray.child(), stray.contract(), owners));
        ledger.followUps()
                .strays()
                .values()
                .forEach(stray -> checkUnsettled(stray.child(), gaining.get(stray.contract()), isAnotherMarket));
    }

    private static void checkLive(Child child, String contract, Map<List<String>, String> owners) {
        Listing listing = child.intent().listing();
        String owner = owners.get(market(listing));
        if (owner != null && !owner.equals(contract)) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    owner + " cannot take the symbol " + listing.symbol() + " on " + listing.venue() + " while child "
                            + child.id() + " of " + contract
                            + " may be live on it; repeat this once that child has ended");
        }
    }

    private static List<String> market(Listing listing) {
        return List.of(listing.venue(), listing.symbol());
    }
}
