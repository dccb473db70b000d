package io.crossvenue.core.desk;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What a {@link DeskRepair} does with a lost adjustment whose id an operator has used again since the restore. */
final class ReusedIds {
    private ReusedIds() {}

    /**
     * The lost adjustments as they can be booked. One whose id is taken gets another. If its position has been adjusted
     * since the fork, it may have been entered again, so it and its undo are left out, and the alert names it.
     */
    static List<Adjustment> bookable(RepairDraft draft, List<Adjustment> lost, long forkMicros) {
        Adjustments own = draft.desk().adjustments();
        Set<Long> lostTimes = lost.stream().map(Adjustment::atMicros).collect(Collectors.toSet());
        Set<String> moved = new HashSet<>();
        List<Adjustment> doubtful = new ArrayList<>();
        for (Adjustment each : lost) {
            Adjustment holder = own.get(each.id());
            if (each.isUndo() || holder == null || holder.sameTermsAs(each) || wasMoved(own, each)) {
                continue;
            }
            boolean adjustedSince = own.of(each.trader(), each.contract()).stream()
                    .anyMatch(row -> row.atMicros() > forkMicros && !lostTimes.contains(row.atMicros()));
            if (holder.atMicros() > forkMicros && !adjustedSince) {
                moved.add(each.id());
            } else {
                doubtful.add(each);
            }
        }
        draft.leaveOut("", doubtful.stream().map(ContractRepair::describe), "its id has been booked again");
        Set<String> leftOut = doubtful.stream().map(Adjustment::id).collect(Collectors.toSet());
        return lost.stream()
                .filter(each -> !leftOut.contains(each.originalId()))
                .map(each -> moved.contains(each.originalId()) || wasMoved(own, each) ? each.underSpareId() : each)
                .toList();
    }

    /** By the repair of a shorter copy. */
    private static boolean wasMoved(Adjustments own, Adjustment lost) {
        return own.get(lost.underSpareId().originalId()) != null;
    }
}
