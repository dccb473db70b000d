package io.crossvenue.lab.sim;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.ledger.AppliedEntry;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.EntryEffects;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.position.DeskHolding;
import io.crossvenue.router.Codec;
import io.crossvenue.router.shard.replica.AdoptionCheck;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and applies each entry of a leader's term, as a follower would, and stops the router if the leader's committed ledger
 * comes out differently.
 *
 * <p>After each entry it compares what the two told their listeners, the orders and positions that the entry touched, and every
 * other part but the desk's rows. It compares the whole of both once enough commands have passed to pay for that.
 */
public final class SecondLedger implements AdoptionCheck {
    /** A ledger is compared whole after one command for each so many of its bytes. */
    private static final int BYTES_PER_COMMAND = 1_000;

    private final Ledger committed;
    private final Ledger second;
    private final EntryEffects effects = new EntryEffects(this::second, alert -> {});
    private long commandsSinceWhole;

    /** The contracts in which customers' orders have changed since then. */
    private final Set<String> withCustomers = new TreeSet<>();

    public SecondLedger(Ledger committed) {
        this.committed = committed;
        second = committed.copy(effects);
    }

    /** A test that changes the committed ledger behind the log's back must change this one too. */
    public void applyBehindTheLog(Command command) {
        second.apply(command, 0);
    }

    @Override
    public void committed(byte[] bytes, AppliedEntry applied) {
        CommandBatch entry = Codec.decode(bytes, CommandBatch.class);
        for (Command command : entry.commands()) {
            try {
                second.apply(command, entry.atMicros());
            } catch (Refusal refusal) {
                throw new IllegalStateException(
                        "a leader committed a command that a second ledger refuses: " + command, refusal);
            }
        }
        requireEqual("what it told", applied, effects.take(entry.atMicros()));
        applied.changed().forEach(this::compareAround);
        compare("state", Ledger::smallParts);
        compare("desk", ledger -> ledger.desk().version());
        compare(
                "counts",
                ledger -> List.of(
                        ledger.orders().openCount(),
                        ledger.orders().pausedCount(),
                        ledger.orders().finishedCount(),
                        ledger.orders().bytes(),
                        ledger.positions().bytes()));
        commandsSinceWhole += entry.commands().size();
        if (commandsSinceWhole * BYTES_PER_COMMAND
                        >= second.orders().bytes() + second.positions().bytes()
                && commandsSinceWhole >= second.desk().contracts().size()) {
            commandsSinceWhole = 0;
            compare("whole state", ledger -> ledger.frozenState().get());
            withCustomers.forEach(contract ->
                    compare("desk's position", ledger -> ledger.positions().in(contract)));
            withCustomers.clear();
        }
    }

    private Ledger second() {
        return second;
    }

    /** The order itself has been compared as the listeners heard it. */
    private void compareAround(Order order) {
        OrderKey key = order.key();
        compare("order by number", ledger -> versionOf(ledger.orders().byNumber(order.number())));
        compare("order by key", ledger -> versionOf(ledger.orders().byKey(key)));
        compare("closing orders", ledger -> ledger.orders().closing(PositionKey.of(order)));
        compare("position", ledger -> ledger.positions().of(order.holder(), key.contract()));
        if (order.forCustomer()) {
            // Its list of customers is too long to compare after each entry.
            withCustomers.add(key.contract());
            compare("desk's sums", ledger -> sums(ledger.positions().in(key.contract())));
        } else {
            compare("desk's position", ledger -> ledger.positions().in(key.contract()));
        }
    }

    private static List<Object> sums(DeskHolding all) {
        return List.of(all.size(), all.tradable(), all.totals(), all.traders(), all.anyTraded());
    }

    private static long versionOf(@Nullable Order order) {
        return order == null ? 0 : order.version();
    }

    private void compare(String what, Function<Ledger, @Nullable Object> part) {
        requireEqual(what, part.apply(committed), part.apply(second));
    }

    /** The message names the innermost component that differs. */
    private static void requireEqual(String what, @Nullable Object adopted, @Nullable Object applied) {
        if (Objects.equals(adopted, applied)) {
            return;
        }
        if (adopted instanceof Record && adopted.getClass().isInstance(applied)) {
            for (RecordComponent component : adopted.getClass().getRecordComponents()) {
                requireEqual(what + "." + component.getName(), read(component, adopted), read(component, applied));
            }
        }
        throw new IllegalStateException(
                "adopting an entry and applying it differ in %s: %s against %s".formatted(what, adopted, applied));
    }

    private static @Nullable Object read(RecordComponent component, @Nullable Object record) {
        try {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            return accessor.invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
