package io.crossvenue.core.desk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A contract that has retired, and whose name has been freed. Only history tells of it, but a shard that missed its end
 * still has to book its adjustments and pay its positions.
 *
 * @param adjustments those that were booked during the revisions from which it was recalled
 */
record FreedContract(Contract contract, Retired retirement, List<Adjustment> adjustments) {
    String name() {
        return contract.name();
    }

    /**
     * Where history does not name all that were freed, they show by the rows that have gone. Each pays what the earlier desk
     * knows.
     */
    static Stream<FreedContract> inferred(Desk earlier, Desk later, RevisionSpan span) {
        return Stream.concat(
                        span.names(DeskChange.FreeNames.class, name -> name).stream()
                                .sorted(),
                        ContractRows.namesChanged(earlier, later).stream()
                                .filter(name -> !later.knowsContract(name)
                                        || !ContractRows.of(earlier, name).areAllIn(later)))
                .distinct()
                .filter(earlier::knowsContract)
                .map(name -> new FreedContract(contractOrName(earlier, name), new Retired(name, 0), List.of()));
    }

    static Contract contractOrName(Desk desk, String name) {
        return Objects.requireNonNullElseGet(desk.contract(name), () -> new Contract(name, "", List.of()));
    }

    /** Those that the revisions after this desk freed, in order. A name can come more than once. */
    static List<FreedContract> recalled(Desk from, RevisionSpan span) {
        Map<String, Contract> contracts = new HashMap<>();
        span.names(DeskChange.FreeNames.class, name -> name)
                .forEach(name -> contracts.put(name, contractOrName(from, name)));
        if (contracts.isEmpty()) {
            return List.of();
        }
        Desk desk = Desk.EMPTY
                .recalling(new DeskChange.PutContracts(List.copyOf(contracts.values())), 0)
                .recalling(
                        new DeskChange.Resolve(contracts.keySet().stream()
                                .flatMap(name -> from.ends().lastResults(name).history())
                                .toList()),
                        0);
        List<FreedContract> freed = new ArrayList<>();
        for (Revision revision : span.revisions()) {
            for (DeskChange part : DeskChanges.each(revision.change(), DeskChange.class)
                    .filter(part -> !(part instanceof DeskChange.Abridged))
                    .toList()) {
                if (part instanceof DeskChange.PutContracts put) {
                    put.contracts().forEach(contract -> contracts.replace(contract.name(), contract));
                } else if (part instanceof DeskChange.WithdrawResults withdraw) {
                    // The contract may have come in an abridged upload.
                    desk = desk.recalling(
                            new DeskChange.PutContracts(List.of(contractOrName(desk, withdraw.contract()))), 0);
                } else if (part instanceof DeskChange.FreeNames free) {
                    // The retirements themselves may have been abridged.
                    desk = desk.recalling(
                            new DeskChange.Retire(free.rows().stream()
                                    .map(name -> new Retired(name, 0))
                                    .toList()),
                            revision.atMicros());
                    for (String name : free.rows()) {
                        freed.add(new FreedContract(
                                Objects.requireNonNull(contracts.get(name)),
                                Objects.requireNonNull(desk.ends().retired(name)),
                                desk.adjustments().in(name).toList()));
                    }
                }
                desk = desk.recalling(part, revision.atMicros());
            }
        }
        return freed;
    }

    /** Cuts them into groups that can each end at once, since no name and no adjustment's id comes twice in one. */
    static List<Ending> endings(Desk desk, List<FreedContract> all) {
        List<Ending> endings = new ArrayList<>();
        Set<String> names = new HashSet<>();
        Set<String> ids = new HashSet<>();
        int from = 0;
        for (int i = 0; i < all.size(); i++) {
            FreedContract next = all.get(i);
            List<String> nextIds = next.adjustments.stream().map(Adjustment::id).toList();
            if (names.contains(next.name()) || nextIds.stream().anyMatch(ids::contains)) {
                endings.add(new Ending(all.subList(from, i)));
                from = i;
                names.clear();
                ids.clear();
            }
            names.add(next.name());
            ids.addAll(nextIds);
            desk.adjustments().in(next.name()).forEach(booked -> ids.add(booked.id()));
        }
        if (from < all.size()) {
            endings.add(new Ending(all.subList(from, all.size())));
        }
        return endings;
    }

    /** The three changes that end some contracts, in this order. */
    record Ending(DeskChange.Adjust adjust, DeskChange.Retire retire, DeskChange.FreeNames free) {
        private Ending(List<FreedContract> group) {
            this(
                    new DeskChange.Adjust(group.stream()
                            .flatMap(each -> each.adjustments.stream())
                            .toList()),
                    new DeskChange.Retire(
                            group.stream().map(FreedContract::retirement).toList()),
                    new DeskChange.FreeNames(
                            group.stream().map(FreedContract::name).toList()));
        }
    }
}
