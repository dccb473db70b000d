package io.crossvenue.core.desk;

import java.util.List;

/** The rows that left the desk when a retired contract's name was freed. It is stored. */
public record FreedName(Retired retirement, List<Adjustment> adjustments) {
    public String name() {
        return retirement.contract();
    }

    /** A desk that has only these rows. */
    public Desk desk() {
        return Desk.EMPTY.recalling(
                new DeskChange.Together(List.of(
                        // A retirement that has no date takes its results from the desk.
                        new DeskChange.Resolve(retirement.results().history().toList()),
                        new DeskChange.Retire(List.of(retirement)),
                        new DeskChange.Adjust(adjustments))),
                0);
    }
}
