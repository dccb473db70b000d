package io.crossvenue.replication.peer;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.format.Fields;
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
    private static final int VERSION = 2;

    byte[] encode() {
        return Fields.write(BYTES_MAX, bytes -> {
            bytes.putInt(MAGIC).putInt(VERSION);
            Fields.putText(bytes, identity);
            Fields.putText(bytes, shape);
            bytes.putInt(from).putInt(to).putLong(seat).put(Fields.flag(admitted));
            putAddress(bytes, address);
            Fields.putText(bytes, service);
        });
    }

    static void putAddress(ByteBuffer bytes, Address address) {
        Fields.putText(bytes, address.host());
        bytes.putChar((char) address.port());
    }

    static Address address(ByteBuffer bytes) {
        Address address = new Address(Fields.text(bytes), bytes.getChar());
        Fields.require(address.host().matches("[!-~]{1,255}"), "an address has no valid host");
        return address;
    }

    static Hello decode(byte[] frame) {
        return Fields.parse(ByteBuffer.wrap(frame), bytes -> {
            Fields.require(bytes.getInt() == MAGIC, "this port is only for the routers of a cluster");
            int version = bytes.getInt();
            Fields.require(
                    version == VERSION,
                    Trouble.OTHER_VERSION + VERSION + ", not " + version
                            + ": routers of different releases do not link");
            return new Hello(
                    Fields.text(bytes),
                    Fields.text(bytes),
                    Fields.natural(bytes),
                    Fields.natural(bytes),
                    Fields.naturalLong(bytes),
                    Fields.flag(bytes),
                    address(bytes),
                    Fields.text(bytes));
        });
    }
}
