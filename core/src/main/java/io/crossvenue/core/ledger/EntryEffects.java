package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PackedOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Listens to a ledger, and gathers what the entry that is being applied has done. */
public final class EntryEffects implements Ledger.Listener {
    private final Supplier<Ledger> ledger;
    private final Consumer<Note> alerts;
    private final List<Order> changed = new ArrayList<>();
    private final List<Order> accepted = new ArrayList<>();
    private final List<Order> finished = new ArrayList<>();
    private final List<PackedOrder> ended = new ArrayList<>();
    private boolean rulesChanged;

    /** @param alerts hears each one at once */
    public EntryEffects(Supplier<Ledger> ledger, Consumer<Note> alerts) {
        this.ledger = ledger;
        this.alerts = alerts;
    }

    @Override
    public void changed(Order order) {
        changed.add(order);
    }

    @Override
    public void ended(Order order) {
        ended.add(ledger.get().orders().packedLast());
        if (order.end() == null) {
            finished.add(order);
        }
    }

    @Override
    public void accepted(Order order) {
        accepted.add(order);
    }

    @Override
    public void rulesChanged() {
        rulesChanged = true;
    }

    @Override
    public void alerted(Note alert) {
        alerts.accept(alert);
    }

    /** Call it at the end of each entry. */
    public AppliedEntry take(long atMicros) {
        OrderTable orders = ledger.get().orders();
        changed.removeIf(order -> !orders.isNewest(order));
        AppliedEntry applied = new AppliedEntry(
                atMicros,
                List.copyOf(changed),
                List.copyOf(accepted),
                List.copyOf(finished),
                List.copyOf(ended),
                rulesChanged);
        changed.clear();
        accepted.clear();
        finished.clear();
        ended.clear();
        rulesChanged = false;
        return applied;
    }
}
