package io.crossvenue.router.limits;

import static io.crossvenue.router.limits.SessionStanding.NOBODY;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.history.HistoryState;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.router.limits.SessionStanding.Need;
import io.crossvenue.router.venues.VenueSession;
import java.util.Optional;

/**
 * Lets shards take turns at a venue that has too few sessions. One shard at a time names the next in its {@link SessionQueue},
 * and logs out a tick later. The shard that it named then dials, and the others hold back.
 */
public final class SessionTurns {
    /** Short enough that a lender whose session is not taken has it back before its replicas look for a better leader. */
    private static final long LOAN_NS = 1_500 * Time.MILLIS;

    private final Time time;
    private final int shard;
    private final Gateway gateway;
    private final Ledger ledger;
    private final VenueSession session;
    private final SessionQueue queue;
    private int borrower = NOBODY;
    private long namedNs;
    private boolean aboutToLeave;
    private long lastWaitedNs;
    private long lastLoggedOnNs;

    public SessionTurns(Time time, int shard, Gateway gateway, Ledger ledger, VenueSession session) {
        this.time = time;
        this.shard = shard;
        this.gateway = gateway;
        this.ledger = ledger;
        this.session = session;
        queue = new SessionQueue(time);
        lastLoggedOnNs = time.nowNs();
        lastWaitedNs = time.nowNs() - SessionQueue.HOLDS_NS;
    }

    /** Call it a few times a second. Returns what to tell the other shards, which is nothing while no shard waits. */
    Optional<SessionStanding> tick() {
        if (borrower == NOBODY) {
            nameBorrower();
        } else {
            continueLoan();
        }
        if (!gateway.loggedOn() && need() != Need.NONE) {
            lastWaitedNs = time.nowNs();
        }
        lastLoggedOnNs = gateway.loggedOn() ? time.nowNs() : lastLoggedOnNs;
        long ageNs =
                gateway.loggedOn() ? gateway.loggedOnForNs() : Math.max(time.nowNs() - lastLoggedOnNs, sinceListedNs());
        boolean ofInterest =
                borrower != NOBODY || queue.anyWaits() || time.nowNs() - lastWaitedNs < SessionQueue.HOLDS_NS;
        return ofInterest
                ? Optional.of(new SessionStanding(need(), gateway.loggedOn(), ageNs, borrower, session.refusal()))
                : Optional.empty();
    }

    void heard(int from, SessionStanding theirs) {
        queue.heard(from, theirs);
        if (gateway.loggedOn() || !theirs.lends()) {
            return;
        }
        if (theirs.lendsTo() != shard) {
            session.deferRedial();
        } else if (!theirs.loggedOn()) {
            session.redialSoon();
        }
    }

    /** The last list is in the log, so this outlasts the changes of leader that a shard with no session goes through. */
    private long sinceListedNs() {
        HistoryState.Checkpoint listed =
                ledger.history().checkpoint(gateway.terms().name());
        return listed == null ? 0 : (time.wallMicros() - listed.throughMicros()) * 1_000;
    }

    private void nameBorrower() {
        if (!gateway.loggedOn() || !queue.anyWaits()) {
            return;
        }
        queue.sawSession(gateway.loggedOnForNs());
        boolean hadItsTurn = gateway.loggedOnForNs() >= SessionQueue.PATIENCE_NS;
        if (!hadItsTurn || queue.lenders().findAny().isPresent()) {
            return;
        }
        borrower = switch (need()) {
            case NONE, NEWS -> queue.next(Need.CHILDREN);
            // A lender that cannot return soon has cancels waiting too, and would draw the others out one by one.
            case CHILDREN, ANSWER ->
                queue.anotherLoanMayHelp() && !queue.hasIdleSession() ? queue.next(Need.ANSWER) : NOBODY;
            case LIST -> NOBODY;
        };
        if (borrower != NOBODY) {
            queue.lentTo(borrower);
            namedNs = time.nowNs();
            aboutToLeave = true;
        }
    }

    private void continueLoan() {
        if (aboutToLeave) {
            aboutToLeave = false;
            if (queue.lenders().anyMatch(other -> other < shard)) {
                borrower = NOBODY; // Two shards spoke at once, and the lower one lends.
            } else {
                session.lend();
            }
        } else if (queue.waits(borrower) && time.nowNs() - namedNs < LOAN_NS) {
            session.deferRedial();
        } else {
            borrower = NOBODY;
        }
    }

    private Need need() {
        String venue = gateway.terms().name();
        if (ledger.history().restart().awaited().contains(venue)) {
            return Need.LIST;
        } else if (gateway.owesAnswer()) {
            return Need.ANSWER;
        }
        boolean killed =
                ledger.desk().venueKilled(venue) || ledger.desk().kills().contains(Kill.DESK);
        boolean trading = (gateway.childrenSent() > 0 || gateway.missedAnOrder()) && !killed;
        if (trading || gateway.mayHaveChildren()) {
            return Need.CHILDREN;
        }
        return gateway.loggedOn() || ledger.positions().contracts().isEmpty() ? Need.NONE : Need.NEWS;
    }
}
