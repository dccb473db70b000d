package io.crossvenue.router.shard.reads;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.history.History;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.OrderImage;
import io.crossvenue.core.ledger.OrderTable;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.position.PositionState;
import io.crossvenue.core.position.PositionView;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.Settlements;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What may be shown to traders: a replica's ledger, which holds only committed entries, with no way to change it. A
 * leader's copy with its proposals is a plain {@link Ledger}, and nothing in this package accepts one.
 */
public final class CommittedLedger {
    private final Supplier<Ledger> ledger;

    /** A snapshot replaces the replica's ledger, so it is asked for each time. */
    public CommittedLedger(Supplier<Ledger> ledger) {
        this.ledger = ledger;
    }

    public long version() {
        return ledger.get().version();
    }

    public Desk desk() {
        return ledger.get().desk();
    }

    public @Nullable Order byNumber(long number) {
        return ledger.get().orders().byNumber(number);
    }

    /** See {@code Positions.view}. Throws a refusal while they are incomplete or in doubt. */
    PositionView positions(String holder) {
        requireSurePositions();
        return ledger.get().positions().view(holder);
    }

    private void requireSurePositions() {
        ledger.get().positions().requireComplete();
        ledger.get().positions().afterPicks().requireNoDoubt();
        if (ledger.get().positions().bookedFillsUnchecked()) {
            throw new Refusal(
                    Refusal.Kind.UNAVAILABLE,
                    "shard " + ids().shard() + " is checking that its booked lost fills count once; "
                            + (desk().forked()
                                    ? "an operator must first pick a copy of the desk"
                                    : "try again shortly"));
        }
    }

    List<String> heldContracts() {
        return ledger.get().positions().contracts();
    }

    PositionState.Start positionsStart() {
        return ledger.get().positions().start();
    }

    PositionState.Marks positionMarks() {
        return ledger.get().positions().marks();
    }

    long forgottenMicros() {
        return ledger.get().positions().ends.forgottenMicros();
    }

    Settlements.Part settlements(@Nullable SettlementMark after, long freedAtStart) {
        requireSurePositions();
        Settlements all = ledger.get().positions().settlements;
        if (after == null) {
            return all.fromStart();
        }
        return freedAtStart == Settlements.BY_CURSOR ? all.after(after) : all.fromStart(after, freedAtStart);
    }

    History history() {
        return ledger.get().history();
    }

    boolean skipped(long version) {
        return ledger.get().skipped(version);
    }

    long mayHaveLostThrough() {
        return ledger.get().mayHaveLostThrough();
    }

    boolean surelySkipped(long version) {
        return ledger.get().surelySkipped(version);
    }

    long evictedThrough() {
        return ledger.get().evictedThrough();
    }

    OrderImage image() {
        return ledger.get().orders().image();
    }

    /** Orders in memory with numbers below the one given, highest first. An empty owner stands for everyone. */
    Stream<Order> heldBelow(String owner, long number) {
        OrderTable orders = ledger.get().orders();
        return owner.isEmpty() ? orders.below(number) : orders.indexesOf(owner).below(number, false);
    }

    OrderIds ids() {
        return ledger.get().ids();
    }

    @Nullable
    Order find(OrderSearch search) {
        return search.in(ledger.get().orders());
    }

    /** With numbers below the one given, highest first. An empty owner stands for everyone, and for open orders. */
    Iterator<Order> newest(String owner, boolean openOnly, long beforeNumber) {
        OrderTable orders = ledger.get().orders();
        return (owner.isEmpty()
                        ? orders.openBelow(beforeNumber)
                        : orders.indexesOf(owner).below(beforeNumber, openOnly))
                .iterator();
    }

    /** In version order, and at least the first {@code wanted} of them. An empty owner stands for everyone. */
    Iterator<Order> changedAfter(String owner, long version, int wanted) {
        OrderTable orders = ledger.get().orders();
        return (owner.isEmpty()
                        ? orders.changedAfter(version, wanted)
                        : orders.indexesOf(owner).changedAfter(version))
                .iterator();
    }

    /** In version order. An empty owner stands for everyone. */
    Iterator<Order> finishedAfter(String owner, long version) {
        OrderTable orders = ledger.get().orders();
        return (owner.isEmpty()
                        ? orders.finishedAfter(version)
                        : orders.indexesOf(owner).changedAfter(version).filter(Order::isFinal))
                .iterator();
    }
}
