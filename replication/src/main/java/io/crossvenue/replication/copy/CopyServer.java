package io.crossvenue.replication.copy;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.LogFolder;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a replica's files to a peer, on a link of its own so that heartbeats never wait behind them. The peer asks for
 * each piece, so a slow one holds up nothing.
 */
public final class CopyServer implements Link.Handler {
    static final String SERVICE = "copy";
    static final String FORMER_SERVICE = "former-copy";
    private static final int PIECE_BYTES = 512 << 10;

    private final Supplier<LogFolder> folder;
    private final DiskWorker diskWorker;
    private volatile @Nullable Link link;
    private @Nullable ByteBuffer rest;
    private boolean asked;

    private CopyServer(Supplier<LogFolder> folder, DiskWorker diskWorker) {
        this.folder = folder;
        this.diskWorker = diskWorker;
    }

    /** It takes the place of any that serves the folder of an earlier stay of the shard. */
    public static void serve(ReplicaGroup group, PeerPort peers, LogFolder folder, DiskWorker diskWorker) {
        peers.withdraw(group.service(SERVICE));
        peers.serve(group.service(SERVICE), group.loop(), () -> new CopyServer(() -> folder, diskWorker));
    }

    /**
     * For a router that has no replica in the group's epoch. Returns the service's name, by which to withdraw it.
     *
     * @param folder finds, on the worker, where the router last had the shard
     */
    public static String serveFormer(
            ReplicaGroup group, PeerPort peers, Supplier<LogFolder> folder, DiskWorker diskWorker) {
        String service = group.serviceOfEpoch(FORMER_SERVICE);
        peers.serve(service, group.loop(), () -> new CopyServer(folder, diskWorker));
        return service;
    }

    @Override
    public void opened(Link opened) {
        link = opened;
    }

    @Override
    public void received(byte[] frame) {
        boolean withLog = BinaryFields.parse(ByteBuffer.wrap(frame), BinaryFields::flag);
        if (asked) {
            sendPiece();
        } else {
            asked = true;
            diskWorker.get(() -> link == null ? new byte[0] : read(withLog), bytes -> {
                rest = ByteBuffer.wrap(bytes);
                sendPiece();
            });
        }
    }

    @Override
    public void closed() {
        link = null;
    }

    private byte[] read(boolean withLog) {
        LogFolder found = folder.get();
        return found.format().encode(found.copy(withLog));
    }

    /** A piece begins with a flag that says whether it is the last. */
    private void sendPiece() {
        if (link != null && rest != null) {
            byte[] piece = new byte[1 + Math.min(PIECE_BYTES, rest.remaining())];
            rest.get(piece, 1, piece.length - 1);
            piece[0] = BinaryFields.flag(!rest.hasRemaining());
            link.send(piece);
        }
    }
}
