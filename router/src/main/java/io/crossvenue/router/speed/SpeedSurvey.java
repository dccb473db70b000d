package io.crossvenue.router.speed;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.ProcessorTimes;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.Inbox;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Times the round trips between the routers that share a shard, and gathers each one's {@link SpeedMessage.Figures} every
 * second. The time in which either end's thread was held up is taken off a round trip. Otherwise a leader would look slow
 * just because it leads, and so would its successor.
 */
public final class SpeedSurvey {
    private static final String SERVICE = "speed";

    /** Often enough that a loss of 2% shows in most seconds. */
    private static final long PING_EVERY_NS = 25 * Time.MILLIS;

    private static final long SECOND_NS = 1_000 * Time.MILLIS;

    private static final long SOON_NS = Time.MILLIS / 10;

    /** A timer may be this late with no stall. */
    private static final long TIMER_SLACK_NS = Time.MILLIS;

    /** A round trip that is this much longer than usual has lost a packet. Shorter delays come from busy processors. */
    private static final long RETRANSMITTED_NS = 100 * Time.MILLIS;

    /** A busy router may never finish its rehearsal, and must not leave the lead with a slow one for that. */
    private static final long COLD_MAX_NS = 20 * SECOND_NS;

    private static final long OPERATORS_WORD_LASTS_NS = 300 * SECOND_NS;

    private final Loop loop;
    private final int self;
    private final FeedLeads feeds = new FeedLeads();
    private final ReplyWaits replies = new ReplyWaits();
    private final ProcessorWatch processors;
    private final Map<Integer, End> ends = new TreeMap<>();
    private final List<Consumer<Map<Integer, SpeedMessage.Figures>>> listeners = new CopyOnWriteArrayList<>();
    private LongSupplier syncNs = () -> 0;
    private SpeedMessage.@Nullable Figures ownFigures;
    private long startedNs;
    private volatile boolean cold;
    private SpeedMessage.Stance ordered = SpeedMessage.Stance.WILLING;
    private long orderedAtNs;
    private long dueNs;
    private long stalledNs;
    private long secondBeganNs;

    /** The least that this thread has waited for a turn in this second. Even its quickest round trip includes that. */
    private long leastWaitNs = Long.MAX_VALUE;

    public SpeedSurvey(Loop loop, int self, Supplier<ProcessorTimes> processorTimes) {
        processors = new ProcessorWatch(processorTimes);
        this.loop = loop;
        this.self = self;
    }

    /**
     * Call it on the loop. Each router pings on a link of its own. On a shared one the other's ping would follow a lost
     * packet, and TCP would repair the loss too quickly for it to show.
     */
    public void link(Peers peers, LongSupplier syncSinceLastAskedNs) {
        syncNs = syncSinceLastAskedNs;
        dueNs = loop.nowNs();
        secondBeganNs = dueNs;
        startedNs = dueNs;
        peers.serve(SERVICE, loop, Responder::new);
        peers.keepLinked(now -> now.partnersOf(self), SERVICE, loop, router -> new End());
        tick();
    }

    public FeedLeads feeds() {
        return feeds;
    }

    public ReplyWaits replies() {
        return replies;
    }

    /** Any thread may call it. */
    public void setCold(boolean now) {
        cold = now;
    }

    /** An operator has told this router to hand over. Any thread may call it. */
    public void defer(SpeedMessage.Stance stance) {
        loop.execute(() -> {
            ordered = stance;
            orderedAtNs = loop.nowNs();
        });
    }

    /** The listener hears each second, on the survey's loop, every router's figures by this router's clock. */
    public void listen(Consumer<Map<Integer, SpeedMessage.Figures>> listener) {
        listeners.add(listener);
    }

    private void tick() {
        stalledNs = stalledByNowNs();
        dueNs = loop.nowNs() + PING_EVERY_NS;
        loop.schedule(PING_EVERY_NS, this::tick);
        if (loop.nowNs() - secondBeganNs >= SECOND_NS) {
            secondBeganNs = loop.nowNs();
            endSecond();
        }
        List.copyOf(ends.values()).forEach(End::ping);
        long wantedNs = loop.nowNs() + SOON_NS;
        loop.schedule(SOON_NS, () -> leastWaitNs = Math.min(leastWaitNs, loop.nowNs() - wantedNs));
    }

    private long stalledByNowNs() {
        return stalledNs + Math.max(0, loop.nowNs() - dueNs - TIMER_SLACK_NS);
    }

    private void endSecond() {
        Map<Integer, Long> roundTripsNs = new TreeMap<>();
        Map<Integer, SpeedMessage.Figures> all = new TreeMap<>();
        long ownWaitNs = leastWaitNs > TIMER_SLACK_NS && leastWaitNs < SECOND_NS ? leastWaitNs : 0;
        leastWaitNs = Long.MAX_VALUE;
        ends.forEach((router, end) -> {
            if (end.trips > 0) {
                roundTripsNs.put(router, Math.max(0, end.quickestTripNs - ownWaitNs) + end.lossesNs / end.trips);
                if (end.figures != null) {
                    all.put(router, end.byOwnClock(end.figures));
                }
            }
            end.beginSecond();
        });
        boolean obeys = ordered != SpeedMessage.Stance.WILLING && loop.nowNs() - orderedAtNs < OPERATORS_WORD_LASTS_NS;
        SpeedMessage.Stance stance = obeys
                ? ordered
                : cold && loop.nowNs() - startedNs < COLD_MAX_NS
                        ? SpeedMessage.Stance.DECLINING
                        : SpeedMessage.Stance.WILLING;
        SpeedMessage.Figures own = new SpeedMessage.Figures(
                roundTripsNs, syncNs.getAsLong(), feeds.take(), replies.takeNs(), processors.take(), stance);
        all.put(self, own);
        ownFigures = own;
        listeners.forEach(listener -> listener.accept(all));
    }

    /** Answers pings. Each second's figures go with the next answer. */
    private final class Responder extends Inbox<SpeedMessage> {
        private long toldOfNs;

        Responder() {
            super(SpeedMessage.class);
        }

        @Override
        protected void linked(Link link) {}

        @Override
        protected void received(Link link, SpeedMessage ping) {
            link.send(Codec.encode(new SpeedMessage.Pong(loop.nowNs(), stalledByNowNs())));
            if (ownFigures != null && toldOfNs != secondBeganNs) {
                toldOfNs = secondBeganNs;
                link.send(Codec.encode(ownFigures));
            }
            link.flush();
        }

        @Override
        protected void unlinked(Link link) {}
    }

    private final class End extends Inbox<SpeedMessage> {
        private @Nullable Link link;
        private SpeedMessage.@Nullable Figures figures;
        private boolean waiting;
        private long pingedNs;
        private long ownStalledAtPingNs;
        private long theirStalledNs;
        private int trips;
        private long lossesNs;
        private long usualTripNs = SECOND_NS;
        private long quickestTripNs = Long.MAX_VALUE;
        private long clockLeadNs;

        End() {
            super(SpeedMessage.class);
        }

        void beginSecond() {
            trips = 0;
            lossesNs = 0;
            usualTripNs = Math.min(quickestTripNs, SECOND_NS);
            quickestTripNs = Long.MAX_VALUE;
        }

        void ping() {
            if (!waiting) {
                waiting = true;
                pingedNs = loop.nowNs();
                ownStalledAtPingNs = stalledByNowNs();
                send(new SpeedMessage.Ping());
            }
        }

        void send(SpeedMessage message) {
            Link open = link;
            if (open != null) {
                open.send(Codec.encode(message));
                open.flush();
            }
        }

        SpeedMessage.Figures byOwnClock(SpeedMessage.Figures theirs) {
            Map<String, Long> leadsNs = new TreeMap<>(theirs.feedLeadsNs());
            leadsNs.replaceAll((venue, leadNs) -> leadNs + clockLeadNs);
            return new SpeedMessage.Figures(
                    theirs.roundTripsNs(),
                    theirs.syncNs(),
                    leadsNs,
                    theirs.replyWaitNs(),
                    theirs.processors(),
                    theirs.stance());
        }

        @Override
        protected void linked(Link opened) {
            link = opened;
            waiting = false;
            figures = null;
            beginSecond();
            ends.put(opened.router(), this);
        }

        @Override
        protected void received(Link from, SpeedMessage message) {
            if (message instanceof SpeedMessage.Figures told) {
                figures = told;
            } else if (message instanceof SpeedMessage.Pong pong) {
                answered(pong);
            }
        }

        private void answered(SpeedMessage.Pong pong) {
            long tripNs = loop.nowNs() - pingedNs;
            long heldUpNs = stalledByNowNs() - ownStalledAtPingNs + Math.max(0, pong.stalledNs() - theirStalledNs);
            theirStalledNs = pong.stalledNs();
            waiting = false;
            trips++;
            long extraNs = tripNs - heldUpNs - Math.min(usualTripNs, quickestTripNs);
            lossesNs += extraNs >= RETRANSMITTED_NS ? extraNs : 0;
            if (tripNs < quickestTripNs) {
                quickestTripNs = tripNs;
                clockLeadNs = pong.nowNs() - (pingedNs + tripNs / 2);
            }
        }

        @Override
        protected void unlinked(Link closed) {
            link = null;
            ends.remove(closed.router(), this);
        }
    }
}
