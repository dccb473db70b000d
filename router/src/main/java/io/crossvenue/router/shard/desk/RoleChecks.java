package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.position.PositionView;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Whether traders may become brokers, or cease to be. A broker's orders cannot close its own position, nor a trader's its
 * customers', so none may be left.
 */
public final class RoleChecks {
    private final LeaderTerm term;
    private final Caller caller;
    private final Runnable fit;
    private final Iterator<String> traders;
    private String trader = "";
    private Iterator<PositionView.Held> positions = Collections.emptyIterator();

    private RoleChecks(LeaderTerm term, Caller caller, List<String> traders, Runnable fit) {
        this.term = term;
        this.caller = caller;
        this.fit = fit;
        this.traders = traders.iterator();
    }

    /** Runs the task if they may, and otherwise refuses the caller. A broker can have a million positions, so it looks in slices. */
    public static void check(LeaderTerm term, Caller caller, Call.CheckRoles call, Runnable fit) {
        term.leader.ahead().positions().requireComplete();
        if (call.holds()) {
            term.leader.propose(new PositionCommand.AwaitRoles(call.traders(), ContractChecks.EDIT_MICROS_MAX));
        }
        term.inSlices(new RoleChecks(term, caller, call.traders(), fit)::step);
    }

    private boolean step() {
        Ledger ledger = term.leader.ahead();
        if (positions.hasNext()) {
            PositionView.Held held = positions.next();
            return Holders.isCustomer(held.holder()) != ledger.desk().isBroker(trader)
                    || passes(held.unpaid(ledger.desk())
                            .map(part ->
                                    Holders.describe(held.holder()) + " holds " + part + " of " + held.contract()));
        } else if (!traders.hasNext()) {
            fit.run();
            return false;
        }
        trader = traders.next();
        positions = ledger.positions().view(trader).all();
        return passes(ledger.orders()
                .indexesOf(trader)
                .below(Long.MAX_VALUE, true)
                .findFirst()
                .map(order -> "order " + order.id() + " is open"));
    }

    private boolean passes(Optional<String> obstacle) {
        obstacle.ifPresent(why -> caller.refuse(new Refusal(
                Refusal.Kind.CONFLICT,
                "the role broker cannot be given to " + trader + ", or taken away, while " + why
                        + "; cancel its orders and close its positions first, or add a trader with another name")));
        return obstacle.isEmpty();
    }
}
