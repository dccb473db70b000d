package io.crossvenue.adapter;

import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;

/**
 * One logon for orders. It never reconnects: once any part of it fails it says {@code closed}, drops whatever it has
 * not written, and the router opens another. The router sends nothing before {@code loggedOn}.
 */
public interface OrderSession extends VenueConnection {

    /** Makes what was sent leave now, and not at the end of this turn of the loop. */
    default void flush() {}

    /** Also abandons a logon that is still under way. */
    void close();

    /** Closes, and first tells the venue why. */
    default void logOut(String why) {
        close();
    }

    /** What the router hears. Times are microseconds since the epoch, on the venue's clock. */
    interface Listener {
        void loggedOn(long venueMicros);

        void heartbeat(long venueMicros);

        /** Reports may be late, lost, repeated or out of order. A reject that is not known to be final is unclear. */
        void report(VenueReport report);

        /** The same as each in turn. It costs the router less, if they are about one child and arrived together. */
        default void reports(List<VenueReport> reports) {
            reports.forEach(this::report);
        }

        /**
         * The account's balance, in millionths of a dollar. A prefunded venue's adapter gives it after each logon, and then when it
         * changes or about once a second.
         *
         * @param freeMicros the cash, less what resting orders hold
         */
        default void balance(long cashMicros, long freeMicros) {}

        void statusPage(StatusPage page);

        void correctionPage(CorrectionPage page);

        /** The router asks for the page again. */
        void pageRefused(VenueReport.Trouble trouble);

        /** Called once, whichever end closed, and also if the logon fails. The router sets no time limit on a logon. */
        void closed(String why);
    }
}
