package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The queries that wait for a venue's limit. The pages of lists take turns with urgent queries. Those about stuck children come
 * next, and sweeps get what is left. Side queries get a small share while a query about an order's child waits.
 */
final class QueryQueues {

    /** A page that is not urgent waits this long for a query that can be spared, or longer where queries are very few. */
    private static final long PAGE_PATIENCE_NS = 250 * Time.MILLIS;

    private static final double QUERIES_PER_PATIENT_PAGE = 4;

    /** So many queries about orders' children may pass a side query. An order may be paused for each of those. */
    private static final int QUERIES_PER_SIDE_QUERY = 7;

    private final Time time;
    private final MessageBudget budget;
    private final Runnable pump;
    private final QuerySender sendQuery;
    private final UrgentQueries urgent = new UrgentQueries();
    private final Set<ChildWatch> stuck = new LinkedHashSet<>();
    private final Set<ChildWatch> sweeps = new LinkedHashSet<>();

    /** Queries that no watch waits for, by their subject. */
    private final Map<Object, Runnable> sideQueries = new LinkedHashMap<>();

    /** By the reader of each list, the request for its next page. */
    private final Map<Object, Page> pages = new LinkedHashMap<>();

    /** No page follows another while a query waits. Lists are read all day, and could use up a low limit. */
    private boolean pagesTurn = true;

    private int queriesUntilSideQuery;

    private record Page(Runnable send, long urgentFromNs) {}

    interface QuerySender {
        /** The flag says whether the query was counted against the share of stuck children. */
        void send(ChildWatch watch, boolean ofStuckShare);
    }

    /** @param pump sends all that the limits allow, cancels first */
    QueryQueues(Time time, MessageBudget budget, QuerySender sendQuery, Runnable pump) {
        this.time = time;
        this.budget = budget;
        this.sendQuery = sendQuery;
        this.pump = pump;
    }

    void send(long now) {
        while (askPressing(MessageBudget.KEPT_FOR_CANCELS, now)) {
            // Each call sends one query.
        }
        while (stuckMayAsk(now) && takeQuery(false, MessageBudget.KEPT_FOR_CANCELS, now)) {
            budget.stuckQueries.take();
            askAbout(first(stuck), true);
        }
        while (!sweeps.isEmpty() && takeSpareQuery()) {
            askAbout(first(sweeps), false);
        }
    }

    boolean isEmpty() {
        return pages.isEmpty() && sideQueries.isEmpty() && urgent.isEmpty() && stuck.isEmpty() && sweeps.isEmpty();
    }

    /** Whether something waits for an answer, so that other shards should pass their spare queries on. */
    boolean pressed(long now) {
        return queriesWait(now) || pages.values().stream().anyMatch(page -> now - page.urgentFromNs >= 0);
    }

    /** Whether over a second's queries wait, counting the sweeps. */
    boolean wantList() {
        return urgent.size() + sweeps.size() > budget.queriesPerSec();
    }

    void forget(ChildWatch watch) {
        urgent.remove(watch);
        stuck.remove(watch);
        sweeps.remove(watch);
    }

    void clear() {
        urgent.clear();
        stuck.clear();
        sweeps.clear();
        sideQueries.clear();
        pages.clear();
    }

    /** A reader whose request is still waiting keeps that one. */
    void page(Object reader, boolean urgently, Runnable send) {
        long patienceNs = Math.max(PAGE_PATIENCE_NS, (long)
                (QUERIES_PER_PATIENT_PAGE * budget.costs.reads() * 1e9 / budget.queries.perSec()));
        pages.putIfAbsent(reader, new Page(send, time.nowNs() + (urgently ? 0 : patienceNs)));
        pump.run();
    }

    void forgetPage(Object reader) {
        pages.remove(reader);
    }

    void queueSideQuery(Object subject, Runnable send) {
        sideQueries.put(subject, send);
        pump.run();
    }

    boolean hasSideQueryQueued(Object subject) {
        return sideQueries.containsKey(subject);
    }

    void forgetSideQuery(Object subject) {
        sideQueries.remove(subject);
    }

    /** Whether more than that many such children wait for a query. */
    boolean moreWaitToAskThan(long count, Predicate<ChildWatch> such) {
        return urgent.size() + sweeps.size() > count
                && Stream.concat(urgent.stream(), sweeps.stream())
                                .filter(such)
                                .limit(count + 1)
                                .count()
                        > count;
    }

    void ask(ChildWatch watch) {
        sweeps.remove(watch);
        if (!waitsToAsk(watch)) {
            if (watch.stuck()) {
                stuck.add(watch);
            } else {
                urgent.add(watch);
            }
        }
        pump.run();
    }

    /** For a quiet child. It keeps any place among the sweeps, since a list does not spare those. */
    void askToConfirm(ChildWatch watch) {
        urgent.add(watch);
        pump.run();
    }

    void confirmedByList(ChildWatch watch) {
        urgent.remove(watch);
    }

    /** A child that waits among the stuck ones no longer does. */
    void hurry(ChildWatch watch) {
        if (stuck.remove(watch)) {
            urgent.add(watch);
            pump.run();
        }
    }

    boolean waitsToAsk(ChildWatch watch) {
        return urgent.contains(watch) || stuck.contains(watch);
    }

    void sweep(ChildWatch watch) {
        sweeps.add(watch);
        pump.run();
    }

    private boolean queriesWait(long now) {
        return !urgent.isEmpty() || !sideQueries.isEmpty() || stuckMayAsk(now);
    }

    private boolean stuckMayAsk(long now) {
        return !stuck.isEmpty() && budget.stuckQueries.has(0, now);
    }

    boolean areBackedUp() {
        return urgent.size() > budget.queriesPerSec();
    }

    /** Sends one page's request or one query that something waits for, if it can while leaving that share of the burst. */
    boolean askPressing(double kept, long now) {
        if ((pagesTurn || !queriesWait(now)) && askForPage(kept, now)) {
            return true;
        }
        boolean side =
                !sideQueries.isEmpty() && (queriesUntilSideQuery == 0 || (urgent.isEmpty() && !stuckMayAsk(now)));
        if ((!side && urgent.isEmpty()) || !takeQuery(false, kept, now)) {
            return false;
        } else if (side) {
            queriesUntilSideQuery = QUERIES_PER_SIDE_QUERY;
            first(sideQueries.values()).run();
        } else {
            askAbout(urgent.takeNext(), false);
        }
        return true;
    }

    private boolean askForPage(double kept, long now) {
        for (Map.Entry<Object, Page> each : pages.entrySet()) {
            Page page = each.getValue();
            if (now - page.urgentFromNs >= 0 ? takeQuery(false, kept, now) : takeSpareQuery()) {
                pagesTurn = false;
                pages.remove(each.getKey());
                page.send.run();
                return true;
            }
        }
        return false;
    }

    private void askAbout(ChildWatch watch, boolean ofStuckShare) {
        queriesUntilSideQuery = Math.max(0, queriesUntilSideQuery - 1);
        sendQuery.send(watch, ofStuckShare);
    }

    /** Spends a query, if one is left that nothing more urgent could need. */
    boolean takeSpareQuery() {
        // A low limit's burst is a single query, so the share that is kept of it is nothing.
        return !queriesWait(time.nowNs())
                && (budget.costs.query() == 0 || !budget.messages.needed(time.nowNs()))
                && takeQuery(true, MessageBudget.KEPT_FROM_SWEEPS, time.nowNs());
    }

    private boolean takeQuery(boolean sweep, double messagesKept, long now) {
        boolean room = budget.takeQuery(sweep, messagesKept, now);
        pagesTurn |= room;
        return room;
    }

    static <T> T first(Collection<T> waiting) {
        Iterator<T> all = waiting.iterator();
        T first = all.next();
        all.remove();
        return first;
    }
}
