package io.crossvenue.core.desk;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the desk knows of a venue.
 *
 * @param tick in ten-thousandths of a dollar
 * @param queriesPerSec a tighter limit on queries alone, or 0
 * @param fee the oldest schedule that is kept; {@link #feeAt} gives the one in force
 * @param nextFee the first change announced after it, for {@code nextFeeFromMicros}
 * @param laterFees the other announced changes, earliest first
 * @param logonName what the venue knows this cluster by. It never changes, because a venue finds a child only in the
 *     session that sent it, and ends an old leader's connection only for a logon to the same session.
 * @param sizeStep every child's size and every fill's is a multiple of this many hundredths of a contract
 * @param retired it has left for good. Its row stays, so that its name stays taken.
 */
public record VenueTerms(
        String name,
        Finality finality,
        int tick,
        int messagesPerSec,
        int queriesPerSec,
        FeeSchedule fee,
        @Nullable FeeParts nextFee,
        long nextFeeFromMicros,
        List<AnnouncedFee> laterFees,
        SelfTrade selfTrade,
        String logonName,
        @Hundredths long sizeStep,
        SelfTradeScope selfTradeScope,
        boolean retired) {
    public static final String DEFAULT_LOGON_NAME = "CROSSVENUE";

    /** The old schedule stays in the checks for this long after a change, in case our clock runs ahead. */
    private static final long CHANGEOVER_MICROS = 60_000_000;

    /** A day. No child that takes is on its way for as long. */
    private static final long TAKER_LIFE_MICROS = 86_400_000_000L;

    /** A replaced schedule is forgotten only after a day, so that a wrong clock cannot drop the one in force. */
    private static final long KEEP_REPLACED_MICROS = 86_400_000_000L;

    private static final int ANNOUNCED_MAX = 32;

    public VenueTerms {
        laterFees = Objects.requireNonNullElse(laterFees, List.of());
        selfTrade = Objects.requireNonNullElse(selfTrade, SelfTrade.CANCEL_NEW);
        logonName = Objects.requireNonNullElse(logonName, DEFAULT_LOGON_NAME);
        sizeStep = sizeStep == 0 ? Sizes.ONE : sizeStep; // Releases up to 0.4.0 stored none.
        selfTradeScope = Objects.requireNonNullElse(selfTradeScope, SelfTradeScope.DESK);
    }

    public VenueTerms(
            String name, Finality finality, int tick, int messagesPerSec, int queriesPerSec, FeeSchedule fee) {
        this(
                name,
                finality,
                tick,
                messagesPerSec,
                queriesPerSec,
                fee,
                null,
                0,
                List.of(),
                SelfTrade.CANCEL_NEW,
                DEFAULT_LOGON_NAME,
                Sizes.ONE,
                SelfTradeScope.DESK,
                false);
    }

    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public VenueTerms checked() {
        Names.check("venue", name);
        Refusal.require(tick >= 1 && tick <= Dollars.ONE / 2, "tick must be from 0.0001 to 0.5");
        Sizes.checkStep(sizeStep);
        Refusal.require(messagesPerSec >= 1, "messagesPerSec must be at least 1");
        Refusal.require(queriesPerSec >= 0, "queriesPerSec must not be negative");
        Refusal.require(
                logonName.matches("[\\w.-]{1,32}"), "logonName must be 1 to 32 ASCII letters, digits, '.', '_' or '-'");
        return this;
    }

    /** The same, for a venue that is not yet in a desk, which checks its fees against its step from then on. */
    public VenueTerms checkedAsNew() {
        SizeSteps.check(name, checked(), ListingTerms.NONE, 0);
        return this;
    }

    public FeeSchedule feeAt(long wallMicros) {
        if (nextFee == null || wallMicros < nextFeeFromMicros) {
            return fee;
        }
        FeeSchedule inForce = nextFee.over(fee);
        for (int i = 0; i < laterFees.size() && wallMicros >= laterFees.get(i).fromMicros(); i++) {
            inForce = laterFees.get(i).fee().over(inForce);
        }
        return inForce;
    }

    /** The changes that start after this time, earliest first. */
    public List<AnnouncedFee> announcedAfter(long wallMicros) {
        return nextFee == null
                ? List.of()
                : Stream.concat(Stream.of(new AnnouncedFee(nextFee, nextFeeFromMicros)), laterFees.stream())
                        .filter(announced -> announced.fromMicros() > wallMicros)
                        .toList();
    }

    /** Every schedule under which a child that is open now could fill. */
    public List<FeeSchedule> possibleFees(long wallMicros) {
        return feesUntil(wallMicros, Long.MAX_VALUE);
    }

    /** The same for a child that never rests. */
    public List<FeeSchedule> takingFees(long wallMicros) {
        return feesUntil(wallMicros, wallMicros + TAKER_LIFE_MICROS);
    }

    private List<FeeSchedule> feesUntil(long wallMicros, long untilMicros) {
        if (nextFee == null) {
            return List.of(fee);
        }
        long earliest = wallMicros - CHANGEOVER_MICROS;
        List<FeeSchedule> fees = new ArrayList<>();
        fees.add(feeAt(earliest));
        announcedAfter(earliest).stream()
                .filter(announced -> announced.fromMicros() <= untilMicros)
                .forEach(announced -> fees.add(announced.fee().over(fees.get(fees.size() - 1))));
        return fees;
    }

    /** The times at which {@link #feeAt}, {@link #possibleFees} or {@link #takingFees} changes its answer. */
    public long[] feeChangesMicros() {
        return announcedAfter(Long.MIN_VALUE).stream()
                .flatMapToLong(each -> LongStream.of(
                        each.fromMicros() - TAKER_LIFE_MICROS,
                        each.fromMicros(),
                        each.fromMicros() + CHANGEOVER_MICROS))
                .toArray();
    }

    /** These terms with the same fees. */
    public VenueTerms with(Finality finality, int tick, int messagesPerSec, int queriesPerSec) {
        return edited(draft -> {
            draft.finality = finality;
            draft.tick = tick;
            draft.messagesPerSec = messagesPerSec;
            draft.queriesPerSec = queriesPerSec;
        });
    }

    public VenueTerms with(SelfTrade handling) {
        return edited(draft -> draft.selfTrade = handling);
    }

    public VenueTerms with(SelfTradeScope scope) {
        return edited(draft -> draft.selfTradeScope = scope);
    }

    public VenueTerms withSizeStep(long step) {
        return edited(draft -> draft.sizeStep = step);
    }

    public VenueTerms retiring() {
        return edited(draft -> draft.retired = true);
    }

    public VenueTerms loggingOnAs(String logon) {
        return edited(draft -> draft.logonName = logon);
    }

    /** See {@link DeskChange.SetFee}. */
    VenueTerms withOnlyFee(FeeSchedule next, long fromMicros, long wallMicros) {
        return fromMicros <= wallMicros
                ? withFees(next, List.of())
                : withFees(feeAt(wallMicros), List.of(new AnnouncedFee(FeeParts.all(next), fromMicros)));
    }

    /** See {@link DeskChange.AnnounceFee}. */
    VenueTerms withFee(FeeParts parts, long fromMicros, long wallMicros) {
        long oldest = wallMicros - KEEP_REPLACED_MICROS;
        NavigableMap<Long, FeeParts> byStart = new TreeMap<>(Map.of(oldest, FeeParts.NONE));
        announcedAfter(oldest).forEach(announced -> byStart.put(announced.fromMicros(), announced.fee()));
        boolean ownStart = fromMicros > Math.max(0, wallMicros - CHANGEOVER_MICROS) || byStart.containsKey(fromMicros);
        byStart.merge(ownStart ? fromMicros : byStart.floorKey(wallMicros), parts, FeeParts::then);
        FeeSchedule first = byStart.pollFirstEntry().getValue().over(feeAt(oldest));
        Refusal.require(
                byStart.size() <= ANNOUNCED_MAX,
                name + " may have " + ANNOUNCED_MAX + " announced schedules, counting those of the last day");
        return withFees(
                first,
                byStart.entrySet().stream()
                        .map(each -> new AnnouncedFee(each.getValue(), each.getKey()))
                        .toList());
    }

    /** See {@link DeskChange.WithdrawFee}. */
    VenueTerms withoutFee(long fromMicros, long wallMicros) {
        if (announcedAfter(wallMicros).stream().noneMatch(announced -> announced.fromMicros() == fromMicros)) {
            throw new Refusal(Refusal.Kind.NOT_FOUND, name + " has no schedule that is yet to start at that time");
        }
        return withFees(
                fee,
                announcedAfter(Long.MIN_VALUE).stream()
                        .filter(announced -> announced.fromMicros() != fromMicros)
                        .toList());
    }

    private VenueTerms withFees(FeeSchedule first, List<AnnouncedFee> announced) {
        return edited(draft -> {
            draft.fee = first;
            draft.announced = announced;
        });
    }

    private VenueTerms edited(Consumer<Draft> edit) {
        Draft draft = new Draft(this);
        edit.accept(draft);
        AnnouncedFee next = draft.announced.isEmpty() ? null : draft.announced.get(0);
        return new VenueTerms(
                name,
                draft.finality,
                draft.tick,
                draft.messagesPerSec,
                draft.queriesPerSec,
                draft.fee,
                next == null ? null : next.fee(),
                next == null ? 0 : next.fromMicros(),
                draft.announced.stream().skip(1).toList(),
                draft.selfTrade,
                draft.logonName,
                draft.sizeStep,
                draft.selfTradeScope,
                draft.retired);
    }

    /** The terms that can change. The record's own components are stored, so they cannot be regrouped. */
    private static final class Draft {
        Finality finality;
        int tick;
        int messagesPerSec;
        int queriesPerSec;
        FeeSchedule fee;
        List<AnnouncedFee> announced;
        SelfTrade selfTrade;
        SelfTradeScope selfTradeScope;
        String logonName;
        long sizeStep;
        boolean retired;

        Draft(VenueTerms old) {
            retired = old.retired;
            finality = old.finality;
            tick = old.tick;
            messagesPerSec = old.messagesPerSec;
            queriesPerSec = old.queriesPerSec;
            fee = old.fee;
            announced = old.announcedAfter(Long.MIN_VALUE);
            selfTrade = old.selfTrade;
            selfTradeScope = old.selfTradeScope;
            logonName = old.logonName;
            sizeStep = old.sizeStep;
        }
    }
}
