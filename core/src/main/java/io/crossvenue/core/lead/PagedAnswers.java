package io.crossvenue.core.lead;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An operator's fills stand for the venue's first, and the late fills are its last. A page of a status answer does not say
 * which of them it has, and booking each page would correct the order to and fro. So the pages are gathered until they add up to the child's cumulative size.
 */
final class PagedAnswers {
    private static final int EXECUTIONS_PER_REPORT = 1_000;

    /** By child id. */
    private final Map<String, Gathered> answers = new HashMap<>();

    private static final class Gathered {
        final Map<String, Execution> fills = new LinkedHashMap<>();
        final Set<Execution> corrections = new LinkedHashSet<>();
        long size;
    }

    /** Whether the report has only some of the fills of a child that filled more than an operator gave it. */
    static boolean isPage(Child child, VenueReport.Found report) {
        return report.queryId() != 0
                && child.settledByHand()
                && child.filled() > 0
                && report.filled() > child.filled()
                && report.filled()
                        > report.executions().stream()
                                .filter(each -> each.restatement() == null)
                                .mapToLong(Execution::size)
                                .sum();
    }

    static VenueReport.Found with(VenueReport.Found report, List<Execution> executions) {
        return report.with(report.filled(), executions);
    }

    /** Returns nothing until the answer is whole. Then it returns its fills, the last ones first, and its corrections. */
    List<VenueReport.Found> add(VenueReport.Found page) {
        Gathered answer = answers.computeIfAbsent(page.childId(), id -> new Gathered());
        for (Execution each : page.executions()) {
            if (each.restatement() != null) {
                answer.corrections.add(each);
            } else if (answer.fills.putIfAbsent(each.execId(), each) == null) {
                answer.size += each.size();
            }
        }
        if (answer.size != page.filled()) {
            return List.of();
        }
        forget(page.childId());
        List<Execution> fills = answer.fills.values().stream()
                .sorted(Comparator.comparingLong(Execution::venueAtMicros))
                .toList();
        List<VenueReport.Found> reports = new ArrayList<>();
        inSlices(fills).forEach(slice -> reports.add(0, with(page, slice)));
        inSlices(List.copyOf(answer.corrections)).forEach(slice -> reports.add(with(page, slice)));
        return reports;
    }

    void forget(String childId) {
        answers.remove(childId);
    }

    private static List<List<Execution>> inSlices(List<Execution> all) {
        List<List<Execution>> slices = new ArrayList<>();
        for (int from = 0; from < all.size(); from += EXECUTIONS_PER_REPORT) {
            slices.add(all.subList(from, Math.min(all.size(), from + EXECUTIONS_PER_REPORT)));
        }
        return slices;
    }
}
