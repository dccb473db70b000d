package io.crossvenue.core.lead;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Claims;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import io.crossvenue.core.settle.Availability;
import io.crossvenue.core.settle.Gateway;
import io.crossvenue.core.settle.Quantiles;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides what an order does next: take, rest, fetch its size back, wait or stop. It may be asked at any time. */
final class Routing {
    /** How long an immediate order waits for a venue that is logging on or out of messages. */
    private static final long PATIENCE_NS = 3_000 * Time.MILLIS;

    private static final long RETRY_NS = 3 * Time.MILLIS;

    /** Each time this many more orders wait, they all look less often, so that looking never fills the thread. */
    private static final int WAITING_PER_RETRY = 100;

    /** A remainder does not rest while children this young may still add to it. */
    private static final long TAKER_AGE_MICROS = 100_000;

    /** A parent leaves a venue alone after this many failures in a row: for good if immediate, else for a second. */
    private static final int FAILURES_MAX = 3;

    private static final long FAILURE_MEMORY_MICROS = 1_000_000;

    /** A resting child gives up its place in the queue only for this share of its size or more. */
    private static final int MOVE_SHARE_DIVISOR = 20;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Resting resting;
    private final Aim aim;
    private final Function<String, Gateway> gateways;
    private final Tactics tactics;
    private final Time time;
    private final Consumer<RoutingEvent> events;
    private final Quantiles commits = new Quantiles(5 * Time.MILLIS);
    private final Map<Long, Long> waitingSinceNs = new HashMap<>();
    private final Set<Long> postponed = new HashSet<>();
    private final LongConsumer again;

    Routing(
            Proposals proposals,
            Liquidity liquidity,
            Function<String, Gateway> gateways,
            Tactics tactics,
            Time time,
            Consumer<RoutingEvent> events,
            LongConsumer again) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.gateways = gateways;
        this.tactics = tactics;
        this.time = time;
        this.events = events;
        this.again = again;
        resting = new Resting(liquidity, proposals);
        aim = new Aim(liquidity, tactics);
    }

    void committed(long tookNs) {
        commits.add(tookNs);
    }

    /** How many open immediate orders have had to wait for a venue. */
    int waiting() {
        return waitingSinceNs.size();
    }

    void decide(long number) {
        Order order = proposals.ledger().orders().byNumber(number);
        if (order == null) {
            return;
        }
        if (order.terms().expiredAt(time.wallMicros())) {
            stop(order, Stop.EXPIRY);
        } else if (liquidity.closed(order.key().contract())) {
            stop(order, Stop.CONTRACT_CLOSED);
        }
        order = proposals.order(number);
        markUnanswered(order);
        if (!order.terms().immediate()) {
            pullChildren(order);
            if (order.free() == 0 && order.children().stream().noneMatch(this::comingBack)) {
                releaseMove(order); // A child that was being moved has filled where it was.
            }
        }
        if (!order.isFinal() && order.stop() == null && order.amending() == null && order.free() > 0) {
            route(order);
        }
        if (proposals.order(number).isFinal()) {
            waitingSinceNs.remove(number);
            releaseMove(order);
        }
    }

    /**
     * Acts on size that has appeared for a standing order. Returns false if there is none, in which case there is none
     * for a more timid order either.
     */
    boolean review(Order order) {
        if (order.stop() != null || order.amending() != null || order.atChildCap()) {
            return true;
        }
        List<Offer> offers = liquidity.offers(
                order.key().contract(), order.terms(), order.terms().size(), this::ready);
        if (offers.isEmpty()) {
            return false;
        }
        if (order.free() > 0) {
            again.accept(order.number());
        } else if (order.children().stream().noneMatch(this::comingBack)) {
            move(order, offers);
        }
        return true;
    }

    private void route(Order order) {
        releaseMove(order);
        Terms terms = order.terms();
        if (!tactics.tradesPastUnknown()
                && order.children().stream().anyMatch(child -> child.state() == ChildState.PENDING)) {
            return;
        }
        if (order.atChildCap()) {
            if (terms.immediate()) {
                stop(order, Stop.CHILD_CAP);
            }
            return;
        }
        Predicate<Book> usable = book -> ready(book) && !shuns(order, book);
        List<Offer> offers = liquidity.offers(order.key().contract(), terms, order.free(), usable);
        if (!offers.isEmpty()) {
            for (Aim.Shot shot : aim.round(order, offers, proposals.atMicros())) {
                Child child = send(order, shot.leg().book(), shot.price(), shot.size(), false);
                if (child != null) {
                    liquidity.claim(child.id(), order, shot.leg());
                }
            }
            if (!terms.immediate()) {
                later(order, TAKER_AGE_MICROS * 1_000);
            }
        } else if (terms.immediate()) {
            giveUpOrWait(order);
        } else if (order.children().stream().noneMatch(this::youngTaker)) {
            Resting.Place place = resting.place(order, order.free(), usable);
            if (place != null) {
                send(order, place.book(), place.price(), order.free(), true);
            }
        }
    }

    private void giveUpOrWait(Order order) {
        if (aim.worthAnotherLook(order, proposals.atMicros())) {
            later(order, RETRY_NS);
            return;
        }
        if (order.children().stream().anyMatch(child -> !child.state().ended())) {
            return;
        }
        String contract = order.key().contract();
        Predicate<Book> soon = book -> liquidity.availability(book) == Availability.SOON;
        // A feed that has broken is not waited for while another works: its venue is simply out of the plan.
        boolean blind = liquidity.books(contract).stream().noneMatch(book -> book.state() == Book.State.OPEN);
        boolean hope = blind
                ? liquidity.books(contract).stream().anyMatch(soon)
                : !liquidity.offers(contract, order.terms(), 1, soon).isEmpty();
        if (hope
                && time.nowNs() - waitingSinceNs.computeIfAbsent(order.number(), number -> time.nowNs())
                        < PATIENCE_NS) {
            events.accept(RoutingEvent.ORDER_WAITED_FOR_VENUE);
            later(order, RETRY_NS * (1 + waiting() / WAITING_PER_RETRY));
        } else {
            stop(order, liquidity.books(contract).stream().anyMatch(this::ready) ? Stop.NO_LIQUIDITY : Stop.NO_VENUE);
        }
    }

    /** Safety rule 5: this only cancels. The size is routed again when the confirmation has freed it. */
    private void move(Order order, List<Offer> offers) {
        for (Child child : order.children()) {
            List<Offer> elsewhere = child.state() == ChildState.WORKING
                            && child.intent().resting()
                    ? offers.stream()
                            .filter(offer -> !offer.venue().name().equals(child.venue()) && !shuns(order, offer.book()))
                            .toList()
                    : List.of();
            List<Offer> legs = Planner.split(elsewhere, order.terms().side(), child.atRisk());
            if (!legs.isEmpty()
                    && gateways.apply(child.venue()).availability() == Availability.READY
                    && legs.stream().mapToLong(Offer::size).sum() * MOVE_SHARE_DIVISOR >= child.atRisk()) {
                events.accept(RoutingEvent.RESTING_CHILD_MOVED);
                // Without a claim every standing order would come back for the same size.
                legs.forEach(leg -> liquidity.claim(order.id(), order, leg));
                gateways.apply(child.venue()).cancel(child.id());
                return;
            }
        }
    }

    private void releaseMove(Order order) {
        if (!order.terms().immediate()) {
            Claims claims = liquidity.claims(order.key().contract());
            liquidity
                    .books(order.key().contract())
                    .forEach(book -> claims.release(book.feed().venue(), order.id()));
        }
    }

    private void pullChildren(Order order) {
        for (Child child : order.children()) {
            if (child.intent().resting()
                    && !child.state().ended()
                    && (order.stop() != null || order.amending() != null || resting.outlawed(order, child))) {
                gateways.apply(child.venue()).cancel(child.id());
            }
        }
    }

    /** A new leader keeps showing the pause until the venue has answered it too. */
    private void markUnanswered(Order order) {
        long longest = -1;
        for (Child child : order.children()) {
            if (!child.settled()) {
                longest = Math.max(longest, gateways.apply(child.venue()).waitedNs(child.id()));
            }
        }
        boolean unanswered = longest >= (order.unanswered() ? 0 : Gateway.STUCK_NS);
        if (unanswered != order.unanswered()
                && proposals.propose(new Command.MarkUnanswered(order.number(), unanswered))
                && unanswered) {
            events.accept(RoutingEvent.ORDER_UNANSWERED);
            releaseMove(order);
        }
    }

    private @Nullable Child send(Order order, Book book, int price, long size, boolean rests) {
        if (proposals.order(order.number()).atChildCap()) {
            return null;
        }
        Gateway gateway = liquidity.gateway(book);
        long lastEntry = gateway.lastEntryMicros(2 * commits.at(0.99));
        try {
            proposals.propose(
                    new Command.Route(order.number(), new Intent(book.listing(), price, size, rests, lastEntry)));
        } catch (Refusal bug) {
            events.accept(RoutingEvent.INTENT_REFUSED);
            later(order, Gateway.STUCK_NS);
            return null;
        }
        Order routed = proposals.order(order.number());
        Child child = routed.children().get(routed.children().size() - 1);
        gateway.proposed(routed, child);
        liquidity.opened(routed, child);
        return child;
    }

    private boolean shuns(Order order, Book book) {
        return !tactics.mayUse(order, book.feed().venue()) || keepsFailing(order, book);
    }

    private boolean keepsFailing(Order order, Book book) {
        int failures = 0;
        for (int i = order.children().size() - 1; i >= 0 && failures < FAILURES_MAX; i--) {
            Child child = order.children().get(i);
            if (child.venue().equals(book.feed().venue()) && child.state() != ChildState.ABANDONED) {
                boolean recent = order.terms().immediate()
                        || proposals.atMicros() - child.endedAtMicros() < FAILURE_MEMORY_MICROS;
                if (!recent || (child.state() != ChildState.REJECTED && child.state() != ChildState.LOST)) {
                    return false;
                }
                failures++;
            }
        }
        return failures == FAILURES_MAX;
    }

    private boolean ready(Book book) {
        return liquidity.availability(book) == Availability.READY;
    }

    private boolean comingBack(Child child) {
        return !child.state().ended() && gateways.apply(child.venue()).cancelling(child.id());
    }

    private boolean youngTaker(Child child) {
        return !child.intent().resting()
                && !child.state().ended()
                && Math.abs(proposals.atMicros() - child.createdAtMicros()) < TAKER_AGE_MICROS;
    }

    private void stop(Order order, Stop why) {
        proposals.propose(new Command.StopOrder(order.number(), why, ""));
    }

    private void later(Order order, long delayNs) {
        if (!order.terms().immediate() || postponed.add(order.number())) {
            time.after(delayNs, () -> {
                postponed.remove(order.number());
                again.accept(order.number());
            });
        }
    }
}
