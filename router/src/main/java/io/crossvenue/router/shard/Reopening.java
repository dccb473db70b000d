package io.crossvenue.router.shard;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.ledger.History;
import io.crossvenue.core.ledger.Ledger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Makes new orders wait, after a start with no witness, until every shard has heard from its venues that nothing was lost.
 * The wait is short, so that one venue's or shard's absence does not stop the desk.
 */
final class Reopening {
    /** Within a front's patience, and longer than a venue that lets the old connection win keeps us out. */
    private static final long WAIT_MICROS = 2_500_000;

    private static final long LOOK_NS = 10 * Time.MILLIS;
    private static final int WAITING_MAX = 5_000;

    private final Site site;
    private final Term term;
    private final Ledger committed;
    private final List<Runnable> waiting = new ArrayList<>();
    private final Set<Integer> unheard = new HashSet<>();
    private final Set<Integer> asked = new HashSet<>();
    private boolean closed;
    private long openByNs;

    Reopening(Site site, Term term, Ledger committed) {
        this.site = site;
        this.term = term;
        this.committed = committed;
    }

    void start() {
        long sinceMicros = Math.abs(term.wallMicros() - history().restart().atMicros());
        if (sinceMicros >= WAIT_MICROS) {
            return;
        }
        openByNs = term.nowNs() + (WAIT_MICROS - sinceMicros) * 1_000;
        IntStream.range(0, site.settings().membership().shards())
                .filter(shard -> shard != committed.ids().shard())
                .forEach(unheard::add);
        if (!closed) {
            closed = true;
            look();
        }
    }

    boolean closed() {
        return closed;
    }

    /** Runs the task on opening. Returns false, and does nothing, if too many wait. */
    boolean await(Runnable task) {
        return waiting.size() < WAITING_MAX && waiting.add(task);
    }

    private void look() {
        boolean checked = history().restart().unchecked().isEmpty();
        boolean refusing =
                !history().loss().isEmpty() || committed.desk().kills().contains(Kill.DESK);
        if (refusing || (checked && unheard.isEmpty()) || term.nowNs() - openByNs >= 0) {
            closed = false;
            waiting.forEach(Runnable::run);
            waiting.clear();
            return;
        }
        if (checked) {
            unheard.stream().sorted().filter(asked::add).forEach(this::ask);
        }
        term.after(LOOK_NS, this::look);
    }

    /** A shard that has found a loss is never heard as clear. Its kill switch ends the wait instead. */
    private void ask(int shard) {
        site.health()
                .ask(
                        shard,
                        health -> term.execute(() -> {
                            asked.remove(shard);
                            if (health != null
                                    && health.uncheckedVenues().isEmpty()
                                    && health.lostHistory().isEmpty()) {
                                unheard.remove(shard);
                            }
                        }));
    }

    private History history() {
        return term.leader.ahead().history();
    }
}
