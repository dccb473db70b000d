package io.crossvenue.lab.cluster;

import io.crossvenue.platform.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses free loopback ports that no outgoing connection and no other cluster on this machine will take. They lie below
 * the range that connections draw from, in blocks whose first port is held as a sign. Another program can still take one,
 * and {@link LocalCluster} then starts again on others.
 */
final class Ports implements Addresses, AutoCloseable {
    private static final String LOOPBACK = "127.0.0.1";
    private static final int FIRST = 10_240;
    private static final int BLOCK = 64;
    /** Linux dials out from 32,768 up by default, but some machines are set to start here. */
    private static final int END = 16_384;

    private static final int BLOCKS = (END - FIRST) / BLOCK;

    private final List<ServerSocket> signs = new ArrayList<>();

    private int block;
    private int next = FIRST;

    /** Tries the same ports first whenever it is given the same {@code hint}. */
    Ports(Object hint) {
        block = Math.floorMod(hint.hashCode(), BLOCKS);
    }

    @Override
    public Address forRouter(int id) throws IOException {
        return take();
    }

    @Override
    public Address forVenue(int index) throws IOException {
        return take();
    }

    Address take() throws IOException {
        for (int tries = 0; tries < BLOCK * BLOCKS; tries++) {
            try {
                if (next % BLOCK == 0) {
                    int first = FIRST + block * BLOCK;
                    block = ThreadLocalRandom.current().nextInt(BLOCKS);
                    signs.add(bind(first));
                    next = first + 1;
                }
                int port = next++;
                bind(port).close();
                return new Address(LOOPBACK, port);
            } catch (BindException taken) {
                // Someone else has it: try the next.
            }
        }
        throw new IOException("no free port on " + LOOPBACK);
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket sign : signs) {
            sign.close();
        }
    }

    private static ServerSocket bind(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
    }
}
