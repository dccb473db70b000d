package io.crossvenue.replication.peer;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;

/**
 * The first frame of a link, from the router that dialled.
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
    private static final int VERSION = 4;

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
