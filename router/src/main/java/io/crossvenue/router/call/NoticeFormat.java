package io.crossvenue.router.call;

import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.EncodingException;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.order.RemovedTrades;

/** The binary form of the notices that are frequent or carry orders. */
final class NoticeFormat {
    private static final int ONE = 1;
    private static final int ONE_AT = 2;
    private static final int MANY = 3;
    private static final int CHANGES = 4;
    private static final int CONFIRMED = 5;
    private static final int DESK_AT = 6;
    private static final int SHED = 7;
    private static final int REFUSED = 8;
    private static final int DISMISSED = 9;
    private static final int BOOK = 10;

    private NoticeFormat() {}

    /** Returns false if the notice has no binary form. */
    static boolean write(ByteWriter out, Notice notice) {
        out.number(notice.id());
        if (notice instanceof Notice.One one) {
            OrderFormat.write(out.code(ONE), one.order());
            out.flag(one.changed());
        } else if (notice instanceof Notice.OneAt at) {
            out.code(ONE_AT).text(at.orderId()).number(at.version()).flag(at.changed());
        } else if (notice instanceof Notice.Many many) {
            out.code(MANY)
                    .list(many.orders(), OrderFormat::write)
                    .number(many.removed().bookedMicros())
                    .number(many.removed().tradedMicros())
                    .number(many.removed().untimedMicros());
        } else if (notice instanceof Notice.Changes changes) {
            out.code(CHANGES)
                    .list(changes.orders(), OrderFormat::write)
                    .number(changes.through())
                    .flag(changes.more())
                    .flag(changes.afterGap());
        } else if (notice instanceof Notice.Confirmed confirmed) {
            CallFormat.desk(out.code(CONFIRMED).number(confirmed.version()), confirmed.desk());
        } else if (notice instanceof Notice.DeskAt at) {
            CallFormat.desk(out.code(DESK_AT), at.version());
        } else if (notice instanceof Notice.Shed) {
            out.code(SHED);
        } else if (notice instanceof Notice.Refused refused) {
            out.code(REFUSED).text(refused.code().name()).text(refused.detail());
        } else if (notice instanceof Notice.Dismissed dismissed) {
            out.code(DISMISSED)
                    .list(dismissed.places(), (to, place) -> to.number(place))
                    .flag(dismissed.manyOverdue());
        } else if (notice instanceof Notice.BookIs is) {
            new BookFormat().write(out.code(BOOK), is.book());
        } else {
            return false;
        }
        return true;
    }

    static Notice read(ByteReader in) {
        long id = in.number();
        return switch (in.code()) {
            case ONE -> new Notice.One(id, OrderFormat.read(in), in.flag());
            case ONE_AT -> new Notice.OneAt(id, in.text(), in.number(), in.flag());
            case MANY ->
                new Notice.Many(
                        id, in.list(OrderFormat::read), new RemovedTrades(in.number(), in.number(), in.number()));
            case CHANGES -> new Notice.Changes(id, in.list(OrderFormat::read), in.number(), in.flag(), in.flag());
            case CONFIRMED -> new Notice.Confirmed(id, in.number(), CallFormat.desk(in));
            case DESK_AT -> new Notice.DeskAt(id, CallFormat.desk(in));
            case DISMISSED -> new Notice.Dismissed(id, in.list(ByteReader::intNumber), in.flag());
            case BOOK -> new Notice.BookIs(id, new BookFormat().read(in));
            case SHED -> new Notice.Shed(id);
            case REFUSED -> new Notice.Refused(id, RefusalCode.valueOf(in.text()), in.text());
            default -> throw new EncodingException("a notice is unknown");
        };
    }
}
