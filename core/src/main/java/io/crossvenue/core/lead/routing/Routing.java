package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Availability;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.gateway.VenueExpiry;
import io.crossvenue.core.lead.Leader;
import io.crossvenue.core.lead.Proposals;
import io.crossvenue.core.lead.Tactics;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.lead.liquidity.ChildEffects;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.lead.resting.ChildRecalls;
import io.crossvenue.core.lead.resting.HeldBackOrders;
import io.crossvenue.core.lead.resting.ReservedPrices;
import io.crossvenue.core.lead.resting.RestingPlacement;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.ClaimPriority;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides what an order does next: take, rest, fetch its size back, wait or stop. It may be asked at any time. */
public final class Routing {
    /** A remainder with nothing to take waits a millisecond for this much size, to see what our children left. */
    private static final long SIZE_PER_MILLISECOND = Sizes.of(50);

    private static final long SECOND_LOOK_MILLIS_MAX = 300;

    /** A remainder does not rest while children this young may still add to it. */
    private static final long TAKER_AGE_MICROS = 100_000;

    /** With nothing else to take, an order waits for a busy venue until this little time is left, and then says why it ends. */
    private static final long LAST_LOOK_NS = 100 * Time.MILLIS;

    public final MarketSurvey survey;
    public final ChildRecalls recalls;
    public final ChildEnds ends;
    public final ChildEffects effects;

    private final Proposals proposals;
    private final Liquidity liquidity;
    public final OrderScheduler scheduler;
    private final RestingPlacement resting;
    private final ReservedPrices reserved;
    private final Holds holds;
    private final ChildAllowance allowance;
    private final ChildPlanner childPlanner;
    private final WaitingShares shares;
    private final SteppingAside aside;
    private final Tactics tactics;
    private final Time time;
    private final Consumer<RoutingEvent> events;
    private final BooleanSupplier deskCaughtUp;

    public Routing(
            Proposals proposals,
            Liquidity liquidity,
            Tactics tactics,
            Time time,
            Leader.Listener listener,
            Decisions decisions) {
        LongConsumer again = decisions::attend;
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.tactics = tactics;
        this.time = time;
        events = listener::count;
        deskCaughtUp = listener::deskCaughtUp;
        scheduler = new OrderScheduler(proposals, liquidity, tactics, time, again);
        resting = new RestingPlacement(liquidity, proposals);
        reserved = new ReservedPrices(liquidity, scheduler, time);
        holds = new Holds(proposals, liquidity, time);
        allowance = new ChildAllowance(proposals, tactics, events);
        childPlanner = new ChildPlanner(tactics);
        effects = new ChildEffects(liquidity);
        shares = new WaitingShares(liquidity, scheduler, time);
        aside = new SteppingAside(proposals, liquidity, resting, reserved, time, events, again);
        survey = new MarketSurvey(proposals, liquidity, aside, childPlanner);
        recalls = new ChildRecalls(
                proposals,
                liquidity,
                scheduler,
                resting,
                reserved,
                new HeldBackOrders(liquidity, time, decisions.reviews),
                aside,
                time,
                events);
        ends = new ChildEnds(proposals, liquidity, scheduler, holds, reserved, aside, effects, time);
    }

    /** How many orders have a share that waits for a venue or a feed. */
    public int waiting() {
        return shares.waiting();
    }

    /** Decides for an order that has just been submitted, which always gets one round. */
    public void arrive(long number, SteppingAside.Choice surveyed) {
        OrderWork work = scheduler.workOf(proposals.order(number));
        work.arrival = surveyed;
        decide(number);
        work.arrival = null;
    }

    /** A trader's amendment spends none of the order's cap: it may take once on each venue, and rest again. */
    public void amended(Order order) {
        if (!order.isFinal()) {
            OrderWork work = scheduler.workOf(order);
            work.amendedAtMicros = proposals.atMicros();
            work.amendmentChildren = liquidity.books(order).size() + 1;
            if (order.atChildCap()) {
                proposals.propose(new OrderEdit.RaiseChildCap(order.number(), ""));
            }
            if (order.amendmentCount() % tactics.childrenKept() == 0) {
                allowance.trim(order);
            }
        }
    }

    /** Whether the order is open, and waits for a venue to answer a child or a cancel. */
    public boolean underWay(long number) {
        Order order = proposals.ledger().orders().byNumber(number);
        return order != null && !order.isFinal() && (hasPendingChild(order) || !recalls.noneComingBack(order));
    }

    /** Takes over an open order, once every open child of the desk is known. */
    public void inherit(Order order) {
        reserved.inherit(order);
    }

    public void decide(long number) {
        Order order = proposals.ledger().orders().byNumber(number);
        if (order == null) {
            return;
        }
        Command swept = proposals.ledger().kills().stopOf(order);
        if (swept != null) {
            proposals.propose(swept);
        } else if (order.terms().expiredAt(time.wallMicros())) {
            stop(order, Stop.EXPIRY);
        } else if (Market.closed(liquidity.books(order))) {
            stop(order, Stop.CONTRACT_CLOSED);
        } else {
            holds.followClocks(order);
        }
        order = proposals.order(number);
        Terms wanted = order.amending();
        if (wanted != null && order.stop() == null && !order.isFinal()) {
            recalls.amend(order, wanted);
            order = proposals.order(number);
        }
        if (!order.isFinal()) {
            OrderWork work = scheduler.workOf(order);
            allowance.renew(order);
            shares.suspend(order, work);
            tend(proposals.order(number), work);
            shares.endUnlessRenewed(work);
        }
        OrderWork finished = proposals.order(number).isFinal() ? scheduler.remove(number) : null;
        if (finished != null) {
            shares.suspend(order, finished);
            shares.endUnlessRenewed(finished);
            aside.endWaits(order, finished, true);
            recalls.finished(order, finished);
            reserved.release(order, finished);
        }
    }

    private void tend(Order order, OrderWork work) {
        markUnanswered(order, work);
        boolean routes = order.stop() == null
                && order.amending() == null
                && order.hold() != Hold.CLOCKS_DISAGREE
                && order.free() > 0;
        boolean inTime = work.arrival != null || work.timeLeftNs(order.terms(), time.nowNs()) > 0;
        aside.endWaits(order, work, !routes || !inTime);
        if (!order.terms().immediate()) {
            recalls.tend(order, work);
            holds.followHalts(order);
        }
        if (routes && inTime && proposals.ledger().history().holds(order)) {
            awaitLists(order, work);
        } else if (routes && inTime && !deskCaughtUp.getAsBoolean()) {
            scheduler.later(order, work, TAKER_AGE_MICROS * 1_000);
        } else if (routes && inTime) {
            route(proposals.order(order.number()), work);
        } else if (routes && !hasOpenChild(order)) {
            stop(order, Stop.TIME_UP);
        } else if (order.hold() != null && !hasPendingChild(order)) {
            holds.release(order, work);
        }
    }

    private void route(Order order, OrderWork work) {
        recalls.endMove(order, work);
        Terms terms = order.terms();
        long wanted = order.free() - work.waitingSize();
        if (wanted <= 0 || (!tactics.tradesPastUnknown() && hasPendingChild(order))) {
            return;
        }
        if (order.atChildCap()) {
            if (terms.immediate()) {
                stop(order, Stop.CHILD_CAP);
            } else {
                holds.capped(order, work);
            }
            return;
        }
        Predicate<Book> counts = book -> scheduler.counts(order, work, book);
        SteppingAside.Choice surveyed = work.arrival;
        SteppingAside.Choice choice = surveyed != null && asSurveyed(order, counts)
                ? surveyed
                : aside.choose(order, work, wanted, counts, null);
        ChildPlanner.Round round =
                childPlanner.round(choice.offers(), atMost(order, work, wanted, counts), terms, wanted);
        long awaited = take(order, work, round.legs(), choice);
        if (round.doubtful() > 0) {
            shares.awaitDoubts(order, work, round.fallback());
        }
        if (awaited < Offer.size(round.legs()) || !work.waits.isEmpty()) {
            return;
        }
        awaited += round.doubtful();
        if (awaited > 0 && (terms.immediate() || awaited == wanted || shares.young(work, TAKER_AGE_MICROS * 1_000))) {
            return;
        } else if (terms.immediate()) {
            giveUpOrWait(order, work, () -> survey.shortfall(order, choice, counts));
        } else if (hasChild(order, this::youngTaker)) {
            scheduler.later(order, work, TAKER_AGE_MICROS * 1_000);
        } else if (recalls.regrouping(order, work)) {
            scheduler.later(order, work, ChildRecalls.REGROUP_MICROS * 1_000);
        } else if (reserved.standsAside(order, work)) {
            reserved.awaitTakers(order, work);
        } else {
            rest(order, work, wanted - awaited);
        }
    }

    /** The offers if every doubt turns out well for the order. It is empty if there is none that it would wait for. */
    private List<Offer> atMost(Order order, OrderWork work, long wanted, Predicate<Book> counts) {
        ClaimPriority turn = shares.doubting(order, work);
        if (turn == null) {
            return List.of();
        }
        List<Offer> offers =
                new ArrayList<>(aside.choose(order, work, wanted, counts, turn).offers());
        offers.addAll(liquidity.staleOffers(order, wanted, work.waitLeftNs(order, time)));
        return offers;
    }

    /** Whether a new order may use just those books that its survey counted. */
    private boolean asSurveyed(Order order, Predicate<Book> usable) {
        for (Book book : liquidity.books(order)) {
            if (liquidity.showsWithinLimit(book, order.terms())
                    && usable.test(book) != survey.inReach(book, order.terms())) {
                return false;
            }
        }
        return true;
    }

    /** Returns the size of the legs that wait for their venues. */
    private long take(Order order, OrderWork work, List<Offer> legs, SteppingAside.Choice choice) {
        long awaited = 0;
        for (Offer leg : legs) {
            if (!scheduler.usable(order, work, leg.book())) {
                awaited += leg.size();
                awaitVenue(order, work, leg);
            } else if (aside.clearWay(order, work, leg, choice)) {
                Child child = send(order, work, leg.book(), leg.childPrice(order.terms()), leg.size(), false);
                if (child != null) {
                    liquidity.claim(child.id(), liquidity.turnOfChild(order, leg.book()), order, leg);
                }
            }
        }
        if (awaited < Offer.size(legs) && !order.terms().immediate()) {
            scheduler.later(order, work, TAKER_AGE_MICROS * 1_000);
        }
        return awaited;
    }

    private void awaitVenue(Order order, OrderWork work, Offer leg) {
        if (work.share == null) {
            events.accept(RoutingEvent.ORDER_WAITED_FOR_VENUE);
        }
        shares.awaitVenue(order, work, leg);
        if (!order.terms().immediate() && !liquidity.ready(leg.book())) {
            holds.unplaced(order, work, Hold.VENUES_BUSY);
        }
    }

    private void rest(Order order, OrderWork work, long size) {
        Predicate<Book> usable = book -> scheduler.usable(order, work, book);
        boolean withdrawn = order.hold() == Hold.EXPIRING;
        RestingPlacement.Place place = resting.place(
                order, size, usable.and(book -> liquidity.gateway(book).expiry().mayRest(order, withdrawn)));
        if (place == null) {
            // With only its last moments left, it has no trouble to show.
            if (!withdrawn && resting.place(order, size, usable) == null) {
                holds.unplaced(order, work, resting.whyUnplaced(order, usable));
            }
            return;
        }
        Child child = send(order, work, place.book(), place.price(), size, true);
        if (child != null) {
            holds.rested(order);
            reserved.rested(order, work, child);
            if (recalls.noneComingBack(order)) {
                work.amendmentChildren = 0;
            }
        }
    }

    /** The order is from before a start with no witness, and a venue has yet to say that the log knows all its children. */
    private void awaitLists(Order order, OrderWork work) {
        if (order.terms().immediate()) {
            scheduler.later(order, work, work.timeLeftNs(order.terms(), time.nowNs()));
        } else {
            holds.unplaced(order, work, Hold.NO_VENUE);
        }
    }

    private void giveUpOrWait(Order order, OrderWork work, Supplier<Stop> why) {
        long leftNs = work.timeLeftNs(order.terms(), time.nowNs());
        if (OrderWork.patient(order.terms())) {
            // New size wakes it, but a claim that runs out changes no book.
            scheduler.later(order, work, leftNs);
            if (liquidity.awaitsFeeds(order) || scheduler.hasSizeToAwait(order, work)) {
                shares.lookAgain(order, work);
            }
        } else if (leftNs > 0 && worthAnotherLook(order)) {
            shares.lookAgain(order, work);
        } else if (leftNs > LAST_LOOK_NS && scheduler.hasSizeToAwait(order, work)) {
            shares.lookAgain(order, work);
        } else if (hasOpenChild(order)) {
            return;
        } else if (work.waitLeftNs(order, time) > 0 && awaitsFirstBook(order)) {
            events.accept(RoutingEvent.ORDER_WAITED_FOR_VENUE);
            shares.lookAgain(order, work);
        } else {
            stop(order, why.get());
        }
    }

    /** Taken size often comes back at once. Looking for it costs only time, so the larger the remainder, the longer. */
    private boolean worthAnotherLook(Order order) {
        long ageMillis = Math.abs(proposals.atMicros() - order.createdAtMicros()) / 1_000;
        return ageMillis < Math.min(SECOND_LOOK_MILLIS_MAX, order.free() / SIZE_PER_MILLISECOND)
                && liquidity.awaitsFeeds(order);
    }

    /** Whether none of the order's books is known, and one may soon be. */
    private boolean awaitsFirstBook(Order order) {
        List<Book> books = liquidity.books(order);
        return books.stream().noneMatch(book -> book.state() == Book.State.OPEN)
                && books.stream().anyMatch(book -> liquidity.availability(book) == Availability.SOON);
    }

    /** A new leader keeps showing the pause until the venue has answered it too. */
    private void markUnanswered(Order order, OrderWork work) {
        work.unanswered.removeIf(id -> {
            Child child = order.child(id);
            return child == null || child.settled() || liquidity.gateway(child).waitedNs(id) < 0;
        });
        for (Child child : order.unsettledChildren()) {
            if (liquidity.gateway(child).waitedNs(child.id()) >= Gateway.STUCK_NS
                    && !work.unanswered.contains(child.id())) {
                work.unanswered.add(child.id());
            }
        }
        boolean unanswered = !work.unanswered.isEmpty();
        if (unanswered != order.unanswered()
                && proposals.propose(new OrderEdit.MarkUnanswered(order.number(), unanswered))
                && unanswered) {
            events.accept(RoutingEvent.ORDER_UNANSWERED);
            recalls.endMove(order, work);
        }
    }

    private @Nullable Child send(Order order, OrderWork work, Book book, int price, long size, boolean rests) {
        if (proposals.order(order.number()).atChildCap()) {
            return null;
        }
        Gateway gateway = liquidity.gateway(book);
        long sendForNs = work.sendForNs(order.terms(), time.nowNs());
        VenueExpiry.ChildEnd end = gateway.expiry().endOf(order, rests, sendForNs);
        if (end == null) {
            scheduler.later(order, work, TAKER_AGE_MICROS * 1_000);
            return null;
        }
        int tick = liquidity.rules(book).tick();
        try {
            proposals.propose(new Command.Route(
                    order.number(),
                    new Intent(
                            book.listing(),
                            price,
                            size,
                            rests,
                            end.lastEntryMicros(),
                            tick,
                            gateway.fence(),
                            end.expireMicros(),
                            false,
                            0,
                            gateway.terms().finality().stored())));
        } catch (Refusal bug) {
            events.accept(RoutingEvent.INTENT_REFUSED);
            scheduler.later(order, work, Gateway.STUCK_NS);
            return null;
        }
        Order routed = proposals.order(order.number());
        Child child = routed.children().get(routed.children().size() - 1);
        gateway.proposed(routed, child, end);
        effects.proposed(routed, child);
        allowance.routed(routed);
        work.backoff.sending(book.venue(), time.nowNs());
        if (work.amendmentChildren > 0) {
            work.amendmentChildren--;
            proposals.propose(new OrderEdit.RaiseChildCap(order.number(), ""));
        }
        // Another try proves nothing, so that hold lasts until a venue has taken a child.
        if (routed.hold() != Hold.VENUES_REJECTING) {
            holds.release(routed, work);
        }
        return child;
    }

    private boolean youngTaker(Child child) {
        return !child.intent().resting()
                && !child.state().ended()
                && Math.abs(proposals.atMicros() - child.createdAtMicros()) < TAKER_AGE_MICROS;
    }

    private void stop(Order order, Stop why) {
        proposals.propose(new OrderEdit.StopOrder(order.number(), why, ""));
    }

    private static boolean hasOpenChild(Order order) {
        return hasChild(order, child -> !child.state().ended());
    }

    private static boolean hasPendingChild(Order order) {
        return hasChild(order, child -> child.state() == ChildState.PENDING);
    }

    private static boolean hasChild(Order order, Predicate<Child> test) {
        for (Child child : order.unsettledChildren()) {
            if (test.test(child)) {
                return true;
            }
        }
        return false;
    }
}
