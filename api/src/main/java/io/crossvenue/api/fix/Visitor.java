package io.crossvenue.api.fix;

import io.crossvenue.api.Lane;
import io.crossvenue.api.fix.request.Request;
import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.api.fix.session.Logon;
import io.crossvenue.api.fix.session.Session;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.platform.Host;
import io.crossvenue.router.config.Keys;
import io.crossvenue.router.front.Front;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection, and whose key it showed. Nothing that the other end wrote is logged, so no key can be. */
final class Visitor implements Session.Application {
    private static final Logger LOG = LoggerFactory.getLogger(Visitor.class);

    private final Host host;
    private final Front front;
    private final Census census;
    private final String id;
    private final Consumer<Visitor> left;
    private final Session session;
    private final Tasks tasks;
    private String trader = "";
    private String keyHash = "";
    private @Nullable Trading trading;

    Visitor(Host host, Lane lane, Census census, String id, Consumer<Visitor> left) {
        this.host = host;
        this.front = lane.front();
        this.census = census;
        this.id = id;
        this.left = left;
        session = new Session(lane.loop(), this);
        tasks = new Tasks(host, lane.loop(), session);
    }

    Session session() {
        return session;
    }

    @Override
    public void logon(Logon logon) {
        String hash = Keys.hash(logon.key());
        Trader known = front.desk().traderWithKeyHash(hash);
        Refusal.require(known != null || front.ready(), "this router is not ready; try another");
        if (known == null || !known.name().equals(logon.trader())) {
            throw new Refusal(
                    Refusal.Kind.NOT_ALLOWED,
                    "Password(554) is not a key of the trader named in Username(553), or else in SenderCompID(49)");
        }
        census.addSession(known.name());
        trader = known.name();
        keyHash = hash;
        trading = new Trading(tasks, front, known, logon.cursor(), id);
        LOG.debug("{} logged on over FIX", trader);
    }

    @Override
    public void logonRefused(String why) {
        host.count(FixEvent.LOGON_REFUSED);
        LOG.debug("A FIX logon was refused: {}", why);
    }

    @Override
    public void message(Inbound message) {
        Request request = Request.read(message);
        Trading loggedOn = trading;
        if (loggedOn != null) {
            tasks.run(() -> loggedOn.handle(request));
        }
    }

    void checkKey() {
        Trader holder = front.desk().traderWithKeyHash(keyHash);
        if (trading != null
                && session.active()
                && (holder == null || !holder.name().equals(trader))) {
            host.count(FixEvent.KEY_REVOKED);
            session.end("the key has been revoked");
        }
    }

    @Override
    public void closed(String why) {
        if (trading != null) {
            trading.close();
        }
        if (!trader.isEmpty()) {
            census.removeSession(trader);
            LOG.debug("A FIX session of {} ended: {}", trader, why);
        }
        left.accept(this);
    }
}
