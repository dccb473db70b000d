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
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The traffic of {@code flood.yaml} against the real throttles, queue and dismissals, with a price on work, which the simulator
 * lacks. Its traders give no {@code enterBy}. They give an order up on a refusal, unless an attempt went unanswered.
 */
final class FloodModel implements Time, OrderQueue.Outcomes<FloodModel.Attempt> {
    static final long FLOOD_ENDS_NS = 15_000 * MILLIS;
    static final long TRAFFIC_ENDS_NS = 23_000 * MILLIS;

    private static final int FLOOD_PER_MILLI = 20;
    private static final int TRADERS = 1_800;
    private static final long PATIENCE_NS = 6_000 * MILLIS;
    private static final long REPEAT_NS = 500 * MILLIS;

    /** A refused id costs the leader this part of an order, whether it is dismissed or only noted. */
    private static final int REFUSALS_PER_ORDER = 25;

    private final FirstRefusals firstRefusals = new FirstRefusals(QueueLimits.DEFAULT.dismissAfterMillis());
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNs).thenComparingLong(Event::number));
    private final Random random = new Random(1);
    private final List<ModelFront> fronts = List.of(new ModelFront(), new ModelFront(), new ModelFront());
    private final OrderQueue<Attempt> queue = new OrderQueue<>(this, QueueLimits.DEFAULT, () -> -1, this);
    private final int attemptsPerFrontMilli;
    private final long orderCostNs;
    private final long dropAfterNs;
    private long nowNs;
    private long scheduled;
    private long leaderFreeNs;
    private int open;
    private int refused;

    private record Event(long atNs, long number, Runnable task) {}

    record Attempt(ModelOrder order, ModelFront front, long queuedNs) {}

    /**
     * @param attemptsPerSec how many the clients can send and the fronts can read, in all
     * @param ordersPerSec how many the leader can take
     * @param dropAfterNs how long an order that has never been sent may wait in its client
     */
    FloodModel(int attemptsPerSec, int ordersPerSec, long dropAfterNs) {
        attemptsPerFrontMilli = attemptsPerSec / 1_000 / fronts.size();
        orderCostNs = 1_000 * MILLIS / ordersPerSec;
        this.dropAfterNs = dropAfterNs;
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
            new ModelOrder(random.nextInt(TRADERS)).send();
        }
        fronts.forEach(ModelFront::read);
        at(nowNs + MILLIS, this::tick);
    }

    private void at(long atNs, Runnable task) {
        events.add(new Event(atNs, scheduled++, task));
    }

    final class ModelOrder {
        private final int trader;
        private final OrderKey key;
        private int sent;
        private long lastSentNs;
        private boolean inDoubt;
        private boolean ended;

        ModelOrder(int trader) {
            this.trader = trader;
            key = new OrderKey(traderName(), "C" + scheduled % 1_000, "o" + scheduled);
        }

        String traderName() {
            return "T" + trader;
        }

        void send() {
            if (!ended) {
                ModelFront front = fronts.get((trader + sent) % fronts.size());
                int attempt = ++sent;
                lastSentNs = nowNs;
                front.unread.add(new Attempt(this, front, nowNs));
                at(nowNs + PATIENCE_NS, () -> losePatience(attempt));
            }
        }

        private void losePatience(int attempt) {
            if (attempt == sent) {
                inDoubt = true;
                send();
            }
        }

        void refuse(Attempt attempt, boolean forGood) {
            refused++;
            if (forGood || !inDoubt) {
                end();
            } else if (attempt.queuedNs == lastSentNs) {
                at(nowNs + REPEAT_NS, this::send);
            }
        }

        void end() {
            open -= ended ? 0 : 1;
            ended = true;
        }
    }

    final class ModelFront {
        private final Deque<Attempt> unread = new ArrayDeque<>();
        private final Throttle throttle = new Throttle(0, 1);
        private final FloodRefusals refusals =
                new FloodRefusals(() -> nowNs, (task, delayNs) -> at(nowNs + delayNs, task), FloodModel.this::judge);
        private int unanswered;

        void turnAway(Attempt attempt) {
            refusals.refuse(attempt.order.key, forGood -> attempt.order.refuse(attempt, forGood));
        }

        void read() {
            for (int left = attemptsPerFrontMilli; left > 0 && !unread.isEmpty(); ) {
                Attempt next = unread.remove();
                if (!next.order.inDoubt && nowNs - next.queuedNs > dropAfterNs) {
                    next.order.end();
                } else {
                    left--;
                    forward(next);
                }
            }
        }

        private void forward(Attempt attempt) {
            String trader = attempt.order.traderName();
            if (!throttle.admits(trader, unanswered, nowNs)) {
                turnAway(attempt);
            } else if (!attempt.order.ended) {
                unanswered++;
                queue.offer(trader, attempt.order.key.contract(), attempt);
            }
        }
    }

    private CompletableFuture<Notice.Dismissed> judge(Call.TurnedAway call) {
        List<Integer> overdue = IntStream.range(0, call.keys().size())
                .filter(place -> firstRefusals.isOverdue(
                        DismissedIds.fingerprint(call.keys().get(place)), nowNs))
                .boxed()
                .toList();
        leaderFreeNs = Math.max(leaderFreeNs, nowNs) + call.keys().size() * orderCostNs / REFUSALS_PER_ORDER;
        CompletableFuture<Notice.Dismissed> answer = new CompletableFuture<>();
        at(
                leaderFreeNs,
                () -> answer.complete(new Notice.Dismissed(
                        0, call.waiting() ? overdue : List.of(), firstRefusals.overdueAreCommon())));
        return answer;
    }

    @Override
    public void admit(Attempt attempt) {
        long sinceNs = nowNs;
        leaderFreeNs = Math.max(leaderFreeNs, nowNs) + orderCostNs;
        at(leaderFreeNs, () -> {
            attempt.front.unanswered--;
            attempt.front.throttle.taken(nowNs - sinceNs, attempt.front.unanswered, nowNs);
            attempt.order.end();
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
        attempt.order.refuse(attempt, false);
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
