package io.crossvenue.core.ledger;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.cancel.CancelAllBars;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.DismissedIds;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.Leases;
import io.crossvenue.core.cancel.MassCancel;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import java.util.List;

/** The commands that cancel orders, or keep them out, without naming their {@code orderId}. */
public sealed interface CancelCommand extends Command {
    /** The open orders are stopped in slices, as for a kill switch. A repeat stops none, but it too keeps out the orders of its engine's earlier Logons. */
    record CancelAll(MassCancel cancel, ChangeDate date, RequestName name) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            CancelAllBars.Bar bar = new CancelAllBars.Bar(cancel.orders(), date, name);
            FixOrigin.SessionLogon logon = cancel.logon();
            boolean raised = logon != null
                    && ledger.epochs()
                            .raiseIfLater(new SessionEpoch(
                                    new FixSession.Id(cancel.orders().trader(), logon.senderCompId()),
                                    logon.number(),
                                    0));
            if (ledger.cancels().cancelAlls().has(bar)) {
                return raised;
            }
            CancelAllBars.Merging earlier = ledger.rules().atLeast(LedgerRules.FROM_0_6)
                    ? CancelAllBars.Merging.KEEPS_FEW
                    : CancelAllBars.Merging.KEEPS_NONE;
            ledger.cancels()
                    .cancelAlls()
                    .add(
                            bar,
                            ledger.rules().atLeast(LedgerRules.FROM_0_7_1) ? CancelAllBars.Merging.KEEPS_ALL : earlier);
            ledger.sweeper().cancel(cancel);
            return true;
        }
    }

    /** Keeps all traders' cancel-alls together within these bounds. See {@link CancelAllBars#keepWithin}. */
    record FoldCancelAlls(int barsMax, int fingerprintsMax) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.cancels().cancelAlls().keepWithin(barsMax, fingerprintsMax);
        }
    }

    /** No order has this key, and none may enter under it for a while. */
    record BarId(OrderKey key) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.cancels().ids().set(key, atMicros);
            return true;
        }
    }

    /** A FIX engine is told that no order has this key, so nothing that the trader's other senders sent by this time may take it. */
    record RuleOutName(OrderKey key, String senderCompId, long toldMicros) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.cancels().ruledOut().add(key, senderCompId, toldMicros);
            return true;
        }
    }

    /** No order has a key with one of these fingerprints, and none may enter until the shard has run for this long. See {@link DismissedIds}. */
    record DismissIds(List<Long> fingerprints, long forMicros) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.cancels().dismiss(fingerprints, forMicros);
            return true;
        }
    }

    /** A leader has run for this much longer. */
    record AgeDismissedIds(long byMicros) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.cancels().ageDismissed(byMicros);
        }
    }

    /** Frees the memory of the bars that have had their time. */
    record ForgetOldBars() implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.cancels().forgetOld(atMicros);
        }
    }

    /** A lease begins, or has a new length. */
    record PutLease(Lease lease) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.cancels().leases().put(lease);
        }
    }

    /** A new leader begins to count each lease's silence, until its next {@link NoteRenewal}. */
    record InheritLeases() implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.cancels().leases().inherit();
        }
    }

    /** The leader has served for this much longer. */
    record LengthenSilences(long byMicros) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.cancels().leases().lengthenSilences(byMicros);
        }
    }

    /** Tells later leaders that a lease's bot was alive. */
    record NoteRenewal(Leases.Renewal renewal) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.cancels().leases().note(renewal);
        }
    }

    /** The lease's open orders are stopped in slices, even if it begins afresh meanwhile. */
    record LapseLease(Lease.Id lease) implements CancelCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            boolean wasLive = ledger.cancels().leases().remove(lease);
            if (wasLive) {
                ledger.sweeper().cancel(MassCancel.ofLapsed(lease));
            }
            return wasLive;
        }
    }
}
