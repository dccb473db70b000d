package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A shard's alerts, oldest first: the last hundred of each kind, so that a noisy venue cannot hide a bust or a settlement.
 *
 * @param kinds one for each alert. Releases before 0.5.0 stored none.
 */
record KeptAlerts(List<Note> notes, List<AlertKind> kinds) {
    static final int EACH_KIND_MAX = 100;

    KeptAlerts {
        kinds = kinds.isEmpty() ? Collections.nCopies(notes.size(), AlertKind.OTHER) : kinds;
    }

    KeptAlerts plus(Note alert, AlertKind given, LedgerRules rules) {
        AlertKind kind = rules.atLeast(LedgerRules.FROM_0_5) ? given : AlertKind.OTHER;
        List<Note> newNotes = new ArrayList<>(notes);
        List<AlertKind> newKinds = new ArrayList<>(kinds);
        if (Collections.frequency(kinds, kind) >= EACH_KIND_MAX) {
            int oldest = kinds.indexOf(kind);
            newNotes.remove(oldest);
            newKinds.remove(oldest);
        }
        newNotes.add(alert);
        newKinds.add(kind);
        return new KeptAlerts(List.copyOf(newNotes), List.copyOf(newKinds));
    }

    List<Note> of(AlertKind kind) {
        return IntStream.range(0, notes.size())
                .filter(place -> kinds.get(place) == kind)
                .mapToObj(notes::get)
                .toList();
    }
}
