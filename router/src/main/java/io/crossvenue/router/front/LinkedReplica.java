package io.crossvenue.router.front;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.platform.LastHeard;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.MessageLink;
import io.crossvenue.router.call.Notice;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A replica as a front sees it, for as long as one link to it lasts. */
final class LinkedReplica {
    private static final int HELD_MAX = 10_000;

    /** It lags once it has been silent or behind at this many checks in a row. */
    private static final int LATE_CHECKS_MAX = 3;

    /** After lagging, it must keep up for this many checks before reads return to it, since moving streams costs too. */
    private static final int PROBATION_CHECKS = 20;

    /** A role that is older than this by the clock says nothing of the present. */
    private static final long ROLE_GOOD_FOR_NS = 15 * Notice.Role.EVERY_NS;

    final MessageLink<CallEnvelope> link;

    private final Deque<Notice> held = new ArrayDeque<>();
    private final LastHeard lastRole;
    private Notice.Role role;
    private boolean heard = true;
    private int lateChecks;
    private int probation;

    LinkedReplica(Loop loop, MessageLink<CallEnvelope> link, Notice.Role role) {
        lastRole = new LastHeard(loop);
        this.link = link;
        this.role = role;
    }

    Notice.Role role() {
        return role;
    }

    void announced(Notice.Role newer) {
        role = newer;
        lastRole.heard();
        heard = true;
    }

    /** @param due a version that another replica had a while ago */
    void check(long due) {
        lateChecks = heard && role.version() >= due ? 0 : lateChecks + 1;
        probation = lateChecks >= LATE_CHECKS_MAX ? PROBATION_CHECKS : Math.max(0, probation - 1);
        heard = false;
        lastRole.tick();
    }

    /** Of a leader: whether it has spoken lately, and was then hearing a majority. */
    boolean hasMajority() {
        return lastRole.isWithin(ROLE_GOOD_FOR_NS) && !role.status().lacksMajority();
    }

    boolean recovering() {
        return role.status().role().equals("recovering");
    }

    /** Whether reads may stay here. An election does not move them. */
    boolean keepsUp() {
        return lateChecks < LATE_CHECKS_MAX && !recovering();
    }

    /** Whether reads may move here. */
    boolean ready() {
        return keepsUp() && role.status().ready();
    }

    boolean onProbation() {
        return probation > 0;
    }

    /** Whether it has a desk that the front has yet to hear of. */
    boolean ahead(Desk desk) {
        return !desk.past().supersedes(role.desk());
    }

    boolean holdsNothing() {
        return held.isEmpty();
    }

    void hold(Notice notice) {
        if (held.size() < HELD_MAX) {
            held.add(notice);
        } else {
            link.close(); // Streams resume from their cursors, and calls are sent again.
        }
    }

    /** The oldest notice that was held back, if the front has caught up. */
    @Nullable
    Notice release(Desk desk) {
        return held.isEmpty() || ahead(desk) ? null : held.removeFirst();
    }

    void abandon(long id) {
        link.send(new CallEnvelope(id, "", DeskVersion.NONE, new Call.Abandon()));
    }
}
