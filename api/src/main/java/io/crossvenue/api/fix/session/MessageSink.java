package io.crossvenue.api.fix.session;

import io.crossvenue.fix.FixWriter;
import java.util.function.Consumer;

/** Where a session's messages to its trader go. */
public interface MessageSink {
    /** Never blocks. The body writes its header fields first, beginning with PossResend if it has that. */
    void send(String type, Consumer<FixWriter> body);

    /** Whether bulk answers should wait for the trader to read. */
    boolean crowded();
}
