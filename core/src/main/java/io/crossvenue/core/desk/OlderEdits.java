package io.crossvenue.core.desk;

import io.crossvenue.core.desk.DeskHistory.Line;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Thins a {@link DeskHistory} behind its newest lines, so that it still tells what operators did. Venues' results can make
 * thousands of revisions a day, and an upload makes one for each step.
 */
final class OlderEdits {
    private OlderEdits() {}

    /** The line at this place is no longer among the newest. The routers' upkeep goes, and an upload's steps become one line. */
    static void age(List<Line> lines, int place) {
        Line line = lines.get(place);
        if (isUpkeep(line)) {
            lines.remove(place);
        } else if (place > 0 && areStepsOfOneUpload(lines.get(place - 1), line)) {
            lines.set(place, joined(lines.get(place - 1), line));
            lines.remove(place - 1);
        }
    }

    /** Drops the oldest edits while there are too many, but none of the newest lines. */
    static void limit(List<Line> lines) {
        int oldest = 0;
        while (oldest < lines.size() && lines.get(oldest).keptForGood()) {
            oldest++;
        }
        int older = lines.size() - DeskHistory.LINES_MAX - oldest;
        if (older > 0) {
            int excess = older + requestsIn(lines.subList(oldest + older, lines.size())) - DeskHistory.LINES_MAX;
            lines.subList(oldest, oldest + Math.max(0, excess)).clear();
        }
    }

    private static int requestsIn(List<Line> lines) {
        int count = 0;
        Revision last = null;
        for (Line line : lines) {
            if (!isUpkeep(line)) {
                count += last != null
                                && last.date().isOfSameRequestAs(line.revision().date())
                        ? 0
                        : 1;
                last = line.revision();
            }
        }
        return count;
    }

    private static boolean isUpkeep(Line line) {
        return line.revision().by().equals(Revision.UPKEEP);
    }

    private static boolean areStepsOfOneUpload(Line earlier, Line later) {
        return earlier.revision().date().isOfSameRequestAs(later.revision().date())
                && earlier.revision().by().equals(later.revision().by())
                && DeskChanges.isAbridged(earlier.revision().change())
                && DeskChanges.isAbridged(later.revision().change());
    }

    /** It has the later number, so that it overtakes whatever either step did. */
    private static Line joined(Line earlier, Line later) {
        List<DeskChange> parts = new ArrayList<>();
        Map<String, Integer> counts = new TreeMap<>();
        DeskChange both = new DeskChange.Together(
                List.of(earlier.revision().change(), later.revision().change()));
        DeskChanges.each(both, DeskChange.class).forEach(part -> {
            if (part instanceof DeskChange.Abridged rows) {
                counts.merge(rows.what(), rows.rows(), Integer::sum);
            } else if (!DeskChanges.isGuard(part)) {
                parts.add(part);
            }
        });
        counts.forEach((what, rows) -> parts.add(0, new DeskChange.Abridged(what, rows)));
        return new Line(later.revision().with(new DeskChange.Together(List.copyOf(parts))), later.version());
    }
}
