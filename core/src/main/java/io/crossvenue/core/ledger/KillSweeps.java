package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The kill switches whose orders are still being stopped, a slice at a time. Until its turn comes, such an order takes no
 * child and no amendment. A sweep goes on when its switch is turned off. It is stored, so components are only ever added,
 * at the end.
 *
 * @param sliced false until {@link DeskCommand.SliceKills}: in older logs a switch stopped all its orders in one step
 * @param sweeps in the order of their next turns, and at most one for a switch
 * @param lossesSliced the same as {@code sliced}, for a loss of history
 */
public record KillSweeps(boolean sliced, List<Sweep> sweeps, boolean lossesSliced) {
    static final KillSweeps NONE = new KillSweeps(false, List.of(), false);

    /** The switch's orders with numbers above {@code after}, and up to {@code through}, are still to be stopped. */
    public record Sweep(Kill kill, String by, long after, long through) {}

    public boolean pending() {
        return !sweeps.isEmpty();
    }

    /** Who threw a switch that has yet to stop this order. Null if there is none. */
    public @Nullable String by(Order order) {
        if (sweeps.isEmpty() || order.isFinal() || order.stop() != null) {
            return null;
        }
        for (Sweep sweep : sweeps) {
            if (order.number() <= sweep.through && sweep.kill.covers(order.key())) {
                return sweep.by;
            }
        }
        return null;
    }

    /** A switch that is thrown again starts again, as its new sweep covers all that the old one did. */
    KillSweeps plus(Kill kill, String by, long through) {
        Stream<Sweep> others = sweeps.stream().filter(sweep -> !sweep.kill.equals(kill));
        long last = sweeps.stream()
                .filter(sweep -> sweep.kill.equals(kill))
                .mapToLong(Sweep::through)
                .reduce(through, Math::max);
        return new KillSweeps(
                sliced,
                Stream.concat(others, Stream.of(new Sweep(kill, by, 0, last))).toList(),
                lossesSliced);
    }

    /** The first sweep has come this far. It goes to the back, so that a large one holds up no other. */
    KillSweeps advanced(long number) {
        Sweep first = sweeps.get(0);
        Stream<Sweep> rest = number >= first.through
                ? Stream.of()
                : Stream.of(new Sweep(first.kill, first.by, number, first.through));
        return new KillSweeps(
                sliced, Stream.concat(sweeps.stream().skip(1), rest).toList(), lossesSliced);
    }
}
