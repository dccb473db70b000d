package io.crossvenue.core.venue;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.SelfTrade;
import io.crossvenue.core.desk.SelfTradeScope;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The most that a router may rely on at a venue. The desk's terms for the venue choose within it, and the router relies
 * on nothing that is missing here, whatever they say.
 *
 * @param finalities those that the venue can keep. {@link Finality#NONE} promises nothing, so it is always allowed.
 * @param selfTrades the ways in which it can keep two of the desk's orders from trading
 * @param listsOrders it answers {@link VenueConnection#list}
 * @param reportsBusts it answers {@link VenueConnection#corrections}
 * @param expiryStepMicros it ends an order at its {@link VenueOrder#expireMicros}, which must be a multiple of this: 1
 *     for any time, up to 1,000,000 for whole seconds. With 0 it is sent no expiry.
 * @param claims what the methods that begin with {@code with} have added
 */
public record Guarantees(
        Set<Finality> finalities,
        Set<SelfTrade> selfTrades,
        boolean listsOrders,
        boolean reportsBusts,
        long expiryStepMicros,
        Set<Ability> claims) {

    public static final long EXPIRY_STEP_MAX_MICROS = 1_000_000;
    /** All but what an adapter has to claim by one of the methods that begin with {@code with}. */
    public static final Guarantees ALL =
            new Guarantees(Set.of(Finality.values()), Set.of(SelfTrade.values()), true, true);

    public static final Guarantees NONE = new Guarantees(Set.of(), Set.of(), false, false);

    public Guarantees {
        if (expiryStepMicros < 0 || expiryStepMicros > EXPIRY_STEP_MAX_MICROS) {
            throw new IllegalArgumentException("expiryStepMicros must be from 0 to " + EXPIRY_STEP_MAX_MICROS);
        }
    }

    /** What only some venues can do. The method of the same name says what each means. */
    public enum Ability {
        REDUCES,
        EXPIRES_IMMEDIATE,
        LISTS_TOTALS,
        LISTS_FILLS,
        LISTS_BY_CREATION,
        LISTS_ALL_SHARDS,
        TELLS_ACCOUNTS_APART
    }

    /** For a venue that takes no expiry and has no {@link Ability}. */
    public Guarantees(Set<Finality> finalities, Set<SelfTrade> selfTrades, boolean listsOrders, boolean reportsBusts) {
        this(finalities, selfTrades, listsOrders, reportsBusts, 0, Set.of());
    }

    public Guarantees withExpiry(long stepMicros) {
        return new Guarantees(finalities, selfTrades, listsOrders, reportsBusts, stepMicros, claims);
    }

    /** It counts only together with {@link #withExpiry}. */
    public Guarantees withImmediateExpiry(boolean kept) {
        return with(Ability.EXPIRES_IMMEDIATE, kept);
    }

    /** Whether an immediate child has an expiry too, and trades nothing if it arrives after that. */
    public boolean expiresImmediate() {
        return claims.contains(Ability.EXPIRES_IMMEDIATE);
    }

    public Guarantees withReduce(boolean keepsPlace) {
        return with(Ability.REDUCES, keepsPlace);
    }

    /** Whether the venue carries out {@link VenueConnection#reduce}. */
    public boolean reduces() {
        return claims.contains(Ability.REDUCES);
    }

    /** It counts only for a venue that lists its orders. */
    public Guarantees withListedTotals(boolean whole) {
        return with(Ability.LISTS_TOTALS, whole);
    }

    /** Whether a list gives a child that has ended with its whole filled size, so that the rest is free with no query. */
    public boolean listsTotals() {
        return listsOrders && claims.contains(Ability.LISTS_TOTALS);
    }

    /** It counts only for a venue that lists its orders. */
    public Guarantees withListedFills(boolean listed) {
        return with(Ability.LISTS_FILLS, listed);
    }

    /** Whether the venue answers {@link VenueConnection#listFills}. */
    public boolean listsFills() {
        return listsOrders && claims.contains(Ability.LISTS_FILLS);
    }

    /** For a venue whose lists have the ended children that were made since the time, and not those that ended since. */
    public Guarantees withListsByCreation(boolean byCreation) {
        return with(Ability.LISTS_BY_CREATION, byCreation);
    }

    public boolean listsByCreation() {
        return claims.contains(Ability.LISTS_BY_CREATION);
    }

    /** For a venue whose lists cover the whole account. Each page then gives the ids of other shards' children too. */
    public Guarantees withListsOfAllShards(boolean all) {
        return with(Ability.LISTS_ALL_SHARDS, all);
    }

    public boolean listsAllShards() {
        return listsOrders && claims.contains(Ability.LISTS_ALL_SHARDS);
    }

    /** It counts only together with one of the {@link #selfTrades}. */
    public Guarantees withAccountsApart(boolean apart) {
        return with(Ability.TELLS_ACCOUNTS_APART, apart);
    }

    /** Whether two children trade with each other if, and only if, each has a {@link VenueOrder#account} and the two differ. */
    public boolean tellsAccountsApart() {
        return !selfTrades.isEmpty() && claims.contains(Ability.TELLS_ACCOUNTS_APART);
    }

    private Guarantees with(Ability ability, boolean claimed) {
        Set<Ability> changed = EnumSet.of(ability);
        changed.addAll(claims);
        if (!claimed) {
            changed.remove(ability);
        }
        return new Guarantees(
                finalities,
                selfTrades,
                listsOrders,
                reportsBusts,
                expiryStepMicros,
                Collections.unmodifiableSet(changed));
    }

    public boolean keeps(Finality finality) {
        return finality == Finality.NONE || finalities.contains(finality);
    }

    /** Refuses a finality that an operator has chosen and the adapter does not offer. */
    public void require(Finality finality) {
        require(
                "finality",
                finality,
                Stream.of(Finality.values()).filter(this::keeps).toList());
    }

    /** The same for a way of handling self-trades. */
    public void require(SelfTrade selfTrade) {
        require("selfTrade", selfTrade, selfTrades.stream().sorted().toList());
    }

    /** The same for whose orders the venue keeps apart. */
    public void require(SelfTradeScope scope) {
        require(
                "selfTradeScope",
                scope,
                tellsAccountsApart() ? List.of(SelfTradeScope.values()) : List.of(SelfTradeScope.DESK));
    }

    private static void require(String key, Enum<?> chosen, List<? extends Enum<?>> offered) {
        Refusal.require(
                offered.contains(chosen),
                "the venue's adapter does not guarantee the " + key + " " + word(chosen) + "; it offers "
                        + offered.stream().map(Guarantees::word).toList());
    }

    private static String word(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** For a venue that takes no request for a list, of orders or of corrections. */
    public Guarantees withoutLists() {
        return new Guarantees(finalities, selfTrades, false, false, expiryStepMicros, claims);
    }
}
