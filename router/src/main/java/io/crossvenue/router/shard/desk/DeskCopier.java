package io.crossvenue.router.shard.desk;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.DeskSteps;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies its router's desk into a leader's log whenever that is newer, one entry at a time. Shard 0's is newer only after a loss. */
final class DeskCopier {
    private static final String BY = "desk copy";

    private final LeaderTerm term;
    private final List<Runnable> whenDone = new ArrayList<>();
    private Desk routers = Desk.EMPTY;
    private @Nullable Desk copying;
    private boolean lossTold;

    DeskCopier(LeaderTerm term) {
        this.term = term;
    }

    /** The desk that is on its way into the log, if any. */
    @Nullable
    Desk copying() {
        return copying;
    }

    /** Runs the task once the entries of the desk that is on its way have committed. */
    void whenDone(Runnable task) {
        whenDone.add(task);
    }

    void heard(Desk newest) {
        routers = newest;
        Desk own = own();
        if (copying != null || own.past().includes(routers.version())) {
            return;
        }
        Desk next = DeskCopies.ofShard(own, routers);
        if (next.version().equals(own.version())) {
            return;
        }
        if (term.leader.ahead().ids().shard() == 0 && !next.forked() && !own.forked() && !lossTold) {
            lossTold = true;
            alert("shard 0 had lost the desk's changes after revision " + own.revision()
                    + ", as after a restore, and copies them back from another shard or router");
        }
        copy(next);
    }

    /** Call it only while no other desk is on its way. */
    void copy(Desk next) {
        copying = next;
        Revision revision = next.past().nextFor(own().version());
        if (revision != null) {
            term.leader.propose(new DeskCommand.Revise(revision));
            term.whenCommitted(this::copied);
        } else {
            copyWhole(next, DeskChanges.slices(next.whole()), 0);
        }
    }

    private void copyWhole(Desk next, List<DeskChange> slices, int index) {
        long token = next.version().hash();
        if (index < slices.size()) {
            term.leader.propose(new DeskCommand.StageDesk(token, index, slices.get(index)));
            term.whenCommitted(() -> copyWhole(next, slices, index + 1));
            return;
        }
        List<String> doubts = DeskSteps.doubts(own(), next);
        term.leader.propose(new DeskCommand.AdoptDesk(token, slices.size()));
        if (next.forked()) {
            alert(DeskCopies.FORKED);
        }
        doubts.forEach(this::alert);
        term.whenCommitted(this::copied);
    }

    private void copied() {
        copying = null;
        List<Runnable> tasks = List.copyOf(whenDone);
        whenDone.clear();
        tasks.forEach(Runnable::run);
        heard(routers);
    }

    private void alert(String text) {
        term.leader.propose(new ShardCommand.Alert(BY, text));
    }

    private Desk own() {
        return term.leader.ahead().desk();
    }
}
