package io.crossvenue.core.lead;

import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.gateway.LastAnswer;
import io.crossvenue.core.gateway.VenueAlarms;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.plan.ListingState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's leader knows that an operator should.
 *
 * @param oldestPaused the first hundred paused orders, oldest first
 * @param unknownChildren those that have waited 100 ms or more for an answer
 * @param oldestUnknown the first hundred of them, oldest first
 * @param alerts the last hundred of each kind, newest first
 * @param lostHistory what was lost, what may be missing and how to go on; empty unless that has stopped trading
 * @param uncheckedVenues those that have yet to list their children after a start with no witness
 * @param awaitsReopen trading waits for an operator after a long outage
 * @param unknownSymbols the first hundred
 * @param crossedListings the first hundred that are not used until an operator corrects or confirms them
 * @param kills the switches that are on at this shard, whether or not shard 0 has saved them
 */
public record ShardHealth(
        int shard,
        int leader,
        int openOrders,
        int pausedOrders,
        List<PausedOrder> oldestPaused,
        List<Venue> venues,
        int unknownChildren,
        List<UnknownChild> oldestUnknown,
        List<Note> alerts,
        String lostHistory,
        List<String> uncheckedVenues,
        boolean awaitsReopen,
        List<ListingState> unknownSymbols,
        List<ListingState> crossedListings,
        DeskVersion desk,
        List<Kill> kills) {

    /**
     * One venue, as this shard sees it.
     *
     * @param whyStopped why routing there has stopped, for a kill switch, a quarantine or a halt; empty if it has not
     * @param halted whether the venue itself has halted trading, which only it can end
     * @param trouble null unless it rejects every child or answers nothing
     * @param roundTripMicros the median of late
     * @param childrenSent by this leader
     * @param childrenRejected in this leader's term
     */
    public record Venue(
            String name,
            boolean loggedOn,
            boolean feedLive,
            String whyStopped,
            boolean halted,
            VenueAlarms.@Nullable Trouble trouble,
            boolean takesChildren,
            long roundTripMicros,
            int openChildren,
            long childrenSent,
            long childrenRejected) {}

    /** An order that has nothing working, and waits for a venue or an operator. */
    public record PausedOrder(String orderId, String trader, String contract) {}

    /** A child whose size is held until its venue answers. */
    public record UnknownChild(
            String childId,
            String trader,
            String contract,
            String venue,
            long size,
            long ageMillis,
            int queries,
            LastAnswer.@Nullable Said lastAnswer,
            long answerAgeMillis) {}
}
