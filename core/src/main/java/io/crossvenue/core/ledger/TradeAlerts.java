package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import java.util.List;

/** What operators are told of an order's new fills and corrections. */
final class TradeAlerts {
    /** A wrong schedule shows on every fill, and must not push all other alerts out of the list. */
    private static final long OVERCHARGE_EVERY_MICROS = 60_000_000;

    private TradeAlerts() {}

    static void raise(OrderDraft draft, Ledger ledger) {
        Order old = draft.old;
        List<Note> earlier = ledger.alerts();
        for (int i = old.corrections().size(); i < draft.corrections().size(); i++) {
            Correction correction = draft.corrections().get(i);
            boolean newPrice =
                    correction.kind() == Correction.Kind.PRICE && ledger.rules().atLeast(LedgerRules.FROM_0_6);
            String whose = " (" + old.key().trader() + ", " + old.key().contract() + ")";
            ledger.alert(
                    alert(draft, correction.trade(), correction.describe() + whose),
                    newPrice ? AlertKind.NEW_PRICE : AlertKind.CORRECTION);
        }
        for (int i = old.fills().size(); i < draft.fills().size(); i++) {
            Fill trade = draft.fills().get(i);
            VenueTerms venue = ledger.desk().venue(trade.venue());
            String how = venue == null ? "" : FeeCheck.overcharge(ledger, venue, old, trade);
            if (!how.isEmpty()) {
                if (earlier.stream().noneMatch(alert -> toldOfOvercharge(alert, trade))) {
                    ledger.alert(alert(draft, trade, trade.venue() + " " + how));
                }
                break;
            }
        }
    }

    private static boolean toldOfOvercharge(Note alert, Fill trade) {
        return alert.by().equals(trade.venue())
                && Math.abs(trade.atMicros() - alert.atMicros()) < OVERCHARGE_EVERY_MICROS
                && alert.text().contains(FeeCheck.OVERCHARGED);
    }

    private static Note alert(OrderDraft draft, Fill trade, String text) {
        return new Note(draft.atMicros, trade.venue(), trade.childId() + ": " + text);
    }
}
