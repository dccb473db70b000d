package io.crossvenue.core.position;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskSteps;
import io.crossvenue.core.desk.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Moves positions that a dropped copy of the desk has left to a name such as {@code RAIN.dropped-1}, when their own is taken. */
public final class Renaming {
    /** It leaves room for an ending, in a name of 64 characters. */
    private static final int STEM_LENGTH_MAX = 48;

    private final Positions positions;

    public Renaming(Positions positions) {
        this.positions = positions;
    }

    /** Only a contract's own shard may hold positions under its name. Returns an alert if this shard had any others. */
    public Optional<String> ofThoseListedElsewhere(Desk before, Desk next, long lastOrder) {
        List<String> renamed = new ArrayList<>();
        for (String name : next.contractsChangedSince(before)) {
            if (!positions.in(name).isEmpty() && next.contract(name) != null && !positions.isOfShard(next, name)) {
                positions.ends.finishSweeps(name, before);
                Map<String, TraderPosition> held = takeOut(name, List.of());
                if (!held.isEmpty() || !positions.in(name).tradable().isEmpty()) {
                    renamed.add(name + " as " + rename(name, held, lastOrder, next));
                }
            }
        }
        return renamed.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "contracts that traded on this shard are now listed on another. Their earlier fills are kept under new names: "
                                + DeskSteps.named(renamed, true)
                                + ". Those contracts' kill switches stay on until you have moved them with 'crossvenue admin adjust'");
    }

    /** The contracts that another shard lists, while this one has unpaid size or working orders in them. */
    public List<AfterPicks.Renamed> uncounted(Desk desk) {
        return positions.afterPicks.renamed().stream()
                .filter(row -> positions.complete()
                        && desk.contract(row.contract()) != null
                        && !positions.isOfShard(desk, row.contract()))
                .filter(row -> !positions.in(row.contract()).tradable().isEmpty()
                        || positions
                                .unpaid(row.to(), desk.ends().lastResults(row.to()))
                                .isPresent())
                .toList();
    }

    /** Throws a {@link Refusal} if a new contract would go to another shard, while this one has positions under its name. */
    public void requireNoneLeftBehind(Contract next, Desk desk) {
        if (desk.contract(next.name()) == null && !positions.in(next.name()).isEmpty()) {
            PositionState.Start start = positions.start();
            if (Shards.of(next, start.shards()) != start.shard()) {
                throw new Refusal(
                        Refusal.Kind.CONFLICT,
                        "shard " + start.shard() + " still has positions in " + next.name()
                                + ", so list it on that shard, or under another name");
            }
        }
    }

    /** The positions of all but these holders. One whose bookings have all been taken back is dropped. */
    Map<String, TraderPosition> takeOut(String name, List<String> except) {
        Map<String, TraderPosition> held = positions.table.remove(name, except);
        held.values().removeIf(position -> position.parts().stream().allMatch(Renaming::isTakenBack));
        return held;
    }

    private static boolean isTakenBack(TraderPosition.Part part) {
        return part.filledMicros() == 0 && part.cost().size() == 0 && part.cashMicros() == 0;
    }

    /**
     * Returns the name under which it has put the positions.
     *
     * @param lastOrder later fills and busts of the orders up to this number follow them; 0 if none is still kept
     */
    String rename(String taken, Map<String, TraderPosition> held, long lastOrder, Desk desk) {
        String name = unusedName(taken, desk);
        held.forEach((holder, position) -> {
            positions.table.change(holder, name, position::withOrdersOf);
            positions.forgetThrough(position.bookedMicros());
        });
        if (lastOrder != 0) {
            positions.afterPicks = positions.afterPicks.plus(new AfterPicks.Renamed(taken, lastOrder, name));
        }
        return name;
    }

    /** An operator lists a contract under it, on this shard. */
    private String unusedName(String taken, Desk desk) {
        String stem = taken.substring(0, Math.min(taken.length(), STEM_LENGTH_MAX));
        for (int number = 1; ; number++) {
            String name = stem + ".dropped-" + number;
            if (positions.suitsShard(name)
                    && !desk.knowsContract(name)
                    && positions.in(name).isEmpty()
                    && positions.afterPicks.renamed().stream()
                            .noneMatch(row -> row.to().equals(name))) {
                return name;
            }
        }
    }
}
