package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of a {@link DeskRepair} on which positions rest: venues, contracts, results, retirements and adjustments. */
final class ContractRepair {
    static final String RETIRED_SINCE = "the contract has retired since the restore";

    private final Desk kept;
    private final Desk lost;
    private final DeskFork fork;
    private final RepairDraft draft;

    /** The lost branch's contracts that shard 0 has freed. Their adjustments are already in the lasting totals. */
    private final Set<String> gone;

    ContractRepair(Desk kept, Desk lost, DeskFork fork, RepairDraft draft, FreedNameRepair freed) {
        this.kept = kept;
        this.lost = lost;
        this.fork = fork;
        this.draft = draft;
        gone = lostNames().filter(freed::isGone).collect(Collectors.toCollection(TreeSet::new));
    }

    void restore() {
        // First, since a retired contract's symbols may have passed to another.
        restoreRetirements();
        restoreVenuesAndContracts();
        restoreResults();
        restoreAdjustments();
    }

    private Stream<String> lostNames() {
        return Stream.concat(
                lost.contracts().stream().map(Contract::name),
                lost.ends().retired().stream().map(Retired::contract));
    }

    /** A retirement has paid the contract's positions, so it stands whatever the other branch has done. */
    private void restoreRetirements() {
        ContractEnds own = draft.desk().ends();
        draft.leaveOut(
                "the later results of ",
                lostNames()
                        .filter(name -> gone.contains(name)
                                ? lost.ends().lastResults(name).lastMicros() > fork.atMicros()
                                : own.retired(name) != null
                                        && own.lastResults(name)
                                                .isCorrectedBy(lost.ends().lastResults(name))),
                RETIRED_SINCE);
        List<Retired> missing = lost.ends().retired().stream()
                .filter(retired -> own.retired(retired.contract()) == null && !gone.contains(retired.contract()))
                .toList();
        draft.leaveOut(
                "the results given since the restore for ",
                missing.stream()
                        .filter(retired -> retired.results().isCorrectedBy(own.resolution(retired.contract())))
                        .map(Retired::contract),
                "the contract had retired");
        draft.restoreRows("retirement", DeskChange.Retire::new, missing.stream());
    }

    /** A contract's size step and fees must suit its venue's, so either may be valid only with the other. */
    private void restoreVenuesAndContracts() {
        List<VenueTerms> venues = missingVenues();
        List<Contract> contracts = missingContracts();
        DeskChange both = new DeskChange.Together(
                List.of(new DeskChange.PutVenues(venues), new DeskChange.PutContracts(contracts)));
        if (!venues.isEmpty() && !contracts.isEmpty() && draft.fits(both)) {
            draft.restore(RepairDraft.count(venues, "venue") + ", " + RepairDraft.count(contracts, "contract"), both);
        } else {
            draft.restoreRows("venue", DeskChange.PutVenues::new, venues.stream());
            draft.restoreRows("contract", DeskChange.PutContracts::new, thoseThatFit(contracts).stream());
        }
    }

    private List<VenueTerms> missingVenues() {
        return lost.venues().stream()
                .map(other -> {
                    VenueTerms own = kept.venue(other.name());
                    return own == null || own.equals(other) ? other : fork.venue(own, other);
                })
                .filter(venue -> !venue.equals(kept.venue(venue.name())))
                .toList();
    }

    private List<Contract> missingContracts() {
        Set<String> changed = fork.later().names(DeskChange.PutContracts.class, Contract::name);
        boolean anyMayHaveChanged = !fork.later().tellsAll(DeskChange.PutContracts::new);
        Desk desk = draft.desk();
        return lost.contracts().stream()
                .filter(other -> desk.ends().retired(other.name()) == null && !gone.contains(other.name()))
                .map(other -> {
                    Contract own = desk.contract(other.name());
                    return own == null || own.equals(other) || !(anyMayHaveChanged || changed.contains(own.name()))
                            ? other
                            : fork.contract(own, other);
                })
                .filter(contract -> !contract.equals(desk.contract(contract.name())))
                .toList();
    }

    /** A contract that is left out keeps its old symbols, which may keep a further one out. */
    private List<Contract> thoseThatFit(List<Contract> contracts) {
        List<Contract> rest = new ArrayList<>(contracts);
        Map<String, String> refused = new LinkedHashMap<>();
        do {
            Desk tried = draft.desk().recalling(new DeskChange.PutContracts(List.copyOf(rest)), 0);
            for (Contract contract : rest) {
                try {
                    tried.checkTerms(new DeskChange.PutContracts(List.of(contract)), 0);
                } catch (Refusal refusal) {
                    refused.put(contract.name(), "contract " + contract.name() + " (" + refusal.detail() + ")");
                }
            }
        } while (rest.removeIf(contract -> refused.containsKey(contract.name())));
        draft.leaveOut(
                "", refused.values().stream(), "it clashes with a change since the restore. Its positions are kept");
        return rest;
    }

    /** Each word has its date, so the later of two stands. A withdrawal since the fork is later than all lost words. */
    private void restoreResults() {
        Set<String> withdrawn = DeskChanges.each(fork.ordered(), DeskChange.WithdrawResults.class)
                .map(DeskChange.WithdrawResults::contract)
                .collect(Collectors.toSet());
        Desk desk = draft.desk();
        draft.restoreRows(
                "result",
                DeskChange.Resolve::new,
                lost.ends().payouts().stream()
                        .filter(payout -> desk.contract(payout.contract()) != null)
                        .filter(payout -> !withdrawn.contains(payout.contract()))
                        .filter(payout ->
                                desk.ends().resolution(payout.contract()).isNews(payout)));
    }

    /** Also those of a contract that was left out, since its positions count them. */
    private void restoreAdjustments() {
        List<Adjustment> wanted = lost.adjustments().all().stream()
                .filter(adjustment -> !gone.contains(adjustment.contract()))
                .toList();
        Adjustments own = draft.desk().adjustments();
        draft.restoreRows(
                "adjustment",
                DeskChange.Adjust::new,
                ReusedIds.bookable(draft, wanted, fork.atMicros()).stream()
                        .filter(adjustment -> own.get(adjustment.id()) == null));
    }

    /** With enough of its terms to book it by hand. */
    static String describe(Adjustment lost) {
        return "adjustment %s (%s at %s for %s in %s on %s)"
                .formatted(
                        lost.id(),
                        Sizes.text(lost.size()),
                        Dollars.priceText(lost.price()),
                        lost.trader(),
                        lost.contract(),
                        lost.venue());
    }
}
