package io.crossvenue.venue.market;

import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.book.Matcher;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.feed.Trading;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The firms that quote: they follow the fair price after the venue's latency, and put back size that was taken. */
public final class Makers implements Matcher.OtherFirms {
    private static final double RESHAPE_SHARE = 0.25;
    private static final int UPDATES_PER_RENEWAL = 128;

    final Shape shape;
    private final Context context;
    private final Books books;
    private final FairPrices fair;
    private final Supplier<Matcher> matcher;
    private final RandomGenerator random;
    private final RandomGenerator reshapes;
    /** For draws that depend on what the desk does. */
    private final RandomGenerator reactions;

    private final @Nullable Quotes[] quotes;
    /** The same ladders, two to a contract. An update is mostly cache misses, and this saves one. */
    private final @Nullable QuoteLadder[] ladders;

    private final QuoteLadder.Poster poster = this::post;
    private final PriorityQueue<Due> due = new PriorityQueue<>(Comparator.comparingLong(Due::atNs));
    private final BitSet retired = new BitSet();

    public Makers(Context context, Books books, FairPrices fair, Supplier<Matcher> matcher) {
        this.context = context;
        this.books = books;
        this.fair = fair;
        this.matcher = matcher;
        random = context.random("quotes");
        reshapes = context.random("spreads");
        reactions = context.random("reactions");
        shape = new Shape(context.config().market(), books.listings().usualTick(), books.step(), random, reshapes);
        quotes = new Quotes[context.config().contracts()];
        ladders = new QuoteLadder[2 * quotes.length];
    }

    /** Stops quoting a contract for good, and takes all other firms' orders out of its book. */
    public void leave(int contract) {
        retired.set(contract);
        quotes[contract] = null;
        Arrays.fill(ladders, 2 * contract, 2 * contract + 2, null);
        books.side(contract, true).removeOthers();
        books.side(contract, false).removeOthers();
    }

    @Override
    public long nextOrderSize(int contract) {
        return quotes(contract) ? shape.restingSize(reactions) : Long.MAX_VALUE;
    }

    @Override
    public void lost(int contract, boolean bid, int price, long size) {
        Quotes quoted = quotes[contract];
        if (quoted != null && size > 0) {
            quoted.side(bid).lose(price, size);
            later(Context.nanos(context.config().market().refillMs() * Streams.exponential(reactions)), () -> {
                if (quotes(contract)) {
                    quoted.side(bid).refill(price, size);
                }
            });
        }
    }

    boolean quotes(int contract) {
        return quotes[contract] != null;
    }

    /** Fills every book that trades and has not been left. */
    void open() {
        for (int contract = 0; contract < quotes.length; contract++) {
            if (books.trading(contract) == Trading.OPEN && !retired.get(contract)) {
                Quotes opened = new Quotes(contract, books, shape, poster);
                quotes[contract] = opened;
                ladders[2 * contract] = opened.side(true);
                ladders[2 * contract + 1] = opened.side(false);
                opened.follow(fair.price(contract));
            }
        }
    }

    void fairPriceMoved(int contract) {
        later(context.latencyNs(), () -> {
            Quotes quoted = quotes[contract];
            if (quoted != null) {
                if (reshapes.nextDouble() < RESHAPE_SHARE) {
                    quoted.reshape();
                }
                quoted.follow(fair.price(contract));
            }
        });
    }

    void churn(int contract) {
        QuoteLadder ladder = ladders[2 * contract + random.nextInt(2)];
        if (ladder != null) {
            ladder.churn(random.nextInt(shape.levels), random.nextInt(UPDATES_PER_RENEWAL) == 0);
        }
    }

    void doWhatIsDue(long nowNs) {
        while (!due.isEmpty() && due.element().atNs <= nowNs) {
            due.remove().task.run();
        }
    }

    private void later(long delayNs, Runnable task) {
        due.add(new Due(context.loop().nowNs() + delayNs, task));
    }

    /** A quote that crosses a resting child trades with it first. On an exchange shard that is paused while others trade, it is put off. */
    private void post(QuoteLadder ladder, int price, long size) {
        if (context.inForce().halted(ladder.contract)
                && !context.inForce().halted()
                && books.side(ladder.contract, !ladder.bid).reachedBy(price)) {
            lost(ladder.contract, ladder.bid, price, size);
            return;
        }
        long left = matcher.get().take(ladder.contract, ladder.bid, price, size);
        books.side(ladder.contract, ladder.bid).setOthers(price, left);
        lost(ladder.contract, ladder.bid, price, size - left);
    }

    private record Due(long atNs, Runnable task) {}
}
