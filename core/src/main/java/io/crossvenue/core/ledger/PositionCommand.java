package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.position.LossBook;
import io.crossvenue.core.position.PositionState;
import io.crossvenue.core.position.Positions;
import java.util.List;

/** The commands that start a shard's positions and look after them, and an operator's close of one. */
public sealed interface PositionCommand extends Command {
    /** These contracts take no orders until their listings change, or this much time has passed. */
    record AwaitRelisting(List<String> contracts, long forMicros) implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            if (!contracts.isEmpty()) {
                ledger.positions().relistings.add(contracts, atMicros, atMicros + forMicros);
            }
            return !contracts.isEmpty();
        }
    }

    /** These traders send no orders until they have become brokers or ceased to be, or this much time has passed. */
    record AwaitRoles(List<String> traders, long forMicros) implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.positions().relistings.addRoles(traders, atMicros, atMicros + forMicros);
            return true;
        }
    }

    /** Settles, retires or forgets the next slice of the customers' positions that wait for it. */
    record SweepCustomers() implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.positions().ends.sweep(ledger.desk());
        }
    }

    /** Dates new settlements, and drops those that have been kept for this long. */
    record AgeSettlements(long keptMicros) implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.positions().settlements.age(keptMicros, atMicros);
        }
    }

    /** Marks, and the profits from which traders' daily losses count. */
    record KeepLosses(LossBook.Rows rows) implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.positions().keepLosses(rows);
            return true;
        }
    }

    /** From here on the ledger keeps positions. Earlier entries replay without them. */
    record BeginPositions(int shards) implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            long archived = ledger.evictedThrough();
            return ledger.positions()
                    .bookings
                    .begin(
                            new PositionState.Start(ledger.ids().shard(), shards, archived, archived > 0),
                            ledger.desk(),
                            ledger.orders()::all);
        }
    }

    /**
     * Carries a page of the archive's holdings over. It sets each size and does not add to it, so a new leader can start again.
     *
     * @param through the archive's position when the page was read
     */
    record CarryPositions(long through, List<Holding.Named> holdings, boolean last) implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.requireFresh(new Checked(through, Holding.NONE));
            Positions positions = ledger.positions();
            for (Holding.Named held : holdings) {
                OrderKey key = SharedNames.of(ledger.desk(), new OrderKey(held.trader(), held.contract(), ""));
                long withOpenBuys = RiskCheck.reachByArchive(ledger, key, Side.BUY, held.holding());
                positions.bookings.carry(
                        key.trader(),
                        key.contract(),
                        withOpenBuys
                                - positions.of(key.trader(), key.contract()).open(Side.BUY),
                        ledger.desk());
            }
            if (last) {
                positions.bookings.endCarrying();
                ledger.orders().forgetExposures();
            }
            return true;
        }
    }

    /** The leader has found that each lost fill which the desk has booked counts once. */
    record BookedFillsChecked() implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.positions().bookedFillsChecked();
        }
    }

    /** An operator has mended the positions that a pick could not take back. */
    record PositionsChecked(String by) implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            boolean doubted = ledger.positions().checked();
            if (doubted) {
                ledger.alert(new Note(atMicros, by, "has checked the positions that a pick left in doubt"));
            }
            return doubted;
        }
    }

    /** An operator's reduce-only order in a trader's name. */
    record CloseFor(Submit submit, String operator) implements PositionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            Refusal.require(submit.terms().options().reduceOnly(), "an order for another trader must be reduceOnly");
            return OrderChanges.submit(ledger, submit, operator, atMicros);
        }
    }
}
