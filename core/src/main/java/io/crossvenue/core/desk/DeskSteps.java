package io.crossvenue.core.desk;

import java.util.ArrayList;
import java.util.List;

/**
 * A repair or a whole copy changes at once what many revisions did in turn. Positions depend on that order: a contract is
 * adjusted, then retires, then its name is freed, and only then may the name stand for another contract.
 */
public final class DeskSteps {
    private final List<Desk> steps = new ArrayList<>();
    private Desk desk;

    private DeskSteps(Desk before) {
        desk = before;
    }

    /**
     * The desks through which positions must pass, of which the last is {@code next}.
     *
     * @param news the revisions that the earlier desk lacks, as far as history has them
     */
    public static List<Desk> between(Desk before, Desk next, List<Revision> news) {
        if (next.revision() == before.revision() + 1
                && news.stream().flatMap(DeskHistory::repairedBy).findAny().isEmpty()) {
            return List.of(next);
        }
        DeskSteps way = new DeskSteps(before);
        // A desk on a lost branch has seen the ends that the repair repeats.
        if (!next.past().hasRepaired(before.version())) {
            for (FreedContract.Ending ending : FreedContract.endings(before, freed(before, next, news))) {
                way.adjustWhileListed(ending.adjust().rows());
                way.take(ending.retire());
                way.take(ending.free());
            }
        }
        way.adjustWhileListed(next.adjustments().notIn(way.desk.adjustments()).stream()
                .filter(adjustment -> next.contract(adjustment.contract()) == null)
                .toList());
        way.steps.add(next);
        return way.steps;
    }

    private static List<FreedContract> freed(Desk before, Desk next, List<Revision> news) {
        List<Revision> newer =
                news.stream().filter(each -> each.number() > before.revision()).toList();
        RevisionSpan span = new RevisionSpan(newer, newer.size() == next.revision() - before.revision());
        return span.tellsAll(DeskChange.FreeNames::new)
                ? FreedContract.recalled(before, span)
                : FreedContract.inferred(before, next, span, name -> ContractRows.of(before, name))
                        .toList();
    }

    private void adjustWhileListed(List<Adjustment> adjustments) {
        if (!adjustments.isEmpty()) {
            List<Contract> unknown = adjustments.stream()
                    .map(Adjustment::contract)
                    .distinct()
                    .filter(name -> !desk.knowsContract(name))
                    .map(name -> FreedContract.contractOrName(desk, name))
                    .toList();
            take(new DeskChange.Together(
                    List.of(new DeskChange.PutContracts(unknown), new DeskChange.Adjust(adjustments))));
        }
    }

    private void take(DeskChange change) {
        desk = desk.recalling(change, 0);
        steps.add(desk);
    }
}
