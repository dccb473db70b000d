package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.lead.jobs.EvenPass;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.CrossedListings;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.ListingCheck;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.Dollars;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Looks over a shard's contracts every two seconds. It has their orders looked at when they close, logs what
 * {@link CrossedListings} has found, and alerts when listings stay crossed.
 */
final class ContractWatch {
    private static final long PASS_EVERY_NS = 2_000 * Time.MILLIS;
    private static final int CONTRACTS_PER_STEP = 25;

    /** A new leader first logs on, and routes the orders that have waited for it. */
    private static final long FIRST_PASS_NS = 100 * Time.MILLIS;

    /** With more contracts than this, the first pass only looks for closings. Comparing them all would hold up a takeover. */
    private static final int CONTRACTS_MANY = 1_000;

    /** News crosses two venues for a moment. A crossing that lasts this long is a mistake, or a venue's fault. */
    private static final long LASTING_NS = 3_000 * Time.MILLIS;

    /** A closing gets its own timer from this long before, which is longer than a pass and the pause after it. */
    private static final long CLOSING_AHEAD_MICROS = 10_000_000;

    /** One sheet can get thousands of listings wrong, and their alerts must not push all others out of the list. */
    private static final int NAMED_MAX = 5;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Time time;
    private final Map<String, Time.Alarm> closings = new HashMap<>();
    private final Set<String> relisted = new TreeSet<>();
    private Map<String, Episode> episodes = Map.of();

    /** Null until the start. */
    private @Nullable Desk followed;

    /**
     * A contract's listings have been crossed at every pass since then. A barred listing can keep that going, so each
     * outvoted pair has its own time.
     */
    private record Episode(long sinceNs, boolean told, Map<ListingCheck.Pair, Long> outvotedSinceNs) {}

    ContractWatch(Proposals proposals, Liquidity liquidity, Time time) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.time = time;
    }

    void start() {
        followed = proposals.ledger().desk();
        time.after(
                FIRST_PASS_NS, () -> pass(proposals.ledger().desk().contracts().size() <= CONTRACTS_MANY));
    }

    /** A closing time that has just been set may be too near to wait for the next pass. */
    void deskChanged() {
        if (followed != null) {
            Desk desk = proposals.ledger().desk();
            for (String name : desk.contractsChangedSince(followed)) {
                awaitClosing(name);
                Contract before = followed.contract(name);
                Contract now = desk.contract(name);
                if (before != null && now != null && !before.listings().equals(now.listings())) {
                    relisted.add(name);
                }
            }
            followed = desk;
        }
    }

    /**
     * Logs which listings were trusted before others joined them, or they would all seem to have come together, and bars
     * those that join near 0.50. Call it once the change has been proposed, and before the books follow it.
     */
    void rememberOlderListings() {
        if (relisted.isEmpty()) {
            return;
        }
        List<String> unproven = new ArrayList<>();
        for (String contract : relisted) {
            liquidity.books(contract).forEach(liquidity.crossed::barred); // It trusts those that agree.
            List<ListingCheck.Pair> joining = liquidity.crossed.joining(contract);
            ListingCheck news = liquidity.crossed.news(contract, false, joining);
            if (news != null) {
                proposals.propose(new ShardCommand.RememberListingChecks(List.of(news)));
            }
            if (!joining.isEmpty()) {
                unproven.add(contract);
            }
        }
        relisted.clear();
        if (!unproven.isEmpty()) {
            proposals.propose(new ShardCommand.Alert("router", unprovenAlert(unproven)));
        }
    }

    private static String unprovenAlert(List<String> contracts) {
        String named = contracts.stream().limit(NAMED_MAX).collect(Collectors.joining(", "));
        return "a listing was added to " + named
                + (contracts.size() > NAMED_MAX ? " and " + (contracts.size() - NAMED_MAX) + " more contracts" : "")
                + " near 0.50, where opposite outcomes look alike. Orders avoid it until it has moved away"
                + " together with an older listing, which cannot happen if you remove those."
                + " To use it now, check its outcome and run 'admin confirm CONTRACT VENUE'";
    }

    private void pass(boolean compares) {
        int steps = compares ? proposals.ledger().desk().contracts().size() / CONTRACTS_PER_STEP : 0;
        EvenPass.run(time, steps, new Pass(compares)::step, PASS_EVERY_NS, () -> pass(true));
    }

    private void awaitClosing(String name) {
        Contract contract = proposals.ledger().desk().contract(name);
        if (contract == null
                || contract.closesAtMicros() == 0
                || liquidity.books(name).isEmpty()) {
            return;
        }
        long leftMicros = contract.closesAtMicros() - time.wallMicros();
        if (leftMicros <= 0) {
            Market.wake(liquidity.books(name));
        } else if (leftMicros < CLOSING_AHEAD_MICROS) {
            closings.getOrDefault(name, Time.Alarm.NONE).cancel();
            closings.put(name, time.after(leftMicros * 1_000, () -> {
                closings.remove(name);
                awaitClosing(name);
            }));
        }
    }

    private final class Pass {
        private final Iterator<Contract> contracts =
                proposals.ledger().desk().contracts().iterator();
        private final Map<String, Episode> goingOn = new HashMap<>();
        private final List<String> alerts = new ArrayList<>();
        private final boolean compares;
        private int unnamed;

        Pass(boolean compares) {
            this.compares = compares;
        }

        boolean step() {
            List<ListingCheck> checks = new ArrayList<>();
            long closingSoonMicros = time.wallMicros() + CLOSING_AHEAD_MICROS;
            for (int taken = 0; taken < CONTRACTS_PER_STEP && contracts.hasNext(); taken++) {
                Contract contract = contracts.next();
                if (contract.closesAtMicros() != 0 && contract.closesAtMicros() < closingSoonMicros) {
                    awaitClosing(contract.name());
                }
                if (compares && !liquidity.books(contract.name()).isEmpty()) {
                    compare(contract.name(), checks);
                }
            }
            if (!checks.isEmpty()) {
                proposals.propose(new ShardCommand.RememberListingChecks(checks));
            }
            if (!contracts.hasNext()) {
                end();
            }
            return contracts.hasNext();
        }

        private void compare(String contract, List<ListingCheck> checks) {
            CrossedListings.Crossing crossing = liquidity.crossed.widest(contract);
            if (crossing == null || liquidity.ended(contract)) {
                Optional.ofNullable(liquidity.crossed.news(contract, false, List.of()))
                        .ifPresent(checks::add);
            } else {
                follow(contract, crossing);
            }
        }

        private void follow(String contract, CrossedListings.Crossing crossing) {
            long nowNs = time.nowNs();
            Episode episode = episodes.getOrDefault(contract, new Episode(nowNs, false, Map.of()));
            boolean lasting = nowNs - episode.sinceNs >= LASTING_NS;
            Map<ListingCheck.Pair, Long> sinceNs = new LinkedHashMap<>();
            for (ListingCheck.Pair pair : liquidity.crossed.outvoted(contract)) {
                sinceNs.put(pair, episode.outvotedSinceNs.getOrDefault(pair, nowNs));
            }
            goingOn.put(contract, new Episode(episode.sinceNs, lasting, sinceNs));
            List<ListingCheck.Pair> toBar = sinceNs.entrySet().stream()
                    .filter(each -> nowNs - each.getValue() >= LASTING_NS)
                    .map(Map.Entry::getKey)
                    .toList();
            ListingCheck news = liquidity.crossed.news(contract, lasting, toBar);
            if (news != null) {
                proposals.propose(new ShardCommand.RememberListingChecks(List.of(news)));
            }
            if (!episode.told || !toBar.isEmpty()) {
                // A child may rest on a listing that has only now turned out to be crossed.
                Market.wake(liquidity.books(contract));
                if (lasting) {
                    tell(contract, crossing);
                }
            }
        }

        private void tell(String contract, CrossedListings.Crossing crossing) {
            if (alerts.size() == NAMED_MAX) {
                unnamed++;
                return;
            }
            String barred = liquidity.books(contract).stream()
                    .filter(liquidity.crossed::barred)
                    .map(Book::venue)
                    .collect(Collectors.joining(" or "));
            alerts.add(
                    "the listings of %s stay crossed: %s bids %s while %s offers %s. Check their symbols, and whether one is for the opposite outcome. "
                                    .formatted(
                                            contract,
                                            crossing.bidder().venue(),
                                            Dollars.priceText(crossing.bid()),
                                            crossing.offerer().venue(),
                                            Dollars.priceText(crossing.ask()))
                            + (barred.isEmpty()
                                    ? "Orders still use these listings"
                                    : "Its orders do not go to " + barred
                                            + " until a listing is corrected, or confirmed with 'admin confirm "
                                            + contract
                                            + " VENUE'"));
        }

        private void end() {
            if (unnamed > 0) {
                alerts.add("the listings of " + unnamed
                        + " more contracts stay crossed; 'admin health' shows those that are not used");
            }
            alerts.forEach(text -> proposals.propose(new ShardCommand.Alert("router", text)));
            episodes = goingOn;
        }
    }
}
