package io.crossvenue.venue.gateway;

import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.engine.EngineReport;
import io.crossvenue.venue.runtime.Context;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What happens to a reply between the engine and a connection: it may be late, lost or repeated. */
final class ReplyPath {
    private final Context context;
    private final Sessions sessions;
    private final ReplyFaults faults;

    ReplyPath(Context context, Sessions sessions, ReplyFaults faults) {
        this.faults = faults;
        this.context = context;
        this.sessions = sessions;
    }

    /** A report that no request asked for goes to the current connection of the child's session. */
    void unasked(VenueChild child, EngineReport report) {
        faults.unlessLost(
                Fault.LOST_REPORT, Fault.LATE_REPORT, child.id(), () -> report(null, child.session(), report));
    }

    void toArrival(OrderLink asker, VenueChild child, List<EngineReport> reports) {
        faults.unlessLost(
                Fault.LOST_ACK,
                Fault.LATE_ACK,
                child.id(),
                () -> reports.forEach(report -> report(asker, child.session(), report)));
    }

    void toCancel(OrderLink asker, String session, EngineReport report) {
        faults.unlessLost(
                Fault.LOST_REPORT, Fault.LATE_REPORT, report.reply().id(), () -> report(asker, session, report));
    }

    /** An answer dies with the connection that asked. */
    void toQuery(OrderLink asker, List<EngineReport> pages) {
        faults.unlessLost(
                Fault.LOST_ANSWER, Fault.LATE_ANSWER, pages.get(0).reply().id(), () -> pages.forEach(asker::answer));
    }

    private void report(@Nullable OrderLink asker, String session, EngineReport report) {
        send(asker, session, report);
        if (context.strikes(Fault.REPEATED_REPORT)) {
            context.late(() -> send(asker, session, report));
        }
    }

    private void send(@Nullable OrderLink asker, String session, EngineReport report) {
        OrderLink link = asker != null && asker.fix.isOpen() ? asker : sessions.current(session);
        if (link != null) {
            link.report(report);
        }
    }
}
