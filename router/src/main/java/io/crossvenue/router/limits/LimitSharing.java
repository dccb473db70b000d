package io.crossvenue.router.limits;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.gateway.LimitShare;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Keeps one leader's {@link LimitShare}s level with the other shards'. A shard that spends more than it earns sinks below
 * the others, and they make up the difference. So the shares together behave as one bucket would.
 */
public final class LimitSharing {
    private static final long ASK_EVERY_NS = 10 * Time.MILLIS;
    private static final long SESSIONS_EVERY_NS = 250 * Time.MILLIS;

    /** A later answer is dropped, since the venue's bucket may have overflowed while those messages were on their way. */
    private static final long ANSWER_WITHIN_NS = 250 * Time.MILLIS;

    /** With more shards than this, they are asked in turns. */
    private static final int ASKED_MAX = 8;

    private final LimitExchange exchange;
    private final Time time;
    private final Executor term;
    private final int shard;
    private final IntSupplier shards;
    private final Map<String, SessionTurns> sessions = new TreeMap<>();
    private final List<Gateway> gateways = new ArrayList<>();

    /** By shard, when it was asked, until it answers. Asking again sooner would have it give twice for one need. */
    private final Map<Integer, Long> unanswered = new HashMap<>();

    private int lastAsked;
    private boolean started;

    /** The executor runs a task on the shard's thread, unless the leader's term has ended */
    public LimitSharing(LimitExchange exchange, Time time, Executor term, int shard, IntSupplier shards) {
        this.exchange = exchange;
        this.time = time;
        this.term = term;
        this.shard = shard;
        this.shards = shards;
        lastAsked = shard;
    }

    public void add(Gateway gateway, SessionTurns turns) {
        sessions.put(gateway.terms().name(), turns);
        gateways.add(gateway);
    }

    public void remove(Gateway gateway) {
        sessions.remove(gateway.terms().name());
        gateways.remove(gateway);
    }

    /** Call it whenever a venue or a shard may have been added. */
    public void start() {
        if (!started && !gateways.isEmpty() && shards.getAsInt() > 1) {
            started = true;
            exchange.join(shard, this);
            time.after(SESSIONS_EVERY_NS, this::takeTurns);
            time.after(ASK_EVERY_NS, this::ask);
        }
    }

    public void close() {
        exchange.leave(shard, this);
    }

    /** Any thread may call it. */
    void hear(LimitMessage message, Consumer<LimitMessage> reply) {
        term.execute(() -> {
            if (message instanceof LimitMessage.Wanted wanted) {
                reply.accept(spare(wanted));
            } else if (message instanceof LimitMessage.Spared spared) {
                take(spared);
            } else if (message instanceof LimitMessage.Sessions told) {
                told.standings()
                        .forEach((venue, standing) -> Optional.ofNullable(sessions.get(venue))
                                .ifPresent(turns -> turns.heard(told.from(), standing)));
            }
        });
    }

    private void takeTurns() {
        time.after(SESSIONS_EVERY_NS, this::takeTurns);
        Map<String, SessionStanding> standings = new TreeMap<>();
        sessions.forEach((venue, turns) -> turns.tick().ifPresent(standing -> standings.put(venue, standing)));
        if (!standings.isEmpty()) {
            exchange.ask(new LimitMessage.Sessions(
                    shard,
                    IntStream.range(0, shards.getAsInt())
                            .filter(other -> other != shard)
                            .boxed()
                            .toList(),
                    standings));
        }
    }

    private void ask() {
        time.after(ASK_EVERY_NS, this::ask);
        Map<String, Double> levels = new TreeMap<>();
        eachShare((name, share) -> {
            if (share.wantsMore()) {
                levels.put(name, share.level());
            }
        });
        if (levels.isEmpty()) {
            return;
        }
        long nowNs = time.nowNs();
        unanswered.values().removeIf(askedNs -> nowNs - askedNs > ANSWER_WITHIN_NS);
        List<Integer> asked = IntStream.rangeClosed(lastAsked + 1, lastAsked + shards.getAsInt())
                .mapToObj(other -> other % shards.getAsInt())
                .filter(other -> other != shard && !unanswered.containsKey(other))
                .limit(ASKED_MAX)
                .toList();
        if (!asked.isEmpty()) {
            asked.forEach(other -> unanswered.put(other, nowNs));
            lastAsked = asked.get(asked.size() - 1);
            exchange.ask(new LimitMessage.Wanted(shard, asked, nowNs, levels));
        }
    }

    private LimitMessage spare(LimitMessage.Wanted wanted) {
        Map<String, Double> messages = new TreeMap<>();
        eachShare((name, share) -> messages.put(
                name, share.give(wanted.levels().getOrDefault(name, 1.0), Math.min(shards.getAsInt(), ASKED_MAX + 1))));
        messages.values().removeIf(given -> given == 0);
        return new LimitMessage.Spared(shard, List.of(wanted.from()), wanted.askedNs(), messages);
    }

    private void take(LimitMessage.Spared spared) {
        if (unanswered.remove(spared.from(), spared.askedNs()) && time.nowNs() - spared.askedNs() <= ANSWER_WITHIN_NS) {
            eachShare((name, share) -> share.receive(spared.messages().getOrDefault(name, 0.0)));
        }
    }

    private void eachShare(BiConsumer<String, LimitShare> action) {
        for (Gateway gateway : gateways) {
            List<LimitShare> shares = gateway.limitShares();
            for (int i = 0; i < shares.size(); i++) {
                action.accept(gateway.terms().name() + "/" + i, shares.get(i));
            }
        }
    }
}
