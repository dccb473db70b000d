package io.crossvenue.api.fix;

import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.api.fix.session.Logon;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.FixSession.Checkpoint;
import io.crossvenue.core.session.StreamPosition;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection's part of a {@link FixSession}: where it goes on from, and how far it has come. No order and no report
 * waits for it to be saved. Only a refusal may, because a replay must not enter an order that its trader thinks is dead.
 */
final class Checkpoints {
    /** Stands for a message whose replay could change nothing. */
    static final long NO_MESSAGE = 0;

    private static final String TAKEN_OVER = "another Logon has taken over this SenderCompID; log on again";
    private static final long CONFIRM_AFTER_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long CONFIRM_WAIT_NS = TimeUnit.SECONDS.toNanos(30);

    private final SessionTasks tasks;
    private final AcceptorSession session;
    private final SessionSaver saver;
    private final FixSession.Id id;
    private final long connection;
    /** Its engine will hardly be asked for a replay, so its refusals never wait, and it is always saved as refusing. */
    private final boolean recoversItself;

    private final Cursor from;
    private final boolean goesOnFromNothing;
    private final long firstWanted;
    /** How many requests with each of the trader's numbers have no answer yet. */
    private NavigableMap<Long, Integer> unanswered = new TreeMap<>();

    /** The highest number that the trader is known to have sent before it could read any answer to its replay. */
    private long replayEnd;
    /** The first replayed message whose refusal binds the rest of that replay. */
    private long firstBinding = Long.MAX_VALUE;

    private boolean pastUnknown;
    private long numbering;

    private Checkpoint origin;
    private Checkpoint confirmed;
    /** What the TestRequest on its way will confirm. */
    private @Nullable Checkpoint asked;

    private List<Long> cursor;
    private long serial;
    private long askedNs;
    private boolean confirming;
    private @Nullable Runnable onceRead;
    /** What the trader may have been told on an earlier connection. */
    private RefusedNumbers refusedEarlier = RefusedNumbers.through(0);
    /** Those, and what it has been told on this one. */
    private RefusedNumbers refused;
    /** Refusals that will be told once they have been saved. */
    private final NavigableSet<Long> refusalsWaiting = new TreeSet<>();

    private boolean refusingSaved;
    /** A request has been dropped unanswered, and the next connection will ask for it. */
    private boolean leftToAReplay;
    /** Another connection has the session, so nothing more of this one is saved. */
    private boolean displaced;

    private boolean takenOver;

    private boolean traderHasOtherEngines;

    /** {@code nextExpected} is the first of our numbers that the trader has not read, or 0 if it did not say. */
    Checkpoints(
            SessionTasks tasks, SessionSaver saver, FixSession was, long connection, Logon logon, long nextExpected) {
        this.tasks = tasks;
        this.session = tasks.session();
        this.saver = saver;
        this.id = was.id();
        this.connection = connection;
        replayEnd = logon.sequence();
        recoversItself = logon.reset() || logon.hasCursor();
        pastUnknown = !logon.hasCursor()
                && (was.pastUnknown()
                        || was.connection() == 0
                        || was.confirmed().cursor().isEmpty());
        numbering = logon.restarts() || was.numbering() == 0 ? connection : was.numbering();
        if (logon.restarts()) {
            origin = withOpenOrders(was.confirmed().renumbered());
            confirmed = origin;
        } else {
            origin = was.origin();
            confirmed = lastRead(was, nextExpected);
            boolean readOn = nextExpected == 0 ? was.connection() != 0 : nextExpected > was.nextOut();
            refusedEarlier = new RefusedNumbers(was.refusedThrough(), was.refused());
            if (logon.sequence() < confirmed.nextIn() || logon.sequence() < refusedEarlier.last()) {
                // The engine has lost numbers, so ours for its messages mean nothing.
                confirmed = new Checkpoint(1, confirmed.nextOut(), confirmed.cursor());
                refusedEarlier = RefusedNumbers.through(logon.sequence());
                numbering = connection;
            } else if (logon.hasCursor() || (was.refusing() && readOn)) {
                // After a cursor the gap is not asked for, so its orders may be called unknown without having been
                // seen.
                refusedEarlier = refusedEarlier.andThrough(logon.sequence());
            }
        }
        if (logon.hasCursor()) {
            // Nor is the gap asked for later, since a cancel in it may have a name that has gone to a new order by
            // then.
            confirmed = new Checkpoint(logon.sequence(), confirmed.nextOut(), confirmed.cursor());
        }
        refused = refusedEarlier.copy();
        refusingSaved = logon.reset();
        cursor = confirmed.cursor();
        from = logon.hasCursor() ? logon.cursor() : new Cursor(cursor);
        goesOnFromNothing = from.positions().isEmpty() && !logon.restarts() && nextExpected != 1;
        firstWanted = recoversItself ? logon.sequence() : confirmed.nextIn();
    }

    /** A higher number proves nothing more, since some engines count each Logout that refused a Logon. */
    private static Checkpoint lastRead(FixSession was, long nextExpected) {

        // An engine that has lost part of its store asks for what it once confirmed.
        return nextExpected == 0 || nextExpected >= was.confirmed().nextOut()
                ? was.confirmed()
                : withOpenOrders(was.origin());
    }

    /** From here a stream gives every open order from its beginning, as well as all that has changed. */
    private static Checkpoint withOpenOrders(Checkpoint checkpoint) {
        return checkpoint.at(checkpoint.cursor().stream()
                .map(position -> position < 0 ? position : StreamPosition.openingSince(position))
                .toList());
    }

    /** Where the stream of orders goes on from. */
    Cursor from() {
        return from;
    }

    /** Whether the engine goes on with a session that has no checkpoint, so that nothing says which reports it is owed. */
    boolean goesOnFromNothing() {
        return goesOnFromNothing;
    }

    /** Whether the engine may have had a session that the cluster has lost. After a reset, it looks like a new engine. */
    boolean pastUnknown() {
        return pastUnknown;
    }

    /** See {@link FixSession#numbering}. */
    long numbering() {
        return numbering;
    }

    /** The first of the trader's numbers that may not have been answered. */
    long firstWanted() {
        return firstWanted;
    }

    void saveFirst() {
        saver.saveNow(this, saved -> refusingSaved |= saved && recoversItself);
    }

    /** A new session needs a cursor at once: it can trade on one shard while another keeps its stream from going live. */
    void opened(Cursor at) {
        if (cursor.isEmpty() && from.positions().isEmpty()) {
            reached(at);
        }
    }

    /** Every report through this cursor has been sent. */
    void reached(Cursor at) {
        boolean first = cursor.isEmpty();
        cursor = at.positions();
        if (first) {
            origin = withOpenOrders(origin.at(cursor));
            confirmed = withOpenOrders(confirmed.at(cursor));
            saver.saveNow(this, saved -> {});
        }
    }

    /** Notes a request, and returns the task to run once it has been answered. */
    Runnable began(long sequence) {
        NavigableMap<Long, Integer> counts = unanswered;
        counts.merge(sequence, 1, Integer::sum);
        return () -> {
            counts.computeIfPresent(sequence, (unused, count) -> count == 1 ? null : count - 1);
            changed();
        };
    }

    /** Until the task is run, a replay includes this message, unless the trader has confirmed its answer already. */
    Runnable stayBefore(long sequence) {
        if (sequence < confirmed.nextIn()) {
            return () -> {};
        }
        if (asked != null && asked.nextIn() > sequence) {
            asked = new Checkpoint(sequence, asked.nextOut(), asked.cursor());
        }
        return began(sequence);
    }

    /** The trader has replayed this message. */
    void replayed(long sequence) {
        replayEnd = Math.max(replayEnd, sequence);
    }

    /** Until the whole replay has been answered, the next one includes this message again. */
    void replayWithTheRest(long sequence) {
        firstBinding = Math.min(firstBinding, sequence);
    }

    void changed() {
        saver.saveSoon(this);
        if (!confirming) {
            confirming = true;
            tasks.later(CONFIRM_AFTER_NS, this::confirm);
        }
    }

    /** The trader has answered the TestRequest. */
    void read() {
        if (asked != null) {
            // With no report since, the trader's messages up to this answer need not be asked for again.
            confirmed = session.lastReport() < asked.nextOut() ? now().at(asked.cursor()) : asked;
            refused.mergeBefore(confirmed.nextIn());
            // Until a shard has caught up, its position is that of an opening.
            pastUnknown &= confirmed.cursor().stream().anyMatch(position -> position < 0);
            asked = null;
            saver.saveSoon(this);
            if (onceRead != null) {
                onceRead.run();
            }
        }
    }

    void renumbered() {
        numbering++;
        origin = confirmed.renumbered();
        confirmed = origin;
        asked = null;
        unanswered = new TreeMap<>();
        replayEnd = 0;
        firstBinding = Long.MAX_VALUE;
        refusedEarlier = RefusedNumbers.through(0);
        refused = RefusedNumbers.through(0);
        saver.saveNow(this, saved -> {});
    }

    /** Whether the trader may have been told, on an earlier connection, that this message was refused. */
    boolean mayHaveRefused(long sequence) {
        return refusedEarlier.contains(sequence);
    }

    /** Whether an earlier connection is known to have refused this message. */
    boolean refused(long sequence) {
        return refusedEarlier.lists(sequence);
    }

    /** Whether nothing rules out that this replayed message was refused, not even the lack of any record. */
    boolean inDoubt(Origin origin) {
        return mayHaveRefused(origin.sequence()) || (origin.replayed() && firstWanted == 1);
    }

    /** Runs the task once the trader has confirmed what it needs to, and that has been saved or has failed to be. */
    void finish(Runnable then) {
        Runnable save = () -> saver.saveNow(this, saved -> tasks.run(then));
        if (session.lastReport() >= confirmed.nextOut()) {
            onceRead = save;
            ask();
        } else {
            save.run();
        }
    }

    /** Refuses a message once every router will know not to act on its replay. If that cannot be saved, it may not. */
    void refuse(long sequence, Runnable refusal, Runnable otherwise) {
        if (refusingSaved) {
            refused.add(numberOf(sequence));
            refusal.run();
        } else {
            refuseOnceSaved(numberOf(sequence), refusal, otherwise);
        }
    }

    /**
     * The same for the answer that no order has a name, which always waits. No replay may then enter an earlier order with
     * that name, nor take this request for one about a later order.
     */
    void ruleOut(long sequence, Runnable answer, Runnable otherwise) {
        refuseOnceSaved(numberOf(sequence), () -> (leftToAReplay ? otherwise : answer).run(), otherwise);
    }

    /** Why an answer of {@link #ruleOut} cannot be given. */
    static Refusal unsaved() {
        return new Refusal(Refusal.Kind.UNAVAILABLE, "no order has this name now, but that answer could not be saved");
    }

    void leftToAReplay() {
        leftToAReplay = true;
    }

    /** The message may be from before a reset. */
    private long numberOf(long sequence) {
        return Math.min(sequence, session.nextIn());
    }

    private void refuseOnceSaved(long number, Runnable refusal, Runnable otherwise) {
        Runnable tell = () -> {
            refused.add(number);
            refusal.run();
        };
        refusalsWaiting.add(number);
        saver.saveNow(this, saved -> {
            refusalsWaiting.remove(number);
            refusingSaved |= saved && recoversItself;
            if (displaced && !recoversItself) {
                session.end(TAKEN_OVER);
            }
            tasks.run(saved ? tell : otherwise);
        });
    }

    void saved(Front.SavedSessions answer) {
        displaced |= answer.displaced().contains(connection);
        traderHasOtherEngines |= answer.notAlone().contains(connection);
        takenOver |= answer.takenOver().contains(connection);
    }

    /**
     * Whether an order or a replacement must be dropped, since its shard may not yet know of the Logon that has taken over.
     * The session then ends, but only after this turn, so that the cancels which came with it are carried out.
     */
    boolean endsForATakeover() {
        if (takenOver) {
            tasks.soon(() -> session.end(TAKEN_OVER));
        }
        return takenOver;
    }

    /** Whether another SenderCompID of the trader's had logged on by the last save. */
    boolean traderHasOtherEngines() {
        return traderHasOtherEngines;
    }

    /** The session as it stands, to be saved. */
    FixSession next() {
        RefusedNumbers numbers = refused.copy();
        if (session.active()) {
            refusalsWaiting.forEach(numbers::add);
        }
        return new FixSession(
                id,
                connection,
                ++serial,
                origin,
                confirmed,
                null,
                session.nextSequence(),
                numbers.through(),
                session.active() && recoversItself,
                numbers.listed(),
                pastUnknown,
                numbering);
    }

    private void confirm() {
        if (asked != null && tasks.loop().nowNs() - askedNs < CONFIRM_WAIT_NS) {
            tasks.later(CONFIRM_AFTER_NS, this::confirm);
            return;
        }
        confirming = false;
        ask();
    }

    private void ask() {
        asked = now();
        askedNs = tasks.loop().nowNs();
        session.askIfRead();
    }

    private Checkpoint now() {
        long nextIn = unanswered.isEmpty() ? session.nextIn() : unanswered.firstKey();
        if (nextIn <= replayEnd) {
            nextIn = Math.min(nextIn, Math.max(firstBinding, confirmed.nextIn()));
        }
        return new Checkpoint(nextIn, Math.max(confirmed.nextOut(), session.lastReport() + 1), cursor);
    }
}
