package io.crossvenue.core.format;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.MessageNumber;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Terms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary forms of what a trader asks for, and of the market that the request met. They are stored. */
public final class RequestFormat {
    // The bits of the options' flags. They are written as a number, so the first seven take one byte.
    private static final int POST_ONLY = 1;
    private static final int PAY_FOR_SPEED = 2;
    private static final int REDUCE_ONLY = 4;
    private static final int LEASE = 8;
    private static final int FIX_LOGON = 16;
    private static final int FIX_FIRST_SENT = 32;
    private static final int FIX_NUMBER = 64;
    private static final int EXTRA = 128;

    private RequestFormat() {}

    public static void key(ByteWriter out, OrderKey key) {
        out.text(key.trader()).text(key.contract()).text(key.clientOrderId());
    }

    public static OrderKey key(ByteReader in) {
        return new OrderKey(in.name(), in.name(), in.text());
    }

    public static void terms(ByteWriter out, Terms terms) {
        out.code(StoredCodes.SIDE.of(terms.side())).code(StoredCodes.OUTCOME.of(terms.outcome()));
        out.size(terms.size()).number(terms.limit());
        out.code(StoredCodes.TIME_IN_FORCE.of(terms.timeInForce())).number(terms.expireAtMicros());
        out.optional(terms.options().equals(OrderOptions.NONE) ? null : terms.options(), RequestFormat::options);
    }

    public static Terms terms(ByteReader in) {
        return new Terms(
                StoredCodes.SIDE.read(in),
                StoredCodes.OUTCOME.read(in),
                in.size(),
                in.intNumber(),
                StoredCodes.TIME_IN_FORCE.read(in),
                in.number(),
                in.flag() ? options(in) : OrderOptions.NONE);
    }

    public static void amendment(ByteWriter out, Amendment amendment) {
        out.text(amendment.id())
                .size(amendment.size())
                .number(amendment.limit())
                .flag(amendment.setsLimit());
    }

    public static Amendment amendment(ByteReader in) {
        return new Amendment(in.text(), in.size(), in.intNumber(), in.flag());
    }

    public static void date(ByteWriter out, ChangeDate date) {
        out.number(date.earliestMicros()).signed(date.latestMicros() - date.earliestMicros());
        out.signed(date.source()).number(date.sequence());
    }

    public static ChangeDate date(ByteReader in) {
        long earliestMicros = in.number();
        return new ChangeDate(earliestMicros, earliestMicros + in.signed(), in.signed(), in.number());
    }

    public static void arrival(ByteWriter out, Arrival arrival) {
        out.block(PackedList.bytesOf(arrival.seen(), RequestFormat::level));
        out.text(arrival.bestVenue()).size(arrival.bestSize()).signed(arrival.bestSurplusMicros());
        out.block(PackedList.bytesOf(arrival.notTaken(), RequestFormat::passedOver));
        out.signed(arrival.steppingAsideMicros());
    }

    public static Arrival arrival(ByteReader in) {
        return new Arrival(
                PackedList.of(in.block(), RequestFormat::level),
                in.name(),
                in.size(),
                in.signed(),
                PackedList.of(in.block(), RequestFormat::passedOver),
                in.signed());
    }

    /** An equal arrival whose levels stay bytes until they are read. It takes a third of the memory. */
    public static Arrival packed(Arrival arrival) {
        return arrival.seen() instanceof PackedList
                ? arrival
                : new Arrival(
                        PackedList.of(arrival.seen(), RequestFormat::level, RequestFormat::level),
                        arrival.bestVenue(),
                        arrival.bestSize(),
                        arrival.bestSurplusMicros(),
                        PackedList.of(arrival.notTaken(), RequestFormat::passedOver, RequestFormat::passedOver),
                        arrival.steppingAsideMicros());
    }

    private static void options(ByteWriter out, OrderOptions options) {
        Integer payForSpeed = options.payForSpeed();
        FixOrigin fix = options.fix();
        FixOrigin.SessionLogon logon = fix == null ? null : fix.enteredBy();
        long firstSentMicros = fix == null ? 0 : fix.firstSentMicros();
        MessageNumber number = fix == null ? null : fix.number();
        boolean hasExtra = !options.extra().equals(ExtraTerms.NONE);
        out.signed(options.workForMillis()).list(options.venues(), ByteWriter::text);
        out.number((options.postOnly() ? POST_ONLY : 0)
                | (payForSpeed == null ? 0 : PAY_FOR_SPEED)
                | (options.reduceOnly() ? REDUCE_ONLY : 0)
                | (options.lease().isEmpty() ? 0 : LEASE)
                | (logon == null ? 0 : FIX_LOGON)
                | (firstSentMicros == 0 ? 0 : FIX_FIRST_SENT)
                | (number == null ? 0 : FIX_NUMBER)
                | (hasExtra ? EXTRA : 0));
        if (logon != null) {
            out.text(logon.senderCompId()).number(logon.number());
        }
        if (firstSentMicros != 0) {
            out.number(firstSentMicros);
        }
        if (number != null) {
            out.signed(number.numbering()).number(number.sequence()).number(number.sentMicros());
        }
        out.number(options.enterByMicros()).text(options.account()).optional(fix, RequestFormat::origin);
        if (payForSpeed != null) {
            out.number(payForSpeed);
        }
        if (!options.lease().isEmpty()) {
            out.text(options.lease());
        }
        if (hasExtra) {
            extra(out, options.extra());
        }
    }

    private static OrderOptions options(ByteReader in) {
        int workForMillis = (int) in.signed();
        List<String> venues = in.list(ByteReader::name);
        long flags = in.number();
        ByteReader.require(flags >= 0 && flags < 2 * EXTRA, "an order's options have an unknown flag");
        FixOrigin.SessionLogon logon =
                (flags & FIX_LOGON) == 0 ? null : new FixOrigin.SessionLogon(in.name(), in.number());
        long firstSentMicros = (flags & FIX_FIRST_SENT) == 0 ? 0 : in.number();
        MessageNumber number =
                (flags & FIX_NUMBER) == 0 ? null : new MessageNumber(in.signed(), in.number(), in.number());
        return new OrderOptions(
                workForMillis,
                venues,
                (flags & POST_ONLY) != 0,
                in.number(),
                in.name(),
                in.optional(from -> origin(from, logon, firstSentMicros, number)),
                (flags & PAY_FOR_SPEED) == 0 ? null : in.intNumber(),
                (flags & REDUCE_ONLY) != 0,
                (flags & LEASE) == 0 ? "" : in.name(),
                (flags & EXTRA) == 0 ? ExtraTerms.NONE : extra(in));
    }

    private static void extra(ByteWriter out, ExtraTerms extra) {
        out.number(extra.amountMicros())
                .size(extra.displaySize())
                .number(extra.sliceMillis())
                .number(extra.stopPrice());
    }

    private static ExtraTerms extra(ByteReader in) {
        return new ExtraTerms(in.number(), in.size(), in.number(), in.intNumber());
    }

    private static void origin(ByteWriter out, FixOrigin origin) {
        out.number(origin.token()).number(origin.staleAtMicros());
        out.list(origin.routing(), (to, field) -> to.number(field.tag()).text(field.value()));
    }

    private static FixOrigin origin(
            ByteReader in,
            FixOrigin.@Nullable SessionLogon logon,
            long firstSentMicros,
            @Nullable MessageNumber number) {
        return new FixOrigin(
                in.number(),
                in.number(),
                in.list(from -> new FixOrigin.Field(from.intNumber(), from.name())),
                logon,
                firstSentMicros,
                number);
    }

    private static void level(ByteWriter out, Level level) {
        out.text(level.venue()).number(level.price()).signed(level.netMicros()).size(level.size());
    }

    private static Level level(ByteReader in) {
        return new Level(in.text(), in.intNumber(), in.signed(), in.size());
    }

    private static void passedOver(ByteWriter out, PassedOver level) {
        out.text(level.venue()).number(level.price()).size(level.size()).code(StoredCodes.PASSED_OVER.of(level.why()));
    }

    private static PassedOver passedOver(ByteReader in) {
        return new PassedOver(in.text(), in.intNumber(), in.size(), StoredCodes.PASSED_OVER.read(in));
    }
}
