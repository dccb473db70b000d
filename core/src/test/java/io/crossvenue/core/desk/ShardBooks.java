package io.crossvenue.core.desk;

import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.position.PositionView;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The ledger of a shard that holds every contract, and follows a desk as a leader would have it. */
final class ShardBooks {
    final Ledger ledger = new Ledger(new OrderIds("cv", 0), order -> {});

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
        return revise(
                Revision.following(desk().version(), 0, by, 1_000_000_000_000L + 1_000L * desk().revision(), change));
    }

    ShardBooks repair(Desk lost) {
        return save(DeskRepair.AUTHOR, DeskRepair.of(desk(), lost));
    }

    ShardBooks adopt(Desk whole) {
        ledger.apply(new DeskCommand.StageDesk(1, 0, whole.whole()), 0);
        ledger.apply(new DeskCommand.AdoptDesk(1, 1), 0);
        return this;
    }

    /** What the repairs' alerts call missing. */
    String notPutBack() {
        return desk().history().stream()
                .flatMap(revision -> DeskChanges.each(revision.change(), DeskChange.Repaired.class))
                .map(repair -> repair.note().replaceFirst("^.*?(Not put back|$)", ""))
                .reduce("", String::concat);
    }

    /** What each trader holds on each venue, and all of that trader's cash. */
    Map<String, Long> sizesAndCash() {
        Map<String, Long> all = new TreeMap<>();
        for (String trader : RandomHistory.TRADERS) {
            all.put(trader, ledger.positions().view(trader).retired().cashMicros());
            for (String contract : ledger.positions().contracts()) {
                ledger.positions().of(trader, contract).parts().forEach(part -> {
                    all.merge(trader, part.cashMicros(), Long::sum);
                    all.put(
                            String.join(" ", trader, contract, part.venue()),
                            part.cost().size());
                });
            }
        }
        all.values().removeIf(amount -> amount == 0);
        return all;
    }

    /** The books without the positions' rows, which also say when and in what order each trade was booked. */
    Map<String, Object> figures() {
        Map<String, Object> figures = books();
        figures.keySet().removeIf(name -> name.contains(" in "));
        return figures;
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
                    view.stakes(desk()).stream()
                            .map(stake -> List.of(stake.contract(), stake.venue(), stake.cost()))
                            .collect(Collectors.toSet()));
            books.put(trader + "'s total", view.retired());
        }
        return books;
    }
}
