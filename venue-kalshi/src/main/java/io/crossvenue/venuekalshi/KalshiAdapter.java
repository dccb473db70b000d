package io.crossvenue.venuekalshi;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.MarketList;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.SessionPace;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.platform.Address;
import io.crossvenue.venuekalshi.link.KalshiAccount;
import io.crossvenue.venuekalshi.markets.FeedFacts;
import io.crossvenue.venuekalshi.markets.KalshiFeed;
import io.crossvenue.venuekalshi.markets.MarketPages;
import io.crossvenue.venuekalshi.markets.RecentFees;
import io.crossvenue.venuekalshi.orders.KalshiOrderSession;
import io.crossvenue.venuekalshi.wire.SigningKey;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Kalshi's published REST and WebSocket protocol, for direct members. It has never been run against the venue itself. */
public final class KalshiAdapter implements VenueAdapter {
    private static final List<String> SETTINGS = List.of("keyId", "keyFile", "reads", "userStream");

    /** Kalshi throttles handshakes. */
    private static final SessionPace PACE =
            new SessionPace(Duration.ofMillis(250), Duration.ofSeconds(2), Duration.ofSeconds(1));

    /** A client id has up to 64 characters, of which a child's id takes 32, and the shard's number and two separators 6. */
    private static final int LOGON_NAME_MAX = 26;

    private final FeedFacts facts = new FeedFacts();
    private final RecentFees fees = new RecentFees();
    private volatile @Nullable SigningKey key;

    /** One that reads its key from the file that the configuration names. */
    public KalshiAdapter() {}

    public KalshiAdapter(SigningKey key) {
        this.key = key;
    }

    @Override
    public String name() {
        return "kalshi";
    }

    @Override
    public long sizeStepHundredths() {
        return 1;
    }

    @Override
    public Guarantees guarantees() {
        return KalshiOrderSession.GUARANTEES;
    }

    /** Two for each router's feed, and one for each shard's order session. */
    @Override
    public int routineReadsPerSec(int routers, int shards) {
        return 2 * routers + shards;
    }

    @Override
    public SessionPace pace() {
        return PACE;
    }

    @Override
    public void check(VenueAddress venue) {
        require(venue.orders() != null && venue.feed() != null, "orders and feed must both be given");
        venue.settings()
                .keySet()
                .forEach(name -> require(
                        SETTINGS.contains(name), "settings has the unknown key '" + name + "'; it takes " + SETTINGS));
        require(
                venue.settings().getOrDefault("keyId", "").matches("[!-~]+"),
                "settings.keyId must be the id of an API key");
        require(keyFile(venue).isAbsolute(), "settings.keyFile must be the absolute path of that key's PEM file");
        host(venue, "reads", venue.orders());
        host(venue, "userStream", venue.feed());
        key = KeyFile.readIfPresent(keyFile(venue)); // The machine that runs init need not have it.
    }

    @Override
    public void check(VenueTerms terms) {
        require(terms.sizeStep() == 1, "sizeStep must be 0.01, since Kalshi can fill any order in such pieces");
        require(
                terms.fee().rounding() == Rounding.CASH && terms.fee().roundToMicros() == 100,
                "fee must have roundTo: \"0.0001\" and rounding: cash, as Kalshi rounds for its direct members");
        require(
                terms.logonName().length() <= LOGON_NAME_MAX
                        && !terms.logonName().contains("."),
                "logonName may have " + LOGON_NAME_MAX
                        + " characters and no '.', since it goes into Kalshi's client ids");
    }

    @Override
    public OrderSession openOrders(VenueAccess venue, int shard, OrderSession.Listener listener) {
        return new KalshiOrderSession(account(venue), venue.logonName() + "-" + shard, facts, listener);
    }

    @Override
    public FeedSession openFeed(VenueAccess venue, FeedSession.Listener listener) {
        return new KalshiFeed(account(venue), facts, fees, listener);
    }

    @Override
    public void listMarkets(VenueAccess venue, Map<String, String> filters, MarketList list) {
        new MarketPages(account(venue), filters, list).read();
    }

    private KalshiAccount account(VenueAccess access) {
        VenueAddress venue = access.address();
        SigningKey known = key == null ? KeyFile.read(keyFile(venue)) : key;
        key = known;
        return new KalshiAccount(
                access,
                Objects.requireNonNull(venue.orders()),
                host(venue, "reads", venue.orders()),
                Objects.requireNonNull(venue.feed()),
                host(venue, "userStream", venue.feed()),
                venue.settings().getOrDefault("keyId", ""),
                known);
    }

    private static Path keyFile(VenueAddress venue) {
        return Path.of(venue.settings().getOrDefault("keyFile", ""));
    }

    private static Address host(VenueAddress venue, String setting, @Nullable Address otherwise) {
        String given = venue.settings().get(setting);
        return given == null ? Objects.requireNonNull(otherwise) : Address.parse(given);
    }

    private static void require(boolean holds, String complaint) {
        if (!holds) {
            throw new IllegalArgumentException(complaint);
        }
    }
}
