package io.crossvenue.venue.gateway;

import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.Tag;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.DelayLine;
import io.crossvenue.venue.runtime.VenueBranch;
import io.crossvenue.venuefix.orders.Dialect;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The desk's sessions, and who may log on to them. */
public final class Sessions {
    private static final int SESSIONS_MAX = 4096;
    private static final long OLD_CONNECTION_WINS_NS = TimeUnit.SECONDS.toNanos(2);

    private final Context context;
    private final Map<String, DeskSession> byName = new HashMap<>();

    public Sessions(Context context) {
        this.context = context;
    }

    /** Returns the session that the connection has joined, or refuses the logon. */
    @Nullable
    DeskSession logOn(OrderLink link, FixFields logon) {
        String name = logon.text(Tag.SENDER_COMP_ID);
        OrderLink old = context.ordered() ? current(name) : null;
        String objection = objection(name, logon, old);
        if (objection != null) {
            context.host().count(VenueBranch.LOGON_REFUSED);
            link.fix.logout(objection);
            return null;
        }
        if (old != null) {
            context.host().count(VenueBranch.CONNECTION_REPLACED);
            old.fix.logout("replaced by a newer logon");
        }
        DeskSession session = byName.computeIfAbsent(
                name, unused -> new DeskSession(name, new DelayLine(context.loop(), context.ordered())));
        session.add(link);
        return session;
    }

    @Nullable
    OrderLink current(String name) {
        DeskSession session = byName.get(name);
        return session == null ? null : session.current();
    }

    private @Nullable String objection(String name, FixFields logon, @Nullable OrderLink old) {
        if (context.inForce().has(VenueEvent.Cut.class)) {
            return "the venue is unavailable";
        }
        if (!logon.text(Tag.TARGET_COMP_ID).equals(context.config().name())) {
            return "this venue is " + context.config().name() + ", not " + logon.text(Tag.TARGET_COMP_ID);
        }
        if (!Dialect.speaks(logon)) {
            return "DefaultApplVerID (1137) must be 9";
        }
        String password = context.settings().password();
        if (password != null
                && !(logon.has(Tag.PASSWORD) && logon.text(Tag.PASSWORD).equals(password))) {
            return "wrong password";
        }
        if (byName.size() == SESSIONS_MAX && !byName.containsKey(name)) {
            return "too many sessions";
        }
        Integer most = context.settings().sessions();
        if (most != null && current(name) == null && connectedCount() >= most) {
            return "the account already has " + most + " of " + most + " order sessions";
        }
        boolean oldWins = context.settings().secondLogon() == VenueSettings.SecondLogon.REFUSED;
        return old != null && oldWins && old.fix.silentNs() < OLD_CONNECTION_WINS_NS ? "already logged on" : null;
    }

    private long connectedCount() {
        return byName.values().stream()
                .filter(session -> session.current() != null)
                .count();
    }
}
