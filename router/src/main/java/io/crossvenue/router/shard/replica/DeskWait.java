package io.crossvenue.router.shard.replica;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.function.Predicate;

/** Holds a call until the shard's desk is recent enough. A front can hear of a new contract or limit a moment before a shard has it. */
record DeskWait(RouterContext context, LeaderTerm term, Ledger committed) {
    private static final long POLL_NS = 5 * Time.MILLIS;
    private static final int POLLS = 1_000;

    void until(Caller caller, Predicate<Desk> recent, Runnable then) {
        poll(caller, recent, then, POLLS);
    }

    private void poll(Caller caller, Predicate<Desk> recent, Runnable then, int polls) {
        if (caller.gone()) {
            context.host().count(RouterEvent.ABANDONED_CALL_DROPPED);
        } else if (recent.test(committed.desk())) {
            then.run();
        } else if (polls > 0) {
            term.after(POLL_NS, () -> poll(caller, recent, then, polls - 1));
        } else {
            caller.refuse(new Refusal(Kind.UNAVAILABLE, "the shard has not yet copied the desk's newest revision"));
        }
    }
}
