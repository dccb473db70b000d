package io.crossvenue.lab.client;

import io.crossvenue.core.order.Status;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One order as its trader sees it: submitted until acknowledged or refused, perhaps cancelled, and followed to its end. */
final class ClientOrder {
    private static final String DROPPED = "dropped by the client, which could not send it in time";
    private static final int NO_ROUTER = -1;
    private static final long FIRST_RETRY_NS = 10_000_000;
    private static final long RETRY_MAX_NS = 500_000_000;
    /** Longer than a router takes to answer, even if only to say that it does not know. */
    private static final long PATIENCE_NS = 6_000_000_000L;

    private final TradingFloor floor;
    private final LoadTrader trader;
    private final PlannedOrder order;
    private @Nullable String orderId;
    private Status status = Status.WORKING;
    private int submits;
    /** Submits that got no definite refusal. While there is one, the order may have been saved. */
    private int inDoubt;
    /** Submits that reached no router, and so say nothing about the cluster. */
    private int unsent;

    /** Submits that wait in the client, and have certainly not left. They count among those in doubt. */
    private final List<SubmitAnswer> waiting = new ArrayList<>(0);

    private Loop.Timer patience = () -> {};
    private boolean dropped;
    private boolean lastSentAside;
    private boolean refusalRecorded;
    private boolean givenUp;
    private boolean cancelWanted;
    private int cancels;

    ClientOrder(TradingFloor floor, LoadTrader trader, PlannedOrder order) {
        this.floor = floor;
        this.trader = trader;
        this.order = order;
    }

    void start() {
        submit();
        long sentMicros = floor.now();
        if (order.repeated()) {
            submitElsewhere();
        }
        int shard = floor.shardOf(order.contract());
        floor.record()
                .submit(
                        order,
                        floor.dialer().optionsOf(order),
                        shard,
                        floor.dialer().interfaceOf(order.trader()),
                        sentMicros);
        if (order.cancelAtMicros() != 0) {
            floor.at(order.cancelAtMicros(), () -> cancelFallsDue(order.cancelAtMicros()));
        }
        if (order.readAtMicros() != 0) {
            floor.at(order.readAtMicros(), this::read);
        }
        patience = floor.later(PATIENCE_NS, this::losePatience);
        if (floor.dropAfterMicros() != 0) {
            floor.at(order.dueMicros() + floor.dropAfterMicros(), this::dropIfOverdue);
        }
    }

    /** Whatever was asked on the old line will not be answered. */
    void lineReplaced() {
        dropIfOverdue();
        waiting.forEach(SubmitAnswer::lineReplaced);
        if (submitting() && !(lastSentAside && linesAreHopeless())) {
            floor.record().retry(floor.now(), order, "reconnected");
            submit();
        }
        cancel();
    }

    void heard(OrderUpdate state, long askedMicros) {
        long now = floor.now();
        boolean first = orderId == null;
        // A second id for the same order is recorded too, for the audit to condemn.
        if (!state.orderId().equals(orderId)) {
            floor.record().ack(now, order, state.orderId());
        }
        floor.record().report(now, state, askedMicros);
        if (first) {
            patience.cancel();
            orderId = state.orderId();
            floor.tally().gaveUp(givenUp ? -1 : 0);
            givenUp = false;
        }
        if (!status.isFinal()) {
            status = state.status();
            if (status.isFinal()) {
                trader.forget(order);
                floor.tally().ended(order, now);
            } else if (first) {
                cancel();
            }
        }
    }

    void addIfOpen(List<TraderLine.Open> open) {
        if (orderId != null) {
            open.add(new TraderLine.Open(order, orderId));
        }
    }

    boolean expectsNewsSoon() {
        return !givenUp && (orderId == null || order.terms().immediate() || cancelWanted);
    }

    /** When it must have ended, given when new orders stopped; 0 if nothing more is expected of it. */
    long deadlineMicros(long timeOverMicros, long graceMicros) {
        return givenUp ? 0 : Math.max(timeOverMicros, order.terms().expireAtMicros()) + graceMicros;
    }

    boolean submitting() {
        return orderId == null && !givenUp;
    }

    private void submit() {
        TraderLine line = trader.line();
        if (linesAreHopeless()) {
            submitElsewhere();
        } else if (line != null) {
            lastSentAside = false;
            line.submit(order, new SubmitAnswer(trader.router()));
        }
    }

    /** A line that is turned away takes its requests' answers with it. */
    private boolean linesAreHopeless() {
        return !trader.isUp() && floor.watch().onlyUnfitAnswer();
    }

    private void submitElsewhere() {
        submitAside(floor.watch().another(trader.router(), submits));
    }

    /** A copy behind one that has not left would come no sooner, and would lengthen the queue that holds both up. */
    private void repeatElsewhere(String reason) {
        for (int turn = submits; turn < submits + floor.routers(); turn++) {
            int router = floor.watch().another(trader.router(), turn);
            if (waiting.stream().noneMatch(attempt -> attempt.router == router)) {
                floor.record().retry(floor.now(), order, reason);
                submitAside(router);
                return;
            }
        }
    }

    private void submitAside(int router) {
        lastSentAside = true;
        floor.dialer().submitAside(router, order, new SubmitAnswer(router));
    }

    /** Only if no attempt can have been saved. Any other order is repeated until its outcome is known. */
    private void dropIfOverdue() {
        long afterMicros = floor.dropAfterMicros();
        if (afterMicros != 0
                && submitting()
                && inDoubt == waiting.size()
                && floor.now() - order.dueMicros() >= afterMicros) {
            dropped = true;
            giveUp();
            recordRefusal(DROPPED);
        }
    }

    private void giveUp() {
        if (submitting()) {
            givenUp = true;
            floor.tally().gaveUp(1);
        }
    }

    private void recordRefusal(String reason) {
        if (!refusalRecorded) {
            refusalRecorded = true;
            floor.record().refused(floor.now(), order, reason);
            trader.forget(order);
        }
    }

    private void losePatience() {
        if (submitting()) {
            repeatElsewhere("no answer");
            patience = floor.later(PATIENCE_NS, this::losePatience);
        }
    }

    void cancelFallsDue(long dueMicros) {
        // Also if it was given up, since a gtc order that proves to have been saved would otherwise never end.
        cancelWanted = !givenUp || order.terms().expireAtMicros() == 0;
        if (!status.isFinal() && !givenUp) {
            trader.wake();
            floor.record().cancel(dueMicros, order);
            cancel();
        }
    }

    private void cancel() {
        TraderLine line = trader.line();
        if (cancelWanted && orderId != null && line != null && status != Status.CANCELLING && !status.isFinal()) {
            cancels++;
            line.cancel(order, orderId, new LookAnswer(true));
        }
    }

    private void read() {
        if (orderId != null) {
            floor.dialer().readAside(floor.watch().another(trader.router(), 0), order, orderId, new LookAnswer(false));
        }
    }

    private static long backoffNs(int tries) {
        return Math.min(RETRY_MAX_NS, FIRST_RETRY_NS << Math.min(tries - 1, 10));
    }

    private final class SubmitAnswer implements ReplyListener {
        private final long askedMicros = floor.now();
        private final int attempt = ++submits;
        private final boolean onLine = !lastSentAside;
        private int router;

        SubmitAnswer(int router) {
            this.router = router;
            inDoubt++;
        }

        /** What waited for the old line will never leave. */
        void lineReplaced() {
            router = onLine ? NO_ROUTER : router;
        }

        @Override
        public void waits() {
            waiting.add(this);
        }

        @Override
        public boolean leaves() {
            release();
            return !dropped;
        }

        @Override
        public void order(OrderUpdate state) {
            heard(state, askedMicros);
        }

        /** If another attempt may have been saved, the order stays, in case the stream tells of it. */
        @Override
        public void refused(String reason) {
            inDoubt--;
            if (submitting() && inDoubt > 0) {
                floor.record().inDoubt(floor.now(), order, reason);
            }
            giveUp();
            if (orderId == null && inDoubt == 0) {
                recordRefusal(reason);
            }
        }

        /** It speaks only of this attempt, so an order in doubt is still repeated. */
        @Override
        public void tooFast(String reason) {
            turnedAway(reason, 1);
        }

        @Override
        public void flooded(String reason) {
            turnedAway(reason, floor.repeatsInFlood() ? floor.routers() : 1);
        }

        /** It is recorded even after an acknowledgement, for the audit to condemn. */
        @Override
        public void neverEntered(String reason) {
            inDoubt--;
            giveUp();
            recordRefusal(reason);
        }

        @Override
        public void unsent(String reason) {
            release();
            unsent++;
            if (givenUp) {
                refused(reason);
            } else {
                inDoubt--;
                retry(reason);
            }
        }

        /** Before it counts as a refusal, it is tried as many times as there are routers. */
        @Override
        public void unavailable(String reason) {
            turnedAway(reason, floor.routers());
        }

        private void turnedAway(String reason, int tries) {
            floor.record().unavailable(floor.now(), askedMicros);
            if (givenUp || (inDoubt == 1 && submits - unsent >= tries)) {
                refused(reason);
            } else {
                inDoubt--;
                retry(reason);
            }
        }

        @Override
        public void unknown(String reason) {
            retry(reason);
        }

        private void release() {
            waiting.remove(this);
        }

        private void retry(String reason) {
            floor.later(backoffNs(attempt), () -> {
                dropIfOverdue();
                if (submitting() && attempt == submits) {
                    repeatElsewhere(reason);
                }
            });
        }
    }

    /** The answer to a cancel or a read, both of which name an order that was acknowledged. */
    private final class LookAnswer implements ReplyListener {
        private final long askedMicros = floor.now();
        private final int attempt = cancels;
        private final boolean repeat;

        LookAnswer(boolean repeat) {
            this.repeat = repeat;
        }

        @Override
        public void order(OrderUpdate state) {
            heard(state, askedMicros);
        }

        @Override
        public void refused(String reason) {
            floor.record().denied(floor.now(), String.valueOf(orderId), reason);
        }

        @Override
        public void neverEntered(String reason) {
            refused(reason);
        }

        @Override
        public void unavailable(String reason) {
            unknown(reason);
        }

        @Override
        public void unsent(String reason) {
            unknown(reason);
        }

        @Override
        public void unknown(String reason) {
            if (repeat) {
                floor.later(backoffNs(attempt), () -> {
                    if (attempt == cancels) {
                        cancel();
                    }
                });
            }
        }
    }
}
