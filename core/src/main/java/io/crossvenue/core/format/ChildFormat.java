package io.crossvenue.core.format;

import io.crossvenue.core.order.Basis;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.VenueWord;
import java.util.List;
import java.util.Objects;

/** The binary forms of children and their trades. They are stored. Times are written as offsets from a base. */
public final class ChildFormat {
    // The bits of an intent's flags.
    private static final int RESTS = 1;
    private static final int EXPIRES = 2;
    private static final int LATE = 4;
    private static final int REDUCING = 8;
    private static final int FINALITY = 16;
    private static final int PAID = 32;
    private static final int WORST = 64;

    /** Added to the code of a fill's liquidity if a {@link Basis} follows. */
    private static final int HELD = 64;
    /** Added in its place if that has all its parts, and the overall one follows unless it is the same. */
    private static final int BOTH_HELD = 32;

    private ChildFormat() {}

    public static void intent(ByteWriter out, Intent intent, long baseMicros) {
        listing(out, intent.listing());
        boolean expires = intent.expireMicros() != 0;
        out.number(intent.price())
                .size(intent.size())
                .code((intent.resting() ? RESTS : 0)
                        | (expires ? EXPIRES : 0)
                        | (intent.expiresLate() ? LATE : 0)
                        | (intent.askedSize() != 0 ? REDUCING : 0)
                        | (intent.finality() != null ? FINALITY : 0)
                        | (intent.paidForSpeedMicros() != 0 ? PAID : 0)
                        | (intent.worstEach() != 0 ? WORST : 0));
        out.time(intent.lastEntryMicros(), baseMicros).number(intent.tick()).text(intent.fence());
        if (expires) {
            out.time(intent.expireMicros(), baseMicros);
        }
        if (intent.askedSize() != 0) {
            out.size(intent.askedSize());
        }
        if (intent.finality() != null) {
            out.code(StoredCodes.FINALITY.of(intent.finality()));
        }
        if (intent.paidForSpeedMicros() != 0) {
            out.number(intent.paidForSpeedMicros());
        }
        if (intent.worstEach() != 0) {
            out.number(intent.worstEach());
        }
    }

    public static Intent intent(ByteReader in, long baseMicros) {
        Listing listing = listing(in);
        int price = in.intNumber();
        long size = in.size();
        int flags = in.code();
        ByteReader.require(
                flags <= (RESTS | EXPIRES | LATE | REDUCING | FINALITY | PAID | WORST),
                "an intent has an unknown flag");
        return new Intent(
                listing,
                price,
                size,
                (flags & RESTS) != 0,
                in.time(baseMicros),
                in.intNumber(),
                in.name(),
                (flags & EXPIRES) == 0 ? 0 : in.time(baseMicros),
                (flags & LATE) != 0,
                (flags & REDUCING) == 0 ? 0 : in.size(),
                (flags & FINALITY) == 0 ? null : StoredCodes.FINALITY.read(in),
                (flags & PAID) == 0 ? 0 : in.number(),
                (flags & WORST) == 0 ? 0 : in.intNumber());
    }

    static void listing(ByteWriter out, Listing listing) {
        out.text(listing.venue()).text(listing.symbol()).code(StoredCodes.OUTCOME.of(listing.outcome()));
    }

    static Listing listing(ByteReader in) {
        return in.shared(new Listing(in.name(), in.name(), StoredCodes.OUTCOME.read(in)));
    }

    public static void execution(ByteWriter out, Execution execution, long baseMicros) {
        out.text(execution.execId())
                .number(execution.price())
                .size(execution.size())
                .signed(execution.feeMicros());
        out.time(execution.venueAtMicros(), baseMicros).code(StoredCodes.LIQUIDITY.of(execution.liquidity()));
        out.optional(
                execution.restatement(),
                (to, word) -> to.text(word.id()).flag(word.bust()).number(word.venueAtMicros()));
    }

    public static Execution execution(ByteReader in, long baseMicros) {
        return new Execution(
                in.text(),
                in.intNumber(),
                in.size(),
                in.signed(),
                in.time(baseMicros),
                StoredCodes.LIQUIDITY.read(in),
                in.optional(from -> new Restatement(from.text(), from.flag(), from.number())));
    }

    /** An id that follows from the parent's is written as the child's place. */
    static void child(ByteWriter out, Child child, Order parent) {
        int place = OrderIds.placeOf(child.id());
        boolean derived = place > 0
                && child.id().indexOf('-') == parent.id().length()
                && child.id().startsWith(parent.id());
        out.number(derived ? place : 0);
        if (!derived) {
            out.text(child.id());
        }
        long base = parent.createdAtMicros();
        intent(out, child.intent(), base);
        out.code(StoredCodes.CHILD_STATE.of(child.state())).size(child.filled()).size(child.itemised());
        out.time(child.createdAtMicros(), base)
                .time(child.acknowledgedAtMicros(), base)
                .time(child.endedAtMicros(), base);
        out.number(child.queries()).text(child.reason());
    }

    static Child child(ByteReader in, String parentId, long base) {
        int place = in.intNumber();
        return new Child(
                place == 0 ? in.text() : OrderIds.child(parentId, place),
                intent(in, base),
                StoredCodes.CHILD_STATE.read(in),
                in.size(),
                in.size(),
                in.time(base),
                in.time(base),
                in.time(base),
                in.intNumber(),
                in.name());
    }

    /** The child's id and venue are written as its place, if the parent has that child. */
    static void fill(ByteWriter out, Fill fill, Order parent) {
        int place = OrderIds.placeOf(fill.childId());
        Child child = place > 0 && place <= parent.children().size()
                ? parent.children().get(place - 1)
                : null;
        if (child != null && child.id().equals(fill.childId()) && child.venue().equals(fill.venue())) {
            out.number(place);
        } else {
            out.number(0).text(fill.childId()).text(fill.venue());
        }
        out.text(fill.execId()).number(fill.price()).size(fill.size()).signed(fill.feeMicros());
        out.time(fill.atMicros(), parent.createdAtMicros()).number(parent.version() - fill.version());
        out.time(fill.venueAtMicros(), parent.createdAtMicros());
        Basis held = fill.heldBefore();
        Basis overall = fill.heldOverall();
        boolean both = overall != null || (held != null && (held.doubtMicros() != 0 || held.trades() != 0));
        out.code(StoredCodes.LIQUIDITY.of(fill.liquidity()) | (both ? BOTH_HELD : held == null ? 0 : HELD));
        if (both) {
            boolean same = Objects.equals(held, overall);
            out.optional(held, ChildFormat::basis).flag(same);
            if (!same) {
                out.optional(overall, ChildFormat::basis);
            }
        } else if (held != null) {
            out.signedSize(held.size()).signed(held.micros());
        }
    }

    private static void basis(ByteWriter out, Basis basis) {
        out.signedSize(basis.size())
                .signed(basis.micros())
                .number(basis.doubtMicros())
                .number(basis.trades());
    }

    private static Basis basis(ByteReader in) {
        return new Basis(in.signedSize(), in.signed(), in.number(), in.number());
    }

    static Fill fill(ByteReader in, List<Child> children, long base, long parentVersion) {
        long place = in.number();
        ByteReader.require(place >= 0 && place <= children.size(), "a fill is of no child");
        Child child = place == 0 ? null : children.get((int) place - 1);
        String childId = child == null ? in.text() : child.id();
        String venue = child == null ? in.name() : child.venue();
        String execId = in.text();
        int price = in.intNumber();
        long size = in.size();
        long feeMicros = in.signed();
        long atMicros = in.time(base);
        long version = parentVersion - in.number();
        long venueAtMicros = in.time(base);
        int code = in.code();
        boolean both = (code & BOTH_HELD) != 0;
        Basis held = both
                ? in.optional(ChildFormat::basis)
                : (code & HELD) == 0 ? null : new Basis(in.signedSize(), in.signed(), 0, 0);
        return new Fill(
                childId,
                execId,
                venue,
                price,
                size,
                feeMicros,
                atMicros,
                version,
                venueAtMicros,
                StoredCodes.LIQUIDITY.withCode(code & ~(HELD | BOTH_HELD)),
                held,
                !both ? null : in.flag() ? held : in.optional(ChildFormat::basis));
    }

    static void word(ByteWriter out, VenueWord word) {
        out.text(word.childId()).optional(word.execution(), (to, execution) -> execution(to, execution, 0));
        out.size(word.filled()).flag(word.ended()).number(word.version());
    }

    static VenueWord word(ByteReader in) {
        return new VenueWord(in.text(), in.optional(from -> execution(from, 0)), in.size(), in.flag(), in.number());
    }
}
