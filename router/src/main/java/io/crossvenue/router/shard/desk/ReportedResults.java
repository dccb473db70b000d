package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Asks shard 0 to save the results that this shard's feeds report, and asks again until the desk has them. Orders do not
 * wait for that: they end as soon as a book has a result.
 */
public final class ReportedResults {
    private static final long EVERY_NS = 500 * Time.MILLIS;
    private static final int NAMED_MAX = 5;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Ledger committed;
    private final Market market;
    private Set<Payout> lastAsked = Set.of();
    private Desk compared;

    public ReportedResults(RouterContext context, LeaderTerm term, Ledger committed, Market market) {
        this.context = context;
        this.term = term;
        this.committed = committed;
        this.market = market;
        compared = committed.desk();
    }

    public void start() {
        term.after(EVERY_NS, () -> {
            report();
            start();
        });
    }

    private void report() {
        Desk desk = committed.desk();
        // An earlier request can still save a result that its venue has since taken back.
        desk.compareRows(compared, (old, now) -> {
            if (now instanceof Resolution changed
                    && !changed.isEmpty()
                    && market.keeps(committed.desk(), changed.words().get(0).contract())) {
                market.books(changed.words().get(0).contract())
                        .forEach(book -> market.feed(book.venue()).compareResultAgain(book));
            }
        });
        compared = desk;
        List<Payout> unsaved = new ArrayList<>();
        for (VenueTerms venue : desk.venuesInUse()) {
            Iterator<Book> books = market.feed(venue.name()).unsavedResults();
            while (books.hasNext() && unsaved.size() < DeskChanges.SLICE_ROWS) {
                Book book = books.next();
                Payout saved = desk.ends().lastResults(book.contract()).reportedBy(book.venue());
                if (saved != null && saved.price() == book.payout() && !correctedSinceRetirement(desk, book)) {
                    books.remove();
                } else if (market.onlyWatches(book)) {
                    books.remove();
                    alertIfCorrected(desk, book);
                } else {
                    unsaved.add(new Payout(book.contract(), book.venue(), book.payout(), true, 0));
                }
            }
        }
        if (!unsaved.isEmpty()) {
            alertOfDisputes(desk, unsaved);
            context.reviser()
                    .accept(
                            Revision.UPKEEP,
                            DeskChange.IfStillAt.guarding(desk.version(), new DeskChange.Resolve(unsaved)));
        }
        lastAsked = new HashSet<>(unsaved);
    }

    /** A venue's reports are not saved after that, so its saved one may be a word that it has taken back. */
    private boolean correctedSinceRetirement(Desk desk, Book book) {
        Retired gone = desk.ends().retired(book.contract());
        Payout paid = gone == null ? null : gone.results().on(book.venue());
        return gone != null && paid != null && paid.atMicros() > gone.atMicros() && market.onlyWatches(book);
    }

    /** It is left to an operator, since a venue may have given a retired contract's symbol to its next market. */
    private void alertIfCorrected(Desk desk, Book book) {
        Payout paid = desk.ends().lastResults(book.contract()).on(book.venue());
        if (paid == null || paid.price() == book.payout()) {
            return;
        }
        String payout = Dollars.priceText(book.payout());
        ShardCommand.Alert alert = new ShardCommand.Alert(
                "router",
                "%s has retired with a payout of %s on %s, which now reports %s. If that corrects the same market, run: crossvenue admin resolve %s --venue %s --payout %s"
                        .formatted(
                                book.contract(),
                                Dollars.priceText(paid.price()),
                                book.venue(),
                                payout,
                                book.contract(),
                                book.venue(),
                                payout));
        if (term.leader.ahead().alerts().stream()
                .noneMatch(old -> old.text().equals(alert.text()) && old.atMicros() >= paid.atMicros())) {
            term.leader.propose(alert);
        }
    }

    /** Venues can rule differently, but a wrong listing or an operator's slip looks just the same. */
    private void alertOfDisputes(Desk desk, List<Payout> unsaved) {
        Map<String, List<Payout>> byContract = unsaved.stream().collect(Collectors.groupingBy(Payout::contract));
        List<String> disputed = unsaved.stream()
                .filter(payout -> !lastAsked.contains(payout))
                .filter(payout -> Stream.concat(
                                desk.ends().resolution(payout.contract()).words().stream()
                                        .filter(saved -> !saved.reported()
                                                || !saved.venue().equals(payout.venue())),
                                byContract.getOrDefault(payout.contract(), List.of()).stream())
                        .anyMatch(other -> other.price() != payout.price()))
                .map(payout ->
                        payout.contract() + " pays " + Dollars.priceText(payout.price()) + " on " + payout.venue())
                .toList();
        if (!disputed.isEmpty()) {
            term.leader.propose(new ShardCommand.Alert(
                    "router",
                    "reported results differ from another venue's or an operator's: "
                            + String.join(", ", disputed.subList(0, Math.min(NAMED_MAX, disputed.size())))
                            + (disputed.size() > NAMED_MAX ? " and " + (disputed.size() - NAMED_MAX) + " more" : "")
                            + ". An operator's result stands, and 'admin resolve' corrects any"));
        }
    }
}
