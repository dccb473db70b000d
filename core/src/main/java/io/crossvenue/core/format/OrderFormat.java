package io.crossvenue.core.format;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.End;
import io.crossvenue.core.order.IdRange;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderStep;
import io.crossvenue.core.order.Released;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.Timeline;
import io.crossvenue.core.order.Trimmed;
import java.util.List;

/** The binary form of an order. It is stored, so it changes only as {@link StoredCodes} allows. */
public final class OrderFormat {
    /** The first byte of everything in the binary formats. Version 1 is CBOR. */
    public static final int VERSION = 2;

    // The bits of an order's flags. They are written as a number, so the first seven take one byte.
    private static final int UNANSWERED = 1;
    private static final int TRIMMED = 2;
    private static final int ID_HASHES = 4;
    private static final int AMENDED_AT = 8;
    private static final int DECIDED_AT = 16;
    private static final int IN_POSITIONS = 32;
    private static final int VAGUE_DATE = 64;
    private static final int FOR_CUSTOMER = 128;
    private static final int RELEASED = 256;

    private OrderFormat() {}

    /** An order that stands alone, with its version byte, in place of what the writer held. */
    public static ByteWriter pack(Order order, ByteWriter scratch) {
        scratch.truncate(0);
        write(scratch.code(VERSION), order);
        return scratch;
    }

    public static Order unpack(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        ByteReader.require(in.code() == VERSION, "an order is in an unknown format");
        return in.whole(read(in));
    }

    /** Reads no more of a packed order than its key. */
    public static OrderKey keyOf(byte[] packed) {
        ByteReader in = new ByteReader(packed);
        in.code();
        in.text();
        in.number();
        in.number();
        in.number();
        return RequestFormat.key(in);
    }

    public static void write(ByteWriter out, Order order) {
        long base = order.createdAtMicros();
        out.text(order.id()).number(order.number()).number(order.version()).number(base);
        RequestFormat.key(out, order.key());
        RequestFormat.terms(out, order.submitted());
        out.optional(order.terms().equals(order.submitted()) ? null : order.terms(), RequestFormat::terms);
        out.list(order.children(), (to, child) -> ChildFormat.child(to, child, order));
        out.list(order.amendments(), RequestFormat::amendment).optional(order.amending(), RequestFormat::terms);
        boolean dated = !order.amendedAt().equals(ChangeDate.NONE);
        boolean trimmed = !order.trimmed().equals(Trimmed.NONE);
        out.code(StoredCodes.STOP.of(order.stop()))
                .number((order.unanswered() ? UNANSWERED : 0)
                        | (trimmed ? TRIMMED : 0)
                        | (order.trimmed().idHashes().isEmpty() ? 0 : ID_HASHES)
                        | (dated ? AMENDED_AT : 0)
                        | (order.decidedAtMicros() == 0 ? 0 : DECIDED_AT)
                        | (order.inPositions() ? IN_POSITIONS : 0)
                        | (order.vagueDate() == null ? 0 : VAGUE_DATE)
                        | (order.forCustomer() ? FOR_CUSTOMER : 0)
                        | (order.released() == null ? 0 : RELEASED));
        out.number(order.childrenMax());
        out.code(StoredCodes.STATUS.of(order.status()));
        out.list(order.fills(), (to, fill) -> ChildFormat.fill(to, fill, order));
        RequestFormat.arrival(out, order.arrival());
        out.list(
                order.notes(),
                (to, note) -> to.time(note.atMicros(), base).text(note.by()).text(note.text()));
        out.time(order.updatedAtMicros(), base);
        out.list(
                order.corrections(),
                (to, each) -> ChildFormat.fill(
                        to.code(StoredCodes.CORRECTION.of(each.kind())).text(each.id()), each.trade(), order));
        out.code(StoredCodes.HOLD.of(order.hold()));
        out.optional(order.end(), (to, end) -> to.number(end.atMicros()).number(end.version()));
        Timeline timeline = order.timeline();
        out.number(order.version() - timeline.firstVersion());
        out.list(timeline.steps(), (to, step) -> step(to, step, order)).text(timeline.cancelId());
        out.list(order.words(), ChildFormat::word);
        if (trimmed) {
            trimmed(out, order.trimmed());
        }
        if (dated) {
            RequestFormat.date(out, order.amendedAt());
        }
        if (order.decidedAtMicros() != 0) {
            out.time(order.decidedAtMicros(), base);
        }
        if (order.vagueDate() != null) {
            RequestFormat.date(out, order.vagueDate());
        }
        if (order.released() != null) {
            released(out, order.released(), base);
        }
    }

    public static Order read(ByteReader in) {
        String id = in.text();
        long number = in.number();
        long version = in.number();
        long base = in.number();
        OrderKey key = RequestFormat.key(in);
        Terms submitted = RequestFormat.terms(in);
        Terms terms = in.flag() ? RequestFormat.terms(in) : submitted;
        List<Child> children = in.list(from -> ChildFormat.child(from, id, base));
        List<Amendment> amendments = in.list(RequestFormat::amendment);
        Terms amending = in.optional(RequestFormat::terms);
        Stop stop = StoredCodes.STOP.readOptional(in);
        long flags = in.number();
        ByteReader.require(flags >= 0 && flags < 2 * RELEASED, "an order has an unknown flag");
        return new Order(
                id,
                number,
                key,
                submitted,
                terms,
                amendments,
                amending,
                stop,
                (flags & UNANSWERED) != 0,
                in.intNumber(),
                StoredCodes.STATUS.read(in),
                children,
                in.list(from -> ChildFormat.fill(from, children, base, version)),
                RequestFormat.arrival(in),
                in.list(from -> new Note(from.time(base), from.name(), from.text())),
                base,
                in.time(base),
                version,
                in.list(from -> new Correction(
                        StoredCodes.CORRECTION.read(from),
                        from.text(),
                        ChildFormat.fill(from, children, base, version))),
                StoredCodes.HOLD.readOptional(in),
                in.optional(from -> new End(from.number(), from.number())),
                new Timeline(version - in.number(), in.list(from -> step(from, base, version)), in.text()),
                in.list(ChildFormat::word),
                (flags & TRIMMED) == 0 ? Trimmed.NONE : trimmed(in, (flags & ID_HASHES) != 0),
                (flags & AMENDED_AT) == 0 ? ChangeDate.NONE : RequestFormat.date(in),
                (flags & DECIDED_AT) == 0 ? 0 : in.time(base),
                (flags & IN_POSITIONS) != 0,
                (flags & VAGUE_DATE) == 0 ? null : RequestFormat.date(in),
                (flags & FOR_CUSTOMER) != 0,
                (flags & RELEASED) == 0 ? null : released(in, base));
    }

    private static void released(ByteWriter out, Released released, long base) {
        out.size(released.size()).time(released.atMicros(), base);
        out.time(released.triggeredAtMicros(), base)
                .number(released.triggerPrice())
                .number(released.triggerVersion());
    }

    private static Released released(ByteReader in, long base) {
        return new Released(in.size(), in.time(base), in.time(base), in.intNumber(), in.number());
    }

    private static void trimmed(ByteWriter out, Trimmed trimmed) {
        out.number(trimmed.children()).number(trimmed.amendments()).list(trimmed.listings(), ChildFormat::listing);
        out.list(
                trimmed.ids(),
                (to, ids) -> to.text(ids.prefix())
                        .number(ids.from())
                        .number(ids.to())
                        .number(ids.count()));
        if (!trimmed.idHashes().isEmpty()) {
            out.list(trimmed.idHashes(), ByteWriter::signed);
        }
    }

    private static Trimmed trimmed(ByteReader in, boolean hashed) {
        return new Trimmed(
                in.intNumber(),
                in.intNumber(),
                in.list(ChildFormat::listing),
                in.list(from -> new IdRange(from.text(), from.number(), from.number(), from.intNumber())),
                hashed ? in.list(ByteReader::signed) : List.of());
    }

    private static void step(ByteWriter out, OrderStep step, Order order) {
        out.number(order.version() - step.version()).time(step.atMicros(), order.createdAtMicros());
        out.number(step.requested()).number(step.replaced()).size(step.size()).number(step.limit());
        out.flag(step.cancelling()).flag(step.cancelNamed());
        out.optional(step.pause(), (to, pause) -> to.flag(pause.unanswered()).code(StoredCodes.HOLD.of(pause.hold())));
    }

    private static OrderStep step(ByteReader in, long base, long version) {
        return new OrderStep(
                version - in.number(),
                in.time(base),
                in.intNumber(),
                in.intNumber(),
                in.size(),
                in.intNumber(),
                in.flag(),
                in.flag(),
                in.optional(from -> new OrderStep.Pause(from.flag(), StoredCodes.HOLD.readOptional(from))));
    }
}
