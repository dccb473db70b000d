package io.crossvenue.venue.market;

import io.crossvenue.venue.book.Matcher;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.feed.Feed;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.venue.random.Zipf;
import io.crossvenue.venue.runtime.Context;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Drives the other firms in short steps. Price moves, rivals' orders and refills come at their own rates, and small
 * changes of size make up the rest of this venue's share of {@code updatesPerSec}.
 *
 * <p>Each venue quotes {@code levels} prices a side, about a cent apart, around the fair price plus an offset of its
 * own. It follows a move after its latency, and on a quarter of moves draws a new offset and spread. A level is
 * several orders, 3% of them for one or two size steps. Rivals send immediate orders with a median size of 300 and a
 * p99 of 12,000. If moves, trades and refills alone exceed the share, the venue makes more updates than asked.
 */
public final class MarketDriver {
    private static final long STEP_NS_LEAST = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long STEP_NS_MOST = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int UPDATES_PER_STEP_LEAST = 16;
    /** After a hiccup the market catches up gently, and forgets what is older than this. */
    private static final double ARREARS_SEC_MAX = 0.5;

    private static final int CATCH_UP_SPEED = 3;

    private final Context context;
    private final FairPrices fair;
    private final Makers makers;
    private final Matcher matcher;
    private final Feed feed;
    private final Zipf contracts;
    private final RandomGenerator rivals;
    private final RandomGenerator churn;
    private long startMicros;
    private boolean opened;
    private boolean stepping;
    private long steppedNs;
    private long countedUpdates;
    private double updatesOwed;
    /** In mean gaps between two of the rivals' orders. */
    private double untilNextTake;

    public MarketDriver(Context context, FairPrices fair, Makers makers, Matcher matcher, Feed feed) {
        this.context = context;
        this.fair = fair;
        this.makers = makers;
        this.matcher = matcher;
        this.feed = feed;
        VenueConfig config = context.config();
        contracts = new Zipf(
                config.contracts(), config.market().skew(), contract -> fair.listed(contract, config.venueIndex()));
        rivals = context.random("rivals");
        churn = context.random("churn");
        startMicros = config.startMicros() == 0 ? context.loop().wallMicros() : config.startMicros();
    }

    /** Starts stepping if there is a rate. A market whose rate falls to 0 stops where it is. */
    public void wake() {
        if (stepping || context.inForce().updatesPerSec() == 0) {
            return;
        }
        if (!opened && !context.inForce().halted()) {
            opened = true;
            fair.advanceTo(context.loop().wallMicros() - startMicros);
            makers.open();
        }
        if (opened) {
            stepping = true;
            steppedNs = context.loop().nowNs();
            countedUpdates = feed.updates();
            context.loop().schedule(STEP_NS_LEAST, this::step);
        }
    }

    public void startAt(long micros) {
        startMicros = micros;
    }

    public void jump(VenueEvent.Jump jump) {
        fair.jump(jump);
        for (int contract = 0;
                opened && contract < Math.min(jump.contracts(), context.config().contracts());
                contract++) {
            makers.fairPriceMoved(contract);
        }
    }

    private void step() {
        double perSec = context.inForce().updatesPerSec() / context.config().venueCount();
        stepping = perSec > 0;
        if (!stepping) {
            return;
        }
        long nowNs = context.loop().nowNs();
        double elapsedSec = Math.min(ARREARS_SEC_MAX, (double) (nowNs - steppedNs) / 1e9);
        steppedNs = nowNs;
        long stepNs = (long) Math.max(
                (double) STEP_NS_LEAST, Math.min((double) STEP_NS_MOST, UPDATES_PER_STEP_LEAST * 1e9 / perSec));
        if (!feed.overloaded()) {
            if (!context.inForce().halted()) {
                fair.advanceTo(context.loop().wallMicros() - startMicros, makers::fairPriceMoved);
                makers.doWhatIsDue(nowNs);
                take(elapsedSec);
            }
            makeUpRate(perSec, elapsedSec, (double) stepNs / 1e9);
        }
        context.loop().schedule(stepNs, this::step);
    }

    private void take(double elapsedSec) {
        untilNextTake -= elapsedSec
                * context.config().market().rivalTakesPerSec()
                / context.config().venueCount();
        for (; untilNextTake < 0; untilNextTake += Streams.exponential(rivals)) {
            int contract = contracts.sample(rivals);
            boolean buy = rivals.nextBoolean();
            int reach = makers.shape.takerReach(rivals);
            long size = makers.shape.takerSize(rivals);
            if (makers.quotes(contract) && !context.inForce().halted(contract)) {
                matcher.take(contract, buy, fair.price(contract) + (buy ? reach : -reach), size);
            }
        }
    }

    private void makeUpRate(double perSec, double elapsedSec, double stepSec) {
        double arrearsMax = Math.max(1, perSec * ARREARS_SEC_MAX);
        updatesOwed += perSec * elapsedSec - (double) (feed.updates() - countedUpdates);
        updatesOwed = Math.max(-arrearsMax, Math.min(arrearsMax, updatesOwed));
        countedUpdates = feed.updates();
        long wanted = (long) Math.min(updatesOwed, 1 + CATCH_UP_SPEED * perSec * stepSec);
        // A try makes no update if it picks a level that is empty or a contract that is closed.
        for (long tries = 2 * wanted; tries > 0 && feed.updates() - countedUpdates < wanted; tries--) {
            makers.churn(contracts.sample(churn));
        }
    }
}
