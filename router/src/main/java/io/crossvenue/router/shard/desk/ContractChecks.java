package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.ContractRules;
import io.crossvenue.core.desk.ContractState;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.ledger.ContractUse;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.Relisting;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.order.Holding;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.shard.leader.ArchiveLookup;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What only a contract's own shard can say of an edit, because it alone knows the orders, the positions and the books.
 * A position is kept under its contract's name, so a name must stand for one market for as long as anyone holds it.
 */
public final class ContractChecks {
    private final LeaderTerm term;
    private final Market market;
    private final ArchiveLookup lookup;

    public ContractChecks(LeaderTerm term, Market market, ArchiveLookup lookup) {
        this.term = term;
        this.market = market;
        this.lookup = lookup;
    }

    /** Refuses the caller, or else runs the task. */
    public void checkListings(Caller caller, List<Contract> proposed, Runnable passed) {
        ContractRules.check(ahead().desk(), new DeskChange.PutContracts(proposed));
        Relisting.check(ahead(), proposed);

        List<String> newMarkets = proposed.stream()
                .filter(contract -> market.keeps(contract.name()) && isAnotherMarket(contract))
                .map(Contract::name)
                .toList();
        withHoldings(
                caller,
                newMarkets,
                passed,
                (use, name, stored) -> use.position(name, stored)
                        .map(held ->
                                held + " in " + name + ", which would count against the market that takes this name."
                                        + " List that market under a name of its own"
                                        + (ahead().desk().contract(name) == null
                                                ? ""
                                                : ", or first take the positions out with 'admin adjust'")));
    }

    /** The same for taking a contract out of the desk. A resolved one's positions have been paid out. */
    public void checkRetirement(Caller caller, String name, Runnable passed) {
        withHoldings(
                caller,
                List.of(name),
                passed,
                (use, same, stored) -> use.unfinished(name)
                        .or(() -> resolved(name)
                                ? Optional.empty()
                                : use.position(name, stored).map(held -> held + "; resolve the contract first"))
                        .map(why -> name + " cannot retire while " + why));
    }

    /**
     * A symbol that was wrong is corrected beside others that go on trading. Any other new symbol may be that of the
     * next market.
     */
    private boolean isAnotherMarket(Contract next) {
        Desk desk = ahead().desk();
        Contract old = desk.contract(next.name());
        if (old == null || !next.hasSymbolBeyond(old, desk.venues())) {
            return old == null;
        }
        Map<Boolean, List<Book>> byKept = market.books(next.name()).stream()
                .collect(Collectors.partitioningBy(
                        book -> book.listing().symbol().equals(next.symbolOn(book.venue()))));
        return byKept.getOrDefault(true, List.of()).stream()
                        .noneMatch(book -> book.state() == Book.State.OPEN || book.stale())
                || byKept.getOrDefault(false, List.of()).stream()
                        .anyMatch(book -> book.state() == Book.State.CLOSED && next.on(book.venue()) != null);
    }

    private boolean resolved(String name) {
        Contract contract = ahead().desk().contract(name);
        return contract == null
                || ContractState.of(ahead().desk(), contract, term.wallMicros()) == ContractState.RESOLVED;
    }

    private interface Objection {
        Optional<String> to(ContractUse use, String contract, Map<String, Holding> stored);
    }

    private void withHoldings(Caller caller, List<String> contracts, Runnable passed, Objection objection) {
        if (contracts.isEmpty()) {
            passed.run();
            return;
        }
        lookup.read(
                orders -> contracts.stream().map(orders::holdingsIn).toList(),
                (stored, through) -> lookup.orRefuse(caller, () -> {
                    ContractUse use = new ContractUse(ahead(), Set.copyOf(contracts));
                    for (int i = 0; i < contracts.size(); i++) {
                        objection.to(use, contracts.get(i), stored.get(i)).ifPresent(why -> {
                            throw new Refusal(Refusal.Kind.CONFLICT, why);
                        });
                    }
                    passed.run();
                }),
                caller::refuse);
    }

    private Ledger ahead() {
        return term.leader.ahead();
    }
}
