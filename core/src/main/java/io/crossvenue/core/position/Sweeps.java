package io.crossvenue.core.position;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.PositionKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Settles, retires and forgets the positions of a contract's customers, a slice in each command. One contract can have half a
 * million, and no order may wait for them all. Contracts take turns, and each one's sweeps keep their order.
 */
final class Sweeps {
    /** In the units of {@link Sweep.Kind#work}. */
    static final int SLICE = 1_000;

    private final PositionTable table;
    private final Settlements settlements;
    private final BiConsumer<String, List<FreedPositions.Held>> keepFreed;
    private final Map<String, List<Sweep>> byContract = new LinkedHashMap<>();

    /** The last booking of the positions that it has dropped, since the caller last took this. */
    private long forgottenMicros;

    Sweeps(
            List<Sweep> stored,
            PositionTable table,
            Settlements settlements,
            BiConsumer<String, List<FreedPositions.Held>> keepFreed) {
        this.keepFreed = keepFreed;
        this.table = table;
        this.settlements = settlements;
        stored.forEach(this::add);
    }

    List<Sweep> all() {
        return byContract.values().stream().flatMap(List::stream).toList();
    }

    boolean isEmpty() {
        return byContract.isEmpty();
    }

    /** The contracts whose names have been freed, and whose customers' retired rows are still there. */
    Set<String> forgetting() {
        return isEmpty()
                ? Set.of()
                : byContract.keySet().stream().filter(this::isForgetting).collect(Collectors.toSet());
    }

    /** The results by which the holder has been paid so far. */
    Resolution paid(String holder, String contract, Desk desk) {
        return reached(holder, contract, desk, Sweep.Kind::pays);
    }

    /** The results at which a retired position of the holder's counts in the lasting total. */
    Resolution valued(String holder, String contract, Desk desk) {
        return reached(holder, contract, desk, Sweep.Kind.CORRECT::equals);
    }

    private Resolution reached(String holder, String contract, Desk desk, Predicate<Sweep.Kind> kinds) {
        if (!isEmpty() && Holders.isCustomer(holder)) {
            for (Sweep sweep : byContract.getOrDefault(contract, List.of())) {
                if (kinds.test(sweep.kind())) {
                    return holder.compareTo(sweep.through()) <= 0 ? sweep.due() : sweep.paid();
                }
            }
        }
        return desk.ends().lastResults(contract);
    }

    /** Venues report one after another, so a sweep that has not begun takes the newer results too. */
    void settle(Sweep.Kind kind, String contract, Resolution paid, Resolution due) {
        List<Sweep> waiting = byContract.getOrDefault(contract, List.of());
        Sweep last = waiting.isEmpty() ? null : waiting.get(waiting.size() - 1);
        if (last != null && last.kind() == kind && last.through().isEmpty()) {
            waiting.set(waiting.size() - 1, new Sweep(kind, contract, last.paid(), due, ""));
        } else if (table.venues().stream().anyMatch(venue -> payout(paid, venue) != payout(due, venue))
                || last != null) {
            addIfAnyone(new Sweep(kind, contract, paid, due, ""));
        }
    }

    /** It is negative if there is none. */
    private static int payout(Resolution results, String venue) {
        Payout payout = results.on(venue);
        return payout == null ? -1 : payout.price();
    }

    void addIfAnyone(Sweep sweep) {
        if (nextCustomer(sweep) != null) {
            add(sweep);
        }
    }

    /** Does a slice of the work. */
    void advance(Desk desk) {
        for (long left = SLICE; left > 0 && !isEmpty(); ) {
            left = advance(byContract.keySet().iterator().next(), left, desk);
        }
    }

    /** Does all that is left in the contract. Only a shard that learns of days of changes at once has much to do here. */
    void finish(String contract, Desk desk) {
        advance(contract, Long.MAX_VALUE, desk);
    }

    /** A desk that has forked is about to be taken back, which needs every position where it belongs. */
    void finishAll(Desk desk) {
        List.copyOf(byContract.keySet()).forEach(contract -> finish(contract, desk));
    }

    boolean isForgetting(String contract) {
        return byContract.getOrDefault(contract, List.of()).stream()
                .anyMatch(sweep -> sweep.kind().forgets());
    }

    long takeForgottenMicros() {
        long micros = forgottenMicros;
        forgottenMicros = 0;
        return micros;
    }

    private void add(Sweep sweep) {
        byContract.computeIfAbsent(sweep.contract(), first -> new ArrayList<>()).add(sweep);
    }

    /** Returns how much of the work is not used up. */
    private long advance(String contract, long work, Desk desk) {
        List<Sweep> sweeps = byContract.getOrDefault(contract, List.of());
        List<FreedPositions.Held> freed = new ArrayList<>();
        long left = work;
        while (left > 0 && !sweeps.isEmpty()) {
            Sweep sweep = sweeps.get(0);
            String customer = nextCustomer(sweep);
            left -= sweep.kind().work;
            if (customer == null) {
                sweeps.remove(0);
            } else {
                if (sweep.kind() == Sweep.Kind.FREE) {
                    freed.add(table.retiredRow(customer, contract));
                }
                visit(sweep, customer, desk);
                sweeps.set(0, sweep.at(customer));
            }
        }
        byContract.remove(contract); // It goes behind the other contracts.
        sweeps.forEach(this::add);
        if (!freed.isEmpty()) {
            keepFreed.accept(contract, freed);
        }
        return left;
    }

    private void visit(Sweep sweep, String customer, Desk desk) {
        String contract = sweep.contract();
        switch (sweep.kind()) {
            case SETTLE, CORRECT -> {
                TraderPosition position = table.lastOf(customer, contract);
                settlements.book(new PositionKey(customer, contract), position, sweep.paid(), position, sweep.due());
                if (sweep.kind() == Sweep.Kind.CORRECT) {
                    table.revive(customer, contract, sweep.paid());
                    table.retire(customer, contract, sweep.due());
                }
            }
            case RETIRE -> table.retire(customer, contract, valued(customer, contract, desk));
            case FORGET, FREE -> forgottenMicros = Math.max(forgottenMicros, table.forgetRetired(customer, contract));
        }
    }

    /** A late trade retires its own position at once, so those that are to be settled can be on either side. */
    private @Nullable String nextCustomer(Sweep sweep) {
        boolean forgets = sweep.kind().forgets();
        boolean withRetired = forgets || sweep.kind().pays();
        String live = forgets ? null : table.in(sweep.contract()).customerAfter(sweep.through());
        String retired =
                withRetired ? table.in(PositionTable.RETIRED + sweep.contract()).customerAfter(sweep.through()) : null;
        return live == null || (retired != null && retired.compareTo(live) < 0) ? retired : live;
    }
}
