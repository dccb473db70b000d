package io.crossvenue.lab.sim;

import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.random.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * Draws the ways in which real venues and markets are harder than a scenario's, as settings and events of that scenario.
 * Each kind has a random stream of its own, so a seed that does not draw it runs as it would if the kind did not exist.
 */
final class Hardships {
    enum Kind {
        FEED_AHEAD_OF_REPORTS(0.12),
        OFFERS_THAT_CANNOT_BE_TRADED(0.12),
        FAR_VENUES_IN_A_RUNNING_MARKET(0.08),
        TIGHT_LIMITS_BESIDE_A_STANDING_BOOK(0.04),
        CANCEL_ON_DISCONNECT(0.04),
        CANCEL_BY_HAND(0.08),
        FRACTIONS(0.2),
        KALSHI(0.05),
        CLOSES_AMONG_BUSTS(0.06),
        CLOSES_AMONG_MIXED_STEPS(0.04),
        MANY_CHILDREN(0.02),
        CHILDREN_LEFT_TO_AN_OPERATOR(0.04),
        LITTLE_CASH_AND_LOST_ACKS(0.04),
        ICEBERGS(0.03),
        SLICES(0.03),
        STOPS(0.03),
        STOPS_THROUGH_TAKEOVERS(0.03),
        WORKED_ORDERS_AMONG_BUSTS(0.05),
        LOSS_LIMIT(0.1),
        BROKERS(0.2),
        ORDERS_IN_DOLLARS(0.2);

        private final double shareOfSeeds;

        Kind(double shareOfSeeds) {
            this.shareOfSeeds = shareOfSeeds;
        }

        RandomGenerator drawsOf(long seed) {
            return Streams.of(seed, "draw-" + name());
        }

        boolean isDrawnBy(long seed) {
            return drawsOf(seed).nextDouble() < shareOfSeeds;
        }
    }

    /** In place of the fee that a seed draws for a listing elsewhere, which Kalshi's protocol cannot state. */
    static final String KALSHI_LISTING_FEE =
            "{taker: {quadratic: '0.14'}, maker: {quadratic: '0.035'}, roundTo: '0.0001', rounding: cash}";

    private final Scenario base;
    private final RandomGenerator random;
    private final List<String> sets;
    private final List<String> events;

    private Hardships(Scenario base, RandomGenerator random, List<String> sets, List<String> events) {
        this.base = base;
        this.random = random;
        this.sets = sets;
        this.events = events;
    }

    /** Adds to the seed's {@code --set} assignments, and to its events, which are in YAML. */
    static void draw(Scenario base, long seed, List<String> sets, List<String> events) {
        for (Kind kind : Kind.values()) {
            RandomGenerator random = kind.drawsOf(seed);
            if (random.nextDouble() < kind.shareOfSeeds) {
                new Hardships(base, random, sets, events).add(kind);
            }
        }
        if (CoarserStep.isDrawnBy(seed)) {
            base.venues().forEach((venue, settings) -> {
                String key = "venues." + venue + ".";
                if (settings.protocol() != VenueSettings.Protocol.KALSHI && !sets.contains(key + "protocol=kalshi")) {
                    sets.removeIf(each -> each.startsWith(key + "fee.") || each.startsWith(key + "listings.C0.fee"));
                    sets.add(key + "fee=" + CoarserStep.EXACT_FEE);
                }
            });
        }
    }

    static boolean speaksKalshi(long seed) {
        return Kind.KALSHI.isDrawnBy(seed);
    }

    private void add(Kind kind) {
        switch (kind) {
            case FEED_AHEAD_OF_REPORTS -> someVenues().forEach(this::lagReports);
            case OFFERS_THAT_CANNOT_BE_TRADED -> showPhantoms();
            case FAR_VENUES_IN_A_RUNNING_MARKET -> runPrices();
            case TIGHT_LIMITS_BESIDE_A_STANDING_BOOK -> tightenLimits();
            case CANCEL_ON_DISCONNECT -> disconnect();
            case CANCEL_BY_HAND -> cancelByHand();
            case KALSHI -> speakKalshi(anyVenue());
            case FRACTIONS -> someVenues().forEach(this::fillFractions);
            case CLOSES_AMONG_BUSTS -> bustUnderRestingOrders();
            case CLOSES_AMONG_MIXED_STEPS -> mixSteps();
            case BROKERS -> {
                sets.add("orders.accounts=" + base.traders() * pick(1, 2, 5, 1_000));
                if (random.nextDouble() < 0.75) {
                    someVenues().forEach(venue -> sets.add("venues." + venue + ".selfTradeScope=account"));
                }
            }
            case ORDERS_IN_DOLLARS -> sets.add("orders.amountShare=" + pick(0.3, 1.0));
            case MANY_CHILDREN -> workThinBooks();
            case CHILDREN_LEFT_TO_AN_OPERATOR -> loseChildrenForGood(anyVenue());
            case LITTLE_CASH_AND_LOST_ACKS -> someVenues().forEach(this::prefund);
            case LOSS_LIMIT -> sets.add("limits.dailyLoss=" + pick("'20'", "'150'", "'500'"));
            case ICEBERGS -> work("icebergShare");
            case SLICES -> work("slicedShare");
            case STOPS -> work("stopShare");
            case STOPS_THROUGH_TAKEOVERS -> restBesideStops();
            case WORKED_ORDERS_AMONG_BUSTS -> {
                work("icebergShare", "slicedShare", "stopShare");
                sets.add("faults.bust=" + pick(0.02, 0.2));
            }
        }
    }

    /** Two traders hold everything, in fractions on one venue at least. {@link TraderHabits} and {@link CoarserStep} do the rest. */
    private void mixSteps() {
        sets.add("traders=2");
        sets.add("orders.size=" + pick("{median: 5, p99: 50}", "{median: 300, p99: 3000}"));
        String whole = anyVenue();
        base.venueNames().stream()
                .filter(venue -> !venue.equals(whole))
                .limit(random.nextInt(1, 4))
                .forEach(this::fillFractions);
    }

    /** Orders live for several slices. {@link TraderHabits} amends them, and makes some of them closes. */
    private void work(String... shares) {
        sets.add("orders.gtdLifeMs=[1500, 6000]");
        for (String share : shares) {
            sets.add("orders." + share + "=" + pick(0.4, 0.8));
        }
    }

    /**
     * The desk's children are as small as other firms' levels, in books that are often empty, so that either can pass for
     * the other on a slow feed. {@link FaultInjector} hands the shards over again and again.
     */
    private void restBesideStops() {
        sets.add("orders.stopShare=0.5");
        sets.add("orders.iocShare=0.1");
        sets.add("orders.perSec=" + 3 * usualPerSec());
        sets.add("orders.size={median: 1, p99: 2}");
        sets.add("orders.gtdLifeMs=[200, 4000]");
        sets.add("market.topSize=1");
        sets.add("market.levels=" + pick(1, 2));
        sets.add("market.refillMs=" + pick(1_000, 60_000, 60_000));
        sets.add("market.movesPerSec=0");
        sets.add("market.rivalTakesPerSec=100");
        sets.add("market.updatesPerSec=20");
        int lagMs = pick(50, 250);
        base.venueNames().forEach(venue -> set(venue, "feedLagMs", lagMs));
    }

    /** A few large orders take each small refill. */
    private void workThinBooks() {
        sets.add("market.topSize=" + pick(3, 20));
        sets.add("market.refillMs=" + pick(10, 50));
        sets.add("orders.workForMs=" + pick(2_000, 5_000));
        event(
                anyTime() / 2,
                "do: burst, contract: %s, orders: %d, withinMs: 500, side: %s, size: {median: 100000, p99: 200000}, reach: ['0.03', '0.10']",
                busyContract(),
                pick(1, 4),
                pick("buy", "sell", "both"));
    }

    /** {@link HastyOperator} settles them. Some have filled, and some arrive afterwards. */
    private void loseChildrenForGood(String venue) {
        set(venue, "finality", "none");
        for (String fault : List.of("lostOrder", "lateOrder", "lostAck", "lostAnswer")) {
            set(venue, "faults." + fault, pick(0.05, 0.2));
        }
    }

    private void prefund(String venue) {
        set(venue, "cash", pick("'50'", "'500'", "'5000'"));
        set(venue, "faults.lostAck", pick(0.1, 0.3));
        set(venue, "faults.lostOrder", pick(0.0, 0.1));
    }

    /**
     * Two traders hold everything, orders rest for seconds, and a bust comes late enough to take away a position that one of
     * them was closing. {@link TraderHabits} makes most of those orders reduce-only.
     */
    private void bustUnderRestingOrders() {
        sets.add("traders=2");
        sets.add("orders.gtdLifeMs=[2000, 8000]");
        sets.add("orders.gtdReach=" + pick("['-0.02', '0.01']", "['-0.04', '-0.01']"));
        sets.add("faults.bust=" + pick(0.1, 0.25, 0.5));
        sets.add("faults.lateMs=[1, " + pick(500, 1_500, 3_000) + "]");
    }

    private void lagReports(String venue) {
        set(venue, "reportLagMs", pick(5, 30, 60, 150));
    }

    private void fillFractions(String venue) {
        set(venue, "sizeStep", "'0.01'");
        set(venue, "fee.roundTo", pick("'0.0001'", "'0.000001'"));
        set(venue, "fee.rounding", pick("cash", "cash", "up", "half-even"));
    }

    private void speakKalshi(String venue) {
        set(venue, "protocol", "kalshi");
        if (sets.removeIf(each -> each.startsWith("venues." + venue + ".listings.C0.fee"))) {
            set(venue, "listings.C0.fee", KALSHI_LISTING_FEE);
        }
    }

    private void showPhantoms() {
        String venue = anyVenue();
        if (random.nextBoolean()) {
            lagReports(venue);
        }
        for (int left = random.nextInt(1, 9); left > 0; left--) {
            event(
                    anyTime(),
                    "do: phantom, venue: %s, contract: %s, side: %s, size: %d, forSec: %s",
                    random.nextBoolean() ? venue : anyVenue(),
                    busyContract(),
                    pick("buy", "sell"),
                    pick(1, 100, 5_000),
                    pick(0.3, 2.0, 8.0));
        }
    }

    /** News moves every price a cent at a time, while the desk chases it. */
    private void runPrices() {
        for (String venue : someVenues()) {
            int medianMs = pick(20, 45, 70);
            set(venue, "latencyMs", "{median: " + medianMs + ", p99: " + medianMs * 3 / 2 + "}");
            set(venue, "feedLagMs", medianMs * 4 / 3);
        }
        if (random.nextBoolean()) {
            sets.add("orders.workForMs=400");
        }
        boolean up = random.nextBoolean();
        int gapMs = pick(125, 250);
        int steps = random.nextInt(4, 17);
        double fromSec = anyTime() / 2;
        for (int step = 0; step < steps; step++) {
            event(
                    fromSec + step * gapMs / 1e3,
                    "do: jump, contracts: %d, by: '%s'",
                    base.contracts(),
                    up ? "0.01" : "-0.01");
        }
        event(
                fromSec,
                "do: burst, contract: C0, orders: %d, withinMs: %d, side: %s, iocShare: 1, reach: ['0.01', '0.06']",
                pick(10, 60),
                steps * gapMs,
                up ? "buy" : "sell");
    }

    private void tightenLimits() {
        stand();
        base.venueNames().forEach(venue -> {
            set(venue, "messagesPerSec", pick(2, 3, 5) * usualPerSec());
            if (random.nextBoolean()) {
                set(venue, "queriesPerSec", usualPerSec() / 2);
            }
        });
    }

    private void disconnect() {
        stand();
        for (String venue : someVenues()) {
            set(venue, "cancelOnDisconnect", true);
            if (random.nextBoolean()) {
                set(venue, "queriesPerSec", usualPerSec() / 2);
            }
            event(anyTime(), "do: venueCut, venue: %s, forSec: %s", venue, pick(0.01, 0.5));
        }
    }

    private void cancelByHand() {
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            event(anyTime(), "do: cancelByHand, venue: %s", anyVenue());
        }
    }

    /** A book of five or fifteen seconds' orders, far from the market, which is cancelled when the time is over. */
    private void stand() {
        if (base.standing() == null) {
            sets.add("standing={orders: " + pick(5, 15) * usualPerSec()
                    + ", skew: 0.8, reach: ['-0.20', '-0.05'], lifeSec: 300}");
        }
    }

    private long usualPerSec() {
        return Math.max(30, Math.round(base.orders().perSec()));
    }

    private void set(String venue, String key, Object value) {
        sets.add("venues." + venue + "." + key + "=" + value);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void event(double atSec, String keys, Object... values) {
        events.add(String.format(Locale.ROOT, "{atSec: %.3f, %s}", atSec, String.format(Locale.ROOT, keys, values)));
    }

    private double anyTime() {
        return random.nextDouble() * base.durationSec();
    }

    private String busyContract() {
        return Scenario.contractName(random.nextInt(Math.min(3, base.contracts())));
    }

    private String anyVenue() {
        return base.venueNames().get(random.nextInt(base.venues().size()));
    }

    /** One at least. */
    private List<String> someVenues() {
        List<String> some = new ArrayList<>(base.venueNames());
        String kept = anyVenue();
        some.removeIf(venue -> !venue.equals(kept) && random.nextBoolean());
        return some;
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
