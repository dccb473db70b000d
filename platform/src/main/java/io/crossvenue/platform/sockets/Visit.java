package io.crossvenue.platform.sockets;

import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** One stay of a socket on the second thread. It is the socket's handler there, and runs its owner's tasks once the socket has arrived. */
final class Visit implements Connection.Handler, Executor {
    private final Loop loop;
    private final Connection socket;
    private final UnreadBytes unread;
    private final Runnable wakeOwner;
    private final Queue<Runnable> early = new ArrayDeque<>();
    private boolean arrived;

    Visit(Loop loop, Connection socket, UnreadBytes unread, Runnable wakeOwner) {
        this.loop = loop;
        this.socket = socket;
        this.unread = unread;
        this.wakeOwner = wakeOwner;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> {
            if (arrived) {
                task.run();
            } else {
                early.add(task);
            }
        });
    }

    @Override
    public void opened(Connection same) {
        arrived = true;
        early.forEach(Runnable::run);
        early.clear();
    }

    @Override
    public void received(ByteBuffer bytes) {
        int size = bytes.remaining();
        int before = unread.add(bytes);
        if (before + size >= UnreadBytes.FULL_BYTES) {
            socket.pauseReading(true);
        }
        if (before == 0) {
            wakeOwner.run();
        }
    }

    @Override
    public void closed(String why) {
        unread.end(why);
        wakeOwner.run();
    }
}
