package io.crossvenue.replication.raft;

import io.crossvenue.replication.format.Fields;
import io.crossvenue.replication.format.MalformedException;
import io.crossvenue.replication.log.Batch;
import io.crossvenue.replication.log.Doubts;
import io.crossvenue.replication.log.Entry;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.raft.Message.Append;
import io.crossvenue.replication.raft.Message.Appended;
import io.crossvenue.replication.raft.Message.Ballot;
import io.crossvenue.replication.raft.Message.Greeting;
import io.crossvenue.replication.raft.Message.Known;
import io.crossvenue.replication.raft.Message.Mismatch;
import io.crossvenue.replication.raft.Message.Offer;
import io.crossvenue.replication.raft.Message.Poll;
import io.crossvenue.replication.raft.Message.Reclaim;
import io.crossvenue.replication.raft.Message.TakeOver;
import io.crossvenue.replication.raft.Message.Vote;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** A type byte, then the record's fields in order. The link's handshake has fixed the version. */
final class MessageCodec {
    private static final byte GREETING = 1;
    private static final byte APPEND = 2;
    private static final byte APPENDED = 3;
    private static final byte MISMATCH = 4;
    private static final byte BALLOT = 5;
    private static final byte VOTE = 6;
    private static final byte TAKE_OVER = 7;
    private static final byte OFFER = 8;
    private static final byte RECLAIM = 9;
    private static final byte KNOWN = 10;
    /** An append's fields before its entries. No other message is longer. */
    private static final int FIXED_BYTES = 1 + Integer.BYTES + Position.BYTES + 3 * Long.BYTES;

    private static final List<Poll> POLLS = List.of(Poll.TRIAL, Poll.ELECTION, Poll.HANDOVER);

    private MessageCodec() {}

    static byte[] encode(Message message) {
        int entryBytes = message instanceof Append append ? Entry.encodedBytes(append.entries()) : 0;
        int knownBytes = message instanceof Known known
                ? known.generations().size() * Long.BYTES + known.doubts().encodedBytes()
                : 0;
        return Fields.write(FIXED_BYTES + entryBytes + knownBytes, to -> write(message, to));
    }

    static Message decode(byte[] frame) {
        return Fields.parse(ByteBuffer.wrap(frame), MessageCodec::read);
    }

    private static void write(Message message, ByteBuffer to) {
        if (message instanceof Append m) {
            m.base().write(to.put(APPEND).putInt(m.term()));
            Entry.writeAll(to.putLong(m.commitIndex()).putLong(m.query()).putLong(m.flow()), m.entries());
        } else if (message instanceof Appended m) {
            to.put(APPENDED)
                    .putInt(m.term())
                    .putLong(m.index())
                    .putLong(m.query())
                    .putLong(m.flow());
        } else if (message instanceof Mismatch m) {
            to.put(MISMATCH)
                    .putInt(m.term())
                    .putLong(m.nextIndex())
                    .putLong(m.query())
                    .putLong(m.flow());
        } else if (message instanceof Ballot m) {
            m.last().write(to.put(BALLOT).put((byte) POLLS.indexOf(m.poll())).putInt(m.term()));
        } else if (message instanceof Vote m) {
            to.put(VOTE).put(Fields.flag(m.trial())).putInt(m.term()).put(Fields.flag(m.granted()));
        } else if (message instanceof TakeOver m) {
            m.last().write(to.put(TAKE_OVER).putInt(m.term()));
        } else if (message instanceof Offer m) {
            m.snapshot().write(to.put(OFFER));
        } else if (message instanceof Greeting m) {
            to.put(GREETING).putLong(m.mine()).putLong(m.yours());
        } else if (message instanceof Reclaim) {
            to.put(RECLAIM);
        } else if (message instanceof Known m) {
            to.put(KNOWN).putInt(m.generations().size());
            m.generations().forEach(to::putLong);
            m.doubts().write(to);
        }
    }

    private static Message read(ByteBuffer from) {
        return switch (from.get()) {
            case APPEND -> readAppend(from);
            case APPENDED ->
                new Appended(
                        Fields.natural(from),
                        Fields.naturalLong(from),
                        Fields.naturalLong(from),
                        Fields.naturalLong(from));
            case MISMATCH ->
                new Mismatch(
                        Fields.natural(from),
                        Fields.naturalLong(from),
                        Fields.naturalLong(from),
                        Fields.naturalLong(from));
            case BALLOT -> new Ballot(Fields.oneOf(from, POLLS), Fields.natural(from), Position.read(from));
            case VOTE -> new Vote(Fields.flag(from), Fields.natural(from), Fields.flag(from));
            case TAKE_OVER -> new TakeOver(Fields.natural(from), Position.read(from));
            case OFFER -> new Offer(Position.read(from));
            case GREETING -> new Greeting(Fields.naturalLong(from), Fields.naturalLong(from));
            case RECLAIM -> new Reclaim();
            case KNOWN ->
                new Known(
                        Stream.generate(() -> Fields.naturalLong(from))
                                .limit(Fields.natural(from))
                                .toList(),
                        Doubts.read(from));
            default -> throw new MalformedException("the type of message is unknown");
        };
    }

    private static Append readAppend(ByteBuffer from) {
        int term = Fields.natural(from);
        Position base = Position.read(from);
        Append append = new Append(
                term,
                base,
                Fields.naturalLong(from),
                Fields.naturalLong(from),
                Fields.naturalLong(from),
                Entry.readAll(from, base.term()));
        Fields.require(Batch.end(base, append.entries()).term() <= term, "an entry is of a later term than its leader");
        return append;
    }
}
