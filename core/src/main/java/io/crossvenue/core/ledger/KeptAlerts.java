package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/** Which alerts a shard keeps: the last hundred of each kind, so that a noisy venue cannot hide a bust or a settlement. */
final class KeptAlerts {
    private static final int EACH_KIND_MAX = 100;

    /** A stored alert has no kind, so its opening words tell. */
    private static final Pattern CORRECTED = Pattern.compile("\\S+: (bust of|late fill|price of) ");

    private static final Pattern SETTLED = Pattern.compile("settled \\S+ by hand ");

    private enum Kind {
        CORRECTION,
        SETTLEMENT,
        OTHER
    }

    private KeptAlerts() {}

    /** Both lists have the oldest first. */
    static List<Note> plus(List<Note> kept, Note alert, LedgerRules rules) {
        List<Note> alerts = new ArrayList<>(kept);
        alerts.add(alert);
        Kind kind = kindOf(alert, rules);
        List<Note> alike =
                alerts.stream().filter(other -> kindOf(other, rules) == kind).toList();
        if (alike.size() > EACH_KIND_MAX) {
            alerts.remove(alike.get(0));
        }
        return Collections.unmodifiableList(alerts);
    }

    private static Kind kindOf(Note alert, LedgerRules rules) {
        if (!rules.atLeast(LedgerRules.FROM_0_5)) {
            return Kind.OTHER;
        } else if (CORRECTED.matcher(alert.text()).lookingAt()) {
            return Kind.CORRECTION;
        }
        return SETTLED.matcher(alert.text()).lookingAt() ? Kind.SETTLEMENT : Kind.OTHER;
    }
}
