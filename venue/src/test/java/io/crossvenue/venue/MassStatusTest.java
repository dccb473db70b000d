package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A session can list its open orders, and those that ended since a given time. */
class MassStatusTest {
    @Test
    void itListsTheSessionsOpenOrdersAndThoseThatEndedSince() {
        Rig rig = new Rig("");
        rig.book("asks: [['0.50', 40]]");
        DeskConnection desk =
                rig.logOn().take("OLD-1", 40, 5).bid("A-1", 40, 10).bid("B-1", 40, 10);
        long since = desk.cancel("none").last().atMicros();
        desk.cancel("B-1").take("C-1", 50, 100);
        rig.logOn("S1").bid("OTHER-1", 40, 1);

        assertThat(page(desk, since, 0).orders())
                .containsExactly(
                        new Reply.Listed("A-1", "C0", true, Reply.State.WORKING, 0, 10_00, Reply.Reason.NONE),
                        new Reply.Listed("B-1", "C0", true, Reply.State.CANCELLED, 0, 0, Reply.Reason.REQUESTED),
                        new Reply.Listed("C-1", "C0", true, Reply.State.CANCELLED, 40_00, 0, Reply.Reason.NONE));
    }

    @Test
    void noOrderIsMissedWhileOrdersEndBetweenPagesAndEachPageIsAQuery() {
        Rig rig = new Rig("");
        DeskConnection desk = rig.logOn();
        IntStream.range(0, 300).forEach(i -> desk.take("OLD" + i + "-1", 40, 1));
        long since = desk.cancel("none").last().atMicros();
        List<String> ids = IntStream.range(0, 900).mapToObj(i -> "A" + i + "-1").toList();
        ids.forEach(id -> desk.bid(id, 40, 1));

        Set<String> listed = new HashSet<>();
        int pages = 0;
        long cursor = 0;
        do {
            Reply.MassStatus page = page(desk, since, cursor);
            page.orders().forEach(order -> listed.add(order.id()));
            cursor = page.nextCursor();
            pages++;
            ids.subList(900 - 150 * pages, 1050 - 150 * pages).forEach(desk::cancel);
        } while (cursor != 0 && pages < 6);

        assertThat(listed).containsExactlyInAnyOrderElementsOf(ids);
        assertThat(rig.venue.stats().queries()).isEqualTo(pages).isGreaterThan(4);
    }

    @Test
    void aLaggingStoreListsWhatHeldThen() {
        Rig rig = new Rig("venue: {finality: 'deadline', statusLagMs: 100}");
        DeskConnection desk = rig.logOn().bid("A-1", 40, 10);
        rig.run(200);
        long now = desk.cancel("A-1").bid("B-1", 40, 10).last().atMicros();

        assertThat(page(desk, now, 0).orders())
                .containsExactly(new Reply.Listed("A-1", "C0", true, Reply.State.WORKING, 0, 10_00, Reply.Reason.NONE));
    }

    @Test
    void aPagePastTheQueryLimitIsRefused() {
        DeskConnection desk = new Rig("venue: {queriesPerSec: 1}").logOn().query("A-1");

        assertThat(desk.send(new Request.MassStatus("list1", 0, 0)).last())
                .isInstanceOfSatisfying(
                        Reply.MassStatusRefused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Reply.Reason.RATE_LIMIT));
    }

    @Test
    void aRestartedVenueStillKnowsWhoAskedForACancel() {
        Rig rig = new Rig("");
        rig.logOn().bid("A-1", 40, 10).cancel("A-1");
        rig.host.kill();
        rig.start();
        DeskConnection desk = rig.logOn();

        assertThat(((Reply.Status) desk.query("A-1").last()).reason()).isEqualTo(Reply.Reason.REQUESTED);
        assertThat(page(desk, 0, 0).orders()).extracting(Reply.Listed::reason).containsExactly(Reply.Reason.REQUESTED);
    }

    private static Reply.MassStatus page(DeskConnection desk, long sinceMicros, long cursor) {
        return (Reply.MassStatus)
                desk.send(new Request.MassStatus("list1", sinceMicros, cursor)).last();
    }
}
