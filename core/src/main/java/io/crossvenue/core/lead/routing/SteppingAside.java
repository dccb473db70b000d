package io.crossvenue.core.lead.routing;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnLevel;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Order;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks colleagues' resting children out of a taker's way. Each is cancelled, the taker goes once the cancels are
 * confirmed, and their orders rest again.
 */
final class SteppingAside {

    final AsidePrice price;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final OrderScheduler scheduler;
    private final Consumer<RoutingEvent> events;
    /** For each child that has been asked to step aside, the legs that it holds up. */
    private final Map<String, List<Waiting.Way>> leaving = new HashMap<>();
    /** Venues that the desk says cancel the resting order, and that have cancelled the new one instead. */
    private final Set<String> cancelNew = new HashSet<>();

    private int askedInEarlierGoes;

    SteppingAside(
            Proposals proposals,
            Liquidity liquidity,
            OrderScheduler scheduler,
            Time time,
            Consumer<RoutingEvent> events) {
        price = new AsidePrice(time);
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.scheduler = scheduler;
        this.events = events;
    }

    /** @param way that of the leg that waits for the children. Without one, their venue cancels them. */
    void ask(Order taker, PlanStep.Recall recall, Waiting.@Nullable Way way) {

        int before = leaving.size();
        for (Own child : recall.children()) {

            if (leaving.putIfAbsent(child.id(), new ArrayList<>(1)) == null) {
                events.accept(RoutingEvent.STEPPED_ASIDE);

                OwnLevel level = liquidity.own(recall.book()).restingAt(child.side(), child.price());
                if (level != null) { // A customer's child is in that book only during a plan.
                    level.keep(null);
                }
                proposals.propose(new OrderEdit.RaiseChildCap(
                        child.order(), child.id() + " steps aside for another of the desk's orders"));
            }
            if (way != null) {
                way.children().add(child.id());
                Objects.requireNonNull(leaving.get(child.id())).add(way);
                liquidity.gateway(recall.book()).cancel(child.id());
            }
        }
        // A crowd that is asked in several goes is counted at the last, so that its taker does not give up half way.
        if (recall.children().size() < Colleagues.ASKED_AT_ONCE) {
            price.moved(leaving.size() - before + askedInEarlierGoes);
            askedInEarlierGoes = 0;
        } else {
            askedInEarlierGoes += leaving.size() - before;
        }
        proposals.propose(new OrderEdit.Annotate(
                taker.number(),
                "asked " + recall.children().size() + " of the desk's resting orders on "
                        + recall.book().venue() + " to step aside, to save "
                        + Dollars.moneyText(recall.savingMicros())));
    }

    boolean asked(String childId) {
        return leaving.containsKey(childId);
    }

    /** A child has ended. Returns whether it had been asked to step aside. */
    boolean left(String childId) {
        List<Waiting.Way> ways = leaving.isEmpty() ? null : leaving.remove(childId);
        if (ways == null) {
            return false;
        }
        for (Waiting.Way way : ways) {
            if (way.children().remove(childId) && way.children().isEmpty()) {
                scheduler.now(way.place().order());
            }
        }
        return true;
    }

    /** Whether the venue cancels a resting child of the desk's when a taker reaches it. */
    boolean cancelsResting(Book book) {
        return liquidity.gateway(book).cancelsResting() && !cancelNew.contains(book.venue());
    }

    void cancelledTheNewOrder(String venue) {
        cancelNew.add(venue);
    }
}
