package io.crossvenue.api.http;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.vertx.core.buffer.Buffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One API thread's readers of books. They are written to in short turns with a pause after each, so a crowd of them holds up no
 * order. A book that changes again before its reader's turn is sent once.
 */
final class BookReaders {
    private static final long PAUSE_NS = Time.MILLIS;
    private static final int TURN_BYTES = 128 << 10;

    /** A write to a socket costs about as much as so many bytes in it. */
    private static final int WRITE_BYTES = 8 << 10;

    /** A new reader is given the last book only if it is younger than this. */
    private static final long CURRENT_NS = 1_500 * Time.MILLIS;

    final BookFeed feed;
    private final Loop loop;
    private final Map<BookFeed.Topic, Audience> audiences = new HashMap<>();
    private final Set<BookWebSocket> due = new LinkedHashSet<>();
    private boolean writing;

    private static final class Audience {
        final Set<BookWebSocket> readers = new LinkedHashSet<>();

        @Nullable
        Buffer last;

        long lastNs;
    }

    BookReaders(Loop loop, BookFeed feed) {
        this.loop = loop;
        this.feed = feed;
    }

    void join(BookFeed.Topic topic, BookWebSocket reader) {
        Audience audience = audiences.computeIfAbsent(topic, first -> new Audience());
        audience.readers.add(reader);
        if (audience.last != null && loop.nowNs() - audience.lastNs < CURRENT_NS) {
            reader.offer(topic, audience.last);
        } else {
            feed.follow(topic, this);
        }
    }

    void leave(BookFeed.Topic topic, BookWebSocket reader) {
        Audience audience = Objects.requireNonNull(audiences.get(topic));
        audience.readers.remove(reader);
        if (audience.readers.isEmpty()) {
            audiences.remove(topic);
            feed.leave(topic, this);
        }
    }

    /** Any thread may call it. Nobody may change the text. */
    void publish(BookFeed.Topic topic, Buffer text) {
        loop.execute(() -> {
            Audience audience = audiences.get(topic);
            if (audience != null) {
                audience.last = text;
                audience.lastNs = loop.nowNs();
                audience.readers.forEach(reader -> reader.offer(topic, text));
            }
        });
    }

    void giveTurn(BookWebSocket reader) {
        due.add(reader);
        if (!writing) {
            writing = true;
            loop.schedule(PAUSE_NS, this::write);
        }
    }

    private void write() {
        for (int bytes = 0; bytes < TURN_BYTES && !due.isEmpty(); ) {
            BookWebSocket reader = due.iterator().next();
            due.remove(reader);
            bytes += WRITE_BYTES + reader.writeWaiting();
        }
        writing = !due.isEmpty();
        if (writing) {
            loop.schedule(PAUSE_NS, this::write);
        }
    }
}
