package io.crossvenue.router.shard.history;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.history.History;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all orders back, after a start with no witness, until every shard has heard from its venues that nothing was
 * lost. After a power cut only a short time is given to a venue or shard that is away, so that it does not stop the desk.
 * On a copied data folder there is no such limit.
 */
public final class Reopening {
    /** Within a front's patience, and longer than a venue that lets the old connection win keeps us out. */
    private static final long WAIT_MICROS = 2_500_000;

    /** For a venue that is logged on. A large desk's list is long, and the forgotten children are at its end. */
    private static final long LISTING_MICROS = 8_000_000;

    private static final long LOOK_NS = 20 * Time.MILLIS;
    private static final int WAITING_MAX = 5_000;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Ledger committed;
    private final List<Waiting> waiting = new ArrayList<>();

    /** The other shards that are not yet known to be clear, as last heard. */
    private final Map<Integer, Heard> others = new TreeMap<>();

    private final Set<Integer> asked = new HashSet<>();
    private Runnable changed = () -> {};
    private boolean closed;
    private boolean newCluster;
    private long restartedNs;

    /** Why another shard is not clear. */
    private enum Heard {
        /** It has no leader in reach, or waits only for venues that are away. */
        AWAY,
        LISTING,
        /** Its kill switch ends the wait. */
        LOSS
    }

    private record Waiting(Caller caller, Runnable task) {}

    Reopening(RouterContext context, LeaderTerm term, Ledger committed) {
        this.context = context;
        this.term = term;
        this.committed = committed;
    }

    void start() {
        long sinceMicros = Math.abs(term.wallMicros() - history().restart().atMicros());
        if (!history().restart().closed()) {
            return;
        }
        restartedNs = term.nowNs() - Math.min(sinceMicros, LISTING_MICROS) * 1_000;
        newCluster = history().restart().ordersThrough() == 0;
        IntStream.range(0, context.settings().membership().shards())
                .filter(shard -> shard != committed.ids().shard())
                .forEach(shard -> others.put(shard, Heard.AWAY));
        if (!closed) {
            closed = true;
            look();
            changed.run();
        }
    }

    /** Fronts must hear, so that no router reports ready while new orders would wait. */
    public void onChange(Runnable listener) {
        changed = listener;
    }

    public boolean closed() {
        return closed;
    }

    /** Runs the task on opening, or refuses the caller if that takes too long. */
    public void await(Caller caller, Runnable task) {
        if (waiting.size() < WAITING_MAX && !past(WAIT_MICROS)) {
            waiting.add(new Waiting(caller, task));
        } else {
            refuse(caller);
        }
    }

    private void look() {
        if (mayOpen()) {
            term.leader.propose(new Command.Reopened());
            closed = false;
            changed.run();
            waiting.forEach(each -> each.task.run());
            waiting.clear();
            return;
        }
        if (past(WAIT_MICROS)) {
            waiting.forEach(each -> refuse(each.caller));
            waiting.clear();
        }
        others.keySet().stream().filter(asked::add).forEach(this::ask);
        term.after(LOOK_NS, this::look);
    }

    private boolean mayOpen() {
        List<String> awaited = history().restart().awaited();
        boolean stopped =
                !history().loss().isEmpty() || committed.desk().kills().contains(Kill.DESK);
        if (stopped || (awaited.isEmpty() && others.isEmpty())) {
            return true;
        } else if (history().restart().copied() || others.containsValue(Heard.LOSS)) {
            return false;
        }
        boolean listing =
                others.containsValue(Heard.LISTING) || awaited.stream().anyMatch(this::loggedOn);
        return past(listing && !newCluster ? LISTING_MICROS : WAIT_MICROS);
    }

    private void ask(int shard) {
        context.health().ask(shard, health -> term.execute(() -> heard(shard, health)));
    }

    private void heard(int shard, @Nullable ShardHealth health) {
        asked.remove(shard);
        if (health == null) {
            others.computeIfPresent(shard, (unused, before) -> before == Heard.LOSS ? before : Heard.AWAY);
        } else if (!health.lostHistory().isEmpty()) {
            others.put(shard, Heard.LOSS);
        } else if (health.uncheckedVenues().isEmpty()) {
            others.remove(shard);
        } else {
            boolean listing = health.venues().stream()
                    .anyMatch(venue ->
                            venue.loggedOn() && health.uncheckedVenues().contains(venue.name()));
            others.put(shard, listing ? Heard.LISTING : Heard.AWAY);
        }
    }

    private void refuse(Caller caller) {
        caller.refuse(
                new Refusal(
                        Refusal.Kind.UNAVAILABLE,
                        history().restart().copied()
                                ? "the cluster started on a copied data folder, and takes no order until every venue has listed"
                                        + " its children; 'admin health' names those that have not, and 'admin waive' goes on without one"
                                : "after a restart, the cluster is checking with the venues that it has lost no orders; try again shortly"));
    }

    private boolean loggedOn(String venue) {
        return committed.desk().venue(venue) != null
                && term.leader.gateway(venue).loggedOn();
    }

    private boolean past(long micros) {
        return term.nowNs() - restartedNs >= micros * 1_000;
    }

    private History history() {
        return term.leader.ahead().history();
    }
}
