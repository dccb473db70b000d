package io.crossvenue.virtual;

import io.crossvenue.platform.Connection;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** One end of a connection, which keeps what it hears. */
final class RecordingEnd implements Connection.Handler {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Connection connection;
    String closed;
    int pieces;

    @Override
    public void opened(Connection opened) {
        connection = opened;
    }

    @Override
    public void received(ByteBuffer piece) {
        pieces++;
        while (piece.hasRemaining()) {
            bytes.write(piece.get());
        }
    }

    @Override
    public void closed(String why) {
        closed = why;
    }

    void say(String text) {
        connection.send(StandardCharsets.UTF_8.encode(text));
    }

    String heard() {
        return bytes.toString(StandardCharsets.UTF_8);
    }
}
