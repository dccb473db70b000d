package acme;

import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection that carries lines of words. It never reconnects, and keeps nothing to send again. */
abstract class LineConnection implements Connection.Handler {
    private static final long SILENCE_NS = TimeUnit.SECONDS.toNanos(3);
    private static final int BYTES_MAX = 1 << 20;

    private final StringBuilder line = new StringBuilder();
    private @Nullable Connection connection;
    private boolean heard;
    private boolean closing;
    private String trouble = "";

    abstract void connected();

    abstract void read(String[] words);

    abstract void ended(String why);

    /** Acme counts contracts, and the router hundredths of one. */
    static long size(String contracts) {
        return Sizes.parse("a size", new BigDecimal(contracts));
    }

    /** The router's network calls back on the router's loop, so this adapter needs no thread of its own. */
    final void dial(VenueAccess venue) {
        venue.network().connect(venue.loop(), venue.address().orders(), this);
        watchForSilence(venue.loop());
    }

    final void send(String text) {
        if (connection == null || closing) {
            return; // Dropped, never queued: the router will ask the venue what became of it.
        }
        connection.send(StandardCharsets.US_ASCII.encode(text + "\n"));
        if (connection.backlogBytes() > BYTES_MAX) {
            fail("the other end has stopped reading");
        }
    }

    public final void close() {
        closing = true;
        if (connection != null) {
            connection.close();
        }
    }

    @Override
    public final void opened(Connection opened) {
        connection = opened;
        if (closing) {
            opened.close();
        } else {
            connected();
        }
    }

    @Override
    public final void received(ByteBuffer bytes) {
        heard = true;
        while (bytes.hasRemaining() && !closing) {
            char next = (char) bytes.get();
            if (next == '\n') {
                readLine();
            } else if (line.append(next).length() > BYTES_MAX) {
                fail("a line is too long");
            }
        }
    }

    @Override
    public final void closed(String why) {
        closing = true;
        ended(trouble.isEmpty() ? why : trouble);
    }

    /** A line that makes no sense ends the connection, with a reason that quotes it. */
    private void readLine() {
        try {
            read(line.toString().split(" ", -1));
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            fail("cannot read '" + line + "': " + e.getMessage());
        }
        line.setLength(0);
    }

    /** The router sets no time limit on a logon. */
    private void watchForSilence(Loop loop) {
        heard = false;
        loop.schedule(SILENCE_NS, () -> {
            if (!heard) {
                fail("the venue is silent");
            } else if (!closing) {
                watchForSilence(loop);
            }
        });
    }

    private void fail(String why) {
        trouble = why;
        close();
    }
}
