package io.crossvenue.core.desk;

import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.position.PositionView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The ledger of a shard that holds every contract, and follows a desk as a leader would have it. */
final class ShardBooks {
    Ledger ledger = new Ledger(new OrderIds("cv", 0), order -> {});
    private final List<String> doubts = new ArrayList<>();

    ShardBooks(List<Revision> history) {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 0);
        ledger.apply(new PositionCommand.BeginPositions(1), 0);
        history.forEach(this::revise);
    }

    Desk desk() {
        return ledger.desk();
    }

    ShardBooks revise(Revision revision) {
        ledger.apply(new DeskCommand.Revise(revision), revision.atMicros());
        return this;
    }

    /** As shard 0 after a restore, so later than all lost revisions. */
    ShardBooks save(String by, DeskChange change) {
        return revise(Revision.following(
                desk().version(),
                change.toString().hashCode(),
                by,
                1_000_000_000_000L + 1_000L * desk().revision(),
                change));
    }

    /** As a leader does with its router's desk. */
    ShardBooks meet(Desk routers) {
        Desk next = DeskCopies.ofShard(desk(), routers);
        if (!next.version().equals(desk().version())) {
            doubts.addAll(DeskSteps.doubts(desk(), next));
            List<DeskChange> slices = DeskChanges.slices(next.whole());
            long token = next.version().hash();
            for (int index = 0; index < slices.size(); index++) {
                ledger.apply(new DeskCommand.StageDesk(token, index, slices.get(index)), 0);
            }
            ledger.apply(new DeskCommand.AdoptDesk(token, slices.size()), 0);
        }
        return this;
    }

    /** Goes on from a snapshot. */
    ShardBooks restart() {
        ledger = new Ledger(ledger.ids(), ledger.frozenState().get(), order -> {});
        return this;
    }

    /** Books a purchase on venue A. Another ledger makes its order, since this desk's switches and limits might refuse that. */
    void buy(String trader, String contract, long size, int price) {
        List<Order> versions = new ArrayList<>();
        Ledger other = new Ledger(ledger.ids(), versions::add);
        Desks.after(Desks.FIRST, Desks.contract(contract, "S-other"))
                .history()
                .forEach(revision -> other.apply(new DeskCommand.Revise(revision), 1));
        other.apply(
                new Command.Submit(
                        new OrderKey(trader, contract, "o"),
                        new Terms(Side.BUY, Outcome.YES, size, price, TimeInForce.GTC, 0),
                        new Command.Checked(other.version(), Holding.NONE),
                        Arrival.UNSEEN),
                1);
        other.apply(
                new Command.Route(1, new Intent(new Listing("A", "S-other", Outcome.YES), price, size, true, 0)), 1);
        String child = versions.get(versions.size() - 1).children().get(0).id();
        other.apply(
                new Command.Report(
                        1, child, ChildState.FILLED, size, List.of(new Execution("x", price, size, 0)), 0, ""),
                1);
        ledger.positions().bookings.changed(null, versions.get(versions.size() - 1), desk());
    }

    /** What its leader's alerts have said of its books. */
    String doubts() {
        return String.join(" ", doubts) + ledger.positions().afterPicks().doubt();
    }

    /** What each trader holds, with its cost, in every other contract. An adjustment that is taken back may leave an empty row. */
    Set<List<?>> stakesBeside(List<String> contracts) {
        return RandomHistory.TRADERS.stream()
                .flatMap(trader -> ledger.positions().view(trader).stakesOf(trader, desk()).stream()
                        .filter(stake -> !contracts.contains(stake.contract())
                                && stake.cost().size() != 0)
                        .<List<?>>map(stake -> List.of(trader, stake.contract(), stake.venue(), stake.cost())))
                .collect(Collectors.toSet());
    }

    /** What each trader holds on each venue. */
    Map<String, Long> sizes() {
        Map<String, Long> all = new TreeMap<>();
        for (String trader : RandomHistory.TRADERS) {
            for (String contract : ledger.positions().contracts()) {
                ledger.positions().of(trader, contract).parts().stream()
                        .filter(part -> part.cost().size() != 0)
                        .forEach(part -> all.put(
                                String.join(" ", trader, contract, part.venue()),
                                part.cost().size()));
            }
        }
        return all;
    }

    /** All of each trader's cash, whether its contracts' names have been freed or not. */
    Map<String, Long> cash() {
        Map<String, Long> all = new TreeMap<>();
        for (String trader : RandomHistory.TRADERS) {
            all.put(trader, ledger.positions().view(trader).retired(desk()).cashMicros());
            for (String contract : ledger.positions().contracts()) {
                ledger.positions()
                        .of(trader, contract)
                        .parts()
                        .forEach(part -> all.merge(trader, part.cashMicros(), Long::sum));
            }
        }
        return all;
    }

    /** Each trader's lasting total, and the cash of each position. */
    Map<String, Object> money() {
        Map<String, Object> all = new TreeMap<>();
        for (String trader : RandomHistory.TRADERS) {
            all.put(trader, ledger.positions().view(trader).retired(desk()));
            for (String contract : ledger.positions().contracts()) {
                ledger.positions().of(trader, contract).parts().stream()
                        .filter(part -> part.cashMicros() != 0)
                        .forEach(part -> all.put(String.join(" ", trader, contract, part.venue()), part.cashMicros()));
            }
        }
        return all;
    }

    /** Each trader's positions, those that statements still need, and the lasting total. */
    Map<String, Object> books() {
        Map<String, Object> books = new TreeMap<>();
        for (String trader : RandomHistory.TRADERS) {
            PositionView view = ledger.positions().view(trader);
            view.contractsOf(trader, "", 1_000)
                    .forEach(name -> books.put(trader + " in " + name, view.of(trader, name)));
            books.put(
                    trader + "'s stakes",
                    view.stakesOf(trader, desk()).stream()
                            .map(stake -> List.of(stake.contract(), stake.venue(), stake.cost()))
                            .collect(Collectors.toSet()));
            books.put(trader + "'s total", view.retired(desk()));
        }
        return books;
    }
}
