package io.crossvenue.replication.peer;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;

/**
 * The first frame of a link, from the router that dialled.
 *
 * <p>A frame travels as pieces of 1 MiB and one shorter piece, each behind its length as 4 little-endian bytes. An
 * empty frame is a keep-alive. A hello starts with
 * {@code CVPR} and the protocol's version, which was 1 in release 0.1.0 and 2 in 0.2.0. It names a service, and these
 * are replication's:
 *
 * <ul>
 *   <li>{@code replication/raft/N}: A type byte and the fields of a record in {@code ReplicaMessage}: 1 greeting, 2
 *       append, 3 appended, 4 mismatch, 5 request vote, 6 vote, 7 take over, 8 offer, 9 reclaim, 10 known generations
 *       and loss warnings, 11 committed, 12 want log, 13 log tail, 14 successors.
 *   <li>{@code replication/heartbeat}: The age of the sender's process in nanoseconds, as 8 bytes, every 10 ms.
 *   <li>{@code replication/recovery/N}: {@code RecoveryRequest} and {@code RecoveryResponse}. After a change of routers,
 *       the name ends with a slash and the shard's epoch.
 *   <li>{@code replication/copy/N}: A sealed snapshot and batch, in pieces of 512 KiB that the receiver asks for one
 *       by one.
 *   <li>{@code replication/presence}: Placements, proposals of them, and {@code MoveReport}. Its handshake spreads the identity and new addresses.
 *   <li>{@code replication/notice}: One placement, which may come from a router that the receiver does not know.
 * </ul>
 *
 * @param identity of its cluster; empty if it has an empty disk and wants to be told
 * @param shape the cluster's numbers of routers, shards and replicas, in words
 * @param seat 0 for a folder that was made with the cluster, and higher for each replacement
 * @param admitted whether some peer has accepted a link from this process
 * @param address where it listens
 */
record Hello(
        String identity, String shape, int from, int to, long seat, boolean admitted, Address address, String service) {
    static final int BYTES_MAX = 2048;
    private static final int MAGIC = 0x43565052; // CVPR
    /** Of every message between routers' replicas. Routers of different versions do not link. */
    private static final int VERSION = 9;

    byte[] encode() {
        return BinaryFields.write(BYTES_MAX, bytes -> {
            bytes.putInt(MAGIC).putInt(VERSION);
            BinaryFields.putText(bytes, identity);
            BinaryFields.putText(bytes, shape);
            bytes.putInt(from).putInt(to).putLong(seat).put(BinaryFields.flag(admitted));
            putAddress(bytes, address);
            BinaryFields.putText(bytes, service);
        });
    }

    static void putAddress(ByteBuffer bytes, Address address) {
        BinaryFields.putText(bytes, address.host());
        bytes.putChar((char) address.port());
    }

    static Address address(ByteBuffer bytes) {
        Address address = new Address(BinaryFields.text(bytes), bytes.getChar());
        BinaryFields.require(address.host().matches("[!-~]{1,255}"), "an address has no valid host");
        return address;
    }

    static Hello decode(byte[] frame) {
        return BinaryFields.parse(ByteBuffer.wrap(frame), bytes -> {
            BinaryFields.require(bytes.getInt() == MAGIC, "this port is only for the routers of a cluster");
            int version = bytes.getInt();
            BinaryFields.require(
                    version == VERSION,
                    LinkFailure.OTHER_VERSION + VERSION + ", not " + version
                            + ": routers of different releases do not link");
            return new Hello(
                    BinaryFields.text(bytes),
                    BinaryFields.text(bytes),
                    BinaryFields.natural(bytes),
                    BinaryFields.natural(bytes),
                    BinaryFields.naturalLong(bytes),
                    BinaryFields.flag(bytes),
                    address(bytes),
                    BinaryFields.text(bytes));
        });
    }
}
