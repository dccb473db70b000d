package io.crossvenue.router.front;

import io.crossvenue.core.Time;
import io.crossvenue.core.cancel.DismissedIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.router.QueueLimits;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.leader.FirstRefusals;
import io.crossvenue.router.shard.leader.OrderQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The traffic of {@code flood.yaml} against the real throttles, queue and dismissals, with a price on work, which the simulator
 * lacks. Its traders behave as the lab's do. They give no {@code enterBy}, try three routers, and add a copy of an open order
 * every 6 s. Every attempt but the first waits for one of a few shared connections, and leaves even if its order has ended.
 *
 * <p>All work shares one machine. A dismissal waits for a commit, and meanwhile holds its connection. Some batches of
 * refusals get no verdict.
 */
final class FloodModel implements Time, OrderQueue.Outcomes<FloodModel.Attempt> {
    static final long FLOOD_ENDS_NS = 15_000 * MILLIS;
    static final long TRAFFIC_ENDS_NS = 23_000 * MILLIS;

    private static final int FLOOD_PER_MILLI = 20;
    private static final int TRADERS = 1_800;
    private static final long PATIENCE_NS = 6_000 * MILLIS;
    private static final long REPEAT_MAX_NS = 500 * MILLIS;
    private static final int OWN_CONNECTIONS_PER_FRONT = 2_000;
    private static final int SHARED_CONNECTIONS_PER_FRONT = 768;
    private static final long COMMIT_NS = 100 * MILLIS;
    private static final int BATCHES_PER_LOST_VERDICT = 200;

    private final FirstRefusals firstRefusals;
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNs).thenComparingLong(Event::number));
    private final Random random = new Random(1);
    private final List<ModelFront> fronts = List.of(new ModelFront(), new ModelFront(), new ModelFront());
    private final OrderQueue<Attempt> queue = new OrderQueue<>(this, QueueLimits.DEFAULT, () -> -1, () -> 0, this);
    private final Set<OrderKey> taken = new HashSet<>();
    private final Costs costs;
    private final boolean dismissesFirstAttempts;
    private final long dropAfterNs;
    private long nowNs;
    private long scheduled;
    private long leaderFreeNs;
    private long machineFreeNs;
    private int open;
    private int refused;

    private record Event(long atNs, long number, Runnable task) {}

    record Attempt(ModelOrder order, int number, ModelFront front, Pool pool, long queuedNs) {}

    /**
     * What each piece of work takes of the whole machine, with the clients' and the venues' part.
     *
     * @param attemptNs any attempt, such as one that is refused at once
     * @param verdictNs more for a refusal that waits for the leader
     * @param orderNs more for an order that is taken
     * @param leaderNs the time between two orders that the leader takes
     */
    record Costs(long attemptNs, long verdictNs, long orderNs, long leaderNs) {
        /** Fitted to the run on four cores in journal/dismissing-repeats.md. */
        static Costs onCores(int cores) {
            return new Costs(130_000 / cores, 30_000 / cores, 1_200_000 / cores, 4_400_000 / cores);
        }
    }

    /** @param dropAfterNs how long an order that has never been sent may wait in its client */
    FloodModel(Costs costs, long dropAfterNs, long dismissAfterMillis, boolean dismissesFirstAttempts) {
        firstRefusals = new FirstRefusals(dismissAfterMillis);
        this.costs = costs;
        this.dropAfterNs = dropAfterNs;
        this.dismissesFirstAttempts = dismissesFirstAttempts;
        at(0, this::tick);
    }

    void runUntil(long endNs) {
        while (events.element().atNs <= endNs) {
            Event next = events.remove();
            nowNs = next.atNs;
            next.task.run();
        }
    }

    /** Orders that are neither taken nor given up. */
    int open() {
        return open;
    }

    int refused() {
        return refused;
    }

    private void tick() {
        int fresh = nowNs < FLOOD_ENDS_NS ? FLOOD_PER_MILLI : nowNs < TRAFFIC_ENDS_NS ? 1 : 0;
        for (int order = 0; order < fresh; order++) {
            open++;
            new ModelOrder(random.nextInt(TRADERS)).sendUntilEnded();
        }

        at(nowNs + MILLIS, this::tick);
    }

    private void at(long atNs, Runnable task) {
        events.add(new Event(atNs, scheduled++, task));
    }

    /** Returns when the machine will have done the work. */
    private long spend(long workNs) {
        machineFreeNs = Math.max(machineFreeNs, nowNs) + workNs;
        return machineFreeNs;
    }

    final class ModelOrder {
        private final int trader;
        private final OrderKey key;
        private int sent;
        private int unanswered;
        private boolean ended;

        ModelOrder(int trader) {
            this.trader = trader;
            key = new OrderKey("T" + trader, "C" + scheduled % 1_000, "o" + scheduled);
        }

        void sendUntilEnded() {
            if (!ended) {
                send();
                at(nowNs + PATIENCE_NS, this::sendUntilEnded);
            }
        }

        private void send() {
            ModelFront front = fronts.get((trader + sent) % fronts.size());
            Pool pool = sent == 0 ? front.own : front.shared;
            unanswered++;
            pool.send(new Attempt(this, ++sent, front, pool, nowNs));
        }

        void answer(Attempt attempt, boolean forGood) {
            attempt.pool.release();
            if (forGood || (--unanswered == 0 && sent >= fronts.size())) {
                end();
            } else {
                at(nowNs + Math.min(REPEAT_MAX_NS, (5 * MILLIS) << Math.min(attempt.number, 10)), () -> {
                    if (!ended && attempt.number == sent) {
                        send();
                    }
                });
            }
        }

        void end() {
            open -= ended ? 0 : 1;
            ended = true;
        }
    }

    /** Connections to one front, with one attempt on each. */
    final class Pool {
        private final Deque<Attempt> waiting = new ArrayDeque<>();
        private int idle;

        Pool(int connections) {
            idle = connections;
        }

        void send(Attempt attempt) {
            waiting.add(attempt);
            drain();
        }

        void release() {
            idle++;
            drain();
        }

        private void drain() {
            while (idle > 0 && !waiting.isEmpty()) {
                Attempt next = waiting.remove();
                if (next.order.unanswered == 1 && nowNs - next.queuedNs > dropAfterNs) {
                    next.order.end();
                } else {
                    idle--;
                    at(spend(costs.attemptNs), () -> next.front.forward(next));
                }
            }
        }
    }

    final class ModelFront {
        private final Pool own = new Pool(OWN_CONNECTIONS_PER_FRONT);
        private final Pool shared = new Pool(SHARED_CONNECTIONS_PER_FRONT);
        private final Throttle throttle = new Throttle(0, 1);
        private final FloodRefusals refusals =
                new FloodRefusals(() -> nowNs, (task, delayNs) -> at(nowNs + delayNs, task), FloodModel.this::judge);
        private int unanswered;

        void turnAway(Attempt attempt) {
            refused++;
            refusals.refuse(attempt.order.key, forGood -> attempt.order.answer(attempt, forGood));
        }

        private void forward(Attempt attempt) {
            OrderKey key = attempt.order.key;
            if (!throttle.admits(key.trader(), unanswered, nowNs)) {
                turnAway(attempt);
            } else if (attempt.order.ended) {
                spend(costs.verdictNs);
                at(nowNs + COMMIT_NS, () -> attempt.order.answer(attempt, true));
            } else {
                unanswered++;
                queue.offer(key.trader(), key.contract(), attempt);
            }
        }
    }

    private CompletableFuture<Notice.Dismissed> judge(Call.TurnedAway call) {
        boolean decides = call.waiting() && random.nextInt(BATCHES_PER_LOST_VERDICT) > 0;
        List<Integer> places = new ArrayList<>();
        for (int place = 0; place < call.keys().size(); place++) {
            OrderKey key = call.keys().get(place);
            long fingerprint = DismissedIds.fingerprint(key);
            boolean due = firstRefusals.note(fingerprint, nowNs) || dismissesFirstAttempts;
            if (decides && due && !taken.contains(key)) {
                places.add(place);
            }
        }
        spend(call.waiting() ? call.keys().size() * costs.verdictNs : 0);
        Notice.Dismissed verdict = new Notice.Dismissed(0, places, firstRefusals.overdueAreCommon());
        CompletableFuture<Notice.Dismissed> answer = new CompletableFuture<>();
        at(nowNs + COMMIT_NS, () -> answer.complete(verdict));
        return answer;
    }

    @Override
    public void admit(Attempt attempt) {
        long sinceNs = nowNs;
        taken.add(attempt.order.key);
        spend(costs.orderNs);
        leaderFreeNs = Math.max(leaderFreeNs, nowNs) + costs.leaderNs;
        at(leaderFreeNs, () -> {
            attempt.front.unanswered--;
            attempt.front.throttle.taken(nowNs - sinceNs, attempt.front.unanswered, nowNs);
            attempt.order.answer(attempt, true);
        });
    }

    @Override
    public void shed(Attempt attempt) {
        attempt.front.throttle.shed(--attempt.front.unanswered, nowNs);
        attempt.front.turnAway(attempt);
    }

    @Override
    public void timeOut(Attempt attempt) {
        attempt.front.unanswered--;
        attempt.order.answer(attempt, false);
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMicros() {
        return nowNs / 1_000;
    }

    /** The leader's timers run once it has done the work that it was given. */
    @Override
    public Alarm after(long delayNs, Runnable task) {
        at(Math.max(nowNs + delayNs, leaderFreeNs), task);
        return Alarm.NONE;
    }
}
