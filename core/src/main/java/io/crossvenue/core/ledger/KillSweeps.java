package io.crossvenue.core.ledger;

import io.crossvenue.core.cancel.MassCancel;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The kill switches and mass cancels whose orders are still being stopped, a slice at a time. Until its turn comes, such an order takes no
 * child and no amendment. A sweep goes on when its switch is turned off. It is stored, so components are only ever added,
 * at the end.
 *
 * @param sliced false until {@link DeskCommand.SliceKills}: in older logs a switch stopped all its orders in one step
 * @param sweeps in the order of their next turns, and at most one for a switch or a cancel
 * @param lossesSliced the same as {@code sliced}, for a loss of history
 */
public record KillSweeps(boolean sliced, List<Sweep> sweeps, boolean lossesSliced) {
    static final KillSweeps NONE = new KillSweeps(false, List.of(), false);

    /**
     * The switch's orders with numbers above {@code after}, and up to {@code through}, are still to be stopped.
     *
     * @param cancel null for a switch. Otherwise {@code kill} only names the trader, and this says which of its orders go.
     * @param lossLimit it is for a breach of that limit, and leaves the trader's closes
     * @param laterTraders in order: those whose breaches it sweeps once it is through with this one
     */
    public record Sweep(
            Kill kill,
            String by,
            long after,
            long through,
            @Nullable MassCancel cancel,
            boolean lossLimit,
            List<String> laterTraders) {
        public Sweep {
            laterTraders = Objects.requireNonNullElse(laterTraders, List.of());
        }

        static Sweep ofBreaches(List<String> traders, long through) {
            Kill first = new Kill(Kill.Scope.TRADER, traders.get(0));
            return new Sweep(first, "", 0, through, null, true, traders.subList(1, traders.size()));
        }

        boolean covers(Order order) {
            return cancel == null
                    ? (kill.covers(order.key())
                                    || Collections.binarySearch(
                                                    laterTraders, order.key().trader())
                                            >= 0)
                            && !(lossLimit && order.terms().options().reduceOnly())
                    : cancel.covers(order);
        }

        Stop reason() {
            return cancel != null ? cancel.reason() : lossLimit ? Stop.LOSS_LIMIT : Stop.KILL_SWITCH;
        }

        private boolean sameJobAs(Sweep other) {
            return kill.equals(other.kill)
                    && Objects.equals(cancel, other.cancel)
                    && lossLimit == other.lossLimit
                    && laterTraders.equals(other.laterTraders);
        }

        private Sweep over(long newAfter, long newThrough) {
            return new Sweep(kill, by, newAfter, newThrough, cancel, lossLimit, laterTraders);
        }
    }

    public boolean pending() {
        return !sweeps.isEmpty();
    }

    /** How many of this trader's mass cancels are under way: those of all its orders, or the narrower ones. */
    public long cancelsOf(String trader, boolean ofAll) {
        return sweeps.stream()
                .filter(sweep -> sweep.cancel != null
                        && sweep.kill.name().equals(trader)
                        && sweep.cancel.orders().isAll() == ofAll)
                .count();
    }

    /** Whether a mass cancel shares the pace with another sweep. */
    public boolean cancelShares() {
        return sweeps.size() > 1 && sweeps.stream().anyMatch(sweep -> sweep.cancel != null);
    }

    /** Who began a sweep that has yet to stop this order, which is nobody's name for a cancel. Null if there is none. */
    public @Nullable String by(Order order) {
        Sweep sweep = sweepOf(order);
        return sweep == null ? null : sweep.by;
    }

    /** What a sweep has yet to do to this order. Null if there is none. */
    public @Nullable Command stopOf(Order order) {
        Sweep sweep = sweepOf(order);
        return sweep == null ? null : new OrderEdit.StopOrder(order.number(), sweep.reason(), sweep.by);
    }

    private @Nullable Sweep sweepOf(Order order) {
        if (sweeps.isEmpty() || order.isFinal() || order.stop() != null) {
            return null;
        }
        for (Sweep sweep : sweeps) {
            if (order.number() <= sweep.through && sweep.covers(order)) {
                return sweep;
            }
        }
        return null;
    }

    /** A switch that is thrown again starts again, as its new sweep covers all that the old one did. */
    KillSweeps plus(Kill kill, String by, long through) {
        return plus(new Sweep(kill, by, 0, through, null, false, List.of()));
    }

    KillSweeps plus(Sweep added) {
        Stream<Sweep> others = sweeps.stream().filter(sweep -> !sweep.sameJobAs(added));
        long last = sweeps.stream()
                .filter(added::sameJobAs)
                .mapToLong(Sweep::through)
                .reduce(added.through, Math::max);
        return new KillSweeps(
                sliced, Stream.concat(others, Stream.of(added.over(0, last))).toList(), lossesSliced);
    }

    /** The first sweep has come this far. It goes to the back, so that a large one holds up no other. */
    KillSweeps advanced(long number) {
        Sweep first = sweeps.get(0);
        Stream<Sweep> rest = number < first.through
                ? Stream.of(first.over(number, first.through))
                : first.laterTraders.isEmpty()
                        ? Stream.of()
                        : Stream.of(Sweep.ofBreaches(first.laterTraders, first.through));
        return new KillSweeps(
                sliced, Stream.concat(sweeps.stream().skip(1), rest).toList(), lossesSliced);
    }
}
