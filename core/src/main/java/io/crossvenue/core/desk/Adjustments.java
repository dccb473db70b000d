package io.crossvenue.core.desk;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every {@link Adjustment} that the desk has booked. Each is kept until its contract has retired and been forgotten. Immutable. */
public final class Adjustments {
    static final Adjustments NONE = new Adjustments(new SortedRows<>(), new SortedRows<>());

    final SortedRows<Adjustment> byId;
    private final SortedRows<List<Adjustment>> byPosition;

    private Adjustments(SortedRows<Adjustment> byId, SortedRows<List<Adjustment>> byPosition) {
        this.byId = byId;
        this.byPosition = byPosition;
    }

    public @Nullable Adjustment get(String id) {
        return byId.get(id);
    }

    /** In the order of their ids. */
    public Collection<Adjustment> all() {
        return byId.values();
    }

    /** Those whose ids begin so. */
    public List<Adjustment> startingWith(String prefix) {
        return byId.startingWith(prefix);
    }

    public Stream<Adjustment> in(String contract) {
        return byPosition.startingWith(position(contract, "")).stream().flatMap(List::stream);
    }

    public List<Adjustment> of(String holder, String contract) {
        return at(position(contract, holder));
    }

    /** What they add to the holder's position. */
    public long netYes(String holder, String contract) {
        return byId.size() == 0
                ? 0
                : at(position(contract, holder)).stream()
                        .filter(adjustment -> !adjustment.carried())
                        .mapToLong(Adjustment::size)
                        .sum();
    }

    /** Those that the other version lacks or has with other terms, oldest first. It is quick if the two differ in few. */
    public List<Adjustment> notIn(Adjustments other) {
        return byId.differences(other.byId).stream()
                .flatMap(id -> Stream.ofNullable(get(id)))
                .sorted(Comparator.comparingLong(Adjustment::atMicros))
                .toList();
    }

    /** Whether the change books only what has been booked, and still stands. */
    public boolean repeatedBy(DeskChange change) {
        return change instanceof DeskChange.Adjust adjust
                && adjust.rows().stream().allMatch(asked -> {
                    Adjustment booked = get(asked.id());
                    return booked != null && booked.sameTermsAs(asked) && !isUndone(booked.id());
                });
    }

    public boolean isUndone(String id) {
        return get(Adjustment.undoId(id)) != null;
    }

    /** An id that has been booked stays as it is. */
    Adjustments with(List<Adjustment> adjustments, long atMicros) {
        Map<String, @Nullable Adjustment> added = new HashMap<>();
        Map<String, @Nullable List<Adjustment>> positions = new HashMap<>();
        for (Adjustment asked : adjustments) {
            // An undo is dated after its adjustment, whatever the clock says.
            Adjustment original = get(asked.originalId());
            long dueMicros = original == null ? atMicros : Math.max(atMicros, original.atMicros() + 1);
            Adjustment booked = asked.atMicros() == 0 ? asked.booked(asked.by(), dueMicros) : asked;
            if (get(booked.id()) == null && added.putIfAbsent(booked.id(), booked) == null) {
                positions
                        .computeIfAbsent(position(booked.contract(), booked.holder()), key -> new ArrayList<>(at(key)))
                        .add(booked);
            }
        }
        return new Adjustments(byId.with(added), byPosition.with(positions));
    }

    Adjustments without(List<String> contracts) {
        Map<String, @Nullable Adjustment> ids = new HashMap<>();
        Map<String, @Nullable List<Adjustment>> positions = new HashMap<>();
        contracts.stream().flatMap(this::in).forEach(adjustment -> {
            ids.put(adjustment.id(), null);
            positions.put(position(adjustment.contract(), adjustment.holder()), null);
        });
        return new Adjustments(byId.with(ids), byPosition.with(positions));
    }

    private List<Adjustment> at(String position) {
        return Objects.requireNonNullElse(byPosition.get(position), List.of());
    }

    /** No contract's name holds a space. */
    private static String position(String contract, String holder) {
        return contract + " " + holder;
    }
}
