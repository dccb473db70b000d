package io.crossvenue.router.shard.leader;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.router.Codec;

/** Turns on a kill switch for something that one shard has found, on every shard that has a leader. */
public final class OwnKill {
    private static final long PATIENCE_MICROS = 250_000;

    private OwnKill() {}

    /**
     * Call it again and again until the switch is on. It asks shard 0. If that is slow, this shard takes a stop, which the
     * fronts pass on to the others. Neither undoes an operator's later decision of which this shard has yet to hear.
     */
    public static void turnOn(RouterContext context, LeaderTerm term, Ledger committed, Kill kill, long foundMicros) {
        Desk desk = committed.desk();
        String by = "shard " + committed.ids().shard();
        context.reviser().accept(by, DeskChange.IfNotSwitchedSince.turnOn(desk.version(), kill));
        if (committed.ids().shard() != 0
                && desk.revision() > 0
                && Math.abs(term.wallMicros() - foundMicros) >= PATIENCE_MICROS) {
            ChangeDate date = ChangeDate.at(foundMicros);
            DeskChange on = new DeskChange.SetKill(kill, true);
            long token = 1 | Fingerprint.of(Codec.encode(new Revision(0, 0, by, foundMicros, on)));
            term.leader.propose(new DeskCommand.TakeStop(new DeskStop(token, by, date, desk.revision(), on)));
        }
    }
}
