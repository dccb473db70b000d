package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.PastContracts;
import io.crossvenue.core.order.Note;
import java.util.List;

/**
 * Release 0.5.0 dropped a contract's positions when it freed the name, and kept no mark of their last booking. Only a correction
 * could follow the retirement, and each of those raised an alert that ends with "(trader, contract)".
 */
final class FreedBookings {
    private FreedBookings() {}

    /** Nothing later was booked under a name that has been freed. It is 0 if none has. */
    static long lastMicros(Desk desk, KeptAlerts alerts) {
        long last = PastContracts.lastFreedRetirementMicros(desk);
        if (last == 0) {
            return 0;
        }
        List<Note> corrections = alerts.of(AlertKind.CORRECTION);
        if (corrections.size() == KeptAlerts.EACH_KIND_MAX) { // Older ones, of any contract, have been dropped.
            last = Math.max(
                    last, Math.min(corrections.get(0).atMicros(), PastContracts.lastFreedMicros(desk, name -> true)));
        }
        for (Note alert : corrections) {
            String text = alert.text();
            String contract = text.substring(text.lastIndexOf(' ') + 1, text.length() - 1);
            if (!desk.knowsContract(contract)
                    || alert.atMicros() <= PastContracts.lastFreedMicros(desk, contract::equals)) {
                last = Math.max(last, alert.atMicros());
            }
        }
        return last;
    }
}
