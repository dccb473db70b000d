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
import java.util.stream.Collectors;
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
                .filter(name -> replaces(before, before.contract(name), after.contract(name)))
                .collect(Collectors.toSet());
        if (newest.parentHash() == 0 || replaced.isEmpty()) {
            return List.of();
        }
        return orders.open()
                .filter(order ->
                        order.stop() == null && replaced.contains(order.key().contract()))
                .toList();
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

    /** Whether the contract would have another listing in place of one that it has. */
    public static boolean swapsListing(Desk desk, Contract next) {
        Contract old = desk.contract(next.name());
        return old != null && desk.venues().stream().anyMatch(venue -> isSwapped(old.on(venue.name()), next));
    }

    private static boolean isSwapped(@Nullable Listing was, Contract next) {
        Listing now = was == null ? null : next.on(was.venue());
        return now != null && !now.equals(was);
    }

    /** Its fills would count as those of the new listing. */
    private static void checkUnsettled(Child child, @Nullable Contract old, @Nullable Contract next) {
        if (old != null
                && next != null
                && isSwapped(child.intent().listing(), next)
                && !Objects.equals(old.on(child.venue()), next.on(child.venue()))) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    "child " + child.id() + " of " + next.name() + " may yet fill on " + child.venue()
                            + ", so its listing there cannot be replaced; repeat this once that venue has answered for it");
        }
    }

    /**
     * Refuses contracts that would move a working order of this shard, or take a symbol on which another contract's
     * child may still be live. The two contracts would count each other's children as free size, and trade with them.
     */
    public static void check(Ledger ledger, List<Contract> proposed) {
        Desk desk = ledger.desk();
        Set<String> replaced = new HashSet<>();
        Map<List<String>, String> owners = new HashMap<>();
        Map<String, Contract> byName = new HashMap<>();
        for (Contract contract : proposed) {
            byName.put(contract.name(), contract);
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
            order.unsettledChildren()
                    .forEach(child -> checkUnsettled(child, desk.contract(contract), byName.get(contract)));
        });
        ledger.followUps().strays().values().stream()
                .filter(Stray::mayRest)
                .forEach(stray -> checkLive(stray.child(), stray.contract(), owners));
        ledger.followUps()
                .strays()
                .values()
                .forEach(stray ->
                        checkUnsettled(stray.child(), desk.contract(stray.contract()), byName.get(stray.contract())));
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
