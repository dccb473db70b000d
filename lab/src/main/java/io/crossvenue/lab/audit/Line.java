package io.crossvenue.lab.audit;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;

/**
 * One line of a record, of any event; what its event lacks stays empty. Times are in microseconds since the epoch,
 * prices and fees in millionths of a dollar, and sizes in hundredths of a contract.
 */
final class Line {
    static final long NEVER = -1;

    /** The size of one contract. */
    static final long CONTRACT = 100;
    /** For money that a report does not give. */
    static final long UNKNOWN = Long.MIN_VALUE;

    private static final long FIRST_ROUND_MICROS = 100_000;
    private static final long WORK_FOR_MICROS = 5_000_000;

    Kind kind = Kind.SUBMIT;
    long t;
    /** The venue whose record it is in. */
    String venue = "";

    /** For a fill or its correction, the execution id. */
    String key = "";
    /** An order's id in the client's record, and a child's in a venue's. */
    String id = "";

    String contract = "";
    String status = "";
    String reason = "";
    String shard = "";
    String via = "";
    /** For a submit, the only venues that it may use, each between commas; empty for all. */
    String venues = "";

    /** For a broker's submit, its customer. For a child, the account that its venue was told. */
    String account = "";

    /** For a fill, the child that was on its other side, if that was the desk's too. */
    String against = "";

    boolean buy;
    boolean ioc;
    boolean timed;
    boolean burst;
    boolean reduceOnly;
    boolean lostToFill;
    /** For a report: an operator has settled one of the order's children. */
    boolean byHand;
    /** For a report: it says that the order's stop has triggered. */
    boolean triggered;
    /** For a report, how many corrections the order has. */
    long corrections;
    /** For a report, how many of those take back what an operator gave. */
    long unconfirmed;
    /** What a correction, or all of those in a report, add to the size filled. */
    long sizeChange;
    /** For a report, how much has filled. */
    long size;
    /** For a submit, its limit. */
    long price;

    /** For a report, of all its fills. */
    long fee;
    /** For a report, its fills' sizes times their prices. */
    long value;
    /** For a report, the same two after its corrections. */
    long tradedFee;

    long tradedValue;
    /** For a submit, the time that its trader gave it to work. */
    long workFor = NEVER;

    /** For a submit, how much more a contract it may pay to save time. */
    long payForSpeed;
    // For a submit; each is 0 if it was not given.
    long amount;
    long displaySize;
    long sliceMicros;
    long stopPrice;
    /** When a report's request began, or when a submit or a child left. */
    long began = NEVER;

    /** For a child, it is on its venue's clock. */
    long expireAt;
    /** Filled in on a submit, from the other lines of its key. */
    long ackedAt = NEVER;

    long cancelAt = NEVER;

    /** The order that a child belongs to, or the order itself. */
    String orderId() {
        int hyphen = venue.isEmpty() ? -1 : id.indexOf('-');
        return hyphen < 0 ? id : id.substring(0, hyphen);
    }

    /** What a fill saved against this submit's limit, net of its fee. Below 0 breaks the limit. */
    long surplus(Line fill) {
        return times(buy ? price - fill.price : fill.price - price, fill.size) - fill.fee;
    }

    /** For an acknowledged submit, when nothing may fill any more. Its time to work began by its acknowledgement. */
    long tradesUntil() {
        long until = expireAt == 0 ? Spans.FOR_EVER : expireAt;
        return workFor > 0 ? Math.min(until, ackedAt + Math.max(workFor, FIRST_ROUND_MICROS)) : until;
    }

    /** For an immediate submit, how long it sends children, whether or not its trader gave a time. */
    long worksFor() {
        return workFor == NEVER ? WORK_FOR_MICROS : workFor;
    }

    boolean mayUse(String venue) {
        return venues.isEmpty() || venues.contains("," + venue + ",");
    }

    /** Whether it submits a close that may not take the net position past flat. Only an immediate one for one venue may. */
    boolean closesNet() {
        return reduceOnly && !(ioc && venues.matches(",[^,]+,"));
    }

    /** A report's, in words. */
    String state() {
        return status + " with " + contracts(size) + " at t=" + t;
    }

    /** An amount for each contract, times a size. It is exact for prices of up to four decimals. */
    static long times(long microsEach, long size) {
        return Math.floorDiv(microsEach * size, CONTRACT);
    }

    static String contracts(long size) {
        return BigDecimal.valueOf(size, 2).stripTrailingZeros().toPlainString();
    }

    static String dollars(long micros) {
        return BigDecimal.valueOf(micros, 6).stripTrailingZeros().toPlainString();
    }

    boolean isFinal() {
        return status.equals("filled") || status.equals("cancelled") || status.equals("expired");
    }

    @SuppressWarnings("EnumOrdinal") // The file never outlives this process.
    void writeTo(DataOutput out) throws IOException {
        out.writeByte(kind.ordinal());
        for (String text :
                new String[] {venue, key, id, contract, status, reason, shard, via, venues, account, against}) {
            out.writeUTF(text);
        }
        for (boolean flag : new boolean[] {buy, ioc, timed, burst, reduceOnly, lostToFill, byHand, triggered}) {
            out.writeBoolean(flag);
        }
        for (long number : new long[] {
            t,
            size,
            price,
            fee,
            began,
            expireAt,
            ackedAt,
            cancelAt,
            corrections,
            sizeChange,
            unconfirmed,
            value,
            tradedFee,
            tradedValue,
            amount,
            displaySize,
            sliceMicros,
            stopPrice,
            workFor,
            payForSpeed
        }) {
            out.writeLong(number);
        }
    }

    static Line readFrom(DataInput in) throws IOException {
        Line line = new Line();
        line.kind = Kind.ALL[in.readByte()];
        line.venue = text(in);
        line.key = text(in);
        line.id = text(in);
        line.contract = text(in);
        line.status = text(in);
        line.reason = text(in);
        line.shard = text(in);
        line.via = text(in);
        line.venues = text(in);
        line.account = text(in);
        line.against = text(in);
        line.buy = in.readBoolean();
        line.ioc = in.readBoolean();
        line.timed = in.readBoolean();
        line.burst = in.readBoolean();
        line.reduceOnly = in.readBoolean();
        line.lostToFill = in.readBoolean();
        line.byHand = in.readBoolean();
        line.triggered = in.readBoolean();
        line.t = in.readLong();
        line.size = in.readLong();
        line.price = in.readLong();
        line.fee = in.readLong();
        line.began = in.readLong();
        line.expireAt = in.readLong();
        line.ackedAt = in.readLong();
        line.cancelAt = in.readLong();
        line.corrections = in.readLong();
        line.sizeChange = in.readLong();
        line.unconfirmed = in.readLong();
        line.value = in.readLong();
        line.tradedFee = in.readLong();
        line.tradedValue = in.readLong();
        line.amount = in.readLong();
        line.displaySize = in.readLong();
        line.sliceMicros = in.readLong();
        line.stopPrice = in.readLong();
        line.workFor = in.readLong();
        line.payForSpeed = in.readLong();
        return line;
    }

    private static String text(DataInput in) throws IOException {
        String text = in.readUTF();
        return text.isEmpty() ? "" : text;
    }

    enum Kind {
        SUBMIT,
        ACK,
        REFUSED,
        /** The trader stopped repeating a submit, since a repeat was refused. An earlier attempt had no answer. */
        IN_DOUBT,
        CANCEL_DUE,
        REPORT,
        CHILD,
        REST,
        REDUCE,
        FILL,
        /** A bust or a new price. */
        CORRECTION,
        DONE,
        CANCEL,
        CANCEL_READ,
        QUERY,
        /** A reply that the venue delayed or dropped. */
        WITHHELD,
        ANSWERED,
        /** A fill's execution id, filed apart from its order so that any repeat meets it. */
        EXECUTION;

        private static final Kind[] ALL = values();
    }
}
