package io.crossvenue.replication.raft;

import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.format.FormatException;
import io.crossvenue.replication.log.LogBatch;
import io.crossvenue.replication.log.LossWarnings;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import io.crossvenue.replication.raft.ReplicaMessage.Append;
import io.crossvenue.replication.raft.ReplicaMessage.Appended;
import io.crossvenue.replication.raft.ReplicaMessage.CheckDisk;
import io.crossvenue.replication.raft.ReplicaMessage.Committed;
import io.crossvenue.replication.raft.ReplicaMessage.DiskChecked;
import io.crossvenue.replication.raft.ReplicaMessage.GetReady;
import io.crossvenue.replication.raft.ReplicaMessage.Greeting;
import io.crossvenue.replication.raft.ReplicaMessage.Known;
import io.crossvenue.replication.raft.ReplicaMessage.LogTail;
import io.crossvenue.replication.raft.ReplicaMessage.Mismatch;
import io.crossvenue.replication.raft.ReplicaMessage.Offer;
import io.crossvenue.replication.raft.ReplicaMessage.Reclaim;
import io.crossvenue.replication.raft.ReplicaMessage.RequestVote;
import io.crossvenue.replication.raft.ReplicaMessage.Successors;
import io.crossvenue.replication.raft.ReplicaMessage.TakeOver;
import io.crossvenue.replication.raft.ReplicaMessage.Vote;
import io.crossvenue.replication.raft.ReplicaMessage.VoteKind;
import io.crossvenue.replication.raft.ReplicaMessage.WantLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** A type byte, then the record's fields in order. The link's handshake has fixed the version. */
final class MessageCodec {
    private static final byte GREETING = 1;
    private static final byte APPEND = 2;
    private static final byte APPENDED = 3;
    private static final byte MISMATCH = 4;
    private static final byte REQUEST_VOTE = 5;
    private static final byte VOTE = 6;
    private static final byte TAKE_OVER = 7;
    private static final byte OFFER = 8;
    private static final byte RECLAIM = 9;
    private static final byte KNOWN = 10;
    private static final byte COMMITTED = 11;
    private static final byte WANT_LOG = 12;
    private static final byte LOG_TAIL = 13;
    private static final byte SUCCESSORS = 14;
    private static final byte GET_READY = 15;
    private static final byte CHECK_DISK = 16;
    private static final byte DISK_CHECKED = 17;
    /** An append's fields before its entries. No other message is longer, before its lists. */
    private static final int FIXED_BYTES = 1 + Integer.BYTES + Position.BYTES + 3 * Long.BYTES;

    private static final List<VoteKind> VOTE_KINDS = List.of(VoteKind.PRE_VOTE, VoteKind.ELECTION, VoteKind.HANDOVER);

    private MessageCodec() {}

    static byte[] encode(ReplicaMessage message) {
        return BinaryFields.write(FIXED_BYTES + listBytes(message), to -> write(message, to));
    }

    private static int listBytes(ReplicaMessage message) {
        if (message instanceof Append m) {
            return RaftEntry.encodedBytes(m.entries());
        } else if (message instanceof LogTail m) {
            return RaftEntry.encodedBytes(m.entries());
        } else if (message instanceof Known m) {
            return m.generations().size() * Long.BYTES + m.lossWarnings().encodedBytes();
        }
        return message instanceof Successors m ? m.routers().size() * Integer.BYTES : 0;
    }

    static ReplicaMessage decode(byte[] frame) {
        return BinaryFields.parse(ByteBuffer.wrap(frame), MessageCodec::read);
    }

    private static void write(ReplicaMessage message, ByteBuffer to) {
        if (message instanceof Append m) {
            m.base().write(to.put(APPEND).putInt(m.term()));
            RaftEntry.writeAll(to.putLong(m.commitIndex()).putLong(m.query()).putLong(m.flow()), m.entries());
        } else if (message instanceof Appended m) {
            to.put(APPENDED)
                    .putInt(m.term())
                    .putLong(m.index())
                    .putLong(m.query())
                    .putLong(m.flow());
        } else if (message instanceof Committed m) {
            m.position().write(to.put(COMMITTED));
        } else if (message instanceof Successors m) {
            to.put(SUCCESSORS).putInt(m.routers().size());
            m.routers().forEach(to::putInt);
        } else if (message instanceof WantLog m) {
            m.last().write(to.put(WANT_LOG));
            to.putLong(m.commitIndex());
        } else if (message instanceof LogTail m) {
            m.base().write(to.put(LOG_TAIL));
            RaftEntry.writeAll(to.putLong(m.commitIndex()), m.entries());
        } else if (message instanceof Mismatch m) {
            to.put(MISMATCH)
                    .putInt(m.term())
                    .putLong(m.nextIndex())
                    .putLong(m.query())
                    .putLong(m.flow());
        } else if (message instanceof RequestVote m) {
            m.last()
                    .write(to.put(REQUEST_VOTE)
                            .put((byte) VOTE_KINDS.indexOf(m.kind()))
                            .putInt(m.term()));
        } else if (message instanceof Vote m) {
            to.put(VOTE).put(BinaryFields.flag(m.preVote())).putInt(m.term()).put(BinaryFields.flag(m.granted()));
        } else if (message instanceof TakeOver m) {
            m.last().write(to.put(TAKE_OVER).putInt(m.term()));
        } else if (message instanceof Offer m) {
            m.snapshot().write(to.put(OFFER));
        } else if (message instanceof Greeting m) {
            to.put(GREETING).putLong(m.mine()).putLong(m.yours()).putInt(m.replicas());
        } else if (message instanceof Reclaim) {
            to.put(RECLAIM);
        } else if (message instanceof GetReady) {
            to.put(GET_READY);
        } else if (message instanceof CheckDisk m) {
            to.put(CHECK_DISK).put(BinaryFields.flag(m.majority())).putLong(m.askedAtNs());
        } else if (message instanceof DiskChecked m) {
            to.put(DISK_CHECKED).put(BinaryFields.flag(m.majority())).putLong(m.askedAtNs());
        } else if (message instanceof Known m) {
            to.put(KNOWN).putInt(m.generations().size());
            m.generations().forEach(to::putLong);
            m.lossWarnings().write(to);
        }
    }

    private static ReplicaMessage read(ByteBuffer from) {
        return switch (from.get()) {
            case APPEND -> readAppend(from);
            case APPENDED ->
                new Appended(
                        BinaryFields.natural(from),
                        BinaryFields.naturalLong(from),
                        BinaryFields.naturalLong(from),
                        BinaryFields.naturalLong(from));
            case MISMATCH ->
                new Mismatch(
                        BinaryFields.natural(from),
                        BinaryFields.naturalLong(from),
                        BinaryFields.naturalLong(from),
                        BinaryFields.naturalLong(from));
            case REQUEST_VOTE ->
                new RequestVote(BinaryFields.oneOf(from, VOTE_KINDS), BinaryFields.natural(from), Position.read(from));
            case VOTE -> new Vote(BinaryFields.flag(from), BinaryFields.natural(from), BinaryFields.flag(from));
            case TAKE_OVER -> new TakeOver(BinaryFields.natural(from), Position.read(from));
            case COMMITTED -> new Committed(Position.read(from));
            case SUCCESSORS ->
                new Successors(Stream.generate(() -> BinaryFields.natural(from))
                        .limit(BinaryFields.natural(from))
                        .toList());
            case WANT_LOG -> new WantLog(Position.read(from), BinaryFields.naturalLong(from));
            case LOG_TAIL -> {
                Position base = Position.read(from);
                yield new LogTail(base, BinaryFields.naturalLong(from), RaftEntry.readAll(from, base.term()));
            }
            case OFFER -> new Offer(Position.read(from));
            case GREETING ->
                new Greeting(
                        BinaryFields.naturalLong(from), BinaryFields.naturalLong(from), BinaryFields.natural(from));
            case RECLAIM -> new Reclaim();
            case GET_READY -> new GetReady();
            case CHECK_DISK -> new CheckDisk(BinaryFields.flag(from), from.getLong());
            case DISK_CHECKED -> new DiskChecked(BinaryFields.flag(from), from.getLong());
            case KNOWN ->
                new Known(
                        Stream.generate(() -> BinaryFields.naturalLong(from))
                                .limit(BinaryFields.natural(from))
                                .toList(),
                        LossWarnings.read(from));
            default -> throw new FormatException("the type of message is unknown");
        };
    }

    private static Append readAppend(ByteBuffer from) {
        int term = BinaryFields.natural(from);
        Position base = Position.read(from);
        Append append = new Append(
                term,
                base,
                BinaryFields.naturalLong(from),
                BinaryFields.naturalLong(from),
                BinaryFields.naturalLong(from),
                RaftEntry.readAll(from, base.term()));
        BinaryFields.require(
                LogBatch.end(base, append.entries()).term() <= term, "an entry is of a later term than its leader");
        return append;
    }
}
