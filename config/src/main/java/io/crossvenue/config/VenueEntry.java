package io.crossvenue.config;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.SelfTrade;
import io.crossvenue.core.desk.SelfTradeScope;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Tls;
import io.crossvenue.router.RouterSettings;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A venue in the file. Its finality and fee have no defaults, because a wrong guess at either breaks a promise.
 *
 * @param tls by default, on if it has an authority, and otherwise as the cluster's
 * @param authority the certificate that signed the venue's; by default the cluster's own
 * @param jar where the adapter is, unless it is built in
 * @param sessions how many order sessions the desk's account may have at once, if the venue limits that
 * @param feedSessions the same for connections to the feed
 * @param passwordFile holds the password of its logons. The cluster's file does not, because clients read that too.
 */
public record VenueEntry(
        @Nullable Address orders,
        @Nullable Address feed,
        String finality,
        BigDecimal tick,
        FeeEntry fee,
        @Nullable Integer messagesPerSec,
        @Nullable Integer queriesPerSec,
        @Nullable Boolean tls,
        @Nullable String authority,
        @Nullable String selfTrade,
        @Nullable String selfTradeScope,
        @Nullable String adapter,
        @Nullable String jar,
        @Nullable Map<String, String> settings,
        @Nullable String logonName,
        @Nullable String passwordFile,
        @Nullable BigDecimal sizeStep,
        @Nullable Integer sessions,
        @Nullable Integer feedSessions) {
    private static final String DEFAULT_ADAPTER = "fix";
    private static final int UNLIMITED_PER_SEC = 1_000_000;

    public VenueEntry {
        Refusal.require(jar == null || adapter != null, "adapter is missing: name the one to take from the jar");
        // The built-in adapter's keys are checked here, where a complaint can name its line.
        if (adapter == null) {
            Values.required("orders", orders);
            Values.required("feed", feed);
        }
        Values.choice("finality", Values.required("finality", finality), Finality.class);
        tick = Objects.requireNonNullElse(tick, new BigDecimal("0.01"));
        Dollars.price("tick", tick);
        Values.required("fee", fee);
        handling(selfTrade);
        scope(selfTradeScope);
        step(sizeStep);
        Refusal.require(sessions == null || sessions >= 1, "sessions must be at least 1");
        Refusal.require(feedSessions == null || feedSessions >= 1, "feedSessions must be at least 1");
    }

    /** Refuses a cluster that would need more sessions than the desk's account has. */
    void requireSessions(int shards, int routers) {
        Refusal.require(
                sessions == null || shards <= sessions,
                "sessions is " + sessions + ", but each of the " + shards
                        + " shards needs an order session of its own. Next: ask the venue for " + shards
                        + ", or trade there from a cluster whose shards and maxShards are at most " + sessions);
        Refusal.require(
                feedSessions == null || routers <= feedSessions,
                "feedSessions is " + feedSessions + ", but each of the " + routers
                        + " routers reads the feed. Next: ask the venue for " + routers + ", or run fewer routers");
    }

    public VenueTerms terms(String name) {
        return new VenueTerms(
                        name,
                        Values.choice("finality", finality, Finality.class),
                        Dollars.price("tick", tick),
                        Objects.requireNonNullElse(messagesPerSec, UNLIMITED_PER_SEC),
                        Objects.requireNonNullElse(queriesPerSec, 0),
                        fee.schedule())
                .loggingOnAs(Objects.requireNonNullElse(logonName, VenueTerms.DEFAULT_LOGON_NAME))
                .withSizeStep(step(sizeStep))
                .checkedAsNew()
                .with(handling(selfTrade))
                .with(scope(selfTradeScope));
    }

    private static long step(@Nullable BigDecimal contracts) {
        long step = contracts == null ? Sizes.ONE : Sizes.parse("sizeStep", contracts);
        Sizes.checkStep(step);
        return step;
    }

    private static SelfTrade handling(@Nullable String word) {
        return word == null ? SelfTrade.CANCEL_NEW : Values.choice("selfTrade", word, SelfTrade.class);
    }

    private static SelfTradeScope scope(@Nullable String word) {
        return word == null ? SelfTradeScope.DESK : Values.choice("selfTradeScope", word, SelfTradeScope.class);
    }

    boolean secured(@Nullable Boolean everywhere) {
        if (tls != null) {
            return tls;
        }
        return authority != null
                || Objects.requireNonNullElse(everywhere, !addresses().allMatch(Values::loopback));
    }

    Stream<Address> addresses() {
        return Stream.of(orders, feed).filter(Objects::nonNull);
    }

    /** Loads the adapter, and refuses terms that it does not guarantee. */
    RouterSettings.VenueEndpoint endpoint(
            String name, Adapters adapters, @Nullable Path jarFile, @Nullable Tls secured, @Nullable String password) {
        VenueAdapter loaded = adapters.load(Objects.requireNonNullElse(adapter, DEFAULT_ADAPTER), jarFile);
        VenueAddress address =
                new VenueAddress(name, orders, feed, settings == null ? Map.of() : Map.copyOf(settings), password);
        loaded.check(address);
        VenueTerms terms = terms(name);
        loaded.check(terms);
        loaded.guarantees().require(terms.finality());
        Refusal.require(
                terms.sizeStep() % loaded.sizeStepHundredths() == 0,
                "sizeStep is finer than the " + Sizes.text(loaded.sizeStepHundredths())
                        + " that the venue's adapter can carry");
        loaded.guarantees().require(terms.selfTradeScope());
        if (selfTrade != null) {
            loaded.guarantees().require(terms.selfTrade());
        }
        return new RouterSettings.VenueEndpoint(terms, loaded, address, secured);
    }
}
