package io.crossvenue.core.lead;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.gateway.Availability;
import io.crossvenue.core.gateway.TokenBucket;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.lead.release.WorkableSizes;
import io.crossvenue.core.ledger.RiskCheck;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/** The checks on a new order that need the leader's own view. The ledger makes the rest. Each throws a {@link Refusal}. */
final class Admission {
    /** Past this many open orders on a shard, new ones are refused. Ten desks' million fit on three shards. */
    private static final int OPEN_ORDERS_MAX = 400_000;

    /** And past this many finished ones, which stay in memory until a majority has archived them. */
    static final int FINISHED_ORDERS_MAX = 200_000;

    /** Past this many orders waiting for a venue, a lack of messages is no passing thing. */
    static final int WAITING_ORDERS_MAX = 200;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final IntSupplier waiting;
    private final Time time;
    private final Map<String, Rate> rates = new HashMap<>();

    private record Rate(int perSec, TokenBucket bucket) {}

    Admission(Proposals proposals, Liquidity liquidity, IntSupplier waiting, Time time) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.waiting = waiting;
        this.time = time;
    }

    void submit(OrderKey key, Terms terms, String by) {
        proposals
                .ledger()
                .cancels()
                .dismissed()
                .requireNone(key); // Its copies do not queue, so they must cost no plan.
        List<Book> books = booksOf(key.contract(), terms);
        proposals.ledger().positions().relistings.requireNone(key, proposals.atMicros());
        proposals.ledger().positions().afterPicks().requireNoDoubt();
        rate(key, by);
        if (proposals.ledger().orders().openCount() >= OPEN_ORDERS_MAX) {
            throw new Refusal(RefusalCode.NO_CAPACITY, "this shard already has " + OPEN_ORDERS_MAX + " open orders");
        }
        if (proposals.ledger().orders().finishedCount() >= FINISHED_ORDERS_MAX) {
            throw new Refusal(RefusalCode.NO_CAPACITY, "this shard's archive of finished orders is behind");
        }
        checkNew(key, terms, books);
        if (!any(books, this::inContact)) {
            throw new Refusal(RefusalCode.NO_VENUE, "no venue that lists " + key.contract() + " is in contact");
        }
        if (waiting.getAsInt() >= WAITING_ORDERS_MAX && outOfMessages(books)) {
            throw new Refusal(
                    RefusalCode.NO_CAPACITY, "the venues that list " + key.contract() + " are at their message limits");
        }
    }

    void amend(Order order, Amendment amendment, String by) {
        rate(order.key(), by);
        Terms latest = Objects.requireNonNullElse(order.amending(), order.terms());
        Terms wanted = amendment.applyTo(latest);
        if (order.isFinal() || order.stop() != null) {
            return;
        }
        if (RiskCheck.mayAddRisk(order, wanted)) {
            requireListed(order.key(), wanted, booksOf(order.key().contract(), wanted));
            requireNear(order.key(), wanted, order.awaitsTrigger());
        }
        if (wanted.size() != latest.size() && wanted.size() > order.filled()) {
            requireTradable(order.key(), wanted, order.filled(), liquidity.books(order));
        }
    }

    /** What the market has to say of the terms of a quote or a new order. It uses nothing up. */
    void check(OrderKey key, Terms terms) {
        checkNew(key, terms, booksOf(key.contract(), terms));
    }

    /** A stop's limit is meant for the market that triggers it, so its distance is measured from that price. */
    void trigger(Order stop, int price) {
        int distance = proposals.ledger().desk().limitsOf(stop.key().trader()).distance();
        if (distance != 0) {
            DistanceCheck.requireNear(price, Objects.requireNonNullElse(stop.amending(), stop.terms()), distance);
        }
    }

    private void checkNew(OrderKey key, Terms terms, List<Book> books) {
        requireListed(key, terms, books);
        requireNear(key, terms, terms.options().extra().stopPrice() != 0);
        requireTradable(key, terms, 0, books);
        WorkableSizes.require(liquidity, books, terms, time.wallMicros());
    }

    private void requireListed(OrderKey key, Terms terms, List<Book> books) {
        if (liquidity.ended(key.contract())) {
            throw new Refusal(RefusalCode.CONTRACT_CLOSED, "contract " + key.contract() + " is closed");
        }
        if (Market.closed(books)) {
            throw new Refusal(
                    RefusalCode.CONTRACT_CLOSED,
                    "contract " + key.contract() + " is closed"
                            + (terms.options().venues().isEmpty() ? "" : " on the chosen venues"));
        }
        if (!any(books, book -> book.state() != Book.State.UNLISTED)) {
            throw new Refusal(
                    RefusalCode.NOT_LISTED,
                    (terms.options().venues().isEmpty() ? "no venue" : "none of the chosen venues") + " lists contract "
                            + key.contract());
        }
        if (!any(books, book -> book.state() != Book.State.UNLISTED && !liquidity.crossed.awaitsOperator(book))) {
            throw new Refusal(
                    RefusalCode.NOT_LISTED,
                    "the listings of " + key.contract()
                            + " have stayed crossed, or were added near 0.50; an operator must correct or confirm them");
        }
    }

    private void requireNear(OrderKey key, Terms terms, boolean awaitsTrigger) {
        int distance = proposals.ledger().desk().limitsOf(key.trader()).distance();
        if (distance != 0 && awaitsTrigger) {
            DistanceCheck.requireNearStop(liquidity, key.contract(), terms, distance);
        } else if (distance != 0) {
            DistanceCheck.require(liquidity, proposals.ledger(), key.contract(), terms, distance);
        }
    }

    /** @param filled how much of the size has traded already */
    private void requireTradable(OrderKey key, Terms terms, long filled, List<Book> books) {
        if (!terms.inDollars()
                && !Sizes.isWhole(terms.size())
                && !Sizes.isWhole(terms.size() - filled)
                && !any(
                        books,
                        book -> book.state() != Book.State.UNLISTED
                                && terms.size() % liquidity.rules(book).sizeStep() == 0)) {
            throw new Refusal(
                    Kind.INVALID,
                    "size must be a whole number: no venue that the order may use trades " + Sizes.text(terms.size())
                            + " of " + key.contract());
        }
    }

    List<Book> booksOf(String contract, Terms terms) {
        Contract listed = proposals.ledger().desk().contract(contract);
        if (listed == null) {
            throw new Refusal(
                    RefusalCode.UNKNOWN_CONTRACT, proposals.ledger().desk().whyNoContract(contract));
        }
        RiskCheck.requireOwn(proposals.ledger(), listed);
        for (String venue : terms.options().venues()) {
            Refusal.require(
                    proposals.ledger().desk().venue(venue) != null, "venues names the unknown venue '" + venue + "'");
        }
        return liquidity.books(contract, terms);
    }

    /** An operator's request in a trader's name counts against the operator's own rate. */
    private void rate(OrderKey key, String by) {
        String trader = by.isEmpty() ? key.trader() : by;
        int perSec = proposals.ledger().desk().limitsOf(trader).messagesPerSec();
        if (perSec == 0) {
            return;
        }
        Rate rate = rates.get(trader);
        if (rate == null || rate.perSec != perSec) {
            rate = new Rate(perSec, new TokenBucket(perSec, 1, 1, time.nowNs()));
            rates.put(trader, rate);
        }
        if (!rate.bucket.has(0, time.nowNs())) {
            throw new Refusal(Kind.TOO_FAST, "message rate is over the limit of " + perSec + " a second");
        }
        rate.bucket.take();
    }

    /** One venue with room is enough, so that a slow one holds up nobody who can trade elsewhere. */
    private boolean outOfMessages(List<Book> books) {
        return books.stream().noneMatch(book -> liquidity.availability(book) == Availability.READY)
                && books.stream().anyMatch(book -> liquidity.gateway(book).outOfMessages());
    }

    private static boolean any(List<Book> books, Predicate<Book> test) {
        for (Book book : books) {
            if (test.test(book)) {
                return true;
            }
        }
        return false;
    }

    private boolean inContact(Book book) {
        return liquidity.gateway(book).loggedOn() || liquidity.availability(book) != Availability.AWAY;
    }
}
