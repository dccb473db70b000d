package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.MessageCosts;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.About;
import io.crossvenue.core.venue.VenueReport.Trouble;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** A venue that notes what it is sent, and says only what a test tells it to. */
final class ScriptedVenue {
    final String name;
    Guarantees guarantees = Guarantees.ALL;
    String fence = "";
    MessageCosts costs = MessageCosts.EQUAL;
    long clockOffsetMicros;
    long logonMillis;

    /** Hears each query's id, and the size after which it wants fills. */
    BiConsumer<Long, Long> onQuery = (queryId, afterSize) -> {};

    final List<VenueOrder> orders = new ArrayList<>();
    final List<VenueOrder> cancels = new ArrayList<>();
    final List<Long> reductions = new ArrayList<>();
    final List<Long> queries = new ArrayList<>();
    final List<String> queried = new ArrayList<>();
    final List<String> listedCancels = new ArrayList<>();
    final List<String> pageRequests = new ArrayList<>();
    final List<Long> listedSince = new ArrayList<>();
    final List<Map.Entry<String, String>> polls = new ArrayList<>();
    private final TestShard shard;
    private int answered;

    ScriptedVenue(String name, TestShard shard) {
        this.name = name;
        this.shard = shard;
    }

    static Execution fill(String execId, long size) {
        return new Execution(execId, 5_000, Sizes.of(size), 0);
    }

    static Execution restated(Execution fill, Restatement how) {
        return new Execution(fill.execId(), fill.price(), fill.size(), fill.feeMicros(), 0, fill.liquidity(), how);
    }

    void logOn() {
        shard.leader.gateway(name).timing().loggedOn(logonMillis * Time.MILLIS);
        shard.leader
                .gateway(name)
                .connected(
                        new VenueConnection() {
                            @Override
                            public Guarantees guarantees() {
                                return guarantees;
                            }

                            @Override
                            public MessageCosts costs() {
                                return costs;
                            }

                            @Override
                            public String fence(String symbol, boolean rests) {
                                return fence;
                            }

                            @Override
                            public void place(VenueOrder child) {
                                orders.add(child);
                            }

                            @Override
                            public void reduce(VenueOrder child, long size) {
                                reductions.add(size);
                            }

                            @Override
                            public void cancel(VenueOrder child) {
                                cancels.add(child);
                            }

                            @Override
                            public void cancel(String childId, String symbol, Side side) {
                                listedCancels.add(childId);
                            }

                            @Override
                            public void list(String requestId, long sinceMicros, String cursor) {
                                pageRequests.add(requestId + " " + (cursor.isEmpty() ? "0" : cursor));
                                listedSince.add(sinceMicros);
                            }

                            @Override
                            public void corrections(String requestId, String cursor) {
                                polls.add(Map.entry(requestId, cursor));
                            }

                            @Override
                            public void query(VenueOrder child, long queryId, long afterSize) {
                                queries.add(queryId);
                                queried.add(child.childId());
                                onQuery.accept(queryId, afterSize);
                            }
                        },
                        now());
    }

    void drop() {
        shard.leader.gateway(name).disconnected();
    }

    void asks(int price, long size) {
        shows(false, price, size);
    }

    void shows(boolean bid, int price, long size) {
        shard.market.feed(name).level(0, bid, price, Sizes.of(size));
    }

    void feedCatchesUp() {
        shard.market.feed(name).caughtUp(now());
    }

    VenueOrder child() {
        return orders.get(orders.size() - 1);
    }

    long lastQuery() {
        return queries.get(queries.size() - 1);
    }

    void reports(ChildState state, long filled, Execution... fills) {
        tells(child().childId(), state, filled, fills);
    }

    void tells(String childId, ChildState state) {
        tells(childId, state, 0);
    }

    void tells(String childId, ChildState state, long filled, Execution... fills) {
        says(new VenueReport.Found(
                childId, now(), 0, now(), state, Sizes.of(filled), List.of(fills), Trouble.NONE, ""));
    }

    void answers(ChildState state, long filled, Execution... fills) {
        says(new VenueReport.Found(
                child().childId(),
                now(),
                lastQuery(),
                now(),
                state,
                Sizes.of(filled),
                List.of(fills),
                Trouble.NONE,
                ""));
    }

    /** Says of each child asked about since the last call that it rests unfilled. */
    void answersEveryQuery() {
        for (; answered < queries.size(); answered++) {
            says(new VenueReport.Found(
                    queried.get(answered),
                    now(),
                    queries.get(answered),
                    now(),
                    ChildState.WORKING,
                    0,
                    List.of(),
                    Trouble.NONE,
                    ""));
        }
    }

    void doesNotFind(String childId, long queryId, long lagMillis) {
        says(new VenueReport.NotFound(childId, now(), queryId, now() - lagMillis * 1_000));
    }

    /** Answers the last request for a page. */
    void lists(List<ListedChild> children, long lagMillis, long nextCursor) {
        String requestId = pageRequests.get(pageRequests.size() - 1).split(" ", 2)[0];
        shard.leader
                .gateway(name)
                .received(new StatusPage(
                        requestId,
                        now(),
                        now() - lagMillis * 1_000,
                        children,
                        nextCursor == 0 ? "" : Long.toString(nextCursor)));
        shard.commit();
    }

    /** Answers the last request as a venue whose only corrections are these, of its newest child, which has filled. */
    void listsCorrections(List<Execution> corrections) {
        Map.Entry<String, String> poll = polls.get(polls.size() - 1);
        List<VenueReport.Found> reports = corrections.stream()
                .skip(
                        poll.getValue().isEmpty()
                                ? 0
                                : Long.parseLong(poll.getValue().replace("after/", "")))
                .map(each -> new VenueReport.Found(
                        child().childId(),
                        now(),
                        0,
                        now(),
                        ChildState.PENDING,
                        child().sizeHundredths(),
                        List.of(each),
                        Trouble.NONE,
                        ""))
                .toList();
        shard.leader
                .gateway(name)
                .received(new CorrectionPage(poll.getKey(), now(), reports, "after/" + corrections.size()));
        shard.commit();
    }

    void refuses(About about) {
        says(new VenueReport.Unclear(child().childId(), now(), about, Trouble.NONE));
    }

    void says(VenueReport report) {
        shard.leader.gateway(name).received(report);
        shard.commit();
    }

    long now() {
        return shard.time.trueMicros() + clockOffsetMicros;
    }
}
